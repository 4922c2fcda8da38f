"""Packed ranges and bitmaps select, and the former hash, as the list of their ranges does."""

import hashlib
import json
import random

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.verify import verify_bundle
from exactring.errors import MismatchError
from exactring.ingest.keys.selected_records import SelectedRecords
from exactring.ingest.options import ColumnFilter
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.record_sets import pack_ranges
from exactring.job.revision import find_revision_problem
from exactring.job.spec import Exclusion, Job, RecordSet, hash_json
from exactring.numerics.sampling.excluded_records import ExcludedRecords
from exactring.numerics.sampling.ranges import convert_mask_to_ranges
from exactring.numerics.sampling.schedule import Schedule
from exactring.storage.ledger.entry import hash_job_input
from tests.support.bundles import train_and_export
from tests.support.commands import run_command
from tests.support.jobs import build_job
from tests.support.stream_reference import iterate_steps


def list_ranges(mask):
    return [tuple(bounds) for bounds in convert_mask_to_ranges(mask, 0).tolist()]


def build_bitmap(mask, bitmaps):
    bitmap = np.packbits(mask, bitorder="little")
    bitmaps[bitmap_hash := hashlib.sha256(bitmap).hexdigest()] = bitmap
    return RecordSet(count=int(mask.sum()), bitmap_hash=bitmap_hash)


def build_job_pair(seed, build_set):
    """Return a job that lists its ranges, and the same with most exclusions as build_set(mask)."""
    generator, count = np.random.default_rng(seed), (5, 64, 203, 1500)[seed % 4]
    masks = generator.random((5, count)) < generator.choice([0.02, 0.1, 0.6], (5, 1))
    masks[:, 0], masks[:, 1] = False, True
    listed, compact = [], []
    for mask in masks[1:]:
        fields = {"from_step": int(generator.choice([1, 4])), "reason": str(generator.integers(2))}
        items = [Exclusion(start=start, stop=stop, **fields) for start, stop in list_ranges(mask)]
        listed += items
        whole = Exclusion(start=0, stop=count, records=build_set(mask), **fields)
        compact += [whole] if generator.random() < 0.7 else items
    options = {"seed": seed, "steps": 7, "record_count": count, "global_batch_size": 40}
    options["block_size"] = int(generator.choice([1, 3, 16, 50]))
    listed_job, job = (build_job(exclusions=items, **options) for items in (listed, compact))
    return (
        replace(listed_job, data=replace(job.data, excluded_ranges=tuple(list_ranges(masks[0])))),
        replace(job, data=replace(job.data, excluded_records=build_set(masks[0]))),
    )


@pytest.mark.parametrize("seed", range(40))
def test_schedule_equals_a_filtered_list(seed):
    bitmaps, generator = {}, random.Random(seed)

    def build_set(mask):
        is_packed = generator.random() < 0.3
        return pack_ranges(list_ranges(mask)) if is_packed else build_bitmap(mask, bitmaps)

    listed_job, job = build_job_pair(seed, build_set)
    schedule, cursor, record_steps = Schedule(job, bitmaps), 0, {0: [], 3: []}
    assert job.data.included_count == listed_job.data.included_count
    for step, expected, expected_cursor in iterate_steps(listed_job):
        samples = schedule.select_samples(step, cursor)
        assert (
            samples.samples_hash == Schedule(listed_job).select_samples(step, cursor).samples_hash
        )
        cursor = samples.next_cursor
        assert (samples.get_indices(0, 40).tolist(), cursor) == (expected, expected_cursor)
        assert schedule.find_cursor(step) == cursor
        for index, steps in record_steps.items():
            steps += [step] * expected.count(index)
    assert {index: list(schedule.find_record_steps(index)) for index in (0, 3)} == record_steps


@pytest.mark.parametrize("seed", range(20))
def test_packed_job_has_the_hashes_of_its_listed_form(seed, monkeypatch):
    monkeypatch.setattr("exactring.job.record_sets._ROWS_PER_PART", 7)
    listed_job, job = build_job_pair(seed, lambda mask: pack_ranges(list_ranges(mask)))
    assert hash_job(job) == hash_json(listed_job)
    assert hash_job_settings(job) == hash_json(replace(listed_job, exclusions=()))
    for step in (1, 4):
        ranges = sorted({(e.start, e.stop) for e in listed_job.exclusions if e.from_step == step})
        assert hash_job_input(job, step) == (hash_json(ranges) if ranges else "")
    added = Exclusion(start=0, stop=5, from_step=6, records=pack_ranges([(0, 1), (3, 4)]))
    edited = replace(job, exclusions=(*job.exclusions, added))
    assert find_revision_problem(listed_job, edited, 5) is None
    assert "not past the saved step 6" in find_revision_problem(listed_job, edited, 6)
    assert "was removed" in find_revision_problem(edited, listed_job, 5)


