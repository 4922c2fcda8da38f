"""Helpers that ingest/test_local_days.py shares with other tests."""

from tests.support.exclusions import exclude_range, exclude_values

DAYS = ["2020-03-14", "2020-03-15", "2020-03-16", "2020-03-17"]
MIDNIGHTS = [f"{day}T00:00:00+01:00" for day in DAYS]


FILTERS = [exclude_values("id", DAYS[1]), exclude_range("id", "2020-03-15", "2020-03-15T12:00")]
