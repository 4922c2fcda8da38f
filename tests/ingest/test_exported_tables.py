"""Files as common tools export them are read as the table that they hold, or refused."""

import duckdb
import numpy as np
import pandas as pd
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter

ROW_COUNT = 60


def build_frame(**columns):
    random = np.random.default_rng(0)
    amounts = random.choice(90_000, ROW_COUNT, replace=False)
    return pd.DataFrame({**columns, "amount": amounts, "default": np.arange(ROW_COUNT) % 2})


def prepare_file(path, **options):
    options = api.PrepareOptions(label="default", **options)
    return api.prepare(path, path.with_suffix(".dataset"), label=options, workers=1)


def prepare_frame(directory, frame, **options):
    frame.to_csv(directory / "frame.csv", index=False)
    return prepare_file(directory / "frame.csv", **options)


@pytest.mark.parametrize("caption", ["All", "Somme", "Razem", "Toplam"])
@pytest.mark.parametrize("order", [[0, 1, 2], [1, 0, 2]])
def test_totals_are_refused_with_any_caption_in_any_column(tmp_path, caption, order):
    frame = build_frame(region=["north", "south"] * 30)
    frame.loc[ROW_COUNT] = [caption, frame["amount"].sum(), frame["default"].sum()]
    with pytest.raises(InputError, match=r"line 62 .*footer"):
        prepare_frame(tmp_path, frame.iloc[:, order], positive_labels=["1"])


def test_a_rare_category_in_the_last_row_is_a_record(tmp_path):
    frame = build_frame(region=["north"] * (ROW_COUNT - 1) + ["All"])
    assert prepare_frame(tmp_path, frame).manifest.record_count == ROW_COUNT


def test_an_index_that_duckdb_named_is_not_a_feature(tmp_path):
    frame = build_frame().sort_values("default", ignore_index=True)
    frame.to_csv(tmp_path / "indexed.csv")
    duckdb.read_csv(str(tmp_path / "indexed.csv")).write_parquet(str(tmp_path / "copy.parquet"))
    expected_hash = prepare_frame(tmp_path, frame).dataset_hash
    assert prepare_file(tmp_path / "copy.parquet").dataset_hash == expected_hash


@pytest.mark.parametrize(("names", "feature_count"), [(["_c0"], 1), (["_c0", "_c1"], 3)])
def test_generated_names_are_features_if_there_are_several(tmp_path, names, feature_count):
    frame = build_frame(**dict.fromkeys(names, range(ROW_COUNT)))
    preprocessing = prepare_frame(tmp_path, frame).manifest.preprocessing
    assert len(preprocessing.numeric_columns) == feature_count


@pytest.mark.parametrize(
    "values",
    [
        pd.to_timedelta(np.arange(ROW_COUNT) * 4000, unit="s"),
        [f"{count} day{'s' * (count != 1)}" for count in range(ROW_COUNT)],
        [f"{2000 + index} week 7" for index in range(ROW_COUNT)],
    ],
)
def test_ordered_values_do_not_become_categories(tmp_path, values):
    with pytest.raises(InputError, match="column 'age'"):
        prepare_frame(tmp_path, build_frame(age=values))


@pytest.mark.parametrize("suffix", ["", " €"])
def test_points_that_group_thousands_are_not_read_as_fractions(tmp_path, suffix):
    frame = build_frame(price=[f"850{suffix}", f"1.200{suffix}"] * 30)
    with pytest.raises(InputError, match=r"1\.200.*--decimal-mark"):
        prepare_frame(tmp_path, frame)


def test_fixed_decimals_beside_a_sentinel_are_fractions(tmp_path):
    frame = build_frame(price=["-999", "1.200"] * 30)
    columns = prepare_frame(tmp_path, frame).manifest.preprocessing.numeric_columns
    assert columns[1].value_range == pytest.approx((-999, 1.2))


def exclude_dates(directory, pattern, minimum, maximum):
    dates = pd.date_range("2019-12-20", periods=ROW_COUNT, freq="2D").strftime(pattern)
    filters = [ColumnFilter(column="opened", minimum=minimum, maximum=maximum)]
    result = prepare_frame(directory, build_frame(opened=dates), excluded_filters=filters)
    return [list(item) for item in result.manifest.excluded_ranges]


@pytest.mark.parametrize("pattern", ["%Y-%m-%d", "%d/%m/%Y", "%Y-%m"])
@pytest.mark.parametrize(
    ("minimum", "maximum", "expected"), [("2020-01", "2020-02", [6, 36]), (None, "2020Q1", [0, 52])]
)
def test_a_range_includes_its_last_month_or_quarter(tmp_path, pattern, minimum, maximum, expected):
    assert exclude_dates(tmp_path, pattern, minimum, maximum) == [expected]


@pytest.mark.parametrize("maximum", ["21/01/2020", "01/02/2020", "1/2/20", "21 Jan 2020"])
def test_date_ends_are_never_compared_as_text(tmp_path, maximum):
    with pytest.raises(InputError, match="ISO dates"):
        exclude_dates(tmp_path, "%d/%m/%Y", None, maximum)
