"""The validated checkpoint with the lowest log loss, which `train --validate` keeps in a run.

It is a copy beside the machines' directories, so retention and recovery know nothing of it.
"""

import re
import sys
from contextlib import AbstractContextManager, suppress
from pathlib import Path

import msgspec

from exactring.errors import InputError
from exactring.storage.checkpoints.file_deletion import delete_matching_files
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import CheckpointId
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import create_directory, write_durably
from exactring.system.locks import LOCK_FILE, wait_for_lock

BEST_DIRECTORY = "best"
_RECORD_NAME = "best.json"


class BestRecord(msgspec.Struct, frozen=True, kw_only=True):
    checkpoint: CheckpointId
    chain_hash: str  # of the checkpoint's step
    log_loss: float
    rows_hash: str  # of the encoded validation rows; only losses on the same rows are comparable


class BestCheckpoint:
    def __init__(self, run_directory: Path) -> None:
        self._record_path = run_directory / BEST_DIRECTORY / _RECORD_NAME
        self.store = CheckpointStore(run_directory / BEST_DIRECTORY)

    def lock_directory(self) -> AbstractContextManager[None]:
        """Exclude other writers, which would delete each other's candidates."""
        create_directory(self._record_path.parent)
        return wait_for_lock(self._record_path.parent / LOCK_FILE)

    def read_record(self, is_required: bool = False) -> BestRecord | None:
        """A damaged record without an intact copy counts as none, unless is_required."""
        try:
            return _decode_record(self._record_path)
        except (OSError, *DECODE_ERRORS) as error:
            for directory in sorted(self.store.list_step_directories(), reverse=True):
                with suppress(OSError, *DECODE_ERRORS):
                    return _decode_record(directory / _RECORD_NAME)
            if isinstance(error, FileNotFoundError):
                return None
            if not (is_required or isinstance(error, OSError)):
                return None
            raise InputError(f"cannot read {self._record_path}: {error}") from error

    def offer_record(self, record: BestRecord) -> None:
        """Keep record, whose checkpoint is in store, unless the best is as good on its rows."""
        best = self.read_record()
        if best is None or best.rows_hash != record.rows_hash or record.log_loss < best.log_loss:
            copy_path = self._get_step_directory(record.checkpoint.step) / _RECORD_NAME
            create_directory(copy_path.parent)
            for path in (copy_path, self._record_path):
                write_durably(path, encode_value(record) + b"\n")

    def delete_candidates(self) -> None:
        """Delete every checkpoint in store but the best one."""
        record = self.read_record()
        if record or not self._record_path.exists():  # a damaged record may name any of them
            kept_steps = [record.checkpoint.step] if record else []
            kept_directories = list(map(self._get_step_directory, kept_steps))
            for directory in set(self.store.list_step_directories()).difference(kept_directories):
                delete_matching_files(directory, re.escape(_RECORD_NAME))
            self.store.delete_steps(sys.maxsize, kept_steps)

    def _get_step_directory(self, step: int) -> Path:
        return self.store.directory / f"step-{step:09d}"


def _decode_record(path: Path) -> BestRecord:
    record: BestRecord = decode_value(path.read_bytes().removesuffix(b"\n"), BestRecord)
    return record
