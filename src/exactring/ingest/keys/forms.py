"""The forms by which a value and a key are compared. They match if they have one in common."""

import functools
import itertools
import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.keys.canonical import (
    ColumnKeys,
    match_date_like,
    read_keys,
    read_unambiguous_times,
)
from exactring.ingest.keys.digest_tables import NO_ROWS, Rows, build_rows, digest_texts
from exactring.ingest.keys.key_folding import list_flag_forms, list_fraction_forms
from exactring.ingest.keys.shapes import describe_keys, thin_sample
from exactring.ingest.keys.times import (
    DAY_LENGTH,
    SECOND_LENGTH,
    format_time_forms,
    mark_instants,
    remove_offsets,
)
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.values.dates import count_period_days, is_period_format, list_date_formats
from exactring.ingest.values.keys import FRACTION_PATTERN, parse_format_fractions
from exactring.ingest.values.notation import Notation
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import DEFAULT_MISSING_VALUES, build_text_array
from exactring.ingest.values.text_guards import remove_text_guards
from exactring.job.arrays import Int64Array

ISO_DATE = r"^(?:[1-9]\d{3}|000[1-9])-\d\d-\d\d(?:[ T].+)?$"
_NUMERIC_DATE = r"^(?:\d{4}[-./]\d\d[-./]\d\d|\d\d?[-./]\d\d?[-./]\d{4})(?:$|[ T])"
_BLOCK_VALUE_COUNT, _DIGEST_THREAD_COUNT = 1 << 17, 4
_WHITESPACE = (
    "\t\n\v\f\r\x1c\x1d\x1e\x1f \x85\xa0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007"
    "\u2008\u2009\u200a\u2028\u2029\u202f\u205f\u3000"
)


class KeyForms(NamedTuple):
    digests: Rows
    key_indices: Int64Array
    is_exact: Mask  # the key is no variant of the form, as if it lies in that day or second


class ValueReading(NamedTuple):
    """How the values of an exclusion become cells of the column name."""

    name: str
    kind: ColumnKind
    rules: ValueRules
    notation: Notation
    has_days: bool = False  # the keys are local days, so the offset of a time does not apply
    has_text_keys: bool = False  # here or earlier, even if kind says that most are numbers
    names_periods: bool = True  # reader version 5 stored a month like its single days

    def build_column(self, texts: Sequence[str], is_iso: bool = False) -> Column:
        """Only an empty text is missing. With is_iso, no --date-format applies."""
        rules = msgspec.structs.replace(
            self.rules, missing_values=(), literal_values=DEFAULT_MISSING_VALUES
        )
        if is_iso:
            rules = msgspec.structs.replace(rules, date_format=None, other_date_formats=())
        cells = remove_text_guards(pc.utf8_trim(build_text_array(texts), _WHITESPACE))
        cells = remove_offsets(cells) if self.has_days else cells
        return Column(self.name, self.name, cells, rules, self.notation, lambda _: "exclusion")


class ValueRows(NamedTuple):
    rows: Rows  # not sorted
    value_indices: Int64Array  # for each row
    sample: Rows


def list_key_forms(
    name: str,
    keys: ColumnKeys,
    has_flag_letters: bool = False,
    has_unfolded_form: bool = False,
    has_packed_months: bool = True,
) -> KeyForms:
    """With has_flag_letters, T and F are flags. With has_unfolded_form, a key is its first form."""
    indices = np.arange(len(keys.keys))
    parts = [(keys.keys, indices, False)] * has_unfolded_form
    if has_times := keys.times.null_count < len(indices):
        seconds = pc.utf8_slice_codeunits(keys.times, 0, SECOND_LENGTH)
        periods = keys.days, seconds, mark_instants(keys.times)
        parts += [(format_time_forms(item), indices, True) for item in periods]
        days = pc.if_else(match_pattern(keys.keys, _NUMERIC_DATE), keys.days, None)
        packed = pc.replace_substring(days, "-", "")
        parts += [(packed, indices, False)]
        parts += [(pc.utf8_slice_codeunits(packed, 0, 6), indices, False)] * has_packed_months
    if keys.numbers is not None:
        parts.append((keys.numbers, indices, False))
    parts += keys.earlier_forms
    parts += [(*keys.folded_forms, False), (*list_fraction_forms(keys.keys.fill_null("")), False)]
    if has_flag_letters:
        flags, rows = list_flag_forms(keys.folded_forms[0])
        parts.append((flags, keys.folded_forms[1][rows], False))
    forms = pa.concat_arrays([part[0] for part in parts])
    is_kept = convert_to_mask(pc.not_equal(forms, ""))
    forms = forms if is_kept.all() else forms.filter(is_kept)
    if has_times:  # many of them share a day
        encoded = pc.dictionary_encode(forms)
        digests = digest_texts(name, encoded.dictionary)[convert_to_numpy(encoded.indices)]
    else:
        digests = digest_texts(name, forms)
    is_exact = np.repeat([part[2] for part in parts], [len(part[1]) for part in parts])[is_kept]
    return KeyForms(digests, np.concatenate([part[1] for part in parts])[is_kept], is_exact)


