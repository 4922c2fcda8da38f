"""The exclusions of --preprocessing on one column, less those that --lift-exclusion names."""

import contextlib
import re
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from exactring.datasets.stored_exclusions import ExclusionKind, StoredExclusion
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.errors import InputError
from exactring.ingest.keys.canonical import read_keys, read_written_texts
from exactring.ingest.keys.digest_tables import (
    NO_ROWS,
    Rows,
    build_rows,
    contains_rows,
    decode_rows,
    digest_texts,
    find_rows,
    sort_rows,
)
from exactring.ingest.keys.earlier_forms import add_earlier_forms, digest_amounts
from exactring.ingest.keys.forms import ValueReading, digest_values, list_key_forms
from exactring.ingest.keys.given import GivenExclusions
from exactring.ingest.keys.key_folding import list_folded_forms
from exactring.ingest.keys.ranges import digest_order_mark, match_range, read_filter
from exactring.ingest.keys.shapes import thin_sample
from exactring.ingest.options import ColumnFilter
from exactring.ingest.packed_texts import PackedTexts


def collect_rows(items: Sequence[StoredExclusion], name: str, kind: ExclusionKind) -> Rows:
    """Return the sorted digests that items have for this column and kind."""
    return sort_rows(*(decode_rows(x.digests) for x in items if (x.column, x.kind) == (name, kind)))


@dataclass
class CarriedColumn:
    """The carried values are those of table and job_rows that are not in lifted_rows."""

    stored: StoredKeyColumn
    table: Rows
    job_rows: Rows
    ranges: list[StoredExclusion]
    excludes_missing: bool
    distinct: Rows
    sample: Rows
    amounts: Rows  # of the items of kind "amounts"
    lifted_rows: Rows = field(default_factory=lambda: NO_ROWS)
    lifted_items: list[StoredExclusion] = field(default_factory=list)  # other than lifted_rows
    has_integers: bool = False  # so 007 lifts 7, and is no variant of it
    padded_texts: list[str] = field(default_factory=list)  # the lifted integers like 007

    @classmethod
    def from_items(
        cls, stored: StoredKeyColumn, table: Rows, items: Sequence[StoredExclusion]
    ) -> "CarriedColumn":
        name = stored.name
        return cls(
            stored,
            table,
            collect_rows(items, name, "rows"),
            [item for item in items if (item.column, item.kind) == (name, "range")],
            StoredExclusion(column=name, kind="missing") in items,
            collect_rows(items, name, "distinct"),
            thin_sample(decode_rows(stored.value_sample), collect_rows(items, name, "sample")),
            collect_rows(items, name, "amounts"),
        )

    def lift_text(self, reading: ValueReading, text: str) -> bool:
        """Lift VALUE or MIN..MAX, and return whether it was excluded."""
        if not text:
            was_excluded, self.excludes_missing = self.excludes_missing, False
            self.lifted_items.append(StoredExclusion(column=reading.name, kind="missing"))
            return was_excluded
        minimum, dots, maximum = text.partition("..")
        if not (dots and (minimum or maximum)):
            return self._lift_value(reading, text, may_be_variant=True)
        bounds = ColumnFilter(column=reading.name, minimum=minimum or None, maximum=maximum or None)
        with contextlib.suppress(InputError):  # a value with two points may be no range
            if isinstance(item := read_filter(reading, bounds), list):
                text = item[0]
            elif item in self.ranges:
                self.ranges.remove(item)
                self.distinct = self.distinct[~find_rows(digest_order_mark(item), self.distinct)[1]]
                ends = (
                    GivenExclusions(reading, PackedTexts(), [item], False)
                    .digest_values(False)
                    .sample
                )
                self.sample = self.sample[~find_rows(ends, self.sample)[1]]
                self.lifted_items.append(item)
                return True
        return self._lift_value(reading, text, may_be_variant=False)

    def _lift_value(self, reading: ValueReading, text: str, may_be_variant: bool) -> bool:
        """An excluded value takes its variants with it, but a variant is lifted alone."""
        cells = reading.build_column([text])
        keys, written = read_keys(cells, reading.kind), read_written_texts(cells).drop_null()
        rows, _, sample = digest_values(reading, [text], has_unfolded_form=True)
        key = keys.keys[0].as_py() or ""
        if is_integer := self.has_integers and bool(re.fullmatch("[0-9]+", key)):
            rows = sort_rows(rows, *map(self._list_form_rows, rows[:1]))
        elif reading.kind == "date":
            rows = self._list_date_rows(rows)
        if self.stored.is_converted and reading.kind != "date":
            digests = digest_texts(reading.name, written)
            own = np.vstack([digests, digest_texts(reading.name, list_folded_forms(written)[0])])
            rows = sort_rows(rows, build_rows(own, digests.repeat(len(own), axis=0), False))
        if was_excluded := bool(self._contains_rows(rows).any()):
            # A converted table does not say which value a folded form belongs to.
            rows = sort_rows(rows, build_rows(rows, np.zeros_like(rows), False))
            self.lifted_rows = sort_rows(self.lifted_rows, rows[self._contains_rows(rows)])
            self.sample = self.sample[~find_rows(sample, self.sample)[1]]
            if len(self.amounts) > 0:
                amounts = sort_rows(digest_amounts(reading, [text]).rows)
                self.amounts = self.amounts[~contains_rows(amounts, self.amounts)]
        if is_integer and was_excluded and re.match("0[0-9]", key):
            self.padded_texts.append(key)
        if reading.kind == "date" or is_integer or not may_be_variant:
            return was_excluded
        keys = add_earlier_forms(keys, cells, self.stored)
        forms = list_key_forms(reading.name, keys, has_flag_letters=True)
        is_variant = any(match_range(item, keys, ()).is_variant.any() for item in self.ranges)
        for digest in forms.digests[~forms.is_exact]:
            is_variant |= not contains_rows(self.lifted_rows, self._list_form_rows(digest)).all()
        if is_variant:
            self.distinct = sort_rows(self.distinct, digest_texts(reading.name, keys.keys))
        return was_excluded or is_variant

    def _list_date_rows(self, rows: Rows) -> Rows:
        """rows are those of a day or a period. A day that was excluded separately stays."""
        days = sort_rows(build_rows(rows, rows, False))
        # Reader version 5 stored a period as its single days, of which some may be lifted.
        if len(rows) > 1 and len(kept := rows[self._contains_rows(rows)]) > 0:
            is_restated = self._contains_rows(build_rows(kept, kept, False)).all()
            return sort_rows(rows, days) if is_restated else rows
        rows = sort_rows(*map(self._list_form_rows, rows))  # a part of a longer period
        rows = rows[~contains_rows(days, rows)]
        return sort_rows(rows, days) if 2 * self._contains_rows(days).sum() > len(days) else rows

    def _list_form_rows(self, digest: Rows) -> Rows:
        """Return the rows of all values with the form of digest, which is one row."""
        bounds, parts = np.vstack([digest, digest + np.uint64(1)]), []
        for table in self.table, self.job_rows:
            start, stop = find_rows(table, bounds)[0]
            parts.append(table[start:stop])
        return np.vstack(parts)

    def _contains_rows(self, rows: Rows) -> np.ndarray:
        return contains_rows(self.table, rows) | contains_rows(self.job_rows, rows)
