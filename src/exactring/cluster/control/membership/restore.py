"""Choosing the step at which a generation starts, and where each worker gets its chunks."""

import itertools
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal

from exactring.checkpoint.manifest import HASH_SIZE
from exactring.cluster.control.roster import Machine
from exactring.cluster.protocol import Fetch, MemoryState
from exactring.cluster.record import CheckpointId, History
from exactring.cluster.settings import Origin

MemoryAction = Literal["keep", "commit", "discard"]
SourceKind = Literal["memory", "disk", "origin", "initial"]


@dataclass(frozen=True)
class Source:
    kind: SourceKind
    machine: str = ""
    address: tuple[str, int] | None = None


@dataclass
class RestorePoint:
    step: int
    memory_actions: list[MemoryAction]  # by rank
    in_memory: list[frozenset[int]]  # by rank: the chunks that it has at step
    slice_sizes: list[int]  # by rank
    on_disk: dict[str, list[int]] = field(default_factory=dict)  # by machine name
    manifest: bytes = b""
    fallback: Source | None = None  # has every chunk

    def count_memory_copies(self, chunk_count: int) -> int:
        """Return the copies in memory of the chunk, among chunk_count, that has the fewest."""
        return count_fewest_copies(self.in_memory, chunk_count)

    def count_chunks(self) -> int:
        return len(frozenset().union(*self.in_memory, *self.on_disk.values()))


def choose_restore_point(
    chunk_count: int,
    memories: Sequence[MemoryState | None],
    machines: Sequence[Machine],
    history: History | None,
    origin: Origin | None,
) -> RestorePoint:
    """Return the newest step whose chunks are all in memory, on disk or at the run's origin."""
    checkpoints = {item.step: item for item in history.record.checkpoints} if history else {}
    first_step = origin.step if origin else 0
    steps = {first_step, *checkpoints, *(memory.step for memory in memories if memory)}
    for step in sorted(steps, reverse=True):
        point = _describe_memory(step, memories)
        if history and step in checkpoints and checkpoints[step].manifest_hash in history.manifests:
            point.manifest = history.manifests[checkpoints[step].manifest_hash]
            point.on_disk = list_disk_chunks(machines, checkpoints[step], point.manifest)
        if step == first_step:
            point.fallback = Source("origin" if origin else "initial")
            point.manifest = origin.manifest if origin else point.manifest
        if point.fallback or point.count_chunks() == chunk_count:
            return point
    raise AssertionError("the first step is always available")


def count_fewest_copies(chunk_sets: Iterable[Iterable[int]], chunk_count: int) -> int:
    counts = Counter(itertools.chain.from_iterable(chunk_sets))
    return min(counts.values()) if len(counts) == chunk_count else 0


def list_disk_chunks(
    machines: Iterable[Machine], checkpoint: CheckpointId, manifest: bytes
) -> dict[str, list[int]]:
    return {m.id.name: m.listing.list_chunks(checkpoint, manifest) for m in machines}


def _describe_memory(step: int, memories: Sequence[MemoryState | None]) -> RestorePoint:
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
        if self._fallback and not any(source.machine == machine for source in sources):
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
        return Fetch(source.kind, None if is_local_disk else source.address, chunks, hashes)
