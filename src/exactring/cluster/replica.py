"""A machine's history as a participant of the commit protocol."""

import itertools
import math
import shutil
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing

from msgspec.structs import replace

from exactring.cluster.chunk_listing import encode_listing
from exactring.cluster.consensus.acceptance import (
    accepts_commit,
    find_commit_defect,
)
from exactring.cluster.protocol import (
    Commit,
    MachineState,
    StoreFilePart,
)
from exactring.job.hashes import hash_job
from exactring.storage.commit_defects import CommitDefect
from exactring.storage.commit_record import CommitRecord, Retention
from exactring.storage.directories.file_systems import read_file_system_id
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.history_reader import HistoryDelta
from exactring.storage.directories.ledger_spool import LedgerSpool, encode_page
from exactring.storage.directories.state_file import HistoryState
from exactring.storage.ledger.entry import (
    LedgerEntry,
    decode_entries,
    find_broken_link,
)
from exactring.system.clock_marks import create_clock_mark, measure_age_s
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.locks import wait_for_lock

_LOW_SPACE_SAVE_COUNT = 8  # with room for more, a spare save fits whatever the steps' sizes are


class Replica(HistoryStore):
    _save_byte_count: float = math.inf  # of the largest step at the last count
    _reported: tuple[str, CommitRecord] | None = None  # a disk id, and its last publication

    def read_machine_state(self, *, has_listing: bool = False) -> MachineState:
        """Return the state, which the leader takes as proof that it is durable."""
        reported, state = self._reported, self._state_file.read_durable_state()
        # Only this process knows what a snapshot that was restored under it has removed.
        forgotten = reported[1] if reported and reported[0] == state.disk_id else None
        if state.published and (forgotten is None or forgotten.order <= state.published.order):
            self._reported, forgotten = (state.disk_id, state.published), None
        listing = None
        if has_listing:
            states = self.checkpoints.list_states()
            listing = {step: encode_listing(keys) for step, keys in states.items() if keys}
        manifest_hashes = tuple(self._read_manifests(state.record)) if state.record else ()
        # Before the steps' sizes, so that a deletion in between cannot count twice.
        free_byte_count = shutil.disk_usage(self._history_directory).free
        is_space_low = free_byte_count < _LOW_SPACE_SAVE_COUNT * self._save_byte_count
        return replace(
            _describe_state(state),
            manifest_hashes=manifest_hashes,
            file_hashes=self.blobs.list_intact_hashes(),
            partial_part_counts=self.blobs.count_partial_parts(),
            is_history_readable=self._is_readable(state),
            is_restored=bool(forgotten) or self._state_file.is_restored(state),
            retiring_record=state.retiring_record or forgotten,
            stop_age_s=_measure_stop_age_s(state),
            listing=listing,
            free_byte_count=free_byte_count,
            step_byte_counts=self._count_step_bytes(state.record)
            if is_space_low or has_listing
            else {},
            file_system_id=read_file_system_id(self._history_directory.stat().st_dev),
        )

    def _count_step_bytes(self, record: CommitRecord | None) -> dict[int, int]:
        archives = set(record.archives).difference(record.recent_saves) if record else ()
        byte_counts = self.checkpoints.count_step_bytes([item.step for item in archives])
        self._save_byte_count = max(byte_counts.values(), default=math.inf)
        return byte_counts

    def store_file_part(self, request: StoreFilePart) -> None:
        with wait_for_lock(self._lock_path):
            self._state_file.read_state()  # a wiped directory must not be created again
            if not self.blobs.store_part(request.file_hash, request.part_index, request.content):
                raise OSError(f"the file {request.file_hash} has another hash after it was written")

    def store_retiring_record(self, record: CommitRecord) -> None:
        """Keep record for a later leader whose control store has lost the retirement."""
        with wait_for_lock(self._lock_path):
            state = self._state_file.read_state()
            self._state_file.write_state(replace(state, retiring_record=record))

    def store_commit(self, commit: Commit, entries: Sequence[LedgerEntry]) -> CommitDefect | None:
        """Store the record, unless it has a defect, is stale or entries do not fit."""
        with wait_for_lock(self._lock_path):
            state = self._state_file.read_state()
            if defect := find_commit_defect(state.record, commit, entries):
                return defect
            if accepts_commit(_describe_state(state), commit, entries):
                stored = _mark_stop(state, commit)
                stored = self._extend(stored, commit.record, commit.job, entries, commit.manifests)
                self._state_file.write_records(state, stored)
                self._delete_superseded_manifests(commit.record, state.published)
                if state.published and state.published == state.record:
                    self._complete_deletion(state.published, commit.record)
        return None

    def _complete_deletion(self, published: CommitRecord, proposal: CommitRecord) -> None:
        """A voter in a crash loop may have kept what published no longer retains.

        Only a later save shows that no recomputation needs those steps.
        """
        if proposal.recent_saves[-1].step > published.step:
            retentions = published.retention, proposal.retention
            steps = tuple(step for retention in retentions for step in retention.steps)
            self.delete_checkpoints(Retention(min(item.first_step for item in retentions), steps))

    def store_delta(
        self,
        delta: HistoryDelta,
        leader_id: str,
        later_blocks: Iterable[bytes] = (),
        record_progress: Callable[[], None] = lambda: None,
    ) -> bool:
        """Store a published record as leader_id's commit would; return whether it was accepted.

        later_blocks continue delta.ledger, and are consumed only as far as the record needs them.
        It deletes no chunks, because it may arrive long after the record's publication.
        record_progress is called for each page of entries that is processed under the lock.
        """
        with closing(LedgerSpool(self.directory)) as entries:
            blocks = itertools.chain([delta.ledger], later_blocks)
            is_linked = _spool_linked_entries(blocks, delta.record.step, entries)
            entries.record_progress = record_progress
            return is_linked and self._store_copy(delta, leader_id, entries)

    def _store_copy(
        self, delta: HistoryDelta, leader_id: str, entries: Sequence[LedgerEntry]
    ) -> bool:
        record = delta.record
        if delta.job is not None and hash_job(delta.job) != record.job_hashes[-1]:
            return False
        commit = Commit(record, leader_id, delta.job, delta.manifests)
        with wait_for_lock(self._lock_path):
            previous = state = self._state_file.read_state()
            if state.record != record:
                if not accepts_commit(_describe_state(state), commit, entries):
                    return False
                state = self._extend(state, record, delta.job, entries, delta.manifests)
            state = self._state_file.write_records(previous, replace(state, published=record))
            self._delete_unused_files(state)
            self._delete_superseded_manifests(record, record)
        return True


