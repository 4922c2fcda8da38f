"""Weekly inputs with one key column, prepared by the default reader."""

import pyarrow as pa

from tests.support.exclusions import exclude_values, list_excluded


def build_key_table(keys):
    count = len(keys)
    columns = {"age": [20 + i % 7 for i in range(count)], "default": [i % 2 for i in range(count)]}
    return pa.table({"id": keys if isinstance(keys, pa.Array) else list(map(str, keys)), **columns})


def prepare_week(preparer, files, *values, **options):
    """Return the excluded indices. The last dataset is the default of preprocessing."""
    options.setdefault("preprocessing", getattr(preparer, "week_output", None))
    options.setdefault("excluded_filters", [exclude_values("id", *map(str, values))] * bool(values))
    if not options.keys() & {"ignore", "categorical"}:
        options.setdefault("keys", ["id"])
    result = preparer.prepare_inputs(list(map(build_key_table, files)), **options)
    preparer.week_output = preparer.output
    return list_excluded(result)
