"""Helpers that ingest/test_local_days.py shares with other tests."""

DAYS = ["2020-03-14", "2020-03-15", "2020-03-16", "2020-03-17"]
MIDNIGHTS = [f"{day}T00:00:00+01:00" for day in DAYS]
