"""Hashes of the input's cells by column and range of records, which `rebuild` compares."""
