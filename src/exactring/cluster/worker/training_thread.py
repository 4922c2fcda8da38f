"""The training thread, which runs one generation after another, and the chunk service."""

import gc
from contextlib import suppress
from functools import partial

from exactring.cluster import protocol
from exactring.cluster.machine.handover.receiver import CopyReceiver
from exactring.cluster.machine.peer_registry import PeerRegistry
from exactring.cluster.network.blob_transfer import send_blobs
from exactring.cluster.network.chunk_transfer import (
    BlobRequest,
    DatasetRequest,
    DeltaRequest,
    DiskRequest,
    HistoryRequest,
    JobEndRequest,
    MemoryRequest,
    PageRequest,
    PlanRequest,
    RecordRequest,
    receive_request,
    send_chunks,
)
from exactring.cluster.network.handover_messages import HandoverRequest, PeerNotice
from exactring.cluster.worker.checked_records import serve_records
from exactring.cluster.worker.engine import Engine, create_engine, reopen_records
from exactring.cluster.worker.executor_setup import StandbyExecutor
from exactring.cluster.worker.generation import WorkerGeneration
from exactring.cluster.worker.leader.job_end import JobEndExchange
from exactring.cluster.worker.leader.plan_relay import PlanRelay
from exactring.cluster.worker.leader.preparation import WorkerPreparation
from exactring.cluster.worker.pages.local_shards import serve_local_shards
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.history_copy import serve_history
from exactring.cluster.worker.state.prefetch import serve_deltas
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.cluster.worker.threads import SerialThread
from exactring.datasets.dataset import DatasetSource
from exactring.job.layout import Layout
from exactring.storage.directories.machine_record import read_machine_record, store_worker_port
from exactring.system import failpoints
from exactring.transport.connection import Connection
from exactring.transport.endpoint import Endpoint
from exactring.transport.idle_requests import RequestHandler


