"""Documented functions for users' own code: encoding raw rows, and writing sample files."""
