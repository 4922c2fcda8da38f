"""The vocabularies of an earlier dataset, and the check that new rows still use their spelling."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from exactring.datasets.manifest import (
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    get_vocabulary_name,
)
from exactring.engines.engine import Engine, load_shared
from exactring.engines.shared_files import fetch_shared_file, load_on_machine
from exactring.errors import InputError
from exactring.ingest.distributions.calendar_ranges import are_period_keys
from exactring.ingest.distributions.drift import exceeds_refusal_limit
from exactring.ingest.distributions.histograms import ColumnHistograms
from exactring.ingest.encode.encoder import canonicalize_plain_keys, read_vocabulary
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.values.text import build_text_array
from exactring.job.arrays import Int32Array
from exactring.object_store import S3Path, is_regular_file

_LEADING_KEY_COUNT = 8  # a vocabulary starts with the most frequent keys of its cold start


class StoredVocabularies(NamedTuple):
    directory: Path
    columns: tuple[CategoricalColumn, ...]
    are_hashed: bool  # else the files are of format 1, in which 2.50 and 2.5 are two keys

    def share_files(self, engine: Engine) -> None:
        for index in () if isinstance(self.directory, S3Path) else range(len(self.columns)):
            if is_regular_file(path := self.directory / get_vocabulary_name(index)):
                engine.share_file(path)

    def read_lines(self, index: int) -> pa.Array:
        """Return the hash of each category's canonical key."""
        column = self.columns[index]
        path = self.directory / get_vocabulary_name(index)
        lines = read_vocabulary(fetch_shared_file(path, column.vocabulary_hash), column)
        name = pa.scalar(column.name, pa.large_string())
        return lines if self.are_hashed else hash_keys(name, canonicalize_plain_keys(lines))

    def find_categories(self, keys: pa.Array, column_indices: Int32Array) -> Int32Array:
        names = build_text_array(column.name for column in self.columns).take(column_indices)
        table: Vocabularies = load_shared(load_on_machine, _build_table, self)
        return table.find_categories(hash_keys(names, keys), column_indices)


def list_leading_lines(histograms: ColumnHistograms | None, index: int) -> list[int]:
    """Return the lines of vocabulary index that have its most frequent keys, if it is that long."""
    column = histograms.numeric_count + index if histograms else 0
    keys = histograms.list_frequent_keys(column, _LEADING_KEY_COUNT) if histograms else []
    return [*range(_LEADING_KEY_COUNT), *(key - RESERVED_CATEGORY_COUNT for key in keys)]


def refuse_respelling(
    column: CategoricalColumn,
    leading_lines: Sequence[int],
    is_mentioned: Mask,
    added: pa.Table,
    included_count: int,
    allowed_names: Sequence[str],
) -> None:
    """Many values with the keys of added, while a leading key is gone, suggest Rent for RENT."""
    count = int(added["count"].to_numpy().sum())
    if (
        not all(is_mentioned[line] for line in leading_lines if line < len(is_mentioned))
        and exceeds_refusal_limit(count, included_count, column.unknown_share or 0.0)
        and column.name not in map(normalize_name, allowed_names)
        and not are_period_keys(added["key"][:_LEADING_KEY_COUNT].to_pylist())
    ):
        raise InputError(
            f"column {column.name!r}: {count} of {included_count} values are new keys, such as "
            f"{added['key'][0].as_py()!r}, and a frequent key of training no longer occurs. "
            "Check the spelling against the training files, or pass --allow-unknown COLUMN"
        )


def _build_table(stored: StoredVocabularies) -> Vocabularies:
    return Vocabularies(list(map(stored.read_lines, range(len(stored.columns)))))