class TrainingThread:
    """Its methods are called from the control connection, and return at once."""

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._thread = SerialThread("training")
        self._prefetch_thread = SerialThread("prefetch")
        self._preparation: WorkerPreparation | None = None
        self._standby_thread = SerialThread("standby")
        self._standby: StandbyExecutor | None = None
        self._retained_state = RetainedTrainingState()
        self._engine: Engine | None = None
        self._failed_check_count = 0  # as of the engine's creation
        self.generation: WorkerGeneration | None = None
        self.plan_relay = PlanRelay(resources)
        self.job_end = JobEndExchange(resources)
        settings = resources.settings
        self.copy_receiver = CopyReceiver(
            settings.data_directory,
            resources.history.read_disk_id(),
            resources.supervisor,
            settings.is_preemptible,
        )
        self.peer_registry = PeerRegistry(
            settings.data_directory, settings.coordinator_urls, resources.tls
        )
        self.endpoint = self._open_endpoint()

    def _open_endpoint(self) -> Endpoint:
        """Without a fixed port, keep the previous one: peers that leave without a leader use it."""
        settings, tls = self._resources.settings, self._resources.tls
        if settings.port:
            return Endpoint(settings.host, settings.port, tls, self._serve_chunks)
        directory, worker_index = settings.data_directory, settings.worker_index
        with suppress(OSError, KeyError):
            port = read_machine_record(directory).worker_ports[worker_index]
            return Endpoint(settings.host, port, tls, self._serve_chunks)
        endpoint = Endpoint(settings.host, 0, tls, self._serve_chunks)
        with suppress(OSError):
            store_worker_port(directory, worker_index, endpoint.port)
        return endpoint

    @property
    def is_busy(self) -> bool:
        return self._thread.is_busy

    @property
    def page_prefetcher(self) -> PagePrefetcher | None:
        source = engine.source if (engine := self._engine) else None
        return source if isinstance(source, PagePrefetcher) else None

    def survey(self, number: int, send: Send) -> None:
        def report_memory() -> None:
            failpoints.hit("recovery.report")
            send(protocol.MemoryReport(number, self._retained_state.describe()))

        self._cancel_generation()
        if self._preparation:
            self._preparation.prefetch.stop_rounds()
        self._thread.submit(report_memory)

    def prepare_generation(self, request: protocol.Prepare, send: Send) -> None:
        if self.plan_relay.defer_call(partial(self.prepare_generation, request, send)):
            return
        self.cancel_preparation()
        preparation = WorkerPreparation(self._resources, request, self._retained_state, send)
        self._preparation = preparation

        def run_probation() -> None:
            if preparation.pass_probation(self._get_engine):
                self._prefetch_thread.submit(preparation.run_prefetch)

        if request.probation is None:
            self._prefetch_thread.submit(preparation.run_prefetch)
        else:
            self._cancel_generation()
            self._thread.submit(run_probation)

    def connect_standby(self, start: protocol.Start, send: Send) -> None:
        """Without an engine and a state, this worker has already reported a failure."""
        self._close_standby()
        if (engine := self._engine) and (state := self._retained_state.get_state()):
            self._standby = standby = StandbyExecutor(start)
            self._standby_thread.submit(
                partial(standby.connect, self.endpoint, engine, state, send)
            )

    def cancel_preparation(self) -> None:
        if self.plan_relay.defer_call(self.cancel_preparation):
            return
        if self._preparation:
            self._preparation.prefetch.close()
        self._preparation = None
        self._close_standby()

    def start(self, start: protocol.Start, send: Send) -> WorkerGeneration:
        self._cancel_generation()
        self._resources.watchdog.count_progress()
        prefetch = self._preparation.prefetch if self._preparation else None
        generation = WorkerGeneration(self._resources, start, send, prefetch)
        if self._standby and self._standby.plan.attempt == generation.plan.attempt:
            generation.standby, self._standby = self._standby, None
        self._close_standby()
        if self.generation and start.memory_action != "discard":
            generation.saver.continue_schedule(self.generation.saver)
        self.generation, self._preparation = generation, None
        self._thread.submit(
            lambda: generation.run(self.endpoint, self._retained_state, self._get_engine)
        )
        return generation

    def send_entries(self, request: protocol.SendEntries, send: Send) -> None:
        entries = self._retained_state.list_entries(request.first_step, request.last_step)
        for page in protocol.split_pages(entries):
            send(page)
        send(protocol.EntriesSent(request.generation))

    def _close_standby(self) -> None:
        if self._standby:
            self._standby.close()
        self._standby = None

    def _cancel_generation(self) -> None:
        if self.generation:
            self.generation.cancellation.cancel()

    def _get_engine(self, plan: protocol.Plan, layout: Layout) -> Engine:
        if self._engine is None or self._engine.job != plan.job:
            self._engine = None  # free the old one before allocating
            gc.collect()
            self._engine = create_engine(self._resources, plan, layout)
        elif plan.failed_check_count != self._failed_check_count or (
            self._engine.trainer.layout is not layout  # the state was dropped
        ):
            source, self._engine = self._engine.source, None  # any part may hold the wrong bit
            prefetcher = source if isinstance(source, PagePrefetcher) else None
            if prefetcher:
                prefetcher.discard_memory()
            gc.collect()
            self._engine = create_engine(self._resources, plan, layout, prefetcher)
        else:
            self._engine = reopen_records(self._engine, plan)
        self._failed_check_count = plan.failed_check_count
        return self._engine

    def _serve_chunks(self, connection: Connection) -> RequestHandler | None:
        resources, request = self._resources, receive_request(connection)
        if isinstance(request, PlanRequest):
            self.plan_relay.serve_plan(connection, request)
        elif isinstance(request, HandoverRequest):
            self.copy_receiver.serve_request(connection, request)
        elif isinstance(request, PeerNotice):
            self.peer_registry.serve_notice(connection, request)
        elif isinstance(request, JobEndRequest):
            self.job_end.serve_request(connection, request)
        elif isinstance(request, HistoryRequest):
            serve_history(resources, connection, request)
        elif isinstance(request, BlobRequest):
            send_blobs(connection, resources.history.blobs, request.hashes)
        elif isinstance(request, PageRequest | DatasetRequest):
            if prefetcher := self.page_prefetcher:
                return prefetcher.serve_request(connection, request)
            if (engine := self._engine) and isinstance(engine.source, DatasetSource):
                return serve_local_shards(connection, request, engine.source)
        elif isinstance(request, RecordRequest):
            engine, generation = self._engine, self.generation
            if engine and engine.source and generation:
                serve_records(connection, request, engine, generation.cancellation)
        elif isinstance(request, MemoryRequest):
            chunks, timeout_s = request.chunk_indices, resources.failure_timeout_s
            arrays = self._retained_state.export_chunks(request.generation, chunks, timeout_s)
            send_chunks(connection, (None if array is None else array.data for array in arrays))
        elif isinstance(request, DeltaRequest):
            serve_deltas(connection, request, self._retained_state, resources.failure_timeout_s)
        else:
            while isinstance(request, DiskRequest):  # until the peer closes the connection
                store = resources.history.checkpoints
                states = store.read_chunks(request.step, request.chunks, request.is_durable)
                send_chunks(connection, resources.watchdog.watch_items(states))
                request = receive_request(connection)
        return None
