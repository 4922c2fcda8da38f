"""Collecting one generation's saves from its workers, and handing them to the publisher.

A worker reports each save twice: when it has hashed its chunks, and when they are durable. A save
is submitted once all hashes agree and each chunk is durable in two failure domains: two zones, or
two machines if only one zone was up when it began.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

import numpy as np

from exactring.cluster import protocol
from exactring.cluster.chunk_listing import encode_listing
from exactring.cluster.control.commit.known_ledger import KnownLedger
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.copies.zones import Domain, has_shared_domain, map_failure_domains
from exactring.cluster.control.events import PrepareSavedEvent
from exactring.cluster.control.roster import Worker
from exactring.cluster.protocol import Saved
from exactring.cluster.settings import ReplayedBundle
from exactring.errors import MismatchError, OverflowRefusal
from exactring.numerics.majority import find_outvoted_ranks
from exactring.storage.checkpoints.manifest import HASH_SIZE, hash_manifest, split_hashes
from exactring.storage.commit_record import Failure, History, MachineId
from exactring.storage.ledger.comparison import describe_differing_moments

# Durations, as multiples of the failure timeout, from when each chunk is in two failure domains.
SLOW_HOLDER_TIMEOUT_FACTOR = 3  # an archive and the last save wait that long for the other holders
REPAIR_DELAY = 1  # the copies of a slow holder are not yet replaced
# A save costs the leader up to three messages, about 1 ms, for each worker: a tenth of its core.
SAVE_INTERVAL_PER_WORKER_S = 0.01


class StateDivergedError(Exception):
    """Workers report state that cannot all be right."""

    def __init__(self, message: str, suspects: Collection[MachineId] = ()) -> None:
        super().__init__(message)
        self.suspects = suspects  # the machines that a majority of holders contradicts


@dataclass
class _Save:
    reports: dict[int, Saved] = field(default_factory=dict)  # by rank
    started_at_s: float = -math.inf  # of the first report
    durable_ranks: set[int] = field(default_factory=set)
    domains: defaultdict[int, set[Domain]] = field(default_factory=lambda: defaultdict(set))
    durable_chunk_count: int = 0  # of the chunks that are in MIN_HOLDER_COUNT domains
    durable_at_s: float | None = None  # when that was all of them
    manifest: bytes | None = None  # set when all hashes have arrived and agree


class SaveCollector:
    def __init__(
        self,
        context: Context,
        publisher: Publisher,
        ledger: KnownLedger,
        *,
        number: int,
        workers: Sequence[Worker],
        held_chunks: Sequence[Sequence[int]],
    ) -> None:
        """number is the generation's; held_chunks[rank] are that worker's sorted chunk indices."""
        self._context, self._publisher, self._ledger = context, publisher, ledger
        self._number = number
        self._workers, self._held_chunks = workers, held_chunks
        self.checked_step = -1  # the ledger entries up to it need not be requested
        self._save = _Save()
        self._submitted: _Save | None = None  # until it is published
        self._submitted_order = (-1, False)
        self.published_step = -1  # of this generation's newest published save
        self.published_started_at_s = -math.inf  # likewise
        # Since when a machine outside the generation could be the second zone of a chunk.
        self.second_zone_since_s = math.inf
        self._entry_rank = 0  # of a worker that has the entries after checked_step
        self._unwritten_ranks: dict[int, set[int]] = {}  # by step, of the recent saves
        self._repair_at_s: dict[int, float] = {}  # likewise
        self._retained_steps = self._list_retained_steps()

    def start(self, step: int) -> None:
        """The generation starts from step, which is before the published one if it recomputes."""
        context, latest = self._context, self._publisher.latest
        self.checked_step = min(step, len(self._ledger.entries) - 1)
        if context.timed_step is None:  # earlier terms have logged the steps that they published
            context.timed_step = latest.record.step if latest else 0
        context.timed_step = min(context.timed_step, step)

    def adopt(self, published_step: int, entry_rank: int) -> None:
        """Ignore the saves up to published_step, which an earlier leader has published."""
        self._entry_rank = entry_rank
        self.checked_step, self._submitted_order = published_step, (published_step, False)
        self.published_step = self._context.timed_step = published_step

    @property
    def is_saving(self) -> bool:
        """Some worker has reported a save that is not published yet."""
        return bool(self._save.reports) or self._submitted is not None

    @property
    def awaits_second_zone(self) -> bool:
        """Only a generation with a machine of that zone can complete the current save."""
        return self._save.started_at_s >= self.second_zone_since_s

    @property
    def is_last_save(self) -> bool:
        return any(saved.is_last for saved in self._save.reports.values())

    @functools.cached_property
    def sole_zones(self) -> set[str | None]:
        """The zones that have all holders of some chunk."""
        chunk_zones: defaultdict[int, set[str | None]] = defaultdict(set)
        if any(worker.hello.zone for worker in self._workers):
            for worker, chunks in zip(self._workers, self._held_chunks, strict=True):
                for chunk in chunks:
                    chunk_zones[chunk].add(worker.hello.zone)
        return {zones.pop() for zones in chunk_zones.values() if len(zones) == 1} - {None}

    def is_written(self, step: int) -> bool:
        """Return False while a slow holder has not written the submitted save of step."""
        return not self._unwritten_ranks.get(step)

    def is_write_awaited(self, step: int) -> bool:
        """Return whether a repair of step should still wait for a slow holder."""
        return not self.is_written(step) and self._context.now_s < self._repair_at_s[step]

    def receive_save(self, rank: int, saved: Saved) -> None:
        worker, chunks, save = self._workers[rank], self._held_chunks[rank], self._save
        if len(saved.state_hashes) != HASH_SIZE * len(chunks):
            raise StateDivergedError(f"rank {rank} saved other chunks than its {len(chunks)}")
        if saved.is_durable and chunks:
            rows = encode_listing(zip(chunks, split_hashes(saved.state_hashes), strict=True))
            worker.listing.add_save(saved.step, rows, self._retained_steps)
        if saved.order <= self._submitted_order:  # from a holder that the save did not wait for
            if saved.is_durable:
                self._unwritten_ranks.get(saved.step, set()).discard(rank)
            return
        if not save.reports:
            save.started_at_s = self._context.now_s
        save.reports.setdefault(rank, saved)
        first = next(iter(save.reports.values()))
        if (saved.order, saved.chain_hash) != (first.order, first.chain_hash):
            raise StateDivergedError("workers saved different steps or ledgers")
        if saved.is_durable:
            self._count_copies(rank)
        if save.manifest is None and len(save.reports) == len(self._workers):
            save.manifest = self._assemble_manifest()
            if saved.step > self.checked_step:
                request = protocol.SendEntries(self._number, self.checked_step + 1, saved.step)
                self._context.send(self._workers[self._entry_rank].connection_id, request)
        self._submit_if_complete()

    def receive_entries(self, worker: Worker) -> None:
        entries = worker.take_pages()
        if self._save.manifest is None:  # none were requested
            return
        if not self._ledger.extend(entries) or entries[-1].step != self._save.reports[0].step:
            raise StateDivergedError("the reported ledger entries do not continue the ledger")
        self.checked_step = entries[-1].step
        self._submit_if_complete()

    def announce_publication(self) -> Saved | None:
        """Release the workers once the submitted save is published; then return rank 0's report."""
        if self._save.durable_at_s is not None:
            self._submit_if_complete()
        save, published = self._submitted, self._publisher.published
        if save is None or published is None or not self._publisher.is_caught_up:
            return None
        self._submitted, first = None, save.reports[0]
        self.published_step, self.published_started_at_s = first.step, save.started_at_s
        interval_s = SAVE_INTERVAL_PER_WORKER_S * len(self._workers)
        interval_s = max(interval_s, self._publisher.rolling_spare_interval_s)
        message = protocol.Published(
            self._number, first.step, published.record.retention, interval_s
        )
        for worker in self._workers:
            self._context.send(worker.connection_id, message)
        self._context.log("saved", **self._describe_save(save))
        self._context.timed_step = first.step
        return first

    def _describe_save(self, save: _Save) -> dict[str, object]:
        return {
            "step": save.reports[0].step,
            "step_durations_s": self._collect_durations(save),
            "sent_byte_count": sum(saved.sent_byte_count for saved in save.reports.values()),
        }

    def _collect_durations(self, save: _Save) -> list[float]:
        """Return those of the steps after timed_step, each from the lowest rank that has it."""
        durations_s: dict[int, float] = {}
        for rank in sorted(save.reports, reverse=True):
            if timings := save.reports[rank].timings:
                durations_s |= timings.step_durations_s
        timed_step = self._context.timed_step or 0
        return [durations_s[step] for step in sorted(durations_s) if step > timed_step]

    @functools.cached_property
    def _domains(self) -> dict[str, Domain]:
        """By machine. While one of two zones leaves, the holders of a chunk may share the other."""
        domains = map_failure_domains({w.hello.machine.name: w.hello.zone for w in self._workers})
        chunk_domains: defaultdict[int, set[Domain]] = defaultdict(set)
        if has_shared_domain(domains.values()):
            for worker, chunks in zip(self._workers, self._held_chunks, strict=True):
                for chunk in chunks:
                    chunk_domains[chunk].add(domains[worker.hello.machine.name])
        if all(len(item) >= MIN_HOLDER_COUNT for item in chunk_domains.values()):
            return domains
        return map_failure_domains(dict.fromkeys(domains))

    def _count_copies(self, rank: int) -> None:
        save, domain = self._save, self._domains[self._workers[rank].hello.machine.name]
        save.durable_ranks.add(rank)
        for chunk in self._held_chunks[rank]:
            domains = save.domains[chunk]
            if domain not in domains:
                domains.add(domain)
                save.durable_chunk_count += len(domains) == MIN_HOLDER_COUNT
        if (
            save.durable_at_s is None
            and save.durable_chunk_count == self._context.layout.chunk_count
        ):
            save.durable_at_s = self._context.now_s

    def _submit_if_complete(self) -> None:
        context, save, publisher = self._context, self._save, self._publisher
        if save.manifest is None or save.durable_at_s is None or self.awaits_second_zone:
            return
        saved = save.reports[0]
        step, is_archive = saved.step, self._context.archives.retains_step(saved.step)
        is_written = len(save.durable_ranks) == len(self._workers)
        is_overdue = (
            context.now_s >= save.durable_at_s + SLOW_HOLDER_TIMEOUT_FACTOR * context.timeout_s
        )
        waits_for_all = (is_archive or saved.is_last) and not is_overdue
        if step > self.checked_step or (waits_for_all and not is_written):
            return
        if publisher.latest and _contradicts_checkpoint(publisher.latest, step, save.manifest):
            message = f"step {step} does not match its checkpoint: the optimizer state differs"
            self._context.fail(MismatchError.exit_code, message)
            return
        if _contradicts_bundle(context.run.replayed_bundle, step, save.manifest):
            self._context.fail(MismatchError.exit_code, describe_differing_moments(step))
            return
        context.actions.append(PrepareSavedEvent(saved.chain_hash, self._describe_save(save)))
        publisher.add_save(self._ledger.entries, step, save.manifest, is_archive)
        if saved.overflow:
            publisher.update_record(failure=Failure(OverflowRefusal.exit_code, saved.overflow))
        self._save, self._submitted, self._submitted_order = _Save(), save, saved.order
        self._retained_steps = self._list_retained_steps()
        self._unwritten_ranks[step] = save.reports.keys() - save.durable_ranks
        self._repair_at_s[step] = context.now_s + REPAIR_DELAY * context.timeout_s
        for old_step in self._unwritten_ranks.keys() - self._retained_steps:
            del self._unwritten_ranks[old_step], self._repair_at_s[old_step]

    def _list_retained_steps(self) -> set[int]:
        histories = filter(None, (self._publisher.published, self._publisher.latest))
        return {item.step for history in histories for item in history.record.checkpoints}

    def _assemble_manifest(self) -> bytes:
        reports = self._save.reports
        chunks = [chunk for rank in reports for chunk in self._held_chunks[rank]]
        content = b"".join(saved.state_hashes for saved in reports.values())
        hashes = np.frombuffer(content, np.uint8).reshape(-1, HASH_SIZE)
        manifest = np.zeros((self._context.layout.chunk_count, HASH_SIZE), np.uint8)
        manifest[chunks] = hashes
        if not np.array_equal(manifest[chunks], hashes):
            message = "the holders of a chunk disagree about its state"
            raise StateDivergedError(message, self._find_outvoted_machines())
        return manifest.tobytes()

    def _find_outvoted_machines(self) -> set[MachineId]:
        """Return the machines with a hash that differs from that of most holders of its chunk."""
        hashes: defaultdict[int, dict[int, bytes]] = defaultdict(dict)  # by chunk and rank
        for rank, saved in self._save.reports.items():
            pairs = zip(self._held_chunks[rank], split_hashes(saved.state_hashes), strict=True)
            for chunk, state_hash in pairs:
                hashes[chunk][rank] = state_hash
        outvoted = find_outvoted_ranks(hashes.values())
        return {self._workers[rank].hello.machine for rank in outvoted}


def _contradicts_bundle(bundle: ReplayedBundle | None, step: int, manifest: bytes) -> bool:
    """The ledger does not cover the moments, so a replay compares each checkpoint on its way."""
    return bundle is not None and any(
        item.manifest_hash != hash_manifest(manifest)
        for item in bundle.checkpoints
        if item.step == step
    )


def _contradicts_checkpoint(history: History, step: int, manifest: bytes) -> bool:
    return any(
        checkpoint.manifest_hash != hash_manifest(manifest)
        for checkpoint in history.record.checkpoints
        if checkpoint.step == step
    )
