"""Each vote that the fourth release moved in an inactive run has one holder after a migration."""

import itertools
import json
import zlib

import pytest

from exactring.cluster.consensus.head import Evidence, Report, choose_head
from exactring.cluster.replica import Replica
from exactring.compat.directories.migration import migrate_directory
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cluster.history_store import LEDGER, commit_entries

RUN_PATH = "runs/unknown-00000000"
NAMES = "abcxyz"


def write_transfers(path, transfers):
    envelope = json.loads(path.read_text())
    state = json.dumps(envelope["state"] | {"vote_transfers": transfers})
    checksum = zlib.crc32(state.encode(), 1)
    path.write_text(f'{{"format_version":1,"checksum":{checksum},"state":{state}}}')


def migrate_cluster(directory, routes):
    """Return the record and the reports. Each of routes has the successive holders of one vote."""
    stores = {name: Replica(directory / name / RUN_PATH) for name in NAMES}
    disk_ids = {name: store.open_for_writing() for name, store in stores.items()}
    members, reports = tuple(MachineId(name, disk_ids[name]) for name in "abc"), {}
    for name, store in stores.items():
        store.store_promise(1, "leader")
        assert commit_entries(store, 1, LEDGER[:5], members=members)
        store.mark_published((1, 1))
        record = store.read_published_record()
        transfers = [
            {
                "voter_disk_id": disk_ids[route[0]],
                "epoch": 1,
                "number": number,
                "holder": {"name": route[number], "disk_id": disk_ids[route[number]]},
            }
            for route in routes
            for number in range(1, len(route))
            if name in route[number - 1 : number + 1]
        ]
        write_transfers(directory / name / RUN_PATH / "history/state.json", transfers)
        for _ in range(2):
            migrate_directory(directory / name, lambda: None)
        migrated = Replica(directory / name / RUN_PATH)
        aliases = frozenset(describe_runs(directory / name).votes.disk_ids)
        machine = MachineId(name, migrated.read_disk_id())
        reports[name] = Report(machine, migrated.read_machine_state(), aliases)
    return record, reports


@pytest.mark.parametrize("has_store", [False, True])
@pytest.mark.parametrize(
    "routes", [("ax", "by", "cz"), ("ax", "bx", "cy"), ("axa", "byb", "c"), ("axy", "ba", "cz")]
)
def test_holders_are_a_quorum_and_any_two_quorums_overlap(tmp_path, routes, has_store):
    record, reports = migrate_cluster(tmp_path, routes)

    def is_quorum(names):
        evidence = Evidence(
            reports=[reports[name] for name in names],
            run_id=record.run_id,
            own_records=[record] * has_store,
            has_stored_record=has_store,
        )
        return choose_head(evidence).wait_reason is None

    subsets = (names for size in range(1, 7) for names in itertools.combinations(NAMES, size))
    quorums = list(map(set, filter(is_quorum, subsets)))
    assert {route[-1] for route in routes} in quorums
    assert all(left & right for left, right in itertools.combinations(quorums, 2))
