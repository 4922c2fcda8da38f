"""Converting the vote transfers that version 1 stored in the state file of an inactive run.

Each vote keeps exactly one machine. Its holder answers to the voter's disk id from now on, and the
voter takes a new one.
"""

from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactring.storage.checkpoints.file_deletion import delete_matching_files
from exactring.storage.commit_record import CommitRecord, MachineId, Membership, hash_content
from exactring.storage.directories.machine_record import MachineRecord, update_machine_record
from exactring.storage.directories.run_paths import HISTORY_DIRECTORY, list_run_directories
from exactring.storage.directories.state_file import HistoryState, StateFile

_INTERRUPTED_WRITE_PATTERN = r"\.state\.json\.[0-9a-f]{8}\.tmp"


class _Transfer(Struct):
    voter_disk_id: str
    epoch: int  # the voter's promise when it left; records of later epochs are not affected
    number: int  # counts the transfers of this vote
    holder: MachineId


class _State(Struct):
    vote_transfers: list[_Transfer] = []


class _Envelope(Struct):
    state: _State


def convert_vote_transfers(directory: Path) -> None:
    for path in (directory, *list_run_directories(directory)):
        file = StateFile(path / HISTORY_DIRECTORY)
        try:
            state, content = file.read_state(), file.path.read_bytes()
        except OSError:  # an absent or damaged state has no vote
            continue
        if transfers := msgspec.json.decode(content, type=_Envelope).state.vote_transfers:
            delete_matching_files(file.path.parent, _INTERRUPTED_WRITE_PATTERN)
            file.write_state(_convert_state(directory, state, transfers))


def _convert_state(
    directory: Path, state: HistoryState, transfers: list[_Transfer]
) -> HistoryState:
    """Store the received votes in the machine record, and return state without transfers."""
    holders = _map_holders(transfers, state.published.epoch if state.published else 0)
    held = [key for key, holder in holders.items() if holder.disk_id == state.disk_id]

    def add_disk_ids(record: MachineRecord) -> MachineRecord:
        disk_ids = {*record.votes.disk_ids, *held} - {state.disk_id}
        return replace(record, votes=replace(record.votes, disk_ids=tuple(sorted(disk_ids))))

    update_machine_record(directory, add_disk_ids)
    has_own_vote = state.disk_id in held or state.disk_id not in holders
    return replace(
        state,
        disk_id=state.disk_id if has_own_vote else hash_content(state.disk_id.encode())[:32],
        record=state.record and _rename_voters(state.record, transfers),
        published=state.published and _rename_voters(state.published, transfers),
    )


def _map_holders(transfers: list[_Transfer], epoch: int) -> dict[str, MachineId]:
    """Return the last holder of each vote in a record of epoch, by the voter's disk id."""
    ordered = sorted(transfers, key=lambda transfer: (-transfer.epoch, transfer.number))
    return {item.voter_disk_id: item.holder for item in ordered if item.epoch >= epoch}


def _rename_voters(record: CommitRecord, transfers: list[_Transfer]) -> CommitRecord:
    """A leader then waits for the holders, and its status names them."""
    holders = _map_holders(transfers, record.epoch)

    def rename_members(members: Membership) -> Membership:
        return tuple(MachineId(holders.get(m.disk_id, m).name, m.disk_id) for m in members)

    return replace(
        record,
        members=rename_members(record.members),
        predecessors=tuple(map(rename_members, record.predecessors)),
        zone_members=tuple(map(rename_members, record.zone_members)),
    )
