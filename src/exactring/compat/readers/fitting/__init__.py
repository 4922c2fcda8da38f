"""The passes of `prepare` in reader versions 1 to 4."""
