"""A machine's side of the commit protocol: which records it stores."""

from collections.abc import Sequence

from exactring.cluster.protocol import Commit, MachineState
from exactring.cluster.record import find_first_missing_step
from exactring.ledger.entry import LedgerEntry, compute_chain_hash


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
