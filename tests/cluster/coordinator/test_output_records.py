"""The voter records beside --output, if the job has no permission there or the store is down."""

import asyncio
import errno
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from exactring.cluster.control.commit.backup_fence import BackupFence
from exactring.cluster.coordinator import output_records, witness_reader
from exactring.cluster.coordinator.output_records import OutputRecords, has_sibling
from exactring.cluster.coordinator.witness_reader import WitnessReader
from exactring.cluster.settings import BundleOutput, CoordinatorSettings, RunOptions, RunSettings
from exactring.cluster.store.store_url import normalize_store_url
from exactring.object_store import parse_path
from exactring.object_store.client import AccessDeniedError, StoreUnavailableError
from exactring.storage.commit_record import Coordination
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

RECORD = build_history(JOB := build_job(steps=2), build_ledger(JOB)).record


def create_failing_records(directory, monkeypatch, error):
    calls = dict.fromkeys(
        ("write_record", "read_records", "has_final_record"), Mock(side_effect=error)
    )
    monkeypatch.setattr(output_records, "VoterRecords", lambda _: Mock(**calls))
    return OutputRecords(directory)


@pytest.mark.parametrize("error", [OSError(errno.EACCES, "denied"), AccessDeniedError("denied")])
def test_missing_permission_beside_the_output_counts_as_no_record(tmp_path, monkeypatch, error):
    records = create_failing_records(tmp_path / "bundle", monkeypatch, error)
    records.write_record(RECORD, is_final=True)
    assert records.read_records() == [] and not records.has_final_record(RECORD.run_id)
    monkeypatch.setattr(output_records, "find_file", Mock(side_effect=error))
    with pytest.raises(type(error)):  # --output itself is refused too
        records.read_records()


@pytest.mark.parametrize("error", [OSError(errno.EIO, "failed"), StoreUnavailableError("down")])
def test_outage_is_no_absence_of_records(tmp_path, monkeypatch, error):
    with pytest.raises(type(error)):
        create_failing_records(tmp_path / "bundle", monkeypatch, error).read_records()


@pytest.mark.parametrize("is_final", [False, True])
def test_only_a_final_record_outlasts_the_job(tmp_path, is_final):
    records = OutputRecords(tmp_path / "bundle")
    records.write_record(RECORD, is_final)
    records.delete_records()
    assert records.has_final_record(RECORD.run_id) == any(tmp_path.iterdir()) == is_final


def test_read_of_the_status_repeats_no_refused_request(tmp_path, monkeypatch):
    records = create_failing_records(tmp_path / "bundle", monkeypatch, AccessDeniedError("denied"))
    records.read_records()
    assert not records.has_final_record(RECORD.run_id)
    assert records._records.has_final_record.call_count == 1  # the mock is that of read_records too


def create_reader_with_backup(directory):
    run = RunSettings(job=JOB, options=RunOptions(backup_path=directory / "backup"))
    output = BundleOutput(directory / "bundle", b"")
    settings = CoordinatorSettings(run=run, run_directory=directory, host="", port=0, output=output)
    return WitnessReader(settings), replace(RECORD, settings_hash=run.hash_settings())


async def serve_until(reader, condition):
    task = asyncio.create_task(reader.serve_requests(lambda: None))
    reader.evidence.start_term()
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.01)
    task.cancel()


def test_backup_hides_no_output_record_from_voters_that_predate_it(tmp_path):
    reader, earlier = create_reader_with_backup(tmp_path)
    later = replace(earlier, epoch=earlier.epoch + 1)
    OutputRecords(tmp_path / "bundle").write_record(later, is_final=False)
    reader.evidence.add_record(earlier, is_published=True)
    asyncio.run(serve_until(reader, lambda: not reader.evidence.has_unread_witness))
    assert reader.evidence.list_publications() == [later]


def test_refused_read_beside_the_output_delays_no_job_with_a_backup(tmp_path, monkeypatch):
    create_failing_records(tmp_path / "bundle", monkeypatch, AccessDeniedError("denied"))
    reader, record = create_reader_with_backup(tmp_path)
    reader.evidence.add_record(record, is_published=True)
    asyncio.run(serve_until(reader, lambda: not reader.evidence.has_unread_witness))
    assert reader.evidence.list_publications() == [record] and not any(tmp_path.iterdir())


def test_outage_beside_the_output_delays_no_read_of_the_backup(tmp_path, monkeypatch):
    create_failing_records(tmp_path / "bundle", monkeypatch, StoreUnavailableError("down"))
    reader, _ = create_reader_with_backup(tmp_path)
    asyncio.run(serve_until(reader, lambda: not reader.evidence.is_backup_unknown))
    assert reader.evidence.is_output_unknown


def test_root_of_a_bucket_has_no_sibling():
    assert [has_sibling(parse_path(x)) for x in ("s3://bucket", "s3://bucket/a")] == [False, True]


def test_spellings_of_a_store_name_one_witness(tmp_path, monkeypatch):
    urls = "etcd://b:2379,A/run/", "http://a:2379,http://b/run"
    assert set(map(normalize_store_url, urls)) == {"etcd://a:2379,b:2379/run"}
    monkeypatch.chdir(tmp_path)
    assert normalize_store_url("sqlite://store") == f"sqlite://{tmp_path}/store"


@pytest.mark.parametrize("output_path", [None, "bundle"])
def test_term_of_a_restored_store_starts_after_the_output_records_apply(
    tmp_path, monkeypatch, output_path
):
    reader, record = create_reader_with_backup(tmp_path)
    stored = replace(record, coordination=Coordination(output_path=output_path))
    later = replace(record, epoch=record.epoch + 1)
    OutputRecords(tmp_path / "bundle").write_record(later, is_final=False)
    monkeypatch.setattr(witness_reader, "FIRST_READ_TIMEOUT_S", 60.0)
    monkeypatch.setattr(output_records, "has_bundle", lambda _: bool(time.sleep(0.3)))

    async def list_first_publications():
        task = asyncio.create_task(reader.serve_requests(lambda: None))
        publications = (await reader.start_term(stored)).list_publications()
        task.cancel()
        return publications

    assert asyncio.run(list_first_publications()) == [later]


def test_change_of_voters_after_the_last_step_is_recorded_only_in_the_backup(tmp_path):
    reader, record = create_reader_with_backup(tmp_path)
    record = replace(record, coordination=reader.coordination)
    reader.evidence.add_record(record, is_published=True)
    context = Mock(term=Mock(evidence=reader.evidence), last_step=record.step)
    BackupFence(context, record.run_id, None).record_voters(record)
    assert asyncio.run(reader._exchange_records(reader.evidence.voter_record)) == [record]
    assert [path.name for path in tmp_path.iterdir()] == ["backup"]
