"""The copy of the best checkpoint that `train --validate` of d4ffc713 and earlier has kept."""

from contextlib import suppress
from pathlib import Path

import msgspec

from exactring.errors import InputError, MismatchError
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.checksummed_json import decode_value
from exactring.storage.commit_record import CheckpointId, History
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import list_directory

BEST_DIRECTORY = "best"
_RECORD_NAME = "best.json"


class BestRecord(msgspec.Struct, frozen=True, kw_only=True):
    checkpoint: CheckpointId
    chain_hash: str  # of the checkpoint's step
    log_loss: float
    rows_hash: str


def read_best_record(run_directory: Path, is_required: bool) -> BestRecord | None:
    """A damaged record without an intact copy counts as none, unless is_required."""
    path = run_directory / BEST_DIRECTORY / _RECORD_NAME
    try:
        return _decode_record(path)
    except (OSError, *DECODE_ERRORS) as error:
        for directory in reversed(list_directory(path.parent, "step-*")):
            with suppress(OSError, *DECODE_ERRORS):
                return _decode_record(directory / _RECORD_NAME)
        if isinstance(error, FileNotFoundError) or not is_required:
            return None
        raise InputError(f"cannot read {path}: {error}") from error


def add_best_checkpoint(history: History, run_directory: Path, record: BestRecord) -> History:
    """Return history with the checkpoint of record as an archive."""
    store = CheckpointStore(run_directory / BEST_DIRECTORY, is_read_only=True)
    step, manifest_hash = record.checkpoint.step, record.checkpoint.manifest_hash
    if [entry.chain_hash for entry in history.entries[step : step + 1]] != [record.chain_hash]:
        raise MismatchError(f"{store.directory} has a step {step} of another ledger")
    manifest = store.read_manifest(step, manifest_hash)
    archives = *history.record.archives, record.checkpoint
    return msgspec.structs.replace(
        history,
        record=msgspec.structs.replace(history.record, archives=archives),
        manifests=history.manifests | ({manifest_hash: manifest} if manifest else {}),
    )


def _decode_record(path: Path) -> BestRecord:
    record: BestRecord = decode_value(path.read_bytes().removesuffix(b"\n"), BestRecord)
    return record
