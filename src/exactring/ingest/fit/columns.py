"""The manifest's entry for one feature, from its sample or from the counts of its keys."""

import hashlib
from collections.abc import Sequence

import pyarrow as pa
from msgspec.structs import replace

from exactring.datasets.manifest import (
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    NumericColumn,
    ValueRules,
)
from exactring.ingest.features import Float32Array
from exactring.ingest.fit.checks.identifiers import describe_identifier, is_categorical_identifier
from exactring.ingest.fit.checks.sentinels import Sentinels
from exactring.ingest.fit.vocabularies.key_counts import CountedKeys, keep_most_frequent
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.lines import join_lines
from exactring.ingest.sources.listing import Warn
from exactring.job.arrays import Int64Array


def add_value_range(
    column: NumericColumn, values: Float32Array, counts: Int64Array
) -> NumericColumn:
    """values are the distinct values of the column's sample in increasing order."""
    if len(values) == 0:
        return column
    return replace(
        column,
        value_range=(float(values[0]), float(values[-1])),
        unknown_share=round(2 / (int(counts.sum()) + 1), 4),
    )


def refuses_sentinels(
    name: str, sentinels: Sentinels, numeric_names: Sequence[str], rules: ValueRules
) -> bool:
    """Return whether these undeclared codes stop `prepare`. numeric_names are those of --numeric.

    A code that --missing-value gives to another column is thereby a value in this one.
    """
    scoped_texts = {item.rpartition("=")[2] for item in rules.missing_values}
    is_declared = name in map(normalize_name, numeric_names)
    return sentinels.is_refused and not (is_declared or scoped_texts.issuperset(sentinels.texts))


def choose_vocabulary(
    name: str, spelling: str, keys: CountedKeys, min_count: int, max_key_count: int, warn: Warn
) -> tuple[pa.Array, float]:
    """Return the keys that get a row, and the share of new values that is expected to lack one."""
    counted = keep_most_frequent(keys.frequent, max_key_count)
    vocabulary = counted["key"].combine_chunks()
    if is_categorical_identifier(name, vocabulary, keys.distinct_count, keys.value_count):
        warn(describe_identifier(spelling))
    elif len(vocabulary) == max_key_count < keys.distinct_count:
        warn(
            f"column {spelling!r} has {keys.distinct_count} distinct values; all but the "
            f"{max_key_count} most frequent (--max-categories) share one row"
        )
    # Leave one out: a value counts as known if its key is frequent enough without it.
    counts = counted["count"].to_numpy()
    return vocabulary, round(
        1 - int(counts[counts > min_count].sum()) / max(1, keys.value_count), 4
    )


def encode_vocabulary(name: str, lines: pa.Array) -> tuple[CategoricalColumn, bytes]:
    """Return the column whose vocabulary file has lines, and that file's content."""
    content, cardinality = join_lines(lines), RESERVED_CATEGORY_COUNT + len(lines)
    digest = hashlib.sha256(content).hexdigest()
    return CategoricalColumn(name=name, cardinality=cardinality, vocabulary_hash=digest), content