def digest_values(
    reading: ValueReading, texts: Sequence[str], has_unfolded_form: bool = False
) -> ValueRows:
    """Return the rows of a digest table for texts. Raises InputError for an ambiguous one.

    With has_unfolded_form, each key is a form too, by which a vocabulary's line is found.
    """
    rows, indices, sample = [NO_ROWS], [np.empty(0, np.int64)], NO_ROWS
    for block in iterate_value_rows(reading, texts, has_unfolded_form):
        rows.append(block.rows)
        indices.append(block.value_indices)
        sample = thin_sample(sample, block.sample)
    return ValueRows(np.concatenate(rows), np.concatenate(indices), sample)


def iterate_value_rows(
    reading: ValueReading, texts: Sequence[str], has_unfolded_form: bool
) -> Iterator[ValueRows]:
    """Yield the result of digest_values in blocks, whose samples are not thinned."""
    digest_block = functools.partial(_digest_block, reading, texts, has_unfolded_form)
    with OrderedPool(_DIGEST_THREAD_COUNT) as pool:
        yield from pool.map_items(digest_block, range(0, len(texts), _BLOCK_VALUE_COUNT))


def _digest_block(
    reading: ValueReading, texts: Sequence[str], has_unfolded_form: bool, start: int
) -> ValueRows:
    block = texts[start : start + _BLOCK_VALUE_COUNT]
    periods = read_periods(reading, block)
    times = format_time_forms(build_text_array(itertools.chain(*periods.values())))
    digests = digest_texts(reading.name, times)
    spans = (f"{x[0]}..{x[-1]}" if len(x) > 1 else None for x in periods.values() for _ in x)
    names = pc.coalesce(build_text_array(spans), times) if reading.names_periods else times
    rows = [build_rows(digests, digest_texts(reading.name, names), True)]
    indices = [start + np.repeat([*periods], [*map(len, periods.values())]).astype(np.int64)]
    if periods:  # outside a column of dates, a day is also a variant of 20200315
        is_date = reading.kind == "date"
        block = ["" if i in periods and (is_date or ":" in x) else x for i, x in enumerate(block)]
    kind: ColumnKind = "number" if reading.kind == "number" else "text"
    keys = read_keys(reading.build_column(block, is_iso=True), kind, is_strict=True)
    keys = keys.expand_rows()
    forms, owners = keys.folded_forms
    is_first = (np.arange(len(forms)) < len(block)) & ~np.isin(owners, [*periods])
    if has_unfolded_form:
        forms, owners = pa.concat_arrays([forms, keys.keys]), np.append(owners, keys.codes)
        is_first = np.pad(is_first, (0, len(block)))
    is_kept = keys.is_present[owners]
    digests = digest_texts(reading.name, keys.keys.fill_null(" "))[owners[is_kept]]
    form_digests = digest_texts(reading.name, forms.filter(is_kept))
    rows.append(build_rows(form_digests, digests, is_first[is_kept]))
    indices.append(start + owners[is_kept])
    sample = describe_keys(keys).entries[keys.is_present]
    return ValueRows(np.concatenate(rows), np.concatenate(indices), sample)


def read_periods(reading: ValueReading, texts: Sequence[str]) -> dict[int, list[str]]:
    """Return, by index, the days that each date among texts covers, or its one second or instant.

    Outside a column of dates only ISO dates count, because S12020 may be an identifier.
    """
    is_iso = match_pattern(reading.build_column(texts).cells, ISO_DATE)
    periods = {}
    for has_iso_form, mask in (True, is_iso), (False, ~is_iso & (reading.kind == "date")):
        if not (indices := np.flatnonzero(mask).tolist()):
            continue
        column = reading.build_column([texts[index] for index in indices], has_iso_form)
        times = read_keys(column, "date").expand_rows().times
        times = pc.coalesce(times, read_unambiguous_times(column, convert_to_mask(times.is_null())))
        is_refused = convert_to_mask(times.is_null()) & match_date_like(column.cells)
        formats = list_date_formats(column.rules, reading.name)
        if formats == list_date_formats(column.rules, None) and any(map(is_period_format, formats)):
            # With the format %Y-%W for any column that has it, 2023-05 may still be a month.
            months = read_unambiguous_times(reading.build_column(column.cells.to_pylist(), True))
            is_refused |= convert_to_mask(pc.not_equal(times, months))
        is_refused &= reading.kind != "text"
        is_refused &= ~match_pattern(column.cells, "^0000-00-00")  # a database's placeholder
        for text in column.cells.filter(is_refused)[:1].to_pylist():
            raise InputError(
                f"the exclusion on column {reading.name!r} has {text!r}, which is not a valid "
                "date, or is ambiguous about day, week and month; write ISO dates, like 2020-01-31"
            )
        arrays = column.cells, times, parse_format_fractions(column)
        for index, text, time, digits in zip(
            indices, *(x.to_pylist() for x in arrays), strict=True
        ):
            if time is None or time.endswith("infinity"):
                continue
            if digits or re.search(FRACTION_PATTERN, text):
                periods[index] = [time if "." in time else f"{time}.0"]
            elif ":" in text or not time.endswith(" 00:00:00"):
                periods[index] = [time]
            else:
                first = np.datetime64(time[:DAY_LENGTH])
                seconds = float(first.astype("datetime64[s]").astype(np.int64))
                offsets = np.arange(count_period_days(text, seconds, formats))
                periods[index] = (first + offsets.astype("timedelta64[D]")).astype(str).tolist()
    return periods
