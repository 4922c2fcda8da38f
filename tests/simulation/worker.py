"""A worker that follows the control protocol, with chunk indices in place of tensors."""

import functools
import hashlib
import math
import zlib

import numpy as np
from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.commit.saves import SAVE_INTERVAL_PER_WORKER_S
from exactring.cluster.control.health.heartbeats import HEARTBEAT_INTERVAL
from exactring.cluster.machine.events import LeaderHeard, LeaderMissed, ProcessExit, ProcessId, Role
from exactring.cluster.worker.leader.reporter import Reporter
from exactring.cluster.worker.leader.stall_reports import is_stall_reporter
from exactring.job.hashes import hash_job
from exactring.storage.commit_record import Failure, MachineId
from exactring.system.version import VERSION
from tests.simulation.clock import Pipe
from tests.simulation.handover import SupervisedProcess

# Shared between the workers, which would otherwise take quadratic time and memory.
decompress_plan = functools.lru_cache(maxsize=4)(zlib.decompress)
decode_plan = functools.lru_cache(maxsize=4)(protocol.decode_plan)


class Connection:
    def __init__(self, world, worker, coordinator):
        self.id, self._worker, self._coordinator = None, worker, coordinator
        self._up, self._down = Pipe(world, worker, coordinator), Pipe(world, coordinator, worker)
        self._up.send(coordinator.accept, self)
        self.pages = []

    def send(self, message):
        """None closes the connection."""
        self._up.send(self._coordinator.receive, self, message)

    def send_to_worker(self, message):
        self._down.send(self._worker.receive, self, message)

    def close_from_coordinator(self):
        self.send_to_worker(None)


