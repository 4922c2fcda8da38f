"""The kind of a key or compared column, from all of its cells and before any exclusion.

A sample has the distinct texts with the lowest hashes, and a few of each rare class. So it depends
neither on the order of the rows nor on their split into chunks and files.
"""

import math
import re
from collections.abc import Collection, Iterator
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.stored_keys import ANY_CURRENCY
from exactring.ingest.fit.inference import KindProfiles
from exactring.ingest.keys.canonical import convert_valid_cells
from exactring.ingest.keys.shapes import describe_forms
from exactring.ingest.plan.read_plan import KeyReading, ReadPlan
from exactring.ingest.sources.chunk import CellError, Chunk, Column, Mask, convert_to_mask
from exactring.ingest.values.dates import (
    STRPTIME_EARLIEST_YEAR,
    DateRules,
    list_date_formats,
    parse_date,
)
from exactring.ingest.values.keys import extract_currencies, match_amounts, match_currency_codes
from exactring.ingest.values.notation import (
    DATE_ORDER_PATTERNS,
    GROUP_SPACES,
    HYPHENATED_CODE,
    Notation,
)
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import (
    build_text_array,
    encode_texts,
    get_text_rules,
    parse_texts,
)

CellSample = dict[str, tuple[tuple[int, str], ...]]  # by class: ascending pairs of hash and text

_ALL = "all"
_SAMPLE_SIZE, _CLASS_SAMPLE_SIZE = 256, 4
_MAX_TEXT_LENGTH = 80  # no longer text is a number or a date
_MIN_CODE_DIGIT_COUNT = 16
_MARK = rf"\d[.,{GROUP_SPACES}]\d"
_BRACKETED_OR_DASHED = r"^(?:\(\d+\)|\d+-)$"


def sample_key_cells(plan: ReadPlan, chunk: Chunk) -> dict[str, CellSample]:
    """Sample each key and compared column in all rows of the table of chunk."""
    if not plan.reads_all_key_cells or chunk.is_table_repeated or chunk.table.num_rows == 0:
        return {}
    chunk, rules = replace(chunk, rows=None), get_text_rules(plan.rules)
    return {
        name: _sample_texts(_list_texts(chunk.get_column(name, rules)))
        for name in sorted(plan.roles.keys | plan.roles.compared)
        if _is_undecided(plan, name)
    }


def merge_cell_samples(
    first: dict[str, CellSample], second: dict[str, CellSample]
) -> dict[str, CellSample]:
    merged = {}
    for name in sorted({*first, *second}):
        one, other = first.get(name, {}), second.get(name, {})
        merged[name] = {
            x: (*sorted({*one.get(x, ()), *other.get(x, ())})[: _get_sample_size(x)],)
            for x in sorted({*one, *other})
        }
    return merged


def list_sampled_texts(sample: CellSample) -> set[str]:
    return {text for pairs in sample.values() for _, text in pairs}


def infer_key_reading(plan: ReadPlan, name: str, sampled_texts: Collection[str]) -> KeyReading:
    """A number with a currency is an amount only if that merges no keys and inverts no order."""
    texts = build_text_array(sorted(sampled_texts))
    profiles = plan.build_profiles([name])
    profiles.add_texts(texts, np.zeros(len(texts), np.int32))
    share = measure_date_share(plan.rules, name, sampled_texts)
    kind, is_key = infer_key_kind(plan, name, profiles, share), name in plan.roles.keys
    currencies = extract_currencies(pc.if_else(is_amount := match_amounts(texts), texts, None))
    has_code, distinct = match_currency_codes(currencies), pc.unique(currencies.drop_null())
    has_hyphens = bool(has_code.any() and match_pattern(texts, HYPHENATED_CODE)[has_code].all())
    has_signs = (
        is_key and is_amount.any() and match_pattern(texts, _BRACKETED_OR_DASHED)[is_amount].all()
    )
    has_prefixes = is_key and has_code.any() and not match_pattern(texts, _MARK)[has_code].any()
    has_codes = bool(has_hyphens or has_signs or has_prefixes or len(distinct) > 1)
    if kind == "number" and (has_codes or _have_suffixes(texts.filter(~is_amount), profiles, name)):
        kind = "text"
    # Later weeks keep the kind, so without a value that shows it, the exclusions decide.
    if name in plan.roles.compared_as_dates and match_pattern(texts, "^0000-00-00").all():
        kind = "date"
    currency: str | None = ""
    if len(distinct) > 0 and not has_hyphens:
        currency = distinct[0].as_py() if len(distinct) == 1 else None
    if kind == "number" and match_pattern(texts, r"\d[.,]\d")[is_amount].any():
        currency = ANY_CURRENCY
    return KeyReading(
        has_several_currencies=len(distinct) > 1,
        kind=kind,
        currency=currency,
        has_values=any(text != "0" for text in sampled_texts),
        has_texts=not is_amount.all(),
        has_padded_codes=profiles.has_integer_codes(name),
        has_codes=has_codes,
        has_signs=bool(has_hyphens or has_signs),
    )


