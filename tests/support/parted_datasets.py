"""Random encoded rows, and writing them as a dataset of format 4 with chosen task boundaries."""

import itertools
import pickle
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from exactring.datasets import manifest as formats
from exactring.datasets.dataset import DatasetSource, PageReader
from exactring.datasets.key_files import KeyFile
from exactring.datasets.manifest import TARGET_SCALE
from exactring.datasets.package import write_dataset_checksums
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.ingest.dataset_output import STAGED_DATASET_NAME, stage_dataset
from exactring.ingest.encode.part_commit import commit_parts
from exactring.ingest.encode.part_writer import PartPlan, PartSummary, pack_rows, write_part
from exactring.ingest.part_owners import read_part_owner
from exactring.job.arrays import MASKED_TARGET, Batch
from exactring.object_store import S3Path

MAX_GROUP_COUNT, KEY_BLOCK_SIZE = 24, 32


def use_small_groups(monkeypatch):
    monkeypatch.setattr("exactring.datasets.pages.MAX_GROUP_COUNT", MAX_GROUP_COUNT)
    monkeypatch.setattr("exactring.datasets.key_files.BLOCK_RECORD_COUNT", KEY_BLOCK_SIZE)
    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 0)


class Rows(NamedTuple):
    preprocessing: formats.Preprocessing
    batch: Batch
    is_included: np.ndarray
    keys: list


def build_rows(row_count, seed=0, target_kinds=(), has_weights=False, numeric_count=60):
    generator, cardinalities = np.random.default_rng(seed), (5, 300, 70_000, 1 << 25)
    hazard = {"duration_column": "months", "event": "default", "interval": (0.0, 12.0)}
    targets = tuple(
        formats.Target(
            name=f"t{index}", kind=kind, column="y", **hazard if kind == "hazard" else {}
        )
        for index, kind in enumerate(target_kinds)
    )
    preprocessing = formats.Preprocessing(
        label="y",
        positive_labels=(),
        weight="w" if has_weights else None,
        rules=formats.ValueRules(),
        numeric_columns=tuple(
            formats.NumericColumn(name=f"n{index}", kind="number", edges=(), levels=(0,))
            for index in range(numeric_count)
        ),
        categorical_columns=tuple(
            formats.CategoricalColumn(name=f"c{count}", cardinality=count, vocabulary_hash="")
            for count in cardinalities
        ),
        targets=targets or msgspec.UNSET,
    )
    labels = generator.integers(0, 2, row_count, np.uint8)
    if targets:
        values = [0, TARGET_SCALE, MASKED_TARGET, 1, 255, 12_345, TARGET_SCALE - 1]
        choices = (values if kind == "fraction" else values[:3] for kind in target_kinds)
        labels = np.column_stack([generator.choice(x, row_count) for x in choices]).astype("u2")
    batch = Batch(
        generator.integers(-128, 128, (row_count, numeric_count), np.int8),
        generator.integers(0, cardinalities, (row_count, len(cardinalities)), np.int32),
        labels,
        generator.integers(*(0, 16_385) if has_weights else (256, 257), row_count, np.int32),
    )
    keys = [f"Ü{n}" if n % 7 else None for n in generator.integers(0, 2000, row_count)]
    return Rows(preprocessing, batch, generator.random(row_count) > 0.1, keys)


def plan_parts(output, root, rows):
    (root / STAGED_DATASET_NAME).mkdir(exist_ok=True)
    owner, key_types = read_part_owner(root), {"id": "text"}
    plan = PartPlan(
        output, root, rows.preprocessing, len(rows.keys), key_types, owner.name_prefix, owner.secret
    )
    return pickle.loads(pickle.dumps(plan))


def run_encode_task(plan, rows, start, stop, chunk_size=97):
    def pack_chunk(first):
        span = slice(first, min(first + chunk_size, stop))
        is_included = rows.is_included[span]
        batch = Batch._make(array[span][is_included] for array in rows.batch)
        return pack_rows(plan, batch, is_included, [pa.array(rows.keys[span], pa.large_string())])

    summary = write_part(plan, start, map(pack_chunk, range(start, stop, chunk_size)))
    return msgspec.msgpack.decode(msgspec.msgpack.encode(summary), type=PartSummary)


def stage_files(plan, rows, cuts=(), chunk_size=97):
    """Run a task between each two cuts, the last one first, and stage the other files."""
    spans = list(itertools.pairwise([0, *cuts, len(rows.keys)]))
    summaries = [run_encode_task(plan, rows, *span, chunk_size) for span in reversed(spans)]
    manifest = commit_parts(plan, reversed(summaries))
    directory = plan.staging_root / STAGED_DATASET_NAME
    (directory / formats.MANIFEST_NAME).write_bytes(formats.encode_manifest(manifest))
    write_dataset_checksums(directory)
    return manifest


def write_dataset(output, rows, cuts=(), chunk_size=97):
    with stage_dataset(output) as root:
        return stage_files(plan_parts(output, root, rows), rows, cuts, chunk_size)


def assert_has_rows(directory, rows):
    is_remote, mask = isinstance(directory, S3Path), rows.is_included
    source = (
        RemoteDataset(directory, PageReader(directory, None))
        if is_remote
        else DatasetSource(directory, None)
    )
    batch = source.read_batch(np.arange(len(mask)))
    for actual, expected in zip(batch, rows.batch, strict=True):
        assert actual.dtype == expected.dtype
        assert np.array_equal(actual[mask], expected[mask])
    blocks = KeyFile(directory, formats.read_manifest(directory), 0).iterate_keys()
    keys = [key for _, block in blocks for key in block.to_pylist()]
    assert keys == [key if mask[index] else None for index, key in enumerate(rows.keys)]
