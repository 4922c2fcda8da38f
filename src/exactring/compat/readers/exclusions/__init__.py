"""Selecting records by the values of a key column, in `prepare` and in a job."""
