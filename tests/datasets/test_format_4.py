import json
import random
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from exactring.datasets.dataset import DatasetSource
from exactring.datasets.key_files import KeyFile
from exactring.datasets.manifest import read_manifest
from exactring.datasets.pages import plan_pages
from exactring.datasets.parts import list_part_names
from exactring.errors import InputError
from exactring.ingest.dataset_output import stage_dataset
from exactring.ingest.encode.part_commit import commit_parts
from exactring.ingest.encode.part_writer import has_part_files
from exactring.job.arrays import MASKED_TARGET
from tests.support import dataset_reference as reference
from tests.support.parted_datasets import (
    KEY_BLOCK_SIZE,
    MAX_GROUP_COUNT,
    assert_has_rows,
    build_rows,
    plan_parts,
    run_encode_task,
    stage_files,
    use_small_groups,
    write_dataset,
)


@pytest.fixture
def output(tmp_path, monkeypatch):
    use_small_groups(monkeypatch)
    return tmp_path / "dataset"


@pytest.mark.parametrize("seed", range(40))
def test_any_tasks_write_the_files_of_the_specification(output, monkeypatch, seed):
    generator = random.Random(seed)
    row_count = generator.choice([1, 31, 512, 1024, generator.randrange(1, 7000)])
    kinds = generator.choices(["binary", "fraction", "hazard"], k=generator.choice([0, 0, 1, 9]))
    rows = build_rows(row_count, seed, kinds, seed % 2 == 0, generator.choice([0, 55, 120]))
    step = generator.choice([1, 1, 64])  # 64 gives tasks that end with a group, and empty ones
    cuts = sorted(generator.choices(range(0, row_count + 1, step), k=generator.randrange(12)))
    manifest = write_dataset(output, rows, cuts, generator.choice([16, 97, 5000]))

    preprocessing = json.loads((output / "manifest.json").read_text())["preprocessing"]
    fields = zip(*(array.tolist() for array in rows.batch), strict=True)
    records = [reference.encode_record(preprocessing, *row) for row in fields]
    records = [x if rows.is_included[i] else bytes(len(x)) for i, x in enumerate(records)]
    keys = [key if rows.is_included[index] else None for index, key in enumerate(rows.keys)]
    contents = (
        *reference.build_records_file(records, MAX_GROUP_COUNT),
        *reference.build_key_file(keys, KEY_BLOCK_SIZE),
    )
    names = "records.bin", "index.bin", "keys-0.txt", "keys-0.index"
    assert tuple(reference.read_file(output, name) for name in names) == contents
    assert manifest.index_hash == reference.compute_hash(contents[1]).hex()
    assert manifest.key_columns[0].file_hash == reference.compute_hash(contents[3]).hex()
    assert manifest.included_count == rows.is_included.sum()
    assert {path.name for path in output.glob("part-*")} == list_part_names(output)
    assert_has_rows(output, rows)

    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 1 << 30)
    whole = output.with_name("whole")
    assert write_dataset(whole, rows, cuts[::2]) == manifest == read_manifest(output)
    assert tuple((whole / name).read_bytes() for name in names) == contents
    assert_has_rows(whole, rows)


def test_layouts_follow_the_specification_and_bound_paths_and_roots():
    for numeric_count in (0, 22, 48, 55, 500, 4000):
        preprocessing = build_rows(1, numeric_count=numeric_count).preprocessing
        for record_count in (1, 1 << 23, (1 << 23) + 1, 40_000_000, 2 * 10**9, 10**12):
            layout = plan_pages(preprocessing, record_count, 4)
            assert layout.record_bytes == plan_pages(preprocessing, record_count, 3).record_bytes
            expected = reference.plan_layout(layout.record_bytes, record_count)
            assert (1 << layout.page_shift, layout.tree_depth) == expected
            assert 4 * layout.stored_page_bytes <= 5 * layout.page_bytes
            assert layout.group_count <= 1 << 20


def test_totals_cover_included_records_that_are_not_masked(output):
    rows = build_rows(900, has_weights=True)
    manifest = write_dataset(output, rows, [400])
    labels, weights = rows.batch.labels[rows.is_included], rows.batch.weights[rows.is_included]
    assert manifest.positive_count == labels.sum()
    assert manifest.weight_sums == (weights[labels == 0].sum(), weights[labels == 1].sum())

    rows = build_rows(900, target_kinds=["fraction", "hazard"], has_weights=True)
    manifest = write_dataset(output.with_name("matrix"), rows, [400])
    for totals, values in zip(manifest.target_totals, rows.batch.labels.T.astype(int), strict=True):
        is_counted = rows.is_included & (values != MASKED_TARGET)
        values, weights = values[is_counted], rows.batch.weights[is_counted]
        expected = len(values), values.sum(), weights.sum(), values @ weights
        assert msgspec.structs.astuple(totals) == expected


