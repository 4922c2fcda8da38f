"""Choosing the step at which a generation starts, and where each worker gets its chunks."""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Literal

from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.external_checkpoints import ExternalCheckpoint
from exactring.cluster.control.roster import Machine
from exactring.cluster.protocol import Fetch, MemoryState
from exactring.storage.checkpoints.manifest import HASH_SIZE
from exactring.storage.commit_record import CheckpointId, History

MemoryAction = Literal["keep", "commit", "discard"]
SourceKind = Literal["memory", "disk", "origin", "initial"]


@dataclass(frozen=True)
class Source:
    kind: SourceKind
    machine: str = ""
    address: tuple[str, int] | None = None
    path: str = ""  # of an "origin", which is a bundle or a backup


@dataclass
class RestorePoint:
    step: int
    memory_actions: list[MemoryAction]  # by rank
    in_memory: list[frozenset[int]]  # by rank: the chunks that it has at step
    slice_sizes: list[int]  # by rank
    on_disk: dict[str, list[int]] = field(default_factory=dict)  # by machine name
    manifest: bytes = b""
    fallback: Source | None = None  # has every chunk
    external: ExternalCheckpoint | None = None  # the fallback, unless that is the initial state

    def count_memory_copies(self, chunk_count: int) -> int:
        """Return the copies in memory of the chunk, among chunk_count, that has the fewest."""
        return count_fewest_copies(self.in_memory, chunk_count)

    def count_chunks(self) -> int:
        return len(frozenset().union(*self.in_memory, *self.on_disk.values()))


def choose_restore_point(
    context: Context,
    memories: Sequence[MemoryState | None],
    machines: Sequence[Machine],
    history: History | None,
    *,
    external: Mapping[int, ExternalCheckpoint],
    max_step: int | None = None,
) -> RestorePoint:
    """Return the newest step up to max_step whose chunks are in memory, on disk or in external."""
    checkpoints = {item.step: item for item in history.record.checkpoints} if history else {}

    def describe_step(step: int) -> RestorePoint:
        point = describe_memory(step, memories)
        if history and step in checkpoints and checkpoints[step].manifest_hash in history.manifests:
            point.manifest = history.manifests[checkpoints[step].manifest_hash]
            point.on_disk = list_disk_chunks(machines, checkpoints[step], point.manifest)
        return point

    run, origin = context.run, context.external_checkpoints.origin
    is_warm_start = run.job.model.warm_start_hash is not None
    steps = {*checkpoints, *external, *(memory.step for memory in memories if memory)}
    first_step = origin.id.step if origin and history is None else 0
    for step in sorted(steps, reverse=True):
        if step < first_step or (max_step is not None and step > max_step):
            continue
        if step == 0 and not is_warm_start:  # computing the initial weights is cheapest
            break
        point = describe_step(step)
        if point.count_chunks() == context.layout.chunk_count:
            return point
        if step in external:
            return _add_external_source(point, external[step])
    if origin and max_step is None and (history is None or is_warm_start or run.replay_id):
        return _add_external_source(describe_step(origin.id.step), origin)
    return replace(describe_step(0), fallback=Source("initial"))


def _add_external_source(point: RestorePoint, external: ExternalCheckpoint) -> RestorePoint:
    fallback = Source("origin", path=external.directory)
    return replace(point, manifest=external.manifest, fallback=fallback, external=external)


def count_fewest_copies(chunk_sets: Iterable[Iterable[int]], chunk_count: int) -> int:
    counts = Counter(itertools.chain.from_iterable(chunk_sets))
    return min(counts.values()) if len(counts) == chunk_count else 0


def list_disk_chunks(
    machines: Iterable[Machine], checkpoint: CheckpointId, manifest: bytes
) -> dict[str, list[int]]:
    return {m.id.name: m.listing.list_chunks(checkpoint, manifest) for m in machines}


def describe_memory(step: int, memories: Sequence[MemoryState | None]) -> RestorePoint:
    # A pending update is right only if some worker saw its step through in the same generation.
    generations = {m.step_generation for m in memories if m and m.step == step}
    point = RestorePoint(step, [], [], [])
    for memory in memories:
        action: MemoryAction = "discard"
        if memory and memory.step == step:
            action = "keep"
        elif memory and memory.step == step - 1 and memory.pending_generation in generations:
            action = "commit"
        point.memory_actions.append(action)
        usable = None if action == "discard" else memory
        point.in_memory.append(frozenset(usable.chunk_indices if usable else ()))
        point.slice_sizes.append(usable.slice_size if usable else 0)
    return point


class FetchPlanner:
    """Assigns chunks to their cheapest sources, spreading the load over equal ones."""

    def __init__(self, manifest: bytes, fallback: Source | None = None) -> None:
        self._manifest, self._fallback = manifest, fallback
        self._sources: dict[int, list[Source]] = {}
        self._loads: Counter[str] = Counter()

    def add_source(self, source: Source, chunks: Iterable[int]) -> None:
        for chunk in chunks:
            self._sources.setdefault(chunk, []).append(source)

    def count_largest_load(self) -> int:
        """Return the most chunks that the planned fetches take from one machine."""
        return max(self._loads.values(), default=0)

    def list_sources(self, chunk: int) -> list[Source]:
        return self._sources.get(chunk, [])

    def plan_fetches(self, machine: str, chunks: Iterable[int]) -> list[Fetch]:
        grouped: dict[Source, list[int]] = {}
        for chunk in chunks:
            source = self._choose_source(machine, chunk)
            self._loads[source.machine] += 1
            grouped.setdefault(source, []).append(chunk)
        return [self._build_fetch(machine, source, indices) for source, indices in grouped.items()]

    def _choose_source(self, machine: str, chunk: int) -> Source:
        sources = self.list_sources(chunk)
        is_remote = not any(source.machine == machine for source in sources)
        if self._fallback and (not sources or (is_remote and self._fallback.kind == "initial")):
            return self._fallback
        return min(
            sources,
            key=lambda s: (s.machine != machine, s.kind != "memory", self._loads[s.machine]),
        )

    def _build_fetch(self, machine: str, source: Source, chunks: list[int]) -> Fetch:
        hashes = b""
        if source.kind in ("disk", "origin"):
            hashes = b"".join(self._manifest[c * HASH_SIZE : (c + 1) * HASH_SIZE] for c in chunks)
        is_local_disk = source.kind == "disk" and source.machine == machine
        address = None if is_local_disk else source.address
        return Fetch(source.kind, address, chunks, hashes, source.path)
