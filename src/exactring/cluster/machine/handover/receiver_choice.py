"""Which remaining machines a leaving one asks for a copy: by zone, stability and free space."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from exactring.cluster.machine.handover.peer_client import PeerClient
from exactring.cluster.machine.leave import REQUIRED_COPY_COUNT
from exactring.cluster.network.handover_messages import ChunkKey, CopyKind, RunListing

# A disk with room for this multiple of the sender's share of a run is as good as a larger one.
AMPLE_SPACE_FACTOR = 16


@dataclass(eq=False)
class Receiver:
    client: PeerClient
    runs: dict[Path, RunListing]  # by the run's directory on the sender
    is_preemptible: bool
    free_byte_count: int  # less the planned copies; 0 once it has refused one
    kept_byte_counts: tuple[int, ...]  # the part of that which each CopyKind must leave
    # By run and step. It outlives an attempt, as far as the next listing still has the keys.
    confirmed: defaultdict[tuple[Path, int], set[ChunkKey]]
    has_failed: bool = False

    @property
    def zone(self) -> str | None:
        return self.client.peer.zone

    def count_available_bytes(self, kind: CopyKind) -> int:
        return self.free_byte_count - self.kept_byte_counts[kind]


def count_stable(receivers: Iterable[Receiver]) -> int:
    return sum(not receiver.is_preemptible for receiver in receivers)


def choose_next_holder(
    candidates: Iterable[Receiver],
    stable_candidates: Iterable[Receiver],
    holders: list[Receiver],
    stable_count: int,
    has_zones: bool,
) -> Receiver | None:
    """Return the first candidate that holders need, to be two in two zones with stable_count."""
    needs_stable = count_stable(holders) < stable_count
    if needs_stable and (stable := _find_new_holder(stable_candidates, holders)):
        return stable
    if len(holders) < REQUIRED_COPY_COUNT:
        return _find_new_holder(candidates, holders)
    zone, *other_zones = {holder.zone for holder in holders}
    if other_zones or zone is None or not has_zones:
        return None
    return next((candidate for candidate in candidates if candidate.zone != zone), None)


class ChunkPlacement:
    """The choices for one checkpoint. Machines that leave together choose the same receivers."""

    def __init__(
        self, receivers: list[Receiver], stable_count: int, kind: CopyKind, run_byte_count: int
    ) -> None:
        """run_byte_count is the size of all retained chunks of the run on the sender."""
        self._working = [receiver for receiver in receivers if not receiver.has_failed]
        self._stable = [receiver for receiver in self._working if not receiver.is_preemptible]
        self._stable_count, self._kind = stable_count, kind
        self._has_zones = len({receiver.zone for receiver in self._working}) > 1
        # A disk that is much smaller than two others gets only the copies that need it.
        counts = sorted(receiver.free_byte_count for receiver in self._working)
        second_largest = min(counts[-REQUIRED_COPY_COUNT:], default=0)
        self._ample_byte_count = min(second_largest // 2, AMPLE_SPACE_FACTOR * run_byte_count)

    def choose_receivers(
        self, holders: list[Receiver], listed: list[Receiver], offset: int, size: int | None
    ) -> Iterator[Receiver]:
        """Yield those that must confirm a chunk besides holders, and count its size on them.

        listed have an unverified copy. size is None if the sender cannot read its own.
        """
        listed = [receiver for receiver in listed if not receiver.has_failed]
        while chosen := choose_next_holder(
            itertools.chain(listed, self._list_with_space(self._working, offset, size)),
            itertools.chain(
                (receiver for receiver in listed if not receiver.is_preemptible),
                self._list_with_space(self._stable, offset, size),
            ),
            holders,
            self._stable_count,
            self._has_zones,
        ):
            chosen.free_byte_count -= 0 if chosen in listed else size or 0
            holders = [*holders, chosen]
            yield chosen

    def _list_with_space(
        self, receivers: Sequence[Receiver], offset: int, size: int | None
    ) -> Iterator[Receiver]:
        if size is None or not receivers:
            return
        start = offset % len(receivers)
        for kept_byte_count in (self._ample_byte_count, 0):
            for receiver in itertools.chain(receivers[start:], receivers[:start]):
                if receiver.count_available_bytes(self._kind) >= size + kept_byte_count:
                    yield receiver


def _find_new_holder(candidates: Iterable[Receiver], holders: list[Receiver]) -> Receiver | None:
    """Return the first of candidates outside the zones of holders, or else outside holders."""
    zones, fallback = {holder.zone for holder in holders} - {None}, None
    for candidate in candidates:
        if candidate not in holders:
            if candidate.zone not in zones:
                return candidate
            fallback = fallback or candidate
    return fallback