def test_256_targets_fit_and_more_are_refused(output):
    write_dataset(output, rows := build_rows(50, target_kinds=["hazard", "fraction"] * 128))
    assert_has_rows(output, rows)
    with pytest.raises(ValueError, match="257 targets"):
        write_dataset(output.with_name("more"), build_rows(50, target_kinds=["binary"] * 257))


@pytest.mark.parametrize(("kind", "value"), [("binary", 1), ("fraction", 32_769)])
def test_a_target_out_of_range_is_not_written(output, kind, value):
    rows = build_rows(50, target_kinds=[kind])
    rows.batch.labels[:] = value
    with pytest.raises(ValueError, match=f"target 't0' cannot be {value}"):
        write_dataset(output, rows)
    assert not output.exists()


def test_any_range_of_keys_is_read_from_its_own_parts(output):
    rows = build_rows(5000)
    manifest = write_dataset(output, rows, [1000, 4500])
    first_part = json.loads((output / "parts.json").read_text())["keys-0.txt"][0][0]
    (output / first_part).unlink()
    file = KeyFile(output, manifest, 0)
    for start, stop in [(1000, 1001), (1023, 4000), (4999, 9000), (2000, 2000)]:
        actual = {}
        for first_index, keys in file.iterate_keys(start, stop):
            actual |= dict(enumerate(keys.to_pylist(), first_index))
        indices = range(5000)[start:stop]
        assert actual == {i: rows.keys[i] if rows.is_included[i] else None for i in indices}
    with pytest.raises(InputError, match=first_part):
        list(file.iterate_keys())


def test_damage_to_any_file_is_detected(output):
    rows, generator = build_rows(1024), random.Random(0)
    write_dataset(output, rows, [300, 700])
    for path in sorted([*output.glob("part*"), *output.glob("*index*")]):
        original = path.read_bytes()
        contents = [original[:-2], b""]
        for offset in generator.sample(range(len(original) - 1), 30):
            contents.append(bytearray(original))
            contents[-1][offset] ^= 1 << generator.randrange(8)
        for content in contents:
            path.write_bytes(content)
            with pytest.raises(InputError, match=path.name if path.suffix == ".bin" else "dataset"):
                assert_has_rows(output, rows)
        path.write_bytes(original)


def test_the_part_table_cannot_name_a_file_outside_the_dataset(output):
    write_dataset(output, build_rows(500))
    table = json.loads((output / "parts.json").read_text())
    name = table["records.bin"][0][0]
    (output / name).rename(output.with_name(name))
    table["records.bin"][0][0] = f"../{name}"
    (output / "parts.json").write_text(json.dumps(table))
    with pytest.raises(InputError, match=r"parts\.json was altered"):
        DatasetSource(output, None)


def test_a_missing_task_leaves_no_dataset(output):
    rows = build_rows(900)
    with pytest.raises(InputError, match="600 rows, then 300"), stage_dataset(output) as root:
        plan = plan_parts(output, root, rows)
        commit_parts(plan, [run_encode_task(plan, rows, *span) for span in [(0, 300), (600, 900)]])
    assert not list(output.parent.iterdir())


def test_late_and_stale_tasks_do_not_change_the_dataset(output):
    rows = build_rows(900)
    with stage_dataset(output) as root:
        stage_files(plan := plan_parts(output, root, rows), rows, [400])
        run_encode_task(plan, rows, 0, 400)
        stale = run_encode_task(plan, build_rows(900, seed=1), 0, 400)
        assert has_part_files(plan, stale)
    assert not has_part_files(plan, stale)
    with pytest.raises(FileNotFoundError):
        run_encode_task(plan, rows, 400, 900)
    assert {path.name for path in output.glob("part-*")} == list_part_names(output)
    assert list(output.parent.iterdir()) == [output]
    assert_has_rows(output, rows)


def test_an_open_source_survives_a_repair_with_other_parts(output):
    write_dataset(output, rows := build_rows(900), [400])
    source, indices = DatasetSource(output, None), np.flatnonzero(rows.is_included)
    for path in output.glob("part-*"):
        path.write_bytes(b"damaged")
    write_dataset(output, rows, [100, 650])
    assert np.array_equal(source.read_batch(indices).levels, rows.batch.levels[indices])
    assert {path.name for path in output.glob("part-*")} == list_part_names(output)


def test_more_parts_than_descriptors_name_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 0)
    write_dataset(tmp_path / "dataset", build_rows(50_000), range(5000, 50_000, 5000))
    program = f"""
import os, pathlib, resource
from exactring.datasets.dataset import DatasetSource
resource.setrlimit(resource.RLIMIT_NOFILE, [len(os.listdir("/proc/self/fd")) + 3] * 2)
DatasetSource(pathlib.Path({str(tmp_path / "dataset")!r}), None)
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "raise the hard limit of open files" in result.stderr.splitlines()[-1]
