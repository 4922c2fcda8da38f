"""Embedding rows in a step: their sums, updates and delivery."""
