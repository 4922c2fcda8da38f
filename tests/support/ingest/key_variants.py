"""Helpers that ingest/test_key_variants.py shares with other tests."""

import pyarrow as pa

from exactring.ingest.options import ColumnFilter


def build_table(keys):
    """Each key has the rows i and i + len(keys), and an employer of its own."""
    rows = [*enumerate(keys)] * 2
    return pa.table(
        {
            "loan": [key for _, key in rows],
            "employer": [f"E{index}" for index, _ in rows],
            "default": [index < len(keys) for index in range(len(rows))],
        }
    )


def list_excluded(preparer, inputs, values=(), **options):
    filters = [ColumnFilter(column="loan", values=values)] if values else []
    result = preparer.prepare_inputs(inputs, keys=["loan"], excluded_filters=filters, **options)
    return [index for bounds in result.manifest.excluded_ranges for index in range(*bounds)]
