"""Authenticated TCP connections between workers, and their frames."""
