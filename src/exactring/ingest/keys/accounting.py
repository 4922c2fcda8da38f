"""What each exclusion selected in each file, and what the next dataset inherits."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import UNSET
from msgspec.structs import replace

from exactring.datasets.manifest import KeyType
from exactring.datasets.stored_exclusions import (
    EXCLUSIONS_NAME,
    StoredExclusion,
    StoredExclusions,
    encode_exclusions,
    list_dataset_items,
    merge_exclusions,
)
from exactring.datasets.stored_keys import ANY_CURRENCY, ExclusionCount, KeyProfile, StoredKeyColumn
from exactring.errors import InputError
from exactring.ingest.keys.changes import Change, KeyComparison, extend_profile, repeats_most_keys
from exactring.ingest.keys.digest_tables import (
    NO_ROWS,
    VALUE_BITS,
    Rows,
    count_values,
    decode_rows,
    find_rows,
    merge_rows,
    open_table,
    split_blocks,
    write_table,
)
from exactring.ingest.keys.evidence import ColumnEvidence, KeyEvidence, merge_columns
from exactring.ingest.keys.given import MAX_EXAMPLE_COUNT, describe_variants, format_examples
from exactring.ingest.keys.matching import MISSING, VALUES, ColumnPlan, digest_variants
from exactring.ingest.keys.plan import (
    CarriedExclusions,
    ColumnSummary,
    KeyPlan,
    is_amount_profile,
    list_lifted_columns,
    read_given_exclusions,
)
from exactring.ingest.keys.profiling import has_few_affixes
from exactring.ingest.keys.ranges import describe_range, list_order_marks
from exactring.ingest.keys.shapes import (
    decode_shape,
    estimate_key_count,
    thin_companions,
    thin_sample,
)
from exactring.ingest.keys.times import remove_offsets
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.values.text import build_text_array
from exactring.system.files import write_durably


class Account(NamedTuple):
    key_plan: KeyPlan
    key_types: dict[str, KeyType]  # of KeyPlan.key_names
    counts: tuple[ExclusionCount, ...]
    exclusions: StoredExclusions  # without the hashes of the digest tables
    # The columns of a full snapshot in which a new exclusion selects nothing.
    deleted_names: tuple[str, ...]
    unsampled_names: tuple[str, ...]  # the same, if no sample shows whether it is a snapshot
    date_names: tuple[str, ...]  # the same in any input, for the columns that have non-ISO dates
    missed_digests: dict[str, Rows]  # of GivenExclusions.digest_spellings, by column
    erased_key_counts: dict[str, int]  # by categorical column, because of deleted_names
    warn: Callable[[str], None]


def check_options(key_plan: KeyPlan) -> None:
    """Raise InputError if an exclusion cannot be read. The read plan must be final."""
    for problem in filter(None, (item.problem for item in key_plan.summaries)):
        raise InputError(problem)


def account_exclusions(
    key_plan: KeyPlan,
    plan: ReadPlan,
    options: PrepareOptions,
    carried: CarriedExclusions | None,
    evidence: Sequence[KeyEvidence],
    warn: Callable[[str], None],
    unchanged_indices: Collection[int] = (),
) -> Account:
    """evidence has that of each split, with the final plans. Raises InputError for changed keys.

    unchanged_indices are those of the sources that the parent has too.
    """
    check_options(key_plan)
    pairs = zip(key_plan.columns, key_plan.summaries, strict=True)
    accounts = [_ColumnAccount(*pair, plan, options, evidence, warn) for pair in pairs]
    for item in accounts:
        item.accept_companions(unchanged_indices)
    columns = {item.column.name: item.check_keys() for item in accounts}
    lift_count = (carried and carried.exclusions.lift_count) or 0
    exclusions = StoredExclusions(
        items=merge_exclusions(item for account in accounts for item in account.list_items()),
        lifted_columns=tuple(sorted(list_lifted_columns(options))),
        lifted_items=tuple(x for item in key_plan.summaries for x in item.lifted_items) or UNSET,
        lift_count=lift_count + bool(options.lifted_exclusions) or UNSET,
        columns=tuple(columns.values()) or UNSET,
    )
    if carried and carried.are_lifts_applied:
        exclusions = replace(carried.exclusions, items=exclusions.items, columns=exclusions.columns)
    if carried and plan.reads_all_key_cells and any(item.has_new_misses for item in accounts):
        for item in (item for item in accounts if item.is_snapshot is None):
            item.compare_earlier_sample(carried.read_profiled_column(item.column.name))
    is_confirmed = _is_confirmed_snapshot(accounts)
    _infer_unsampled_snapshots(accounts, plan)
    for item in (item for item in accounts if item.has_new_misses and not item.has_value_misses):
        item.may_be_snapshot |= bool(item.is_snapshot)
        item.is_snapshot = is_confirmed
    return Account(
        key_plan,
        {name: columns[name].type or "text" for name in key_plan.key_names},
        tuple(count for item in accounts for count in item.list_counts()),
        exclusions,
        tuple(item.column.name for item in accounts if item.has_new_misses and item.is_snapshot),
        tuple(x.column.name for x in accounts if x.has_new_misses and x.may_be_snapshot),
        tuple(item.column.name for item in accounts if item.has_value_misses and item.has_dates),
        {item.column.name: item.missed_digests for item in accounts},
        {},
        warn,
    )


def _is_confirmed_snapshot(accounts: Sequence["_ColumnAccount"]) -> bool:
    """Return whether an identifier shows a snapshot, and no other sampled key disagrees.

    A range needs that. A filter like age=..17 often selects no record, and new loans repeat all
    ages and postal codes.
    """
    sampled = [item for item in accounts if item.has_record_keys and item.is_snapshot is not None]
    return any(item.is_identifier for item in sampled) and all(x.is_snapshot for x in sampled)


def _infer_unsampled_snapshots(accounts: Sequence["_ColumnAccount"], plan: ReadPlan) -> None:
    """An identifier shows a snapshot for a column without a sample. Reader 5 accepted any column.

    A file of new records also repeats all keys of a state. So a column of few keys needs about as
    many as the unsampled one, and no other identifier may disagree.
    """
    is_checked = plan.reads_all_key_cells
    sampled = [item for item in accounts if item.is_snapshot is not None]
    sampled = [item for item in sampled if item.has_record_keys or not is_checked]
    repeated = [item for item in sampled if item.is_snapshot]
    is_shown = any(not (is_checked and item.has_few_keys) for item in repeated)
    counts = [item.key_count for item in repeated] * (len(repeated) == len(sampled))
    for item in (item for item in accounts if item.is_snapshot is None):
        item.is_snapshot = is_shown or any(2 * count > item.key_count for count in counts)
        item.may_be_snapshot = bool(repeated or not sampled)


def write_exclusions(account: Account, directory: Path) -> None:
    if account.exclusions == StoredExclusions():
        return
    columns = []
    for column, stored in zip(
        account.key_plan.columns, account.exclusions.columns or (), strict=True
    ):
        blocks = merge_rows(column.carried.load_rows(), column.given.load_rows())
        columns.append(replace(stored, table_hash=write_table(directory, blocks)))
    exclusions = replace(account.exclusions, columns=tuple(columns) or UNSET)
    write_durably(directory / EXCLUSIONS_NAME, encode_exclusions(exclusions))


def copy_dataset_exclusions(carried: CarriedExclusions, directory: Path) -> None:
    """Write the exclusions of a bundle, without those of its job, to its rebuilt dataset."""
    items = list_dataset_items(carried.exclusions)
    exclusions = replace(carried.exclusions, items=items, job_items=UNSET, added_columns=UNSET)
    if exclusions != StoredExclusions():
        for column in exclusions.columns or ():
            table = open_table(carried.directory, column.table_hash, directory)
            write_table(directory, split_blocks(table.load_rows()))
        write_durably(directory / EXCLUSIONS_NAME, encode_exclusions(exclusions))


class _ColumnAccount:
    def __init__(
        self,
        column: ColumnPlan,
        summary: ColumnSummary,
        plan: ReadPlan,
        options: PrepareOptions,
        evidence: Sequence[KeyEvidence],
        warn: Callable[[str], None],
    ) -> None:
        self.column, self._summary, self._plan, self._options = column, summary, plan, options
        parts: list[list[ColumnEvidence]] = [[] for _ in plan.sources]
        for split, item in zip(plan.splits, evidence, strict=True):
            parts[split.source_index].append(item.get_column(column.name))
        self._files, self._warn = list(map(merge_columns, parts)), warn
        self._total = merge_columns(self._files)
        self._is_allowed = column.name in map(normalize_name, options.allow_unmatched)
        self.has_dates = bool(self._total.counts.get("date"))
        self.is_snapshot: bool | None = None  # None without a sample of earlier keys
        self.may_be_snapshot = False  # although is_snapshot is False
        self.has_record_keys = self.has_few_keys = self.is_identifier = False
        self.key_count = estimate_key_count(self._total.sample)
        self.has_value_misses = self.has_new_misses = False  # the second includes ranges
        self.missed_digests = NO_ROWS
        self._companions = decode_rows(column.companions)
        if column.unlifted:
            counts = self._subtract_lifted_records(column.unlifted.given.load_rows())
            self.column = replace(column, stored=replace(column.stored, selected_counts=counts))

    def list_items(self) -> list[StoredExclusion]:
        column = self.column
        items = [StoredExclusion(column=column.name, kind="missing")] * column.excludes_missing
        if digests := column.distinct.content + column.new_distinct.content:
            items.append(StoredExclusion(column=column.name, kind="distinct", digests=digests))
        if digests := self._companions.tobytes():
            items.append(StoredExclusion(column=column.name, kind="companions", digests=digests))
        marks = list_order_marks(column.undecided_ranges, self._total.misordered_ranges)
        return [*items, *column.ranges, *marks, *self._summary.amount_items]

    def list_counts(self) -> list[ExclusionCount]:
        column, counts = self.column, dict[tuple[str, bool], list[int]]()
        if column.carried:
            counts[VALUES, True] = [item.carried_count for item in self._files]
        if column.given and (self._summary.new_value_count or not column.carried):
            counts[VALUES, False] = [
                item.selected_counts.get(VALUES, 0) - item.carried_count for item in self._files
            ]
        names = {describe_range(item): item in column.carried_ranges for item in column.ranges}
        names |= {MISSING: self._summary.carries_missing} if column.excludes_missing else {}
        for name, is_carried in names.items():
            counts[name, is_carried] = [item.selected_counts.get(name, 0) for item in self._files]
        return [
            ExclusionCount(
                column=column.name, exclusion=name, is_carried=is_carried, record_counts=(*items,)
            )
            for (name, is_carried), items in counts.items()
        ]

    def accept_companions(self, file_indices: Collection[int]) -> None:
        """A bundle of reader 5 lists no companions, but its own files have no changed key."""
        stored = self.column.stored
        if stored.profile and not (stored.has_unmatched_keys or has_few_affixes(stored.profile)):
            for index in file_indices:
                self._files[index] = replace(self._files[index], containing_keys=())

    def check_keys(self) -> StoredKeyColumn:
        """Refuse changed keys, and return what the dataset stores about the column."""
        column, total, stored = self.column, self._total, self.column.stored
        if stored.type is None and self._infer_type() == "day":
            self._refuse_offsets()
        self._refuse_other_date_order()
        if self._summary.is_widened:
            self._warn(f"column {column.name!r} had only integers as keys, and now has text")
        has_carried = bool(column.carried or column.carried_ranges)
        new_miss_count, has_losses = self._report_given(), self._has_losses()
        has_new_misses = new_miss_count > 0
        is_unaccounted = has_losses or has_new_misses
        # Without a profile, the files in which carried values match show what the keys were like.
        matched = merge_columns([item for item in self._files if item.carried_rows] or self._files)
        profile = stored.profile or extend_profile(KeyProfile(), matched, True)
        is_feature = column.name in self._plan.feature_kinds
        is_declared = column.name in map(normalize_name, self._options.keys)
        is_used = self._plan.get_feature_kind(column.name) is not None  # also a weight or duration
        is_key = is_declared or not is_used
        comparison = KeyComparison(
            column, profile, self._files, total, is_unaccounted, is_key, is_declared and not is_used
        )
        amounts = self._compare_amounts(is_unaccounted, is_key)
        change = comparison.find_inexact_keys(is_feature)
        if has_carried or (has_new_misses and stored.profile):
            absent_count = self._count_absent_rows() + new_miss_count
            change = change or comparison.find_change(absent_count)
            change = change or (amounts.find_change(absent_count) if amounts else None)
        if is_first_conversion := stored.is_converted and not stored.value_sample:
            change = change or self._check_converted_keys(amounts or comparison, has_losses, is_key)
        change = change or self._check_currencies()
        change = change or (self._check_first_dates() if is_unaccounted else None)
        is_unverified = stored.has_unverified_exclusions or (
            stored.has_unmatched_keys and self._has_job_exclusions()
        )
        if is_unverified and has_losses:
            description = (
                "that cannot be compared with the exclusions of an --allow-unmatched dataset"
            )
            change = change or Change(description, total.list_shape_examples())
        if change:
            self._report_change(change)
            has_new_ranges = column.ranges != column.carried_ranges
            is_unverified |= bool(
                is_first_conversion or has_new_ranges or total.examples.get("given")
            )
        elif has_carried and stored.profile and column.kind != "date":
            self._report_new_keys(comparison)
        if has_losses:
            self._report_losses()
        if stored.profile:
            self.is_snapshot = comparison.is_full_snapshot()
            self.may_be_snapshot = comparison.has_mostly_earlier_keys()
        self.has_record_keys = comparison.has_record_keys()
        self.has_few_keys = comparison.has_few_keys()
        self.is_identifier = is_declared and not (is_used or self.has_few_keys)
        self.has_value_misses = has_new_misses or self._has_job_misses()
        self.has_new_misses = self.has_value_misses or not all(
            map(total.selected_counts.get, self._summary.new_range_names)
        )
        counts = dict(Counter(total.selected_counts) | Counter(stored.selected_counts))
        counts, new_profile = {x: counts.get(x, 0) for x in total.selected_counts}, stored.profile
        # After changed keys, the next dataset is checked as this one was.
        if total.counts.get("present") and not change:
            is_replaced = not has_carried and comparison.has_new_shapes()
            earlier = KeyProfile() if is_replaced else stored.profile or KeyProfile()
            new_profile = extend_profile(earlier, total, comparison.lost_share <= 0.5)
            if self._plan.reads_all_key_cells:
                key_count = earlier.max_key_count or estimate_key_count(earlier.current_sample)
                key_count = round(max(key_count, self.key_count))
                new_profile = replace(new_profile, max_key_count=key_count)
            if self._plan.reads_all_key_cells and not has_few_affixes(new_profile):
                self._companions = thin_companions(self._companions, decode_rows(total.companions))
        as_amounts = None if new_profile else column.as_amounts
        return replace(
            stored,
            has_amount_profile=as_amounts is not None,
            kind=column.kind if self._decides_kind() else stored.kind,
            type=stored.type or self._infer_type(),
            has_offsets=bool(total.counts.get("offset")),
            has_large_float32=bool(total.counts.get("float32")),
            has_unmatched_keys=bool(change),
            has_unverified_exclusions=is_unverified,
            value_sample=thin_sample(
                decode_rows(stored.value_sample + column.given_sample + total.selected_sample)
            ).tobytes(),
            selected_counts=dict(sorted(counts.items())),
            profile=as_amounts.stored.profile if as_amounts else new_profile,
        )

    def compare_earlier_sample(self, earlier: StoredKeyColumn) -> None:
        """The scan lacks the profile of a restated or converted column, whose keys may differ."""
        if earlier.profile:
            has_amounts = earlier.has_amount_profile or is_amount_profile(self._plan, earlier)
            self.is_snapshot = repeats_most_keys(earlier.profile, self._total, has_amounts)
            self.may_be_snapshot = not self.is_snapshot

    def _subtract_lifted_records(self, lifted_rows: Rows) -> dict[str, int]:
        """Return the earlier counts without the records that the lifts include again."""
        total, earlier = self._total, self.column.stored.selected_counts
        counts = {x: max(0, count - total.lifted_counts.get(x, 0)) for x, count in earlier.items()}
        values = lifted_rows[:, 1] & VALUE_BITS
        found = values[[row for row in total.lifted_rows if row >= 0]]
        if len(lifted_rows) == 0 and not any(total.lifted_counts.values()):
            self._warn(
                f"--lift-exclusion on column {self.column.name!r} includes no record: its value is "
                "only a variant of an excluded one, which stays excluded"
            )
        if not (absent_count := len(np.setdiff1d(values[values > 0], found))):
            return counts
        count = max(0, counts.get(VALUES, 0) - absent_count)  # each had at least one record
        if self._summary.carried_value_count and total.carried_count < count:
            self._warn(
                f"column {self.column.name!r}: the carried exclusion {VALUES!r} selects "
                f"{total.carried_count} records, and {counts[VALUES]} in an earlier dataset, with "
                f"those of {absent_count} lifted values that no record has any more"
            )
        return counts | {VALUES: min(count, total.carried_count)}

    def _compare_amounts(self, is_unaccounted: bool, is_key: bool) -> KeyComparison | None:
        """Compare codes like CAD-12300 with the numbers that an earlier reader version saw."""
        if not ((column := self.column.as_amounts) and (profile := column.stored.profile)):
            return None
        *files, total = (
            replace(item.as_amounts or ColumnEvidence(), selected_counts=item.selected_counts)
            for item in (*self._files, self._total)
        )
        column = replace(column, stored=replace(self.column.stored, profile=profile))
        return KeyComparison(column, profile, files, total, is_unaccounted, is_key)

    def _check_currencies(self) -> Change | None:
        column, examples = self.column, self._total.list_shape_examples()
        cells = self._plan.key_readings.get(column.name)
        is_key = column.name in self._plan.roles.keys and self._plan.get_key_reading(column.name)
        if (
            is_key
            and column.kind == "number"
            and column.compares_keys
            and cells
            and cells.has_several_currencies
            and column.stored.currency == ANY_CURRENCY
        ):
            return Change("that have several currencies, which its exclusions ignore", examples)
        return None

    def _check_first_dates(self) -> Change | None:
        """A column without a value may have stored an excluded period like 03/2020 as text."""
        column, cells = self.column, self._plan.key_readings.get(self.column.name)
        was_empty = column.carried and not (column.stored.profile or column.stored.is_converted)
        has_dates = cells and cells.kind == "date" and cells.has_values
        if was_empty and has_dates and column.kind != "date":
            description = "that are its first dates, with which no excluded period is compared"
            return Change(description, self._total.list_shape_examples())
        return None

    def _check_converted_keys(
        self, comparison: KeyComparison, has_losses: bool, is_key: bool
    ) -> Change | None:
        """Without a sample of the excluded keys, any key of a new form may be one of them."""
        total, has_new_forms = self._total, comparison.has_new_forms()
        keys = total.examples.get("affixed")
        if any("9A9" in decode_shape(code)[0] for code in total.shapes):  # 123A is no suffixed 123
            keys = tuple(key for key in keys or () if not re.fullmatch("[0-9A-Fa-f]+", key))
        if is_key and keys:
            return Change("that contain a key that an earlier release excluded", keys)
        has_order = self.column.stored.date_order or total.examples.get("ordered")
        if not has_order and (keys := total.examples.get("unordered")):
            return Change(
                "that an earlier release excluded without an order of day and month", keys
            )
        if self.column.stored.profile or self.column.as_amounts:
            renamed_indices = (total.as_amounts or total).renamed_indices
            may_be_changed = has_new_forms and (has_losses or bool(renamed_indices))
        else:
            has_most_values = 2 * self._count_matched_values() >= self._summary.carried_value_count
            is_proved = bool(total.carried_rows) and has_most_values and comparison.has_one_form()
            may_be_changed = has_losses and (has_new_forms or self.has_dates or not is_proved)
        if not may_be_changed:
            return None
        description = "that cannot be compared with the excluded ones of an earlier release"
        return Change(description, total.list_shape_examples())

    def _decides_kind(self) -> bool:
        """Return whether a key, a range or the digest of a given value depends on the kind."""
        column = self.column
        if self._total.counts.get("present") or column.ranges:
            return True
        if not self._plan.reads_all_key_cells or column.stored.is_converted:
            return column.compares_keys
        given = read_given_exclusions(self._plan, self._options, column.stored)[0]
        return not given.has_only_words()

    def _infer_type(self) -> KeyType | None:
        column, counts = self.column, self._total.counts
        if not counts.get("present"):
            return None
        if column.kind == "date":
            return "instant" if counts["time"] else "day"
        has_texts = counts["text"] or counts["padded"] or column.distinct or column.new_distinct
        if self._plan.reads_all_key_cells:
            # An excluded stray key like TEST does not show that padding distinguishes keys.
            has_texts = (
                has_texts or counts["any_padded"] or (column.kind == "text" and counts["any_text"])
            )
        return "text" if has_texts else "integer"

    def _refuse_offsets(self) -> None:
        for item in self._options.excluded_filters:
            if normalize_name(item.column) == self.column.name:
                texts = build_text_array([*(item.values or ()), item.minimum, item.maximum])
                for text in texts.filter(pc.not_equal(texts, remove_offsets(texts))).to_pylist():
                    raise InputError(
                        f"the exclusion on column {item.column!r} has {text!r}, but that column "
                        "has days, which have no time zone; write a day, like 2020-01-31"
                    )

    def _refuse_other_date_order(self) -> None:
        name, expected = self.column.name, self.column.stored.date_order
        for index, source in enumerate(
            self._plan.sources if expected and self.column.carried else ()
        ):
            order = self._plan.get_notation(index).find_date_order(name)
            if order not in (None, expected):
                raise InputError(
                    f"{source.name}: column {name!r} has another order of day and month than the "
                    "excluded dates that an earlier release stored as text. Pass "
                    f"--lift-exclusion {name} with all its exclusions as ISO dates"
                )

    def _has_losses(self) -> bool:
        """Return whether a carried exclusion selects fewer records than before, or a value none."""
        column = self.column
        names = [*map(describe_range, column.carried_ranges), *[VALUES] * bool(column.carried)]
        counts = column.stored.selected_counts
        return self._count_matched_values() < self._summary.carried_value_count or any(
            self._count_carried_records(name) < max(counts.get(name, 0), 1)
            for name in (names if column.stored.profile or column.stored.is_converted else ())
        )

    def _count_carried_records(self, name: str) -> int:
        """The records of new values must not hide a loss."""
        total = self._total
        return total.carried_count if name == VALUES else total.selected_counts.get(name, 0)

    def _count_absent_rows(self) -> int:
        """Return how many records of the carried values the input lacks, at least."""
        row_count = self.column.stored.selected_counts.get(VALUES, 0) - self._total.carried_count
        return max(row_count, self._summary.carried_value_count - self._count_matched_values())

    def _count_matched_values(self) -> int:
        table, starts = self.column.carried.load_rows(), self._total.list_rows("carried")
        stops = find_rows(table, table[starts] + np.uint64(1))[0]  # values may share a form
        return int((stops - starts).sum())

    def _has_job_exclusions(self) -> bool:
        return bool(self._summary.job_rows or self._summary.has_job_ranges)

    def _has_job_misses(self) -> bool:
        rows = self._summary.job_rows.load_rows()
        indices = find_rows(self.column.carried.load_rows(), rows)[0]
        return bool(np.isin(indices, self._total.list_rows("carried")).sum() < count_values(rows))

    def _report_given(self) -> int:
        """Warn of variants and of unmatched exclusions. Count the new values that are unmatched."""
        column, total, name = self.column, self._total, self.column.name
        matched_rows = [total.list_rows("given")]
        if total.variant_keys:
            keys = pa.concat_arrays(total.variant_keys)
            digests = digest_variants(column, keys, rows := np.concatenate(total.variant_rows))
            is_distinct = find_rows(column.new_distinct.load_rows(), digests)[1]
            matched_rows.append(rows[~is_distinct])
            if examples := pc.unique(keys.filter(is_distinct))[: MAX_EXAMPLE_COUNT + 1].to_pylist():
                self._warn(describe_variants(name, examples, are_distinct=True))
        if variants := total.examples.get("variant"):
            self._warn(
                f"{describe_variants(name, variants)}; those records are excluded too. With "
                "--preprocessing, --lift-exclusion COLUMN=VALUE keeps one that is another key"
            )
        for item in column.ranges:
            if item in column.carried_ranges and item.maximum is None:
                self._warn(
                    f"the exclusion {name}={item.minimum}.. of --preprocessing still applies; pass "
                    "it to --lift-exclusion if it only held out records for validation"
                )
            elif item in column.given_ranges and not total.selected_counts.get(
                describe_range(item)
            ):
                self._warn(f"the exclusion on column {name!r} matches no record")
        pairs, table = self._summary.value_rows.load_rows(), column.given.load_rows()
        is_matched, matched = np.zeros(len(table), np.bool_), np.concatenate(matched_rows)
        is_matched[matched[matched >= 0]] = True
        is_missed = np.ones(int(pairs[:, 0].max()) + 1 if len(pairs) > 0 else 0, np.bool_)
        for value_indices, rows in (block.view(np.int64).T for block in split_blocks(pairs)):
            is_missed[value_indices[is_matched[rows]]] = False
        if not is_missed.any():
            return 0
        given = read_given_exclusions(self._plan, self._options, column.stored)[0]
        self._warn(given.describe_misses(is_missed))
        if self._plan.feature_kinds.get(name) == "text":
            self.missed_digests = given.digest_spellings(is_missed)
        is_new = np.zeros_like(is_missed)
        for value_indices, rows in (block.view(np.int64).T for block in split_blocks(pairs)):
            is_new[value_indices[~find_rows(column.carried.load_rows(), table[rows])[1]]] = True
        return int(np.count_nonzero(is_new & is_missed))

    def _report_change(self, change: Change) -> None:
        name, index = self.column.name, change.file_index
        location = "" if index is None else f"{self._plan.sources[index].name}: "
        message = (
            f"{location}column {self._plan.spellings.get(name, name)!r} has keys like "
            f"{format_examples(change.examples)} {change.description}. If they are earlier keys "
            "in another form, excluded records return"
        )
        if not self._is_allowed:
            raise InputError(
                f"{message}. Export the keys as before, or pass --lift-exclusion {name} with all "
                "its exclusions, written as this input has its keys. To accept this one dataset "
                f"as it is, pass --allow-unmatched {name}"
            )
        self._warn(f"{message}; --allow-unmatched accepts that for this dataset only")

    def _report_losses(self) -> None:
        """Replaced keys of an earlier shape equal a deletion upstream, so this is no refusal."""
        column, losses = self.column, []
        value_count = self._summary.carried_value_count
        if missed_count := value_count - self._count_matched_values():
            losses.append(
                f"no record was found for {missed_count} of the {value_count} carried excluded "
                "values"
            )
        for name in [*[VALUES] * bool(column.carried), *map(describe_range, column.carried_ranges)]:
            count = self._count_carried_records(name)
            if count < (earlier_count := column.stored.selected_counts.get(name, 0)):
                losses.append(
                    f"the carried exclusion {name!r} selects {count} records, and "
                    f"{earlier_count} in an earlier dataset"
                )
            elif count == 0 and name != VALUES and name not in column.stored.selected_counts:
                losses.append(f"the carried exclusion {name!r} selects 0 records")
        if losses:
            self._warn(
                f"column {column.name!r}: {'; '.join(losses)}. That is expected if those records "
                "are not in this input; if they have replaced keys, no exclusion applies to them"
            )

    def _report_new_keys(self, comparison: KeyComparison) -> None:
        pairs = zip(self._plan.sources, self._files, strict=True)
        names = [source.name for source, item in pairs if comparison.has_only_new_keys(item)]
        locations = [f"in {format_examples(names)}"] if names else []
        if keys := comparison.list_new_keys():
            locations.append(f"among the keys like {format_examples(keys)}, whose shape is new")
        if not locations and (count := comparison.estimate_copied_keys()):
            locations.append(f"among about {count} of its keys")
        if locations:
            self._warn(
                f"column {self.column.name!r}: no earlier key was found "
                f"{', or '.join(locations)}. Those records count as new; if they are earlier ones "
                "with replaced keys, no exclusion applies to them"
            )