class Worker(SupervisedProcess):
    def __init__(self, world, machine, index, worker_count, supervisor=None):
        super().__init__(world, machine, ProcessId(Role.WORKER, index), supervisor)
        self._index, self._worker_count, self.port = index, worker_count, world.create_port(self)
        self._contact, self._min_save_interval_s = None, 0.0
        self._connection, self._heard_at_s, self._disk_free_at_s = None, 0.0, 0.0
        self._interval_s = HEARTBEAT_INTERVAL * world.timeout_s
        self._probed_at_s = math.inf
        self.connects_after_s = 0.0  # until then, an attempt to connect is timing out
        self.step = self.first_entry_step = self.pending_generation = None
        self.step_generation, self.chunks = -1, set()
        self.start = self.plan = self.reporter = self.ending_generation = None
        self._relayed_start = self.plan_content = self._standby = self.delayed_copy = None
        self.is_loaded = self.is_saving = self.is_halting = self.is_leaving = False
        self.call_later(self.clock.draw_delay_s(), self._beat)

    def exit(self, exit_code, is_fault=False):
        self._disconnect()
        super().exit(exit_code, is_fault)

    def terminate(self, notice_s):
        self.supervisor.terminate(notice_s)

    def announce_leave(self):
        self.is_leaving, self._contact, self._noticed_at_s = True, None, self.clock.now_s
        if self._connection:
            self._connection.send(protocol.Leaving())

    def _report_contact(self, contact):
        if contact != self._contact:
            self._contact = contact
            self.send_report(contact)

    def _disconnect(self):
        if self._connection:
            self._connection.send(None)
        self._connection = None

    def _beat(self):
        timeout_s = self._world.timeout_s
        if self._connection and self.clock.now_s - self._heard_at_s > 5 * self._interval_s:
            self._disconnect()
        if self._connection:
            world = self._world
            heartbeat = world.create_heartbeat and world.create_heartbeat(self.host)
            self._connection.send(heartbeat or self._create_heartbeat())
        elif self.clock.now_s >= self.connects_after_s:
            self._connect()
        is_slowed = self._connection and self._interval_s > HEARTBEAT_INTERVAL * timeout_s
        self.call_later(self._interval_s if is_slowed else timeout_s / 8, self._beat)

    def _create_heartbeat(self):
        now_s, world = self.clock.now_s, self._world
        if now_s >= world.stalls.get(self.host, (0, 0))[1]:
            self._probed_at_s = math.inf
        probe_stall_s = max(0.0, now_s - self._probed_at_s)
        return protocol.Heartbeat(world.measure_stall_s(self.host), probe_stall_s=probe_stall_s)

    def _connect(self):
        leaders = [c for c in self._world.coordinators.values() if c.leader]
        if not leaders:
            has_follower = any(c.is_alive for c in self._world.coordinators.values())
            self._report_contact(LeaderMissed(has_follower))
        else:
            self._connection = Connection(self._world, self, self.clock.random.choice(leaders))
            self._heard_at_s, self._relayed_start = self.clock.now_s, None
            hello = protocol.Hello(
                version=VERSION,
                machine=MachineId(self.host, self.disk.disk_id),
                zone=self._world.zones[self.host],
                is_preemptible=self.host in self._world.preemptible_names,
                worker_index=self._index,
                machine_worker_count=self._worker_count,
                host=self.host,
                port=self.port,
                thread_count=1,
                computes=True,
                ring_size=len(self.plan.members) if self.plan else 0,
                running=self._describe_generation(),
                coordinator_urls=tuple(hosts) if len(hosts := self._world.coordinators) > 1 else (),
            )
            self._connection.send(hello)
            if self.is_leaving:
                self._connection.send(protocol.Leaving())

    def _describe_generation(self):
        is_ending = self.start and self.start.generation == self.ending_generation
        if not self.start or self.is_halting or is_ending:
            return None
        has_stepped = self.step_generation == self.start.generation
        if not (self._has_published or (self.plan.first_save == "skipped" and has_stepped)):
            return None
        plan = b"" if self.start.rank else self.start.plan
        step = self._saved.step if self._saved else self.plan.step
        return protocol.RunningGeneration(self.start.generation, step, plan, self.first_entry_step)

    def is_save_early(self):
        """The interval that only protects the leader is ignored, so that many saves occur."""
        interval_s = self._min_save_interval_s
        if interval_s <= SAVE_INTERVAL_PER_WORKER_S * len(self._world.ports):
            return False
        return self.clock.now_s < self._saved_at_s + min(interval_s, protocol.MAX_SAVE_INTERVAL_S)

    def is_save_overdue(self):
        """Like the Saver, it has no timer of an earlier process, and is overdue after a notice."""
        after_step = self._requested_after_step
        if after_step is not None and (self._saved is None or self._saved.step <= after_step):
            return True
        is_before_notice = self.is_leaving and self._saved_at_s < self._noticed_at_s
        interval_s = self.plan.save_interval_s
        interval_s = protocol.MAX_SAVE_INTERVAL_S if interval_s is None else interval_s
        return is_before_notice or self.clock.now_s >= self._saved_at_s + interval_s

    def receive(self, connection, message):
        if connection is not self._connection:
            return
        self._heard_at_s = self.clock.now_s
        match message:
            case None:
                self._connection = None
            case protocol.Welcome(_, interval_s):
                self._interval_s = interval_s
                if message.probes_disk:
                    self._probed_at_s = min(self._probed_at_s, self.clock.now_s)
                self._report_contact(LeaderHeard(self._world.timeout_s, expects_leader=True))
            case protocol.Peers(machines):
                self.disk.peers = machines
            case protocol.LedgerPage(entries):
                connection.pages += entries
            case protocol.ConfirmEpoch(number):
                state = self.disk.state
                connection.send(
                    protocol.EpochConfirmation(
                        number, state.promised_epoch, state.promised_leader_id
                    )
                )
            case protocol.RelayedStart():
                self._relayed_start, self._is_start_halted = message, False
                if message.source:
                    self.call_later(self.clock.draw_delay_s(), self._fetch_plan, message, 10)
            case protocol.PlanContent(content):
                self._receive_plan(content)
            case protocol.CopyHistory():
                self._use_disk(self._copy_history, connection, message)
            case protocol.Ping():
                connection.send(protocol.Pong())
            case protocol.Survey(number):
                self.start = self._relayed_start = None
                connection.send(protocol.MemoryReport(number, self._describe_memory()))
            case protocol.SendEntries(number, first_step, last_step):
                steps = slice(max(first_step, self.first_entry_step), min(last_step, self.step) + 1)
                connection.send(protocol.LedgerPage(self._world.get_ledger(self.plan.job)[steps]))
                connection.send(protocol.EntriesSent(number))
            case protocol.Start() if message.preparation_number is not None:
                self._standby = decode_plan(message.plan), message.rank
                number = message.preparation_number
                connection.send(protocol.Prepared(generation=message.generation, number=number))
            case protocol.Start():
                self._begin_generation(message, connection)
            case protocol.Adopt(_, step):
                self.reporter.redirect(connection.send)
                if self._saved:
                    self.is_saving &= self._saved.step > step or self._saved.is_last
            case protocol.RequestSave(number, step) if (
                self.start and self.start.generation == number
            ):
                self._requested_after_step = step
            case protocol.Prepare():
                self._prepare_generation(message, connection)
            case protocol.EndGeneration(number):
                self.ending_generation = number
            case protocol.Halt():
                self.is_halting = self._is_start_halted = True
            case protocol.Published(number, step) if self.start and self.start.generation == number:
                self.is_saving, self.first_entry_step = False, step
                self._has_published, self._published_at_s = True, self._saved_at_s
                self._min_save_interval_s = message.min_save_interval_s
                self.disk.delete_checkpoints(message.retention)
            case protocol.CopyChunks(fetches, duration_s):
                if delay_s := duration_s or self._world.copy_delays_s.get(self.host):
                    self.delayed_copy = message
                    self.call_later(delay_s, self._finish_copy, connection, message, fetches)
                else:
                    self._use_disk(self._copy_chunks, connection, fetches)
            case protocol.EndCopyPacing(is_cancelled) if self.delayed_copy:
                fetches = [] if is_cancelled else self.delayed_copy.fetches
                self._finish_copy(connection, self.delayed_copy, fetches)
            case protocol.DeleteSurplus(_, _, copies):
                self._use_disk(self._delete_surplus, connection, copies)
            case protocol.ConfirmCopies():
                self._copy_request = message
                self._use_disk(self._confirm_copies, connection, message)
            case protocol.Release(is_handed_over):
                self.exit(ProcessExit.HANDED_OVER if is_handed_over else ProcessExit.RELEASED)
            case protocol.Refusal(reason, _, record):
                if record:
                    self.disk.state = replace(self.disk.state, retiring_record=record)
                self._world.record_refusal(self.host, reason)
            case _ if isinstance(message, protocol.MachineRequest):
                self._use_disk(self._answer_request, connection, message, connection.pages)
                connection.pages = []

    def _prepare_generation(self, request, connection):
        if request.probation:
            self.start = self.step = self.pending_generation = None
            self.chunks = set()
        errors = tuple(
            (address, "timed out")
            for address in request.probed_addresses
            if not self._world.is_reachable(self, self._world.ports[address[1]])
        )
        is_full = request.probation and self.host in self._world.full_disks
        report = protocol.Prepared(
            generation=request.generation,
            number=request.number,
            problem="disk: full" if is_full else None,
            probe_errors=errors,
        )
        delay_s = request.timeout_s if errors else self.clock.draw_delay_s()
        self.call_later(delay_s, connection.send, report)

    def _fetch_plan(self, message, attempt_count):
        source = self._world.ports[message.source[1]]
        if self._relayed_start is message and self._world.is_reachable(self, source):
            self._receive_plan(source.plan_content or b"")
        if self._relayed_start is message and attempt_count:
            self.call_later(
                self._world.timeout_s / 25, self._fetch_plan, message, attempt_count - 1
            )
        elif self._relayed_start is message and self._connection:
            self._connection.send(protocol.RequestPlan())

    def _receive_plan(self, content):
        message = self._relayed_start
        if message and self._connection and hashlib.sha256(content).digest() == message.plan_hash:
            self._relayed_start, self.plan_content = None, content
            start = replace(message.start, plan=decompress_plan(content))
            self.receive(self._connection, start)
            self.is_halting = self._is_start_halted

    def _copy_history(self, connection, request):
        source, order = self._world.ports[request.source[1]], (0, 0)
        if self._world.is_reachable(self, source) and self.host not in self._world.full_disks:
            order = self.disk.copy_history(source.disk, request.leader_id)
        connection.send(protocol.HistoryCopied(order))

    def _use_disk(self, function, *arguments, delay_s=0.0):
        ready_at_s = max(
            self._disk_free_at_s, self.clock.now_s, self._world.stalls.get(self.host, (0, 0))[1]
        )
        self._disk_free_at_s = ready_at_s + delay_s + self.clock.draw_delay_s()
        self.call_later(self._disk_free_at_s - self.clock.now_s, function, *arguments)

    def _fits_full_disk(self, request):
        if isinstance(request, protocol.Probe):
            return True
        members = request.record.members if isinstance(request, protocol.Commit) else ()
        is_voter = any(member.disk_id == self.disk.disk_id for member in members)
        return self._world.has_reserved_space and not is_voter

    def _answer_request(self, connection, request, entries):
        if self.host in self._world.full_disks and not self._fits_full_disk(request):
            connection.send(protocol.DiskFailed("full", is_reply=True))
            return
        self.disk.free_byte_count = self._world.free_byte_counts.get(self.host)
        self.disk.now_s = self.clock.now_s
        for reply in self.disk.answer_request(request, entries):
            connection.send(reply)

    def _describe_memory(self):
        if self.step is None:
            return None
        return protocol.MemoryState(
            job_hash=hash_job(self.plan.job),
            step=self.step,
            chain_hash=self._world.get_ledger(self.plan.job)[self.step].chain_hash,
            first_entry_step=self.first_entry_step,
            chunk_indices=sorted(self.chunks),
            step_generation=self.step_generation,
            pending_generation=self.pending_generation,
        )

    def _begin_generation(self, start, connection):
        previous_plan = self.plan
        self.start, self.plan = start, decode_plan(start.plan)
        assert (
            not previous_plan
            or previous_plan.attempt != self.plan.attempt
            or (previous_plan.run_id != self.plan.run_id)
        ), "the frames of the previous attempt are not fenced"
        self.has_used_standby = self._standby and self._standby[0].attempt == self.plan.attempt
        if self.has_used_standby:
            plan, rank = self._standby
            assert (plan.members, plan.holders) == (self.plan.members, self.plan.holders)
            assert rank == start.rank
        self._standby = None
        self.reporter, self._has_published = Reporter(connection.send), False
        self.is_loaded = self.is_saving = self.is_halting = False
        self._saved = self._requested_after_step = None
        if start.memory_action == "discard":
            self._published_at_s = self.clock.now_s
        self._saved_at_s = self._published_at_s
        if start.memory_action != "discard":
            assert previous_plan.job == self.plan.job, "the memory is of another job revision"
        if start.memory_action == "commit":
            assert self.pending_generation is not None
            self.step, self.step_generation = self.step + 1, self.pending_generation
        elif start.memory_action == "discard":
            self.step = self.first_entry_step = self.plan.step
            self.chunks, self.step_generation = set(), -1
        assert self.step == self.plan.step, "a step would be skipped or applied twice"
        self.pending_generation, last_step = None, start.last_recorded_step
        is_first = start.generation > self.disk.generation
        self.disk.generation = max(self.disk.generation, start.generation)
        if is_first and start.retention:
            self.disk.delete_checkpoints(start.retention)
        if is_first and last_step is not None:
            for step in [step for step in self.disk.chunks if last_step < step != self.plan.step]:
                self._world.record_deletion(self.disk, step)
                del self.disk.chunks[step]
        self._world.join_ring(self)

    def list_held_chunks(self):
        holders = np.frombuffer(self.plan.holders, "<i4").reshape(-1, self.plan.replica_count)
        return np.flatnonzero((holders == self.start.rank).any(axis=1)).tolist()

    def load_chunks(self):
        for fetch in self.start.fetches:
            available = self._list_available(fetch, self.plan.step)
            self.chunks |= available
            if len(available) < len(fetch.chunk_indices):
                self.report_failure("origin" if fetch.source == "origin" else "fetch")
                return
        assert self.chunks.issuperset(self.list_held_chunks())
        self.is_loaded = True

    def _list_available(self, fetch, step):
        source = self._world.ports[fetch.address[1]] if fetch.address else self
        if fetch.source == "origin" and self._world.is_store_down:
            return set()
        if fetch.origin_path == "backup":
            assert fetch.state_hashes == self._world.hash_chunks(step, fetch.chunk_indices)
            return set(fetch.chunk_indices)
        if fetch.source in ("initial", "origin"):
            scenario = self._world.scenario  # an edited job file has no origin
            is_initial = scenario.edit_count and fetch.source == "initial"
            assert step == (0 if is_initial else scenario.origin_step)
            assert (fetch.source == "initial") == (step == 0)
            return set(fetch.chunk_indices)
        if not self._world.is_reachable(self, source):
            return set()
        if fetch.source == "memory":
            return set(fetch.chunk_indices) & source.chunks if source.step == step else set()
        assert fetch.state_hashes == self._world.hash_chunks(step, fetch.chunk_indices)
        return set(fetch.chunk_indices) & source.disk.chunks.get(step, set())

    def _finish_copy(self, connection, request, fetches):
        if self.delayed_copy is request:
            self.delayed_copy = None
            self._use_disk(self._copy_chunks, connection, fetches)

    def _copy_chunks(self, connection, fetches):
        for step, fetch in fetches:
            self.disk.add_chunks(step, self._list_available(fetch, step))
        connection.send(protocol.ChunksCopied())

    def _delete_surplus(self, connection, copies):
        for copy in copies if self.host in self._world.free_byte_counts else ():
            disks = [self.disk, *(self._world.ports[port].disk for _, port in copy.addresses)]
            if all(copy.chunk_index in disk.chunks.get(copy.step, ()) for disk in disks):
                self.disk.chunks[copy.step] -= {copy.chunk_index}
        connection.send(protocol.SurplusDeleted())

    def _confirm_copies(self, connection, request):
        if request is not self._copy_request:
            return
        if (machines := self.copy_disk(request.peers)) is None:
            self.call_later(self._world.timeout_s / 8, self._confirm_copies, connection, request)
        else:
            connection.send(protocol.CopiesConfirmed(request.number, machines))

    def report_stall(self):
        is_reporter = is_stall_reporter(self.start.rank, len(self.plan.members))
        has_trained = self.start.memory_action != "discard" or self.step > self.plan.step
        if is_reporter and has_trained and self._connection and not self.is_paused:
            self._connection.send(protocol.Stalled(self.start.generation))

    def report_failure(self, cause, peer_rank=None, *silent_ranks):
        failure = protocol.GenerationFailed(
            self.start.generation, cause, Failure(1, cause), peer_rank, silent_ranks[:16]
        )
        self.reporter.send(failure)
        self.start = None

    def start_save(self, is_last, overflow):
        self.is_saving, self._saved_at_s, chunks = True, self.clock.now_s, self.list_held_chunks()
        is_wrong = self.host in self._world.wrong_holders
        self._saved = saved = protocol.Saved(
            generation=self.start.generation,
            step=self.step,
            state_hashes=self._world.hash_chunks(self.step + is_wrong, chunks),
            is_last=is_last,
            overflow=overflow,
        )
        if chunks:
            self.reporter.send(saved)
        delay_s = self._world.write_delays_s.get(self.host, 0.0)
        self._use_disk(self._write_chunks, self.reporter, saved, chunks, delay_s=delay_s)

    def _write_chunks(self, reporter, saved, chunks):
        if self.host in self._world.full_disks:
            reporter.send(protocol.DiskFailed("full", is_reply=False))
            return
        self.disk.add_chunks(saved.step, chunks)
        self._world.record_write(self, saved.step, chunks)
        reporter.send(replace(saved, is_durable=True))
