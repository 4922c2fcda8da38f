"""The kind of each column, from its role and its sample.

The first rows give a provisional kind, and the scan checks it against every value. Only where that
leaves a doubt are the column's distinct values counted, so ordinary input is read once.
"""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from exactring.datasets.manifest import ColumnKind
from exactring.errors import InputError
from exactring.ingest.fit.inference import KindProfiles
from exactring.ingest.plan.key_cells import infer_key_kind
from exactring.ingest.plan.read_plan import ColumnSample, KindProfile, ReadPlan
from exactring.ingest.plan.sampling import export_profile
from exactring.ingest.sources.listing import Warn
from exactring.ingest.values.dates import list_date_formats
from exactring.job.arrays import Int32Array

# What reset_index() and its like call a row index. Only distinct integers make it one.
_ROW_NUMBER_NAMES = "index", "level_0", "row_nr"
# What DuckDB and Spark call an unnamed column. In a file without a header, all have such names.
_GENERATED_NAME = re.compile(r"column[0-9]+|_c[0-9]+")
_DIGIT_FORMAT = re.compile(r"(?:%[YymdjqUWVGuwHMSf]|[-0-9.,])+")  # its dates may be numbers
_MIN_AMOUNT_COUNT = 512  # with so many distinct values in the first rows, none are placeholders


def assign_kinds(plan: ReadPlan, samples: dict[str, ColumnSample]) -> ReadPlan:
    """Return plan with samples and the kinds that follow from them."""
    plan, roles = replace(plan, samples=samples), plan.roles
    profiles = _import_profiles(plan, {name: item.profile for name, item in samples.items()})
    filled_names = {name for name in samples if profiles.get_counts(name)["all"]}
    index_names = {
        x
        for x in list_row_number_names(plan.spellings) & filled_names
        if samples[x].has_row_numbers
    }
    inferred_names = sorted((roles.inferred & filled_names) - index_names)
    features: dict[str, ColumnKind] = dict.fromkeys(roles.categorical, "text")
    for name in roles.numeric:
        features[name] = "date" if profiles.infer_kind(name, True) == "date" else "number"
        if name not in filled_names and name in roles.compared:  # as for key_kinds below
            features[name] = plan.feature_kinds.get(name, features[name])
    features |= {name: profiles.infer_kind(name) for name in inferred_names}
    features = plan.stored.feature_kinds if roles.has_stored_features else features
    # Until the exclusions apply, an invalid cell may leave a sample empty.
    if not features and (plan.exclusion_totals or not (plan.has_exclusions and roles.inferred)):
        raise InputError(f"no feature column is left among {list(plan.spellings.values())}")
    guesses = {name: item.key_reading for name, item in samples.items() if item.key_reading}
    plan = replace(
        plan, feature_kinds=dict(sorted(features.items())), key_readings=guesses | plan.key_readings
    )
    # An exclusion that selects every value of its column must not lose the column's kind.
    key_kinds = dict(plan.key_kinds)
    for name in sorted(roles.keys | roles.compared):
        if reading := plan.get_key_reading(name):
            key_kinds[name] = reading.kind
        elif name in filled_names or name not in key_kinds:
            feature_kind = None if name in roles.keys else plan.get_feature_kind(name)
            date_share = samples[name].date_share
            key_kinds[name] = feature_kind or infer_key_kind(plan, name, profiles, date_share)
    integer_names = tuple(
        name
        for name in inferred_names
        if features[name] == "number"
        and not (samples[name].is_complete or profiles.get_counts(name)["fraction"])
    )
    return replace(plan, key_kinds=key_kinds, integer_names=integer_names)


def list_provisional_names(plan: ReadPlan) -> set[str]:
    """Return the columns whose kind follows from the first rows only."""
    key_names = {name for name in plan.roles.keys if not plan.get_key_reading(name)}
    names = (plan.roles.inferred & plan.feature_kinds.keys()) | key_names
    return {name for name in names if not plan.samples[name].is_complete}


