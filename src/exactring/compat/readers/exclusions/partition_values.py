"""Whether the stored exclusions of reader versions 1 to 3 select a partition by its value."""

from collections.abc import Sequence

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    hash_column_keys,
    match_valid_cells,
)
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.ingest.keys.key_folding import list_folded_forms
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.notation import FixedNotation
from exactring.ingest.values.text import build_text_array, parse_texts


def is_excluded_value(
    name: str, text: str | None, items: Sequence[StoredExclusion], rules: ValueRules
) -> bool:
    """Return whether one of items selects the cell text of column name, also as a variant."""
    cells = build_text_array([text])
    column = Column(name, name, cells, rules, FixedNotation("text"), lambda _: "partition")
    forms = list_folded_forms(parse_texts(column).drop_null(), has_second_forms=False)[0]
    for item in (item for item in items if item.column == name):
        matcher = StoredMatcher(item)
        has_variants = item.kind in ("text", "folded")
        if has_variants and matcher.match_hashes(hash_column_keys(name, forms)).any():
            return True
        is_exact = item.kind in ("text", "number", "date", "range", "missing")
        if is_exact and match_valid_cells(column, matcher.match_rows)[0].any():
            return True
    return False
