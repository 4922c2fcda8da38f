"""Counting the keys of a categorical column, and choosing those that get a row."""
