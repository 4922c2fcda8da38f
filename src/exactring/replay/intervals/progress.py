"""What an interval replay has established so far, and its files in the coordinator's directory."""

import secrets
from collections.abc import Container, Iterable
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactring.cluster.run_blobs import add_input_hashes
from exactring.cluster.settings import RunSettings
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.spec import hash_json
from exactring.replay.intervals.messages import Mismatch, Snapshot, Task
from exactring.storage.checkpoints.chunk_file import ChunkState
from exactring.storage.checkpoints.manifest import hash_manifest, split_hashes
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId, CommitRecord, History
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import INTERVALS_FILE, list_machine_directories
from exactring.storage.ledger.comparison import describe_differing_moments
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import write_durably

MAX_ATTEMPT_COUNT = 8  # of mismatches that all differ; they point to faulty hardware


class Interval(Struct):
    """The steps between two of the bundle's checkpoints."""

    start_step: int
    end: CheckpointId  # the bundle's
    saved: CheckpointId | None = None  # the newest snapshot; it is end once the interval matches
    saved_manifest: bytes = b""  # of saved, unless that is end
    snapshots: dict[str, CheckpointId] = msgspec.field(default_factory=dict)  # by disk id
    mismatches: list[Mismatch] = msgspec.field(default_factory=list)
    mismatch_disk_id: str | None = None  # of the last one

    @property
    def matched_step(self) -> int:
        return self.saved.step if self.saved else self.start_step

    @property
    def confirmed_mismatch(self) -> Mismatch | None:
        is_repeated = len(set(self.mismatches)) < len(self.mismatches)
        return self.mismatches[-1] if is_repeated else None

    def record_snapshot(self, disk_id: str, snapshot: Snapshot) -> None:
        checkpoint = CheckpointId(snapshot.step, hash_manifest(snapshot.manifest))
        if checkpoint.step == self.end.step and checkpoint != self.end:
            # The ledger does not cover the moments, from which the next interval starts.
            message = describe_differing_moments(checkpoint.step)
            self.record_mismatch(
                disk_id, Mismatch(snapshot.step, message, checkpoint.manifest_hash)
            )
        elif checkpoint == self.end:
            self.saved, self.saved_manifest, self.snapshots = checkpoint, b"", {}
        else:
            self.snapshots[disk_id] = checkpoint
            if checkpoint.step >= self.matched_step:
                self.saved, self.saved_manifest = checkpoint, snapshot.manifest

    def record_mismatch(self, disk_id: str, mismatch: Mismatch) -> None:
        """The next attempt starts from the bundle: a snapshot's moments may be the cause."""
        self.mismatches.append(mismatch)
        self.snapshots, self.mismatch_disk_id = {}, disk_id


class Progress(Struct, forbid_unknown_fields=True):
    run_id: str
    replay_hash: str
    intervals: list[Interval]  # in step order, from the replay's first step to the bundle's last
    checksum: str | None = None  # only in a file, of the other fields; commit 8639098 wrote none

    def find_head(self) -> CheckpointId | None:
        """Return the last saved step up to which every step matches."""
        head = None
        for interval in self.intervals:
            head = interval.saved or head
            if interval.saved != interval.end:
                break
        return head

    def list_open_intervals(
        self, until_step: int, damaged: Container[CheckpointId | None] = ()
    ) -> list[Interval]:
        """Return the intervals that still can change the verdict, or whose state is in damaged."""
        intervals = []
        for interval in self.intervals:
            mismatch = interval.confirmed_mismatch
            if interval.start_step >= until_step or (mismatch and mismatch.step <= until_step):
                break
            needs_repair = interval.saved in damaged and interval.matched_step <= until_step
            if needs_repair or interval.matched_step < min(interval.end.step, until_step):
                intervals.append(interval)
        return intervals

    def find_mismatch(self, until_step: int) -> Mismatch | None:
        """Return the lowest confirmed mismatch; an open interval may still have a lower one."""
        mismatches = (interval.confirmed_mismatch for interval in self.intervals)
        return next((item for item in mismatches if item and item.step <= until_step), None)

    def build_task(self, interval: Interval, until_step: int) -> Task:
        stop_step = min(interval.end.step, until_step)
        return Task(interval.start_step, stop_step, self.replay_hash, len(interval.mismatches))


def create_progress(run: RunSettings) -> Progress:
    assert run.intervals is not None
    first_step = run.origin.step if run.origin else 0
    ends = [item for item in run.intervals.checkpoints if item.step > first_step]
    start_steps = [first_step, *(item.step for item in ends)]
    replay_hash = hash_json([run.hash_settings(), run.intervals.checkpoints])
    return Progress(secrets.token_hex(16), replay_hash, list(map(Interval, start_steps, ends)))


def _encode_progress(progress: Progress) -> bytes:
    return msgspec.msgpack.encode(replace(progress, checksum=hash_json(progress)))


def _decode_progress(content: bytes) -> Progress:
    """Without the checksum, one flipped bit of a step could claim steps that were not replayed."""
    stored = msgspec.msgpack.decode(content, type=Progress)
    progress = replace(stored, checksum=None)
    if stored.checksum not in (None, hash_json(progress)):
        raise msgspec.DecodeError("its checksum does not match")
    return progress


