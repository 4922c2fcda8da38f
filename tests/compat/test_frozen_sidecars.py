"""`rebuild` compares the notation.json of dataset formats 2 and 3, and passes intact ones."""

import json

import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.manifest import MANIFEST_NAME
from exactring.errors import MismatchError
from exactring.ingest.options import ColumnFilter
from exactring.saved_state.checksums import write_checksums
from tests.support.audit.rebuild import ROW_COUNT, build_bundle, build_options
from tests.support.bundles import convert_to_format_1
from tests.support.exclusions import exclude_values


def write_columns(path, separator=";", **columns):
    rows = zip(*columns.values(), ["0", "1"] * ROW_COUNT, strict=False)
    path.write_text("".join(separator.join(row) + "\n" for row in [[*columns, "default"], *rows]))
    return path


@pytest.mark.parametrize("reader_version", [3, 4])
def test_another_date_order_is_a_mismatch(tmp_path, reader_version):
    """The model would read 03/04/2021 as March 4."""
    dates = [f"{1 + index % 28:02}/{1 + index % 12:02}/2021" for index in range(ROW_COUNT)]
    source = write_columns(tmp_path / "loans.csv", opened=dates)
    dialect = api.Dialect(reader_version=reader_version)
    bundle = build_bundle(tmp_path, source, dialect=dialect, ignore=[], excluded_rows=[(0, 1)])
    convert_to_format_1(bundle)
    assert rebuild_dataset(bundle, source, tmp_path / "true").warnings == []
    path = bundle / "preprocessing/notation.json"
    path.write_text(path.read_text().replace("day-first", "month-first"))
    write_checksums(bundle)
    with pytest.raises(MismatchError, match=r"another notation\.json"):
        rebuild_dataset(bundle, source, tmp_path / "forged")
    assert (tmp_path / "forged" / MANIFEST_NAME).exists()  # the job can be replayed


def test_a_mark_that_the_bundle_lacks_is_no_mismatch(tmp_path):
    """Commit e7e2432 stored none if only excluded cells had shown it."""
    numbers = ["0.5", *map(str, range(1, ROW_COUNT))]
    source = write_columns(tmp_path / "loans.csv", income=numbers)
    dialect = api.Dialect(reader_version=3)
    filters = [ColumnFilter(column="income", minimum="38")]
    options = {"ignore": [], "excluded_rows": [(0, 1)], "excluded_filters": filters}
    convert_to_format_1(bundle := build_bundle(tmp_path, source, dialect=dialect, **options))
    path = bundle / "preprocessing/notation.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"decimal_mark": None}))
    write_checksums(bundle)
    [warning] = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    assert "another notation.json" in warning


def test_a_mark_that_a_later_week_decided_does_not_change_its_own_keys(tmp_path):
    columns = {"id": ["1", "2", "3", "4"], "income": ["5", "6", "7", "8"]}
    fields = {"ignore": [], "format_version": 3}
    options = build_options(keys=["id"], excluded_filters=[exclude_values("id", "1")], **fields)
    first = write_columns(tmp_path / "first.csv", ",", **columns)
    api.prepare(first, tmp_path / "parent", label=options)
    source = write_columns(tmp_path / "loans.csv", **columns | {"id": ["7,125", "2", "3", "4"]})
    bundle = build_bundle(tmp_path, source, preprocessing=tmp_path / "parent", **fields)
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings == []
