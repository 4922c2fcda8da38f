"""Pairs of histories whose bundles of readers 1 to 4 differ only in hashes of their input."""

import shutil

import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError
from tests.support.audit.rebuild import (
    JOB,
    ROW_COUNT,
    build_bundle,
    build_rows,
    edit_lineage,
    write_rows,
)
from tests.support.bundles import convert_to_format_1
from tests.support.exclusions import exclude_values
from tests.support.ingest.equal_weeks import read_comparable_files

READER_3 = api.Dialect(reader_version=3)


def take_claims(bundle):
    """Return the files that describe the input and exclusions, and empty the parent of bundle.

    A lineage has the paths of its input, so each history needs the same directory.
    """
    convert_to_format_1(bundle)
    files = read_comparable_files(bundle)
    shutil.rmtree(bundle.parent)
    return {
        name: content
        for name, content in files.items()
        if name in ("lineage.json", "job.json") or name.startswith("preprocessing/")
    }


def test_excluded_middle_partition_has_the_bundle_of_a_trained_one(tmp_path):
    """With 80 rows in the first file, the middle file has trained as servicer=Cedar."""
    rows = pa.concat_tables(map(build_rows, (0, 1, 1, 2))).drop_columns("id")
    claims = []
    for first_count, servicer in (40, "Birch"), (80, "Cedar"):
        directory, paths = tmp_path / "week", []
        parts = rows[:first_count], rows[first_count:][:ROW_COUNT], rows[first_count + ROW_COUNT :]
        for index, (name, part) in enumerate(zip(["Acme", servicer, "Cedar"], parts, strict=True)):
            if index != 1:  # longer notes give 40 rows the size of 80
                part = part.set_column(
                    1, "note", [["x" * (11 if len(part) == 40 else 1)] * len(part)]
                )
            paths.append(write_rows(directory / f"in/servicer={name}/{index}.csv", part))
        bundle = build_bundle(directory, directory / "in", JOB, READER_3, excluded_rows=[(40, 80)])
        with pytest.raises(InputError, match="unknown keys"):
            api.predict(bundle, write_rows(directory / "new/servicer=Birch/1.csv", parts[1]))
        claims.append((paths[1].read_bytes(), take_claims(bundle)))
    assert claims[0] == claims[1]


@pytest.mark.parametrize(
    ("reader_version", "originals"),
    [(3, ["L2", "L3"]), (4, ["10:30", "11:30:00"])],
)
def test_edited_cell_has_the_bundle_of_an_unchanged_one(tmp_path, reader_version, originals):
    """The erased file has L3 or 11:30, which is an edit only of the first of originals."""
    claims = []
    for cell in originals:
        excluded_note = "x" * (10 - len(cell))  # both files have the same size
        notes = pa.array([excluded_note, cell, *["09:30"] * (ROW_COUNT - 2)])
        source = write_rows(tmp_path / "week/a.csv", build_rows(0).set_column(2, "note", notes))
        dialect = api.Dialect(reader_version=reader_version)
        options = {"keys": ["id"], "excluded_rows": [(0, 1)]}
        claims.append(take_claims(build_bundle(source.parent, source, JOB, dialect, **options)))
    assert claims[0] == claims[1]


def test_unmatched_value_of_the_job_has_the_bundle_of_one_of_prepare(tmp_path):
    claims = []
    for value, job_value in ("L50", "L70"), ("L70", "L50"):
        source = write_rows(tmp_path / "week/loans.csv", build_rows(0))
        job_text = f'{JOB}[[data.exclusions]]\ncolumn = "id"\nvalues = ["L7", "{job_value}"]'
        options = {"keys": ["id"], "excluded_filters": [exclude_values("id", "L5", value)]}
        bundle = build_bundle(source.parent, source, job_text, READER_3, **options)
        edit_lineage(bundle, lambda lineage: lineage["exclusions"].pop("job_items"))
        claims.append(take_claims(bundle))
    assert claims[0] == claims[1]
