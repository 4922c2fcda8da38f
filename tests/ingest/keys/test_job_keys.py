"""A job matches a key file part by part, with the result of one sequential scan."""

import numpy as np
import pytest

from exactring.errors import InputError
from exactring.ingest.keys import job_keys
from tests.support.exclusions import exclude_values, list_job_excluded
from tests.support.ingest.exact_exclusions import select_rows
from tests.support.ingest.weekly_keys import prepare_week


@pytest.mark.parametrize("part_record_count", [7, 100, 1 << 20])
def test_parts_keep_the_record_indices(preparer, monkeypatch, part_record_count):
    monkeypatch.setattr(job_keys, "_PART_RECORD_COUNT", part_record_count)
    keys = np.random.default_rng(0).choice(["", "7", "12", "123456"], 500).tolist()
    keys[411], keys[499] = "unknown", "007"
    prepare_week(preparer, [keys])
    actual = list_job_excluded(preparer.output, 'column = "id"\nvalues = [7, 123456]')
    assert actual == np.flatnonzero(np.isin(keys, ["7", "123456"])).tolist()
    with pytest.raises(InputError, match="record 411: column 'id' has 'unknown'"):
        list_job_excluded(preparer.output, 'column = "id"\nminimum = 10')


def test_day_among_local_midnights_is_refused(preparer):
    times = [f"2020-03-{day}T00:00:00+01:00" for day in (14, 15, 16)]
    prepare_week(preparer, [times])
    assert list_job_excluded(preparer.output, f'column = "id"\nvalues = [{times[1]}]') == [1]
    with pytest.raises(InputError, match="times with their offset"):
        list_job_excluded(preparer.output, 'column = "id"\nvalues = [2020-03-15]')


def test_date_among_text_keys_of_a_date_format_is_refused(preparer):
    options = {"keys": ["id"], "categorical": ["id"], "date_format": "id=%m.%d.%Y"}
    select_rows(preparer, ["03.01.2020", "01.03.2020", "pending"], **options)
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["03.01.2020"]') == [0]
    with pytest.raises(InputError, match="--date-format"):
        list_job_excluded(preparer.output, 'column = "id"\nvalues = [2020-03-01]')


def test_time_with_an_offset_is_refused_among_days(preparer):
    days, time = ["2020-03-14", "2020-03-15", "2020-03-16"], "2020-03-14T19:00:00-05:00"
    with pytest.raises(InputError, match="no time zone"):
        select_rows(preparer, days, exclude_values("id", time), keys=["id"])
    prepare_week(preparer, [days])
    assert list_job_excluded(preparer.output, f'column = "id"\nmaximum = {time}') == [0]
