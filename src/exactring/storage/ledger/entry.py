"""Ledger entries and their hash chain. docs/reference/run-formats.md specifies both."""

import hashlib
import json
from collections.abc import Iterable

import msgspec
from msgspec import UNSET, UnsetType

from exactring.job.hashes import hash_job_settings
from exactring.job.spec import Job

TENSOR_HASH_LENGTH = 8  # hexadecimal digits; enough to name the tensor that differs


class LedgerEntry(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, gc=False):
    """One step, free of execution details. The defaults describe step 0."""

    step: int
    weights_hash: str
    samples_hash: str = hashlib.sha256().hexdigest()
    sample_count: int = 0
    data_cursor: int = 0
    loss: float = 0.0
    bound_counts: dict[str, int] = msgspec.field(default_factory=dict)
    # The samples that ran backward. Without backward sampling, and at step 0, both are omitted.
    backward_count: int | UnsetType = UNSET
    backward_digest: str | UnsetType = UNSET
    tensor_hashes: tuple[str, ...]
    job_input_hash: str = ""  # see hash_job_input
    chain_hash: str = ""


_DECODER = msgspec.json.Decoder(LedgerEntry)


def hash_job_input(job: Job, step: int) -> str:
    """Hash what enters the chain at step: the settings at 0, later the exclusions that start."""
    if step == 0:
        return hash_job_settings(job)
    if not (exclusions := [item for item in job.exclusions if item.from_step == step]):
        return ""
    from exactring.job.record_sets import hash_step_exclusions  # loads NumPy

    return hash_step_exclusions(exclusions)


def _get_fields(entry: LedgerEntry) -> dict[str, object]:
    fields = msgspec.structs.asdict(entry)
    return {name: value for name, value in fields.items() if value is not UNSET}


def compute_chain_hash(previous_chain_hash: str, entry: LedgerEntry) -> str:
    fields = _get_fields(entry)
    fields["chain_hash"] = previous_chain_hash
    # The standard library's float format is stable across versions, and auditors have it.
    text = json.dumps(fields, sort_keys=True, separators=(",", ":"))
    return hashlib.sha256(text.encode()).hexdigest()


def link_entry(job: Job, previous: LedgerEntry | None, entry: LedgerEntry) -> LedgerEntry:
    """Return entry as the successor of previous, with its job_input_hash and chain_hash."""
    entry = msgspec.structs.replace(
        entry,
        tensor_hashes=tuple(value[:TENSOR_HASH_LENGTH] for value in entry.tensor_hashes),
        job_input_hash=hash_job_input(job, entry.step),
    )
    chain_hash = compute_chain_hash(previous.chain_hash if previous else "", entry)
    return msgspec.structs.replace(entry, chain_hash=chain_hash)


def find_broken_link(previous: LedgerEntry | None, entries: Iterable[LedgerEntry]) -> int | None:
    """Return the first step at which entries do not continue the chain of previous, or None."""
    for entry in entries:
        step, chain_hash = (previous.step + 1, previous.chain_hash) if previous else (0, "")
        if entry.step != step or entry.chain_hash != compute_chain_hash(chain_hash, entry):
            return step
        previous = entry
    return None


def encode_entries(entries: Iterable[LedgerEntry]) -> bytes:
    """Return entries as JSON Lines."""
    lines = (json.dumps(_get_fields(entry), separators=(",", ":")) for entry in entries)
    return "".join(f"{line}\n" for line in lines).encode()


def decode_entries(content: bytes) -> list[LedgerEntry]:
    """Parse JSON Lines; raises one of DECODE_ERRORS for anything but ledger entries."""
    return _DECODER.decode_lines(content)
