"""Long exclusion lists, and the dependence on the time zone database."""

import tracemalloc

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from exactring.cli.data_commands import parse_filters
from exactring.errors import InputError
from tests.support.ingest.weekly_keys import prepare_week

DAYS = [f"2020-03-{day}" for day in range(10, 20)]


def test_exclusion_file_takes_at_most_three_times_its_size_in_memory(tmp_path):
    path = tmp_path / "erasures.txt"
    path.write_text("".join(f"L{number:09}\n" for number in range(100_000)))
    tracemalloc.start()
    try:
        filters = list(parse_filters([], [f"id={path}"], [], removes_quotes=True))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert filters and peak_bytes <= 3 * path.stat().st_size


@pytest.mark.parametrize(
    "installed_zone",
    [
        "Europe/Berlin",
        pytest.param(
            "+00:30",
            marks=pytest.mark.xfail(
                strict=True, raises=InputError, reason="the installed database finds the midnights"
            ),
        ),
    ],
)
def test_local_midnights_are_days_with_any_time_zone_database(
    preparer, monkeypatch, installed_zone
):
    prepare_week(preparer, [DAYS], "2020-03-15")
    midnights = pc.assume_timezone(pa.array(DAYS).cast(pa.timestamp("ms")), "Europe/Berlin")
    convert_to_local_time, installed_type = pc.local_timestamp, pa.timestamp("ms", installed_zone)
    monkeypatch.setattr(
        pc, "local_timestamp", lambda x: convert_to_local_time(x.cast(installed_type))
    )
    assert prepare_week(preparer, [midnights]) == [5]


@pytest.mark.parametrize(("offset", "minute_count"), [("+00:30", 30), ("+02:00", -60)])
def test_midnight_of_another_database_has_the_bytes_of_a_time_of_day(
    preparer, offset, minute_count
):
    """A file has the instant in UTC and the name of the zone, but not the writer's offset.

    With a negative minute_count, the times are on the day before the midnights.
    """
    midnights = pa.array(DAYS).cast(pa.timestamp("ms"))
    times = pc.add(midnights, pa.scalar(minute_count * 60_000, pa.duration("ms")))
    times = pc.assume_timezone(times, "Europe/Berlin")
    assert times.equals(pc.assume_timezone(midnights, offset).cast(times.type))
    prepare_week(preparer, [DAYS], "2020-03-15")
    with pytest.raises(InputError, match="time"):
        prepare_week(preparer, [times])