def _spool_linked_entries(blocks: Iterable[bytes], last_step: int, spool: LedgerSpool) -> bool:
    """Append the entries of blocks up to last_step, and return whether they form a chain."""
    previous = None
    for block in blocks:
        try:
            entries = decode_entries(block)
        except DECODE_ERRORS:  # the offset was inside a line
            return False
        page = unchecked = [entry for entry in entries if entry.step <= last_step]
        if previous is None and page and page[0].step:  # accepts_commit checks that link
            previous, unchecked = page[0], page[1:]
        if find_broken_link(previous, unchecked) is not None:
            return False
        spool.append_page(encode_page(page), len(page))
        if not page or (previous := page[-1]).step == last_step:
            break
    return True


def _mark_stop(state: HistoryState, commit: Commit) -> HistoryState:
    at_unix_s, age_s = commit.record.stopped_at_unix_s, commit.stop_age_s
    if at_unix_s is None or age_s is None or (state.stop and state.stop[0] == at_unix_s):
        return state
    return replace(state, stop=(at_unix_s, create_clock_mark(age_s)))


def _measure_stop_age_s(state: HistoryState) -> float | None:
    if state.stop and state.record and state.stop[0] == state.record.stopped_at_unix_s:
        return measure_age_s(state.stop[1])
    return None


def _describe_state(state: HistoryState) -> MachineState:
    return MachineState(
        promised_epoch=state.promised_epoch,
        promised_leader_id=state.promised_leader_id,
        settings_hash=state.settings_hash,
        record=state.record,
        published=state.published,
        retiring_record=state.retiring_record,
    )
