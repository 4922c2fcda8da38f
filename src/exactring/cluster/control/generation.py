"""One running generation: its plan, and the collection of its saves."""

import msgspec
import numpy as np

from exactring.checkpoint.manifest import HASH_SIZE
from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.known_ledger import KnownLedger
from exactring.cluster.control.placement import place_on_workers
from exactring.cluster.control.publisher import Publisher
from exactring.cluster.control.restore import FetchPlanner, RestorePoint, Source
from exactring.cluster.control.roster import Worker
from exactring.cluster.protocol import Member, Saved
from exactring.cluster.record import Failure, History
from exactring.errors import MismatchError, OverflowRefusal
from exactring.job.arrays import Int32Array
from exactring.job.spec import Job

MIN_DEFAULT_ARCHIVE_INTERVAL = 1000


class StateDivergedError(Exception):
    """Workers report state that cannot all be right."""


class Generation:
    def __init__(
        self,
        context: Context,
        publisher: Publisher,
        ledger: KnownLedger,
        number: int,
        workers: list[Worker],
    ) -> None:
        self._context, self._publisher, self._ledger = context, publisher, ledger
        self.number, self.workers = number, workers
        self.ranks = {worker: rank for rank, worker in enumerate(workers)}
        self.started_at_s = context.now_s
        self.job: Job = publisher.latest.job if publisher.latest else context.run.job
        self.members = [_describe_member(worker.hello) for worker in workers]
        self.is_training = False
        self.is_halting = False
        self.is_complete = False  # its last save is published
        self.uses_memory = False
        self.save_count = 0
        self.slow_machines: list[str] = []
        self._archive_interval = context.run.options.archive_interval or max(
            MIN_DEFAULT_ARCHIVE_INTERVAL, self.job.steps // 10
        )
        self._held_chunks: list[list[int]] = [[] for _ in workers]
        self._checked_step = self._adopted_step = -1
        self._saves: dict[int, Saved] = {}  # by rank
        self._is_publishing = False

    def start(self, point: RestorePoint, last_step: int, waits_for_first_save: bool) -> None:
        layout, options = self._context.layout, self._context.run.options
        holders = place_on_workers(layout, self.members, point.in_memory, point.on_disk, options)
        self._assign_chunks(holders)
        self.uses_memory = any(point.in_memory)
        self._checked_step = min(point.step, len(self._ledger.entries) - 1)
        plan = protocol.encode_message(
            self._build_plan(point.step, last_step, waits_for_first_save, holders)
        )
        planner = self._create_fetch_planner(point)
        for rank, worker in enumerate(self.workers):
            missing = [
                chunk for chunk in self._held_chunks[rank] if chunk not in point.in_memory[rank]
            ]
            fetches = planner.plan_fetches(worker.hello.machine.name, missing)
            start = protocol.Start(self.number, plan, rank, point.memory_actions[rank], fetches)
            self._context.send(worker.connection_id, start)

    def adopt(self, published_step: int, last_step: int) -> bool:
        """Take over the workers' running generation, if this leader could have planned it."""
        running = [worker.hello.running for worker in self.workers]
        matches = (r and r.number == self.number and r.save_step >= published_step for r in running)
        if not all(matches):
            return False
        machine_count = len({member.machine for member in self.members})
        replica_count = self._context.run.options.count_replicas(machine_count, len(self.members))
        try:
            plan = protocol.decode_plan(running[0].plan if running[0] else b"")
            holders = np.frombuffer(plan.holders, "<i4")
            holders = holders.reshape(self._context.layout.chunk_count, replica_count)
        except (msgspec.DecodeError, ValueError):
            return False
        expected = self._build_plan(plan.step, last_step, plan.waits_for_first_save, holders)
        are_ranks_valid = 0 <= holders.min() <= holders.max() < len(self.members)
        if not are_ranks_valid or plan != msgspec.structs.replace(expected, entry=plan.entry):
            return False
        self._assign_chunks(holders)
        self._checked_step = self._adopted_step = published_step
        self.is_training, self.save_count = True, 1
        self._broadcast(protocol.Adopt(self.number, published_step))
        return True

    def halt(self) -> None:
        if not self.is_halting:
            self.is_halting = True
            self._broadcast(protocol.Halt())

    def receive_save(self, worker: Worker, saved: Saved) -> None:
        if saved.step <= self._adopted_step and not saved.is_last:
            return
        self._saves[self.ranks[worker]] = saved
        if len(self._saves) < len(self.workers):
            return
        if saved.step <= self._checked_step:
            self._submit_save()
        else:
            request = protocol.SendEntries(self.number, self._checked_step + 1, saved.step)
            self._context.send(self.workers[0].connection_id, request)

    def receive_entries(self, worker: Worker) -> None:
        entries = worker.take_pages()
        if len(self._saves) < len(self.workers):  # none were requested
            return
        if not self._ledger.extend(entries) or entries[-1].step != self._saves[0].step:
            raise StateDivergedError("the reported ledger entries do not continue the ledger")
        self._checked_step = entries[-1].step
        self._submit_save()

    def advance(self) -> None:
        """Release the workers for their next save once the submitted one is published."""
        if not (self._is_publishing and self._publisher.is_caught_up):
            return
        saves, first = list(self._saves.values()), self._saves[0]
        self._saves, self._is_publishing = {}, False
        self.save_count += 1
        self.is_complete = first.is_last
        self.slow_machines = first.timings.slow_machines if first.timings else []
        self._broadcast(protocol.Published(self.number, first.step))
        self._context.log(
            "saved",
            step=first.step,
            step_durations_s=first.timings.step_durations_s if first.timings else [],
            sent_byte_count=sum(saved.sent_byte_count for saved in saves),
        )

    def _assign_chunks(self, holders: Int32Array) -> None:
        for chunk, ranks in enumerate(holders.tolist()):
            for rank in ranks:
                self._held_chunks[rank].append(chunk)

    def _submit_save(self) -> None:
        saved, publisher = self._saves[0], self._publisher
        manifest = self._assemble_manifest()
        latest, step = publisher.latest, saved.step
        if latest and _contradicts_checkpoint(latest, step, manifest):
            message = f"step {step} does not match its checkpoint: the optimizer state differs"
            self._context.fail(MismatchError.exit_code, message)
            return
        publisher.add_save(self._ledger.entries, step, manifest, self._is_archive(step))
        if saved.overflow:
            publisher.amend(failure=Failure(OverflowRefusal.exit_code, saved.overflow))
        self._is_publishing = True

    def _is_archive(self, step: int) -> bool:
        if step == 0:  # random initial weights can be recomputed, those of a warm start cannot
            return self.job.model.warm_start_hash is not None
        origin = self._context.run.origin
        is_origin = origin is not None and step == origin.step
        return is_origin or step == self.job.steps or step % self._archive_interval == 0

    def _assemble_manifest(self) -> bytes:
        """Every chunk has holders on two machines or more, and all have reported it durable."""
        manifest = np.zeros((self._context.layout.chunk_count, HASH_SIZE), np.uint8)
        reports = []
        for rank, saved in self._saves.items():
            chunks = self._held_chunks[rank]
            has_all_hashes = len(saved.state_hashes) == HASH_SIZE * len(chunks)
            if saved.step != self._saves[0].step or not has_all_hashes:
                raise StateDivergedError("workers saved different steps or chunks")
            hashes = np.frombuffer(saved.state_hashes, np.uint8).reshape(-1, HASH_SIZE)
            manifest[chunks] = hashes
            reports.append((chunks, hashes))
        if not all(np.array_equal(manifest[chunks], hashes) for chunks, hashes in reports):
            raise StateDivergedError("the holders of a chunk disagree about its state")
        return manifest.tobytes()

    def _create_fetch_planner(self, point: RestorePoint) -> FetchPlanner:
        planner = FetchPlanner(point.manifest, point.fallback)
        addresses = {}
        for worker, chunks in zip(self.workers, point.in_memory, strict=True):
            addresses[worker.hello.machine.name] = worker.address
            planner.add_source(Source("memory", worker.hello.machine.name, worker.address), chunks)
        for name, disk_chunks in point.on_disk.items():
            planner.add_source(Source("disk", name, addresses[name]), disk_chunks)
        return planner

    def _build_plan(
        self, step: int, last_step: int, waits_for_first_save: bool, holders: Int32Array
    ) -> protocol.Plan:
        run, entries = self._context.run, self._ledger.entries
        return protocol.Plan(
            run_id=self._publisher.run_id,
            job=self.job,
            dataset_path=str(run.paths.dataset) if run.paths.dataset else None,
            warm_start_path=str(run.paths.warm_start) if run.paths.warm_start else None,
            origin_path=str(run.origin.checkpoint_directory) if run.origin else None,
            members=self.members,
            holders=holders.astype("<i4").tobytes(),
            replica_count=holders.shape[1],
            ring_shape=run.options.ring_shape,
            step=step,
            entry=entries[step] if step < len(entries) else None,
            last_step=last_step,
            waits_for_first_save=waits_for_first_save,
            archive_interval=self._archive_interval,
            save_interval_s=run.options.save_interval_s,
            failure_timeout_s=run.options.failure_timeout_s,
        )

    def _broadcast(self, message: protocol.CoordinatorMessage) -> None:
        for worker in self.workers:
            self._context.send(worker.connection_id, message)


def _contradicts_checkpoint(history: History, step: int, manifest: bytes) -> bool:
    return any(
        history.manifests.get(checkpoint.manifest_hash, manifest) != manifest
        for checkpoint in history.record.checkpoints
        if checkpoint.step == step
    )


def _describe_member(hello: protocol.Hello) -> Member:
    return Member(hello.machine.name, hello.host, hello.port, hello.thread_count, hello.computes)