def test_bitmap_is_part_of_the_hashes_and_cannot_be_removed():
    jobs = [
        build_job(
            exclusions=[Exclusion(start=0, stop=9, records=build_bitmap(np.arange(9) < n, {}))]
        )
        for n in (3, 4)
    ]
    assert len({*map(hash_job, jobs), *(hash_job_input(job, 1) for job in jobs)}) == 4
    assert "was removed" in find_revision_problem(*jobs, 0)


@pytest.mark.parametrize(
    "field", [{"count": 3}, {"packed_ranges": "AAAA"}, {"bitmap_hash": "../x"}]
)
def test_stored_set_that_contradicts_itself_is_refused(field):
    exclusion = Exclusion(start=0, stop=5, records=pack_ranges([(0, 1), (3, 4)]))
    table = json.loads(msgspec.json.encode(build_job(exclusions=[exclusion])))
    table["exclusions"][0]["records"] |= field
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(json.dumps(table), type=Job)


@pytest.mark.parametrize("seed", range(10))
def test_selection_becomes_a_bitmap_above_the_limit_for_any_chunks(seed, monkeypatch):
    generator = np.random.default_rng(seed)
    mask, limit_offset = generator.random(1003) < 0.4, seed % 3 * 40
    limit = len(list_ranges(mask)) - limit_offset
    monkeypatch.setattr("exactring.ingest.keys.selected_records.MAX_PACKED_RANGE_COUNT", limit)
    monkeypatch.setattr("exactring.numerics.sampling.excluded_records._WINDOW_SIZE", 64)
    selected, starts = SelectedRecords(len(mask)), np.sort(generator.integers(1003, size=30))
    for start, part in zip([0, *starts], np.split(mask, starts), strict=True):
        selected.add_mask(start, part)
    assert (selected.bitmap is None) == (limit_offset == 0)
    bitmaps = [selected.bitmap] if limit_offset else []
    excluded = ExcludedRecords(len(mask), [*selected.list_ranges(), (100, 300)], bitmaps)
    mask[100:300] = True
    included = excluded.find_included(np.arange(excluded.included_count))
    assert included.tolist() == np.flatnonzero(~mask).tolist()


@pytest.mark.slow
def test_bitmaps_of_prepare_and_of_a_job_train_replay_and_rebuild(tmp_path):
    servicers = np.random.default_rng(0).integers(4, size=6_000_001)
    table = pa.table({"servicer": servicers, "x": servicers % 2, "default": servicers // 3})
    pyarrow.parquet.write_table(table, tmp_path / "loans.parquet")
    filters = [ColumnFilter(column="servicer", values=["0"])]
    options = api.PrepareOptions(label="default", keys=["servicer"], excluded_filters=filters)
    result = api.prepare(tmp_path / "loans.parquet", tmp_path / "dataset", label=options, workers=2)
    assert result.manifest.included_count == np.count_nonzero(servicers)
    (tmp_path / "job.toml").write_text(
        'steps = 4\nglobal_batch_size = 512\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'
        'data.exclusions = [{column = "servicer", values = [1], from_step = 3}]\n'
    )
    for step, expected in ((2, {1, 2, 3}), (3, {2, 3})):
        indices = run_command("samples", tmp_path / "job.toml", "--step", step).stdout.split()
        assert set(servicers[list(map(int, indices))]) == expected
    bundle = train_and_export(tmp_path / "job.toml", tmp_path, 2, archive_interval=2).bundle
    assert (bundle / "job.json").stat().st_size < 2000
    rebuilt = rebuild_dataset(bundle, tmp_path / "loans.parquet", tmp_path / "rebuilt", 2)
    assert rebuilt.dataset_hash == result.dataset_hash
    for count in (1, 2):
        arguments = "--run-dir", tmp_path / f"replay-{count}", "--workers", count
        assert "complete" in run_command("replay", bundle, *arguments).stdout
    run_command("report", bundle, "--output", tmp_path / "report.html")
    next((bundle / "preprocessing").glob("excluded-*")).write_bytes(bytes(750_001))
    with pytest.raises(MismatchError):
        verify_bundle(bundle)