def _is_intact(checkpoint: CheckpointId, store: CheckpointStore) -> bool:
    manifest = store.read_manifest(checkpoint.step, checkpoint.manifest_hash)
    keys = enumerate(split_hashes(manifest or b""))
    return manifest is not None and all(store.read_chunks(checkpoint.step, keys))


class ProgressStore:
    """Stores a Progress, and its matching prefix as the history that all readers of a run know."""

    def __init__(self, run: RunSettings, directory: Path) -> None:
        assert run.intervals is not None
        self._run, self._path = run, directory / INTERVALS_FILE
        self._bundle_store = CheckpointStore(run.intervals.checkpoint_directory, is_read_only=True)
        self._history_store = HistoryStore(directory)
        is_exportable = run.intervals.is_one_host and run.job.model.warm_start_hash is not None
        self._warm_start = run.intervals.checkpoints[:1] if is_exportable else ()
        self._stored_content = b""
        self._stored_head: CheckpointId | None = None

    def open_progress(self) -> Progress:
        """Return the stored progress, or that of a new replay."""
        progress = create_progress(self._run)
        try:
            stored = _decode_progress(self._path.read_bytes())
        except FileNotFoundError:
            stored = progress
        except (OSError, *DECODE_ERRORS) as error:
            raise InputError(f"cannot read {self._path}: {error}; use a new --run-dir") from error
        if stored.replay_hash != progress.replay_hash:
            raise InputError(
                f"{self._path} is of a bundle with other checkpoints; use a new --run-dir"
            )
        for interval in stored.intervals:
            if len(interval.mismatches) >= MAX_ATTEMPT_COUNT and not interval.confirmed_mismatch:
                interval.mismatches.clear()  # the hardware may have been replaced
        write_durably(self._path, _encode_progress(stored))  # it marks the directory's kind
        self._history_store.open_for_writing()
        self._copy_warm_start()
        self.store_progress(stored)
        return stored

    def find_damaged_checkpoints(self, progress: Progress) -> set[CheckpointId]:
        """Return the last states that a replay on one host keeps, and that are not intact."""
        assert self._run.intervals is not None
        if not self._run.intervals.is_one_host:
            return set()
        stores = [
            CheckpointStore(HistoryStore(path).checkpoints.directory, is_read_only=True)
            for path in list_machine_directories(self._path.parent.parent)
        ]
        saved = filter(None, (interval.saved for interval in progress.intervals))
        return {item for item in saved if not any(_is_intact(item, store) for store in stores)}

    def store_progress(self, progress: Progress, snapshots: Iterable[Snapshot] = ()) -> None:
        """snapshots are the newly reported ones. With their manifests, no bundle is needed."""
        store, ends = self._history_store.checkpoints, {item.end for item in progress.intervals}
        for snapshot in snapshots:
            if CheckpointId(snapshot.step, hash_manifest(snapshot.manifest)) in ends:
                store.write_manifest(snapshot.step, snapshot.manifest)
        if (content := _encode_progress(progress)) != self._stored_content:
            write_durably(self._path, content)
            self._stored_content = content
        if (head := progress.find_head()) and head != self._stored_head:
            self._history_store.store_published(self._build_history(progress, head))
            self._stored_head = head

    def _copy_warm_start(self) -> None:
        """No interval computes step 0, and `export` needs it."""
        store = self._history_store.checkpoints
        for item in self._warm_start:
            if manifest := self._read_manifest(item) or b"":
                store.write_manifest(0, manifest)
            keys = list(enumerate(split_hashes(manifest)))
            if not all(store.read_chunks(0, keys)):
                states = zip(keys, self._bundle_store.read_chunks(0, keys), strict=True)
                store.write_chunks(0, (ChunkState(*key, state) for key, state in states if state))

    def _read_manifest(self, checkpoint: CheckpointId) -> bytes | None:
        key = checkpoint.step, checkpoint.manifest_hash
        own_copy = self._history_store.checkpoints.read_manifest(*key)
        return own_copy or self._bundle_store.read_manifest(*key)

    def _build_history(self, progress: Progress, head: CheckpointId) -> History:
        run, entries = self._run, list(self._run.expected_ledger[: head.step + 1])
        archives = tuple(item.end for item in progress.intervals if item.end.step <= head.step)
        archives = *self._warm_start, *archives
        manifests = {
            item.saved.manifest_hash: item.saved_manifest
            for item in progress.intervals
            if item.saved == head and item.saved_manifest
        }
        stored_step = self._stored_head.step if self._stored_head else -1
        for item in archives:
            if item.step > stored_step and (manifest := self._read_manifest(item)):
                manifests[item.manifest_hash] = manifest
        record = CommitRecord(
            run_id=progress.run_id,
            epoch=1,
            sequence=head.step,
            members=(),
            settings_hash=run.hash_settings(),
            job_hashes=(hash_job(run.job),),
            step=head.step,
            data_cursor=entries[-1].data_cursor,
            chain_hash=entries[-1].chain_hash,
            recent_saves=(head,),
            archives=archives,
        )
        return History(add_input_hashes(record, run), run.job, entries, manifests)
