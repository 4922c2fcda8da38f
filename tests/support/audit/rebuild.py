"""Helpers that audit/test_rebuild.py shares with other tests."""

import json
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.saved_state.checksums import write_checksums
from tests.support.bundles import train_and_export

JOB = 'steps = 1\nglobal_batch_size = 16\ndata.path = "dataset"\nmodel.hidden_sizes = [4]\n'
ROW_COUNT = 40
_DEFAULT_FIELDS = {"label": "default", "ignore": ["note"]}


def define_format_fixture(*format_versions):
    """Return a fixture that runs a module's tests with each of these formats in build_options."""

    @pytest.fixture(scope="module", autouse=True, params=format_versions, ids="format-{}".format)
    def use_format(request):
        with pytest.MonkeyPatch.context() as patch:
            patch.setitem(_DEFAULT_FIELDS, "format_version", request.param)
            yield request.param

    return use_format


def build_options(**fields):
    return api.PrepareOptions(**_DEFAULT_FIELDS | fields)


def build_rows(number):
    generator = np.random.default_rng(number)
    return pa.table(
        {
            "id": [f"L{number * ROW_COUNT + index}" for index in range(ROW_COUNT)],
            "income": generator.integers(100, 900, ROW_COUNT),
            "note": ["none"] * ROW_COUNT,
            "default": generator.integers(0, 2, ROW_COUNT),
        }
    )


def write_rows(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    pyarrow.csv.write_csv(rows, path)
    return path


def build_bundle(directory, inputs, job_text=JOB, dialect=None, **fields):
    if dialect is not None and dialect.reader_version < 4:
        fields.setdefault("format_version", None)
    options = build_options(**fields)
    api.prepare(inputs, directory / "dataset", label=options, dialect=dialect)
    (directory / "job.toml").write_text(job_text)
    return train_and_export(directory / "job.toml", directory).bundle


def edit_lineage(bundle, edit_document):
    document = json.loads((bundle / "lineage.json").read_text())
    edit_document(document)
    (bundle / "lineage.json").write_text(json.dumps(document))
    write_checksums(bundle)


def claim_exclusions(bundle, exclusions, dataset):
    """Replace the bundle's exclusions by some whose lists are in dataset."""
    for path in dataset.glob("exclusions-*.bin"):
        shutil.copy(path, bundle / "preprocessing")
    edit_lineage(bundle, lambda lineage: lineage.update(exclusions=exclusions))


def erase_with_notes(directory, notes, saved_notes, edit_document=lambda _: None):
    """Return the result of `rebuild` after an erasure that also replaces the ignored column."""

    def write_source(cells, start):
        rows = build_rows(0).set_column(2, "note", pa.array(cells * 20))[start:]
        if isinstance(cells[0], str):
            return write_rows(directory / "a.csv", rows)
        pq.write_table(rows, directory / "a.parquet")
        return directory / "a.parquet"

    bundle = build_bundle(directory, write_source(notes, 0), keys=["id"], excluded_rows=[(0, 1)])
    edit_lineage(bundle, edit_document)
    return rebuild_dataset(bundle, write_source(saved_notes, 1), directory / "out")


def delete_record(path, key):
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join(line for line in lines if f'"{key}"' not in line))
    assert len(path.read_text().splitlines()) == len(lines) - 1