def infer_key_kind(
    plan: ReadPlan, name: str, profiles: KindProfiles, date_share: float
) -> ColumnKind:
    """A key that only resembles a date, like 20-45-77, keeps its text."""
    kind = profiles.infer_kind(name)
    has_dates = date_share == 1 if name in plan.roles.categorical else date_share > 0.5
    is_code = kind == "date" and (not has_dates or profiles.is_ambiguous_date(name))
    return "text" if is_code or profiles.has_durations(name) else kind


def measure_date_share(rules: ValueRules, name: str, texts: Collection[str]) -> float:
    formats = list_date_formats(rules, name)
    orders = [
        DateRules(formats, STRPTIME_EARLIEST_YEAR, order, reads_weeks=True)
        for order in DATE_ORDER_PATTERNS
    ]
    count = sum(not all(math.isnan(parse_date(text, item)) for item in orders) for text in texts)
    return count / max(len(texts), 1)


def _is_undecided(plan: ReadPlan, name: str) -> bool:
    if plan.get_feature_kind(name):
        return name in plan.roles.inferred
    stored = plan.stored_keys.get(name)
    return stored is None or stored.currency is None or stored.kind == "number"


def _have_suffixes(texts: pa.Array, profiles: KindProfiles, name: str) -> bool:
    """Return whether most keys are like 500100-A, and not like 20k or 36 months.

    texts are those that are no amounts. With one width, their order as text is that of the numbers.
    """
    matches = [re.fullmatch(r"([0-9]+)([^0-9]+)", text) for text in texts.to_pylist()]
    parts = [(len(match[1]), match[2]) for match in matches if match]
    if 2 * len(parts) <= profiles.get_counts(name)["all"]:
        return False
    return len({*parts}) == 1 or all(suffix[0] in "-_/." for _, suffix in parts)


def _list_texts(column: Column) -> pa.Array:
    """Return the distinct canonical texts of the readable cells, in no file's notation."""
    column = replace(column, notation=Notation())
    try:
        return encode_texts(column)[0].drop_null()
    except CellError:
        return pc.unique(convert_valid_cells(column, parse_texts)[0]).drop_null()


def _sample_texts(texts: pa.Array) -> CellSample:
    texts = texts.cast(pa.large_string())
    hashes, sample = describe_forms(texts).entries[:, 1], {}
    for name, mask in _classify_texts(texts):
        if len(rows := np.flatnonzero(mask)) == 0:
            continue
        # Several cells, like 7 and 7.0, may have one text.
        size = _get_sample_size(name)
        if len(rows) > (count := 4 * size):
            lowest = rows[np.argpartition(hashes[rows], count)[:count]]
            rows = lowest if len(np.unique(hashes[lowest])) >= size else rows
        rows = rows[np.unique(hashes[rows], return_index=True)[1][:size]]
        selected = (text[:_MAX_TEXT_LENGTH] for text in texts.take(rows).to_pylist())
        sample[name] = (*zip(hashes[rows].tolist(), selected, strict=True),)
    return sample


def _classify_texts(texts: pa.Array) -> Iterator[tuple[str, Mask]]:
    """Yield the classes of which a single text can decide the reading of a column."""
    yield _ALL, np.ones(len(texts), np.bool_)
    is_integer = convert_to_mask(pc.ascii_is_decimal(texts))
    is_long = pc.greater_equal(pc.binary_length(texts), _MIN_CODE_DIGIT_COUNT)
    is_padded = pc.and_(pc.starts_with(texts, "0"), pc.not_equal(texts, "0"))
    yield "code", is_integer & convert_to_mask(pc.or_(is_long, is_padded))
    if is_integer.all():
        return
    is_amount = match_amounts(texts)
    yield "text", ~is_amount
    if not (is_amount := is_amount & ~is_integer).any():
        return
    has_mark = match_pattern(texts, _MARK)
    yield "mark", is_amount & has_mark
    yield "sign", is_amount & ~has_mark
    currencies = extract_currencies(pc.if_else(is_amount, texts, None))
    for currency in pc.unique(currencies.drop_null()).to_pylist():
        has_currency = convert_to_mask(pc.equal(currencies, currency))
        is_hyphenated = match_pattern(texts, HYPHENATED_CODE)
        yield f"{currency} code", has_currency & is_hyphenated
        yield f"{currency} mark", has_currency & ~is_hyphenated & has_mark
        yield f"{currency} integer", has_currency & ~is_hyphenated & ~has_mark


def _get_sample_size(class_name: str) -> int:
    return _SAMPLE_SIZE if class_name == _ALL else _CLASS_SAMPLE_SIZE
