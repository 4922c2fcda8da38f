"""Helpers that audit/test_rebuild.py shares with other tests."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from exactring import api
from exactring.saved_state.checksums import write_checksums
from tests.support.bundles import train_and_export

JOB = 'steps = 1\nglobal_batch_size = 16\ndata.path = "dataset"\nmodel.hidden_sizes = [4]\n'
ROW_COUNT = 40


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
    options = api.PrepareOptions(**{"label": "default", "ignore": ["note"]} | fields)
    api.prepare(inputs, directory / "dataset", label=options, dialect=dialect)
    (directory / "job.toml").write_text(job_text)
    return train_and_export(directory / "job.toml", directory).bundle


def edit_lineage(bundle, edit_document):
    document = json.loads((bundle / "lineage.json").read_text())
    edit_document(document)
    (bundle / "lineage.json").write_text(json.dumps(document))
    write_checksums(bundle)
