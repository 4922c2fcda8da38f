"""An excluded day stays excluded when a later export writes it as midnight in a time zone."""

import pandas as pd
import pytest

from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import select_rows
from tests.support.ingest.local_days import DAYS, FILTERS, MIDNIGHTS


@pytest.mark.parametrize("role", ["keys", "ignore"])
@pytest.mark.parametrize("exclusion", FILTERS)
def test_excluded_day_selects_its_local_midnight(preparer, role, exclusion):
    assert select_rows(preparer, DAYS, exclusion, **{role: ["id"]}) == [1]
    for cells in MIDNIGHTS, [f"{day} 00:00:00.000 +0530" for day in DAYS], DAYS, MIDNIGHTS:
        assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]


def test_excluded_day_of_a_job_selects_its_local_midnight(preparer):
    select_rows(preparer, DAYS, keys=["id"])
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = [2020-03-15]')
    assert select_rows(preparer, MIDNIGHTS, preprocessing=bundle) == [1]


@pytest.mark.parametrize("zone", ["Europe/Berlin", "+01:00"])
def test_excluded_day_selects_the_local_midnight_of_a_typed_column(preparer, zone):
    frame = pd.DataFrame({"id": pd.to_datetime(DAYS), "x": [1, 2, 3, 4], "default": [0, 1, 0, 1]})
    options = {"ignore": ["id"], "excluded_filters": FILTERS[:1]}
    assert list_excluded(preparer.prepare_inputs(frame, **options)) == [1]
    frame["id"] = frame["id"].dt.tz_localize(zone)
    assert list_excluded(preparer.prepare_inputs(frame, preprocessing=preparer.output)) == [1]


@pytest.mark.parametrize("offset", ["+01:00", "-05:00"])
def test_exclusion_with_an_offset_selects_its_instants_after_whole_days(preparer, offset):
    select_rows(preparer, DAYS, exclude_values("id", f"{DAYS[0]} 00:00:00"), keys=["id"])
    first, cells = preparer.output, [f"{day}T00:00:00{offset}" for day in DAYS]
    for exclusion, expected in [
        (exclude_values("id", cells[2]), [0, 2]),
        (exclude_range("id", cells[1], cells[2]), [0, 1, 2]),
        (exclude_range("id", cells[2], f"{DAYS[2]}T23:59:59{offset}"), [0, 2]),
    ]:
        assert select_rows(preparer, cells, exclusion, preprocessing=first) == expected
        assert select_rows(preparer, cells, preprocessing=preparer.output) == expected


def test_instant_at_midnight_does_not_make_a_column_one_of_days(preparer):
    cells = ["2020-03-14T23:00:00Z", "2020-03-15T00:00:00Z"]
    assert select_rows(preparer, cells, exclude_values("id", cells[1]), ignore=["id"]) == [1]
    cells = [MIDNIGHTS[1], "2020-03-15T01:00:00+01:00"]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]


@pytest.mark.parametrize("exports", [[MIDNIGHTS, DAYS], [[f"{x}T00:00:00+00:00" for x in DAYS]]])
def test_job_needs_no_offset_on_a_dataset_whose_keys_are_whole_days(preparer, exports):
    select_rows(preparer, DAYS, exclude_values("id", DAYS[3]), keys=["id"])
    for cells in exports:
        assert select_rows(preparer, cells, preprocessing=preparer.output) == [3]
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = [2020-03-15]') == [1]
