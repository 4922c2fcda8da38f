"""The label values that the options name, and the checks of those that the input has."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from exactring.datasets.manifest import Manifest, ValueRules
from exactring.errors import InputError
from exactring.ingest.sources.chunk import Column
from exactring.ingest.sources.listing import Warn
from exactring.ingest.values.notation import Notation
from exactring.ingest.values.text import (
    BARE_FRACTION,
    DEFAULT_MISSING_VALUES,
    build_text_array,
    get_canonicalizer,
    parse_texts,
)

MAX_LABEL_COUNT = 1000


class LabelValues(NamedTuple):
    """The arguments of parse_labels."""

    positive_labels: tuple[str, ...]
    negative_labels: Sequence[str] | None = None
    distinct_labels: Sequence[str] | None = ()


def read_positive_labels(
    name: str, values: Sequence[str], rules: ValueRules, notation: Notation
) -> tuple[str, ...]:
    """Return the canonical values of --positive-label. notation is that of the first file."""
    labels = [text.strip() for text in values]
    if not any("," in text or BARE_FRACTION.fullmatch(text) for text in labels):
        return tuple(sorted(set(map(get_canonicalizer(rules), values))))
    rules = ValueRules(literal_values=DEFAULT_MISSING_VALUES, canonical_form=rules.canonical_form)
    column = Column(name, name, build_text_array(labels), rules, notation)
    return tuple(sorted({*parse_texts(column).fill_null("").to_pylist()}))


def check_label_count(seen_labels: Collection[str], spelling: str) -> None:
    if len(seen_labels) > MAX_LABEL_COUNT:
        raise InputError(
            f"label column {spelling!r} has more than {MAX_LABEL_COUNT} distinct values, so it is "
            "not a class"
        )


def check_classes(manifest: Manifest, seen_labels: set[str], spelling: str, warn: Warn) -> None:
    for label in sorted(set(manifest.preprocessing.positive_labels) - seen_labels):
        message = f"no record has --positive-label {label!r} in column {spelling!r}"
        message += f"; its values include {sorted(seen_labels)[:20]}"
        if manifest.positive_count == 0:
            raise InputError(message)
        warn(message)
    if manifest.positive_count in (0, manifest.included_count):
        warn(f"all records have the same label in column {spelling!r}")


def list_other_labels(
    stored_positives: Sequence[str], stored_negatives: Sequence[str], positives: Sequence[str]
) -> tuple[str, ...]:
    """Return the labels that an earlier dataset knew, and that are negative with positives."""
    return tuple(sorted({*stored_positives, *stored_negatives} - {*positives}))
