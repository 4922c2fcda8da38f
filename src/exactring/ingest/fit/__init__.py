"""Fitting the preprocessing: column types, quantile levels and vocabularies."""
