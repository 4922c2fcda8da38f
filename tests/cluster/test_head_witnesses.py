"""What choose_head and the list of retained runs make of copies, holders and the backup."""

import itertools
import sqlite3

import pytest
from msgspec.structs import replace

from exactring.cluster.consensus import adoption
from exactring.cluster.consensus.head import Evidence, Report, choose_head
from exactring.cluster.coordinator.witness_reader import WitnessReader
from exactring.cluster.protocol import MachineState
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.store import sqlite
from exactring.cluster.store.backend import StoreError
from exactring.errors import InputError
from exactring.storage.backups import voter_records
from exactring.storage.backups.store import BackupStore
from exactring.storage.commit_record import EMPTY_HASH, CheckpointId, CommitRecord, MachineId
from exactring.storage.retained_runs import describe_run, merge_runs
from tests.support.jobs import build_job


def build_record(names, step, epoch=1, **fields):
    return CommitRecord(
        run_id=fields.pop("run_id", "run"),
        epoch=epoch,
        sequence=step,
        members=tuple(MachineId(name, f"disk-{name}") for name in names),
        settings_hash=EMPTY_HASH,
        job_hashes=(EMPTY_HASH,),
        step=step,
        data_cursor=0,
        chain_hash=EMPTY_HASH,
        recent_saves=(CheckpointId(step, EMPTY_HASH),),
        **fields,
    )


def list_reports(record):
    return [Report(m, MachineState(record=record, published=record)) for m in record.members]


def test_published_step_outranks_an_adoption_of_retired_voters():
    old, new = build_record("xy", 50), build_record("de", 100, epoch=2)
    adopted = adoption.adopt_run(describe_run(old, old), Evidence(reports=list_reports(old)))
    assert adopted.is_adopted
    for runs in itertools.permutations([adopted, describe_run(new, new)]):
        assert [(run.step, run.members) for run in merge_runs(runs)] == [(100, new.members)]
    unpublished = describe_run(replace(new, epoch=1), old)
    assert merge_runs([adopted, unpublished]) == (adopted,)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_new_run_begins_only_if_the_holders_own_disks_lack_a_copy(is_replaced):
    record = build_record("ab", 50)
    machines = tuple(MachineId(name, f"next-{name}") for name in "ab")
    aliases = [frozenset(() if is_replaced else [member.disk_id]) for member in record.members]
    evidence = Evidence(
        reports=[Report(m, MachineState(), ids) for m, ids in zip(machines, aliases, strict=True)],
        listed_run=replace(describe_run(record, record), members=machines),
    )
    assert choose_head(evidence).wait_reason == ("no_copy" if is_replaced else None)


def test_later_run_in_the_backup_outranks_the_machines_of_an_earlier_one():
    old, resumed = build_record("ab", 50), build_record("cd", 100, run_id="resumed")
    decision = choose_head(
        Evidence(reports=list_reports(old), run_id="run", backup_records=[resumed])
    )
    assert (decision.newest, decision.missing_machines) == (resumed, ("c", "d"))


def test_retired_voters_with_a_later_epoch_and_step_still_need_their_successors():
    retiring = build_record("de", 60, retired_disk_ids=("disk-a", "disk-b"))
    fork = build_record("ab", 70, epoch=2)
    decision = choose_head(
        Evidence(reports=list_reports(fork), run_id="run", backup_records=[retiring])
    )
    assert decision.missing_machines == ("d", "e")


def test_backup_keeps_the_last_voter_records_and_skips_a_damaged_one(tmp_path):
    store = voter_records.VoterRecords(tmp_path)
    records = [build_record("ab", step) for step in range(5, 20)]
    for record in records:
        store.write_record(record)
    directory = tmp_path / voter_records.VOTERS_NAME
    assert len(list(directory.iterdir())) == voter_records.RETAINED_RECORD_COUNT
    [path] = directory.glob("run-1-18-*")
    path.write_bytes(path.read_bytes().replace(b'"step":18', b'"step":19'))
    assert [record.step for record in store.read_records()] == [19, 17, 16]


def test_one_failed_read_does_not_discard_the_sqlite_store(tmp_path, monkeypatch):
    backend = sqlite.SqliteBackend(tmp_path / "store.sqlite")
    assert backend.write_if("key", None, {"key": b"value"})
    error = sqlite3.DatabaseError("database disk image is malformed")
    error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT  # SQLite's report of EIO

    def fail_read(*_):
        raise error

    with monkeypatch.context() as patch, pytest.raises(StoreError):
        patch.setattr(sqlite, "_select_value", fail_read)
        backend.read("key")
    assert backend.read("key") == b"value"


def test_resumed_run_of_an_earlier_release_outranks_the_store_of_the_first():
    first = build_record("ab", 100, is_resumed=False)
    resumed = build_record("cd", 800, run_id="resumed", is_resumed=True)
    evidence = Evidence(
        reports=list_reports(first),
        run_id=first.run_id,
        own_records=[first],
        has_stored_record=True,
        backup_records=[resumed],
    )
    assert choose_head(evidence).missing_machines == ("c", "d")


@pytest.mark.parametrize("has_run", [False, True])
def test_refused_claim_skips_a_voter_record_only_without_this_job(tmp_path, monkeypatch, has_run):
    def refuse_claim(*_, **__):
        raise InputError("the backup has another revision")

    run = RunSettings(job=build_job(steps=20))
    first, second = (
        replace(build_record("ab", 5, epoch), settings_hash=run.hash_settings()) for epoch in (1, 2)
    )
    if has_run:
        voter_records.VoterRecords(tmp_path).write_record(first)
    monkeypatch.setattr(BackupStore, "claim_directory", refuse_claim)
    reader = WitnessReader(CoordinatorSettings(run=run, run_directory=tmp_path, host="", port=0))
    assert (second in reader._read_records(tmp_path, second)) == has_run
