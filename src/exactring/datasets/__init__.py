"""Datasets as verified pages, and the synthetic source."""
