"""Where the frozen reader 4 differs from reader 5: local days."""

import pandas as pd
import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import select_rows
from tests.support.ingest.local_days import DAYS, FILTERS, MIDNIGHTS


def test_packed_day_selects_its_local_midnight(preparer):
    cells = [day.replace("-", "") for day in DAYS]
    assert select_rows(preparer, cells, exclude_values("id", cells[1]), ignore=["id"]) == [1]
    assert select_rows(preparer, MIDNIGHTS, preprocessing=preparer.output) == [1]


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize("is_in_utc", [False, True])
def test_instants_keep_their_day_in_utc(preparer, reader_version, is_in_utc):
    cells = [f"2020-03-{day} 23:00:00" for day in range(13, 17)] if is_in_utc else MIDNIGHTS
    options = {"keys": ["id"], "dialect": Dialect(reader_version=reader_version)}
    assert select_rows(preparer, cells, FILTERS[0], **options) == [2]
    for _ in range(2):
        assert select_rows(preparer, MIDNIGHTS, preprocessing=preparer.output) == [2]


@pytest.mark.parametrize(("zone", "expected"), [("Europe/Berlin", [1]), ("No/Zone", [2])])
def test_infinite_timestamp_or_unknown_zone_is_accepted(preparer, zone, expected):
    select_rows(preparer, DAYS, FILTERS[0], ignore=["id"])
    ticks = [*(pd.Timestamp(text).value for text in MIDNIGHTS[:3]), 2**63 - 1, 1 - 2**63, None]
    cells = pa.array(ticks, pa.timestamp("ns", zone))
    table = pa.table({"id": cells, "age": range(6), "default": [0, 1] * 3})
    assert list_excluded(preparer.prepare_inputs(table, preprocessing=preparer.output)) == expected


def test_job_needs_an_offset_where_prepare_reads_local_midnights_as_days(preparer):
    select_rows(preparer, DAYS, exclude_values("id", DAYS[3]), keys=["id"])
    assert select_rows(preparer, MIDNIGHTS, preprocessing=preparer.output) == [3]
    dataset, section = preparer.output, f'column = "id"\nvalues = [{MIDNIGHTS[1]}]'
    with pytest.raises(InputError, match="write the times with their offset"):
        list_job_excluded(dataset, 'column = "id"\nvalues = [2020-03-15]')
    assert list_job_excluded(dataset, section) == [1]
    bundle = write_bundle_preprocessing(dataset, section)
    assert select_rows(preparer, MIDNIGHTS, preprocessing=bundle) == [1, 3]
