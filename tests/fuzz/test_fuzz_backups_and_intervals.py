"""Damaged backups, and the progress file and messages of a parallel replay."""

import shutil

import msgspec
import pytest

from exactring import api
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.settings import RunOptions
from exactring.errors import ExactringError, InputError
from exactring.job.hashes import hash_job
from exactring.replay.intervals.messages import MachineReport, Reply
from exactring.replay.intervals.progress import ProgressStore
from exactring.saved_state.bundle import Bundle
from exactring.storage.backups.store import BackupStore
from exactring.storage.directories.run_directory import INTERVALS_FILE
from exactring.system.decoding import DECODE_ERRORS
from tests.compat.archives import extract_archive
from tests.fuzz.cases import mutate_bytes, mutate_json, mutate_msgpack, restore_files
from tests.replay.simulated_intervals import (
    SimulatedMachine,
    build_run,
    create_scheduler,
    run_ticks,
)

MUTATORS = {".json": mutate_json, ".index": mutate_msgpack}


@pytest.fixture(autouse=True)
def skip_fsync(monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)


def test_a_damaged_backup_yields_only_true_steps(fuzzer, tmp_path):
    extract_archive("release-3", tmp_path)
    backup, dataset, output = (tmp_path / name for name in ("backup", "loans.dataset", "output"))
    bundle = Bundle(tmp_path / "bundle")
    ledger, paths = list(bundle.read_entries()), sorted(backup.rglob("*"))
    patterns = "manifests/*6-*", "manifests/*6-*", "*.index", "*.jsonl", "*.shard", "*"

    def run_case(random):
        pattern = random.choice(patterns)
        path = random.choice([path for path in paths if path.is_file() and path.match(pattern)])
        with restore_files(backup):
            path.write_bytes(MUTATORS.get(path.suffix, mutate_bytes)(random, path.read_bytes()))
            try:
                run = load_run_settings(backup, RunOptions(), tmp_path / "new", dataset=dataset)
                assert hash_job(run.job) == hash_job(bundle.job)
                assert list(run.expected_ledger) == ledger[: len(run.expected_ledger)]
                BackupStore(backup).claim_directory(run.job)
                result = api.export(backup, output)
            except ExactringError:
                return "refused"
            shutil.rmtree(output)
            assert result.chain_hash == ledger[result.step].chain_hash
            return result.step

    assert fuzzer.run_cases(30, run_case).keys() >= {0, 6}


def test_a_damaged_progress_file_never_claims_other_steps(fuzzer, tmp_path):
    run, machines = build_run(3), [SimulatedMachine(name) for name in "abc"]
    store = ProgressStore(run, tmp_path)
    scheduler = create_scheduler(run, store.open_progress())
    run_ticks(scheduler, machines[1:], tick_count=10)
    path, expected = tmp_path / INTERVALS_FILE, scheduler.progress
    with pytest.MonkeyPatch.context() as patch:  # the simulated run has no ledger for a history
        patch.setattr(type(expected), "find_head", lambda _: None)
        store.store_progress(expected)
        content = path.read_bytes()

        def run_case(random):
            path.write_bytes(random.choice([mutate_bytes, mutate_msgpack])(random, content))
            try:
                assert ProgressStore(run, tmp_path).open_progress() == expected
            except InputError:
                return "refused"
            return "intact"

        assert fuzzer.run_cases(300, run_case)["refused"] > 200


def test_the_interval_scheduler_survives_edited_reports(fuzzer):
    def run_case(random):
        scheduler = create_scheduler(build_run(3))
        handle_report = scheduler.handle_report

        def handle_edited_report(report, now_s):
            if random.random() < 0.1:
                frame = mutate_msgpack(random, msgspec.msgpack.encode(report))
                try:
                    edited = msgspec.msgpack.decode(frame, type=MachineReport)
                except DECODE_ERRORS:  # the server answers 400
                    edited = report
                reply = handle_report(edited, now_s)
                msgspec.msgpack.decode(msgspec.msgpack.encode(reply), type=Reply)
            return handle_report(report, now_s)

        scheduler.handle_report = handle_edited_report
        run_ticks(scheduler, [SimulatedMachine(name) for name in "abcd"], tick_count=500)
        assert scheduler.is_done
        return scheduler.describe_state()[0]

    assert fuzzer.run_cases(50, run_case)["finished"] > 25
