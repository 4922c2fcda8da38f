"""The role of each column, from the options and the headers of all sources."""

import re
from collections.abc import Sequence

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, PrepareOptions, normalize_name
from exactring.ingest.plan.read_plan import ColumnRoles, ReadPlan
from exactring.ingest.plan.splitting import SourceLayout
from exactring.ingest.sources.request import build_missing_column_error, is_index_name

_ISO_PERIOD = re.compile(r"\s*\d{4}(?:-?[Qq][1-4]|-(?:0\d|1[0-2])(?:-[0-3]\d(?:[ T].+)?)?)\s*")


def build_roles(options: PrepareOptions, compared_columns: Sequence[str]) -> ColumnRoles:
    """Return the roles that the options name."""
    compared = [*compared_columns, *(item.column for item in options.excluded_filters)]
    return ColumnRoles(
        categorical=frozenset(map(normalize_name, options.categorical)),
        numeric=frozenset(map(normalize_name, options.numeric)),
        keys=frozenset(map(normalize_name, options.keys)),
        compared=frozenset(map(normalize_name, compared)),
        compared_as_dates=frozenset(
            normalize_name(item.column) for item in options.excluded_filters if _has_dates(item)
        ),
        has_stored_features=options.preprocessing is not None,
    )


def _has_dates(column_filter: ColumnFilter) -> bool:
    texts = filter(None, column_filter.values or (column_filter.minimum, column_filter.maximum))
    matches = map(_ISO_PERIOD.fullmatch, texts)
    return bool(next(matches, None)) and all(matches)


def list_inferred_names(plan: ReadPlan, first: SourceLayout) -> frozenset[str]:
    """Return the columns without a role. A row index that an exclusion compares is no feature."""
    roles = plan.roles
    names = first.read_names - first.index_names - plan.list_target_names()
    names -= roles.categorical | roles.numeric | roles.keys | (plan.ignored_columns or frozenset())
    return frozenset() if roles.has_stored_features else names


def check_columns(
    plan: ReadPlan, options: PrepareOptions, layouts: dict[int, SourceLayout]
) -> None:
    """Raise InputError if an option names no column, or if the sources have different ones."""
    first_index, first = next(iter(layouts.items()))
    first_name = plan.sources[first_index].name
    # A misspelled name would leave a column in the model, or its rule unapplied.
    rules = (*plan.rules.missing_values, *(plan.rules.other_date_formats or ()))
    names = [item.rpartition("=")[0] for item in rules if "=" in item]
    if plan.roles.has_stored_features:  # the rules were checked when they were stored
        names = []
    present = {name for x in layouts.values() for name in (*x.spellings, x.range_index_name)}
    if absent := [
        spelling
        for spelling in dict.fromkeys((*names, *options.ignore, *plan.get_column_marks()))
        if (name := normalize_name(spelling)) not in present and not is_index_name(name)
    ]:
        raise build_missing_column_error(first_name, absent, first.spellings)
    if plan.ignored_columns is None:
        return
    for index, layout in layouts.items():
        for name in sorted((first.read_names ^ layout.read_names) - plan.ignored_columns):
            raise InputError(
                f"column {(first.spellings | layout.spellings)[name]!r} is in only one of "
                f"{first_name} and {plan.sources[index].name}; add it to both, or pass "
                "--ignore COLUMN"
            )
