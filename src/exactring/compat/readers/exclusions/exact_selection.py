"""Whether a job's numbers select the right records of a dataset of reader versions 1 to 3.

Those compare some numbers as floats or as text, which their runs must repeat.
"""

import re
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.key_columns import iterate_key_lines
from exactring.datasets.manifest import ColumnKind, Manifest
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.errors import InputError
from exactring.ingest.keys.canonical import NUMBER_PATTERN, parse_key_lines
from exactring.ingest.keys.digest_tables import DigestTable, sort_rows
from exactring.ingest.keys.forms import ValueReading
from exactring.ingest.keys.given import read_filters
from exactring.ingest.keys.matching import ColumnPlan, match_keys, unite_masks
from exactring.ingest.keys.ranges import get_range_kind
from exactring.ingest.keys.selected_records import SelectedRecords
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.chunk import convert_to_mask, convert_to_numpy
from exactring.ingest.values.notation import FixedNotation
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import build_text_array
from exactring.numerics.sampling.excluded_records import ExcludedRecords

_PLAIN_NUMBER = re.compile(r"-?(?:0|[1-9]\d{0,14})(?:\.\d*[1-9])?", re.ASCII)
_MAX_EXACT_FLOAT = 2**53


def describe_wrong_selection(
    directory: Path, manifest: Manifest, column_filter: ColumnFilter, selected: SelectedRecords
) -> str | None:
    """Return a message if column_filter means other numeric keys than selected has."""
    name = normalize_name(column_filter.column)
    texts = [*(column_filter.values or ()), column_filter.minimum, column_filter.maximum]
    texts = [text.strip() for text in texts if text]
    if all(map(_PLAIN_NUMBER.fullmatch, filter(None, texts))):
        return None
    index = [item.name for item in manifest.key_columns].index(name)
    blocks = (parse_key_lines(x, False) for x in iterate_key_lines(directory, manifest, index))
    # Among other texts, $5 is no number.
    has_texts = any((x.is_present & ~match_pattern(x.keys, NUMBER_PATTERN)).any() for x in blocks)
    kind: ColumnKind = "text" if has_texts else "number"
    reading = ValueReading(name, kind, manifest.preprocessing.rules, FixedNotation(kind))
    try:
        given = read_filters(reading, [column_filter])
        rows = sort_rows(given.digest_values(False).rows)
    except InputError:  # they are no numbers
        return None
    if any(get_range_kind(item) != "number" for item in given.ranges):
        return None
    column = ColumnPlan(
        stored=StoredKeyColumn(name=name),
        kind=kind,
        given=DigestTable(content=rows.tobytes()),
        given_ranges=tuple(given.ranges),
    )
    floats = _convert_to_floats(build_text_array(texts))
    bitmaps = [] if selected.bitmap is None else [selected.bitmap]
    records = ExcludedRecords(manifest.record_count, selected.list_ranges(), bitmaps)
    start, wrong_key = 0, None
    for lines in iterate_key_lines(directory, manifest, index):
        keys = parse_key_lines(lines, has_dates=False)
        matches, numbers = match_keys(column, keys), _convert_to_floats(keys.keys)
        is_expected = unite_masks(keys, matches.selected) & ~matches.is_variant
        is_named, is_large = np.isin(numbers, floats), abs(numbers) >= _MAX_EXACT_FLOAT
        is_rounded = is_named & is_large
        is_rounded &= ~convert_to_mask(pc.ascii_is_decimal(pc.utf8_ltrim(keys.keys, "-")))
        is_selected = records.build_mask(start, start + len(lines))
        is_wrong = is_selected != is_expected[keys.codes]
        is_wrong &= ~(is_selected & (is_named & ~is_large)[keys.codes])  # 1e2 may mean 100
        is_wrong = (is_wrong | is_rounded[keys.codes]) & ~np.isnan(numbers)[keys.codes]
        if wrong_key is None and is_wrong.any():
            wrong_key = lines[int(is_wrong.argmax())].as_py()
        start += len(lines)
    return wrong_key and (
        f"{directory} has reader version 3 or lower, which compares the exclusion on column "
        f"{name!r} as floats or as text, and so decides wrongly on the key {wrong_key!r}. Only a "
        "run that already has this exclusion may keep it; run `prepare` again, or write plain "
        "numbers and leave out an infinite end"
    )


def _convert_to_floats(texts: pa.Array) -> np.ndarray:
    numbers = pc.if_else(match_pattern(texts, NUMBER_PATTERN), texts, None)
    return convert_to_numpy(numbers.cast(pa.float64()))
