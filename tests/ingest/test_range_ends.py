"""A range of codes or of large floats selects the records between its ends, on every route."""

import numpy as np
import pytest

from exactring.errors import InputError
from exactring.ingest.keys.job_keys import JobDataset, select_job_records
from exactring.ingest.options import ColumnFilter
from tests.support.ingest.range_ends import build_table, count_excluded

LARGE_FLOATS = np.float32(1e8) + 8 * np.arange(60, dtype=np.float32)


def build_range(minimum, maximum):
    return ColumnFilter(column="k", minimum=str(minimum), maximum=str(maximum))


@pytest.mark.parametrize("suffixes", [["A"], ["A", ""], ["", "A", "B", "AB"]])
def test_range_of_codes_with_equal_digit_counts_is_accepted(preparer, suffixes):
    keys = [f"{number}{suffix}" for number in range(100, 400) for suffix in suffixes]
    expected, bounds = sum("100A" <= key <= "120A" for key in keys), build_range("100A", "120A")
    preparer.prepare_inputs(build_table(keys), keys=["k"])
    assert select_job_records(JobDataset(preparer.output), bounds).records.count == expected
    assert count_excluded(preparer, keys, keys=["k"], excluded_filters=[bounds]) == expected
    assert count_excluded(preparer, keys, preprocessing=preparer.output) == expected


@pytest.mark.parametrize(
    ("last_key", "minimum", "maximum"),
    [("11A", "100A", "120A"), ("1100", "100A", "120A"), ("400", "100k", "120k")],
)
def test_range_whose_text_order_differs_from_that_of_numbers_is_refused(
    preparer, last_key, minimum, maximum
):
    keys, bounds = [*map(str, range(100, 400)), last_key], build_range(minimum, maximum)
    with pytest.raises(InputError, match="plain numbers"):
        count_excluded(preparer, keys, keys=["k"], excluded_filters=[bounds])


@pytest.mark.parametrize("start", range(5))
@pytest.mark.parametrize("format_end", [int, np.format_float_positional])
def test_range_includes_the_float32_values_at_its_ends(preparer, start, format_end):
    bounds = build_range(*map(format_end, LARGE_FLOATS[[start, start + 2]]))
    assert count_excluded(preparer, LARGE_FLOATS, excluded_filters=[bounds]) == 3
    assert count_excluded(preparer, LARGE_FLOATS, preprocessing=preparer.output) == 3


@pytest.mark.parametrize("start", range(5))
@pytest.mark.parametrize("format_end", [int, np.format_float_positional])
@pytest.mark.parametrize("is_range", [False, True])
def test_job_selects_the_float32_keys_of_prepare_or_refuses(preparer, start, format_end, is_range):
    floats = LARGE_FLOATS[[start, start + 2]]
    ends = [str(format_end(end)).rstrip(".") for end in floats]
    column_filter = build_range(*ends) if is_range else ColumnFilter(column="k", values=ends)
    preparer.prepare_inputs(build_table(LARGE_FLOATS), keys=["k"], numeric=["k"])
    try:
        selected = select_job_records(JobDataset(preparer.output), column_filter).records
    except InputError as error:
        assert format_end is int and "shortest digits of a float32" in str(error)
    else:
        assert selected.count == 2 + is_range


def test_job_compares_an_integer_key_beside_a_float32_exactly(preparer):
    preparer.prepare_inputs(build_table([100_000_001, 100_000_020]), keys=["k"])
    bounds = build_range(100_000_000, 100_000_016)
    assert select_job_records(JobDataset(preparer.output), bounds).records.count == 1


def test_large_float32_key_has_one_hash_as_csv_and_as_a_table(preparer):
    table = build_table(np.float32([1000, *LARGE_FLOATS]))
    path = preparer.write_file(table.to_pandas().to_csv(index=False))
    filters = [ColumnFilter(column="k", values=["1000"])]
    options = {"keys": ["k"], "numeric": ["k"], "excluded_filters": filters}
    expected = preparer.prepare_inputs(table, **options).dataset_hash
    assert preparer.prepare_inputs(path, **options).dataset_hash == expected
    assert preparer.prepare_inputs(table, preprocessing=preparer.output).dataset_hash == expected
