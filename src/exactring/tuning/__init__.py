"""Choosing a job's settings for a dataset, as `exactring init` does."""
