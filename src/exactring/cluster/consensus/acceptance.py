"""A machine's side of the commit protocol: which records it stores."""

from collections.abc import Sequence

from exactring.cluster.protocol import Commit, MachineState
from exactring.storage.commit_defects import CommitDefect, find_content_defect
from exactring.storage.commit_record import CommitRecord, find_first_missing_step
from exactring.storage.ledger.entry import LedgerEntry, compute_chain_hash


def accepts_commit(state: MachineState, commit: Commit, entries: Sequence[LedgerEntry]) -> bool:
    """Accept only a newer record of the promised leader, with all that the machine lacks of it."""
    record, stored = commit.record, state.record
    if (record.epoch, commit.leader_id) != (state.promised_epoch, state.promised_leader_id):
        return False
    if stored and stored.order >= record.order:
        return False
    if commit.job is None and (stored is None or stored.job_hashes[-1] != record.job_hashes[-1]):
        return False
    if not entries:
        return stored is not None and stored.chain_hash == record.chain_hash
    if entries[-1].chain_hash != record.chain_hash:
        return False
    if entries[0].step == 0:  # a replacement must keep what is published
        return state.published is None or find_first_missing_step(state.published, entries) > 0
    return stored is not None and entries[0].chain_hash == compute_chain_hash(
        stored.chain_hash, entries[0]
    )


def find_commit_defect(
    stored: CommitRecord | None, commit: Commit, entries: Sequence[LedgerEntry]
) -> CommitDefect | None:
    """Return what no leader with intact memory sends to the holder of stored, if anything."""
    if stored and (field_name := _find_changed_field(stored, commit.record)):
        return CommitDefect(f"the record's {field_name} does not continue the stored record")
    return find_content_defect(stored, commit.record, commit.job, entries)


def _find_changed_field(stored: CommitRecord, record: CommitRecord) -> str | None:
    """One leader only adds to its records. A later leader may abandon or recompute them."""
    if stored.epoch != record.epoch or stored.order >= record.order:
        return None
    is_continued = {
        "run_id": record.run_id == stored.run_id,
        "settings_hash": record.settings_hash == stored.settings_hash,
        "job_hashes": record.job_hashes[: len(stored.job_hashes)] == stored.job_hashes,
        "archives": set(record.archives).issuperset(stored.archives),
    }
    return next((name for name, is_valid in is_continued.items() if not is_valid), None)
