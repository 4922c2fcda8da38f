"""Encoding rows as records."""
