"""For each open limit of `rebuild`, an honest history with the same files and the same model."""

import json

import numpy as np
import pyarrow as pa
import pytest

from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.ingest.cells.hash_trees import RANGE_ENTRY
from exactring.ingest.options import Dialect
from exactring.system.files import walk_files
from tests.support.audit.rebuild import JOB, build_bundle, build_rows, edit_lineage, write_rows
from tests.support.bundles import train_and_export
from tests.support.exclusions import exclude_values

# The lender writes these at will: no hash of the ledger covers them.
CLAIM_PATTERNS = "SHA256SUMS", "bundle.json", "events.jsonl", "lineage.json", "exclusions-*.bin"


def read_proved_files(bundle):
    paths = (path for path in walk_files(bundle) if not any(map(path.match, CLAIM_PATTERNS)))
    return {path.relative_to(bundle): path.read_bytes() for path in paths}


def replace_cells(rows, index, **cells):
    columns = rows.to_pydict()
    for name, cell in cells.items():
        columns[name][index] = cell
    return pa.table(columns)


@pytest.mark.parametrize(
    "cells",
    [{"id": "ANON", "default": None}, {"id": None}, {"id": "deleted"}],
    ids=["missing-label", "missing-key", "placeholder"],
)
def test_a_hidden_exclusion_of_a_blank_record_equals_an_erasure(tmp_path, cells):
    """The forger's file always had these cells, so it can hand over the honest bundle itself."""
    source, rows = tmp_path / "loans.csv", build_rows(0)
    filters = [exclude_values("id", "L5", "L9")]
    first = build_bundle(
        tmp_path / "first", write_rows(source, rows), keys=["id"], excluded_filters=filters
    )
    write_rows(source, replace_cells(rows, 9, **cells))
    rebuild_dataset(first, source, tmp_path / "honest/dataset")
    (job := tmp_path / "honest/job.toml").write_text(JOB)
    honest = train_and_export(job, tmp_path / "honest").bundle
    options = {"excluded_filters": [exclude_values("id", "L5")], "excluded_rows": [(9, 10)]}
    forged = build_bundle(tmp_path / "forged", source, keys=["id"], **options)
    assert read_proved_files(forged) == read_proved_files(honest)
    [warning] = rebuild_dataset(honest, source, tmp_path / "rebuilt").warnings
    assert "from record 9 on, that no recorded exclusion selects" in warning


def test_a_hidden_exclusion_equals_one_whose_values_were_not_stored(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    options = {"keys": ["id"], "dialect": Dialect(reader_version=1)}
    filters = [exclude_values("id", "L9")]
    honest = build_bundle(tmp_path / "honest", source, excluded_filters=filters, **options)
    edit_lineage(honest, lambda lineage: lineage.pop("exclusions"))  # as commit 38c67b3 wrote it
    forged = build_bundle(tmp_path / "forged", source, excluded_rows=[(9, 10)], **options)
    claim = {"excluded_rows": [], "excluded_filters": [{"column": "id", "value_count": 1}]}
    edit_lineage(forged, lambda lineage: lineage["dataset"]["options"].update(claim))
    assert read_proved_files(forged) == read_proved_files(honest)
    assert (forged / "lineage.json").read_bytes() == (honest / "lineage.json").read_bytes()
    assert rebuild_dataset(honest, source, tmp_path / "rebuilt").warnings


def write_notes(path, notes, first_row=0):
    return write_rows(path, build_rows(0).set_column(2, "note", [notes * 20])[first_row:])


def test_an_edit_before_a_lossy_conversion_equals_that_conversion(tmp_path):
    """Both histories begin with one bundle. A spreadsheet writes a long number as %.5E."""
    source = write_notes(tmp_path / "loans.csv", ["L1", "123456789012"])
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    saved = [
        write_notes(source, ["L1", f"{number:.5E}"], 1).read_bytes()
        for number in (123456789012, 123457000000)
    ]
    assert saved[0] == saved[1]
    [warning] = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    assert "the columns ['note'] were edited, or converted" in warning


def test_an_edit_beside_a_conversion_differs_from_none_only_in_hashes_of_the_original(tmp_path):
    """The file has L3 and 09:30:00. The original had 09:30, and either L3 or L2."""
    source, lineages, bundles = tmp_path / "loans.csv", [], []
    for note in "L3", "L2":
        options = {"keys": ["id"], "excluded_rows": [(0, 1)]}
        bundles.append(
            build_bundle(tmp_path / note, write_notes(source, [note, "09:30"]), **options)
        )
        lineage = json.loads((bundles[-1] / "lineage.json").read_text())
        del lineage["dataset"]["sources"][0]["sha256"]
        del lineage["dataset"]["cell_hashes"]["columns"]["note"]
        lineages.append(lineage)
    assert lineages[0] == lineages[1]
    entries = [
        np.frombuffer(
            read_dataset_lineage(x.parent / "dataset").cell_hashes.columns["note"], RANGE_ENTRY
        )
        for x in bundles
    ]
    assert {x for x in RANGE_ENTRY.names if entries[0][x] != entries[1][x]} == {"digest", "stable"}
    write_notes(source, ["L3", "09:30:00"], 1)
    results = [rebuild_dataset(x, source, x.parent / "rebuilt") for x in bundles]
    assert results[0].dataset_hash == results[1].dataset_hash
    assert all("were edited, or converted" in result.warnings[0] for result in results)
