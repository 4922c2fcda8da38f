"""The parts of a pandas data frame that Arrow does not convert to columns."""

import subprocess
import sys
from datetime import date, datetime, time, timedelta

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.audit.rebuild import build_bundle
from tests.support.exclusions import exclude_values, list_excluded
from tests.support.tables import assert_batches_equal

ROW_COUNT = 400


def build_frame(start=100, step=1):
    index = pd.RangeIndex(start, start + step * ROW_COUNT, step, name="Loan_ID")
    incomes = [row * 37 % 101 + 0.5 for row in range(ROW_COUNT)]
    return pd.DataFrame({"income": incomes, "default": [0, 1] * (ROW_COUNT // 2)}, index)


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("row_group_size", [None, 70, ROW_COUNT])
@pytest.mark.parametrize("step", [1, -3])
@pytest.mark.parametrize(
    "options",
    [
        {"keys": ["loan_id"], "excluded_filters": [exclude_values("loan_id", "2000")]},
        {"numeric": ["loan_id"]},
        {"ignore": ["loan_id"]},
    ],
)
def test_option_names_a_range_index(preparer, tmp_path, options, step, row_group_size):
    source = frame = build_frame(2000 - 300 * step, step)
    if row_group_size:
        frame.to_parquet(
            source := tmp_path / "loans.parquet", row_group_size=row_group_size, index=True
        )
    expected = preparer.prepare_inputs(frame.reset_index(), **options)
    actual = preparer.prepare_inputs(source, **options)
    assert actual.dataset_hash == expected.dataset_hash
    assert list_excluded(actual) == [300] * ("keys" in options)
    if "keys" not in options:
        assert_batches_equal(preparer.encode_inputs(source), preparer.read_records())


def test_range_index_that_no_option_names_is_no_feature(preparer):
    expected = preparer.prepare_inputs(build_frame().reset_index(drop=True))
    assert preparer.prepare_inputs(build_frame()) == expected


def test_range_index_of_other_rows_is_no_column(preparer):
    with pytest.raises(InputError, match="has no column 'loan_id'"):
        preparer.prepare_inputs(pa.table(build_frame())[1:], keys=["loan_id"])


def test_range_index_of_a_file_or_table_may_be_stale_and_is_not_read(preparer, tmp_path):
    table = pa.table(build_frame()).sort_by("income")
    pq.write_table(table, path := tmp_path / "loans.parquet")
    for source in table, path:
        with pytest.raises(InputError, match="save the data frame with index=True"):
            preparer.prepare_inputs(source, keys=["loan_id"])
        assert (
            preparer.prepare_inputs(source, ignore=["loan_id"]).manifest.record_count == ROW_COUNT
        )


def test_column_prevails_over_a_range_index_of_its_name(preparer):
    frame = build_frame().assign(loan_id=range(ROW_COUNT))
    options = {"keys": ["loan_id"], "excluded_filters": [exclude_values("loan_id", "150")]}
    assert list_excluded(preparer.prepare_inputs(frame, **options)) == [150]


def test_range_index_is_the_only_column_that_is_read(preparer, tmp_path):
    preparer.prepare_inputs(build_frame(), numeric=["loan_id"], ignore=["income"])
    build_frame().to_parquet(source := tmp_path / "loans.parquet", index=True)
    for inputs in (source, build_frame()):
        actual = preparer.encode_inputs(inputs, with_labels=False)
        assert actual.levels.tolist() == preparer.read_records().levels.tolist()


@pytest.mark.parametrize("row", [0, 7])
def test_file_with_a_range_index_is_rebuilt_after_an_erasure(tmp_path, row):
    build_frame().assign(note="text").to_parquet(source := tmp_path / "loans.parquet", index=True)
    options = {"keys": ["loan_id"], "excluded_filters": [exclude_values("loan_id", f"{100 + row}")]}
    bundle = build_bundle(tmp_path, source, **options)
    pq.read_table(source).to_pandas().drop(100 + row).to_parquet(source, index=True)
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    keys = (tmp_path / name / "keys-0.txt" for name in ("dataset", "rebuilt"))
    assert next(keys).read_bytes() == next(keys).read_bytes()


@pytest.mark.parametrize(
    "cells",
    [
        *([17, "17A"], ["17A", 1.5], [2**70, 1], [object(), None]),
        *([datetime(2020, 3, 1), 43834], [date(2020, 3, 1), 1.5], [timedelta(3), 2], [time(3), 4]),
        [date(2020, 3, 1), datetime(2020, 3, 1, 12)],
        *([np.datetime64(5, "s"), cell] for cell in (np.int64(5), np.float32(1), np.True_)),
    ],
)
@pytest.mark.parametrize("convert_frame", [pd.DataFrame, lambda frame: frame.to_dict("list")])
def test_only_a_column_that_is_read_needs_one_type(preparer, cells, convert_frame):
    branches = pd.Series(cells * (ROW_COUNT // 2), build_frame().index, object)
    source = convert_frame(build_frame().assign(branch=branches))
    with pytest.raises(InputError, match="column 'branch' have no common type"):
        preparer.prepare_inputs(source)
    expected = preparer.prepare_inputs(build_frame())
    assert preparer.prepare_inputs(source, ignore=["branch"]).dataset_hash == expected.dataset_hash
    assert_batches_equal(preparer.encode_inputs(source), preparer.read_records())
    assert list(source["branch"]) == list(branches)


def test_number_among_dates_is_refused_in_an_index_and_in_categories(preparer):
    cells = pd.Index([datetime(2020, 3, 1), 43834] * (ROW_COUNT // 2), object, name="opened")
    frame = build_frame()
    for source in frame.set_index(cells), frame.assign(opened=pd.Categorical(cells)):
        with pytest.raises(InputError, match="43834 is among values of type timestamp"):
            preparer.prepare_inputs(source, keys=["opened"])
        preparer.prepare_inputs(source, keys=["opened"], dialect=Dialect(reader_version=3))


def test_dates_may_be_mixed_with_midnights_and_missing_values(preparer):
    days = [date(2020, 3, 1), date(2020, 3, 2), None, None, date(2020, 3, 3)] * (ROW_COUNT // 5)
    cells = [days[0], datetime(2020, 3, 2), pd.NaT, float("nan"), days[4]] * (ROW_COUNT // 5)
    expected = preparer.prepare_inputs(build_frame().assign(opened=days))
    assert preparer.prepare_inputs(build_frame().assign(opened=cells)) == expected


def test_mixed_column_with_a_name_of_bytes_is_refused(preparer):
    columns = build_frame().to_dict("list") | {b"branch": [17, "17A"] * (ROW_COUNT // 2)}
    with pytest.raises(InputError, match="column 'branch' have no common type"):
        preparer.prepare_inputs(columns)


def test_numpy_number_among_numpy_dates_is_refused_in_an_index_and_in_categories(preparer):
    cells = pd.Index([np.datetime64(5, "s"), np.int64(7)] * (ROW_COUNT // 2), object)
    frame = build_frame()
    for source in frame.set_axis(cells), frame.assign(opened=pd.Categorical(cells)):
        with pytest.raises(InputError, match="int64 is among values of type datetime64"):
            preparer.prepare_inputs(source)


def test_numpy_number_beside_a_numpy_date_in_nested_cells_is_refused(tmp_path):
    code = """
import numpy as np
from exactring.ingest.sources.data_frames import convert_to_table
day, number = np.datetime64(5, "s"), np.int64(7)
for cells in (
    [[day, number]],
    [(day,), None, [number]],
    [{"x": day}, {"x": number}],
    [{"x": [[day], [number]]}],
    [np.array([day, number], object)],
    [[day], np.array([number])],
):
    assert list(convert_to_table({"a": cells})[1]) == ["a"], cells
assert not convert_to_table({"a": [{"x": day, "y": number}]})[1]
"""
    assert subprocess.run([sys.executable, "-c", code], cwd=tmp_path).returncode == 0
