"""A second record of which run a directory's chunks belong to, for when its history is damaged."""

from pathlib import Path

import msgspec

from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import Hash, Natural
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import write_durably

SUMMARY_FILE = "history.summary"


class RunSummary(msgspec.Struct, frozen=True):
    settings_hash: Hash
    run_id: str | None = None
    epoch: Natural = 0  # of the stored record
    has_ended: bool = False  # according to the published record
    finished_job_hashes: tuple[Hash, ...] = ()
    job_hashes: tuple[Hash, ...] = ()  # of the stored record


def read_run_summary(directory: Path) -> RunSummary | None:
    try:
        summary: RunSummary = decode_value((directory / SUMMARY_FILE).read_bytes(), RunSummary)
    except (OSError, *DECODE_ERRORS):
        return None
    return summary


def write_run_summary(directory: Path, summary: RunSummary) -> None:
    if summary != read_run_summary(directory):
        write_durably(directory / SUMMARY_FILE, encode_value(summary))
