"""Spellings that no rule lists give the right exclusions or a refusal."""

import contextlib

import numpy as np
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, exclude_values, write_bundle_preprocessing
from tests.support.ingest.exact_exclusions import select_rows
from tests.support.ingest.local_days import DAYS, MIDNIGHTS
from tests.support.ingest.range_ends import count_excluded
from tests.support.ingest.respelled_keys import prepare_released_exclusion


@pytest.mark.parametrize(
    ("keys", "rounded_key"),
    [
        (["123456789012", "123457000001"], "1.23457e+11"),
        (["865612345", "99999"], "8.66E+08"),
        (["123456007", "99999"], "1.2345601E8"),
    ],
)
def test_single_rounded_key_beside_intact_keys_is_excluded_or_refused(preparer, keys, rounded_key):
    select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"])
    with contextlib.suppress(InputError):
        assert select_rows(preparer, [rounded_key, keys[1]], preprocessing=preparer.output) == [0]


def test_released_key_of_a_rare_layout_is_refused_without_its_separators(preparer):
    prepare_released_exclusion(preparer, ["123/456/7890", "A"])
    with pytest.raises(InputError, match=r"'1234567890'.*--allow-unmatched id"):
        select_rows(preparer, ["1234567890", "A"], preprocessing=preparer.output)


@pytest.mark.parametrize(
    ("cells", "later_cells"),
    [
        (["15/03/2020 10:30", "16/03/2020 10:30"], ["2020-03-15 10:30", "2020-03-16 10:30"]),
        (["03/04/2020", "16/03/2020"], ["04/03/2020", "03/16/2020"]),
    ],
)
def test_released_time_or_unordered_date_is_excluded_or_refused(preparer, cells, later_cells):
    options = {"ignore": ["id"], "dialect": Dialect(reader_version=3)}
    select_rows(preparer, cells, exclude_values("id", cells[0]), **options)
    with contextlib.suppress(InputError):
        assert select_rows(preparer, later_cells, preprocessing=preparer.output) == [0]


@pytest.mark.parametrize("pattern", ["{:.5E}", "{:.1f}"])
def test_rounded_keys_that_a_tool_rewrote_are_excluded_or_refused(preparer, pattern):
    keys = range(123456789012, 900000000000, 19191919191)
    select_rows(preparer, [*map(str, keys)], exclude_values("id", str(keys[0])), keys=["id"])
    cells = [pattern.format(round(key, -6)).replace("+", "") for key in keys]
    with contextlib.suppress(InputError):
        assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]


@pytest.mark.parametrize(("reader_version", "other_cells"), [(3, []), (4, ["2020-01-01 10:30"])])
def test_day_is_refused_as_a_local_midnight_without_a_record_of_days(
    preparer, reader_version, other_cells
):
    options = {"keys": ["id"], "dialect": Dialect(reader_version=reader_version)}
    select_rows(preparer, [*DAYS, *other_cells], exclude_values("id", DAYS[1]), **options)
    with pytest.raises(InputError, match="either in UTC or in the cell's time zone"):
        select_rows(preparer, MIDNIGHTS, preprocessing=preparer.output)


@pytest.mark.parametrize(
    "cells", [["202003", "20200301"], ["201103", "28-03-11", "A", "B"], ["L1", "1.5E25", "A", "B"]]
)
def test_code_that_resembles_a_respelled_key_is_accepted(preparer, cells):
    options = {"ignore": ["id"], "dialect": Dialect(reader_version=3)}
    select_rows(preparer, cells, exclude_values("id", cells[0]), **options)
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]


def test_range_of_a_job_accepts_a_key_that_was_excluded_by_index(preparer):
    cells = ["L100", "L15", "A", "B"]
    select_rows(preparer, cells, keys=["id"], excluded_rows=[(1, 2)])
    section = 'column = "id"\nminimum = "L100"\nmaximum = "L199"'
    bundle = write_bundle_preprocessing(preparer.output, section)
    assert select_rows(preparer, cells, preprocessing=bundle) == [0, 1]


def test_excluded_local_midnight_refuses_its_later_plain_day(preparer):
    select_rows(preparer, MIDNIGHTS, exclude_values("id", MIDNIGHTS[1]), keys=["id"])
    with pytest.raises(InputError, match="--allow-unmatched id"):
        select_rows(preparer, DAYS, preprocessing=preparer.output)


def test_range_checks_its_ends_after_an_input_of_distant_float32_keys(preparer):
    keys, bounds = np.arange(123456000, 123456400), exclude_range("k", "123456098", "123456206")
    expected = count_excluded(preparer, keys, keys=["k"], excluded_filters=[bounds])
    count_excluded(
        preparer, np.float32(keys + 10000), preprocessing=preparer.output, allow_unmatched=["k"]
    )
    with contextlib.suppress(InputError):
        assert count_excluded(preparer, np.float32(keys), preprocessing=preparer.output) == expected