def list_doubtful_names(plan: ReadPlan, currency_names: Collection[str]) -> set[str]:
    """Return the features whose kind later rows can change although all of them parse.

    currency_names are the columns in which a scan found a currency.
    """
    if plan.dialect.reader_version < 6 or plan.roles.has_stored_features:
        return set()
    profiles = _import_profiles(plan, {name: x.profile for name, x in plan.samples.items()})
    has_digit_format = any(map(_DIGIT_FORMAT.fullmatch, list_date_formats(plan.rules, None)))
    names = set()
    for name, kind in plan.feature_kinds.items():
        if kind == "text" or plan.samples[name].is_complete:
            continue
        counts, is_inferred = profiles.get_counts(name), name in plan.roles.inferred
        value_count = counts["all"] - counts["date"] * (kind == "number")
        if has_digit_format and value_count < _MIN_AMOUNT_COUNT:
            names.add(name)
        if kind == "number" and is_inferred:
            has_new_currency = name in currency_names and not counts["currency"]
            if has_new_currency or profiles.may_have_packed_dates(name):
                names.add(name)
    return names


def count_key_classes(
    plan: ReadPlan, keys: pa.Array, column_indices: Int32Array
) -> dict[str, KindProfile]:
    """Classify distinct keys, each with its index among the categorical features."""
    names = [name for name, kind in plan.feature_kinds.items() if kind == "text"]
    provisional_names = list_provisional_names(plan) & plan.roles.inferred
    is_kept = np.array([name in provisional_names for name in names], np.bool_)[column_indices]
    profiles = plan.build_profiles(names)
    profiles.add_texts(keys.filter(is_kept), column_indices[is_kept])
    return {name: export_profile(profiles, name) for name in names if name in provisional_names}


def list_uncertain_names(plan: ReadPlan, parts: Iterable[Mapping[str, KindProfile]]) -> list[str]:
    """Return the categorical features whose keys look like numbers or dates.

    parts are results of count_key_classes, which together received each key once.
    """
    totals = merge_profiles(parts)
    profiles = _import_profiles(plan, totals)
    names = totals.keys() & list_provisional_names(plan)
    return sorted(name for name in names if profiles.infer_kind(name) != "text")


def merge_profiles(parts: Iterable[Mapping[str, KindProfile]]) -> dict[str, KindProfile]:
    """Add the profiles of disjoint sets of values."""
    totals: dict[str, KindProfile] = {}
    for part in parts:
        for name, added in part.items():
            total = totals.get(name, KindProfile({}, {}))
            totals[name] = KindProfile(
                dict(Counter(total.counts) + Counter(added.counts)),
                dict(Counter(total.units) + Counter(added.units)),
            )
    return totals


def report_inferences(plan: ReadPlan, warn: Warn) -> None:
    """Warn of the inferences of a resolved plan that a user may want to override."""
    filled_indices = {split.source_index for split in plan.splits if split.row_count != 0}
    for index in {*range(len(plan.sources))} - filled_indices:
        warn(f"{plan.sources[index].name} has no rows")
    profiles = _import_profiles(plan, {name: x.profile for name, x in plan.samples.items()})
    for name in sorted(plan.roles.inferred):
        column, counts = f"column {plan.spellings[name]!r}", profiles.get_counts(name)
        if name not in plan.feature_kinds:
            warn(
                f"{column} {'is a row index' if counts['all'] else 'has no values'} and is ignored"
            )
        if plan.feature_kinds.get(name) == "text":
            warn_of_categories(column, profiles, name, plan.samples[name].missing_spellings, warn)


def warn_of_categories(
    column: str, profiles: KindProfiles, name: str, missing_spellings: Sequence[str], warn: Warn
) -> None:
    """Warn if the column name, which was inferred as text, may be misread. column describes it."""
    counts = profiles.get_counts(name)
    if profiles.has_codes(name) and counts["number"] == counts["all"]:
        warn(
            f"{column} has leading zeros or over 15 digits and is read as categories; pass "
            "--numeric COLUMN if it holds amounts"
        )
    if len(missing_spellings) > 1:
        warn(
            f"{column} has {list(missing_spellings)}, which are all read as missing; pass "
            "--literal-value VALUE for one that is a category"
        )


def _import_profiles(plan: ReadPlan, exported: Mapping[str, KindProfile]) -> KindProfiles:
    profiles = plan.build_profiles(list(exported))
    for name, profile in exported.items():
        profiles.import_column(name, profile.counts, profile.units)
    return profiles


def list_row_number_names(
    column_names: Collection[str], generated_name: re.Pattern[str] = _GENERATED_NAME
) -> set[str]:
    generated = list(filter(generated_name.fullmatch, column_names))
    is_first_only = len(generated) == 1 and not re.search("[1-9]", generated[0])
    return {*_ROW_NUMBER_NAMES, *(generated if is_first_only else ())}
