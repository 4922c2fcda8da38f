"""New rows for a model of formats 1 to 3, read as its training files were."""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from exactring.compat.readers.legacy_categories import apply_decimal_commas
from exactring.compat.readers.table_reader import TableReader
from exactring.compat.readers.undecided_categories import refuse_undecided_categories
from exactring.datasets.manifest import (
    Manifest,
    Preprocessing,
    ValueRules,
)
from exactring.datasets.stored_notation import StoredNotation, read_notation
from exactring.datasets.stored_schema import StoredSchema
from exactring.engines.parallel import OrderedPool
from exactring.ingest.encode.encoder import (
    get_feature_kinds,
)
from exactring.ingest.encode.new_rows import InputEncoder
from exactring.ingest.features import Features
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.values.key_shapes import UNAMBIGUOUS_SHAPES


def _fix_text_marks(notation: StoredNotation, preprocessing: Preprocessing) -> StoredNotation:
    """If training had no category of the shape of 2,5, only the number 2.5 can be a known one."""
    if not notation.applies_mark_to_keys:  # its training recorded no shapes
        return notation
    text_marks = dict(notation.text_marks or {})
    for name in (column.name for column in preprocessing.categorical_columns):
        if name not in (notation.column_decimal_marks or {}):
            text_marks[name] = dict.fromkeys(UNAMBIGUOUS_SHAPES, ",") | text_marks.get(name, {})
    return msgspec.structs.replace(notation, text_marks=text_marks)


class FrozenInputEncoder(InputEncoder):
    reads_splits = False

    def __init__(
        self, directory: Path, manifest: Manifest, schema: StoredSchema, pool: OrderedPool
    ) -> None:
        notation = self._notation = _fix_text_marks(
            read_notation(directory), manifest.preprocessing
        )
        schema = msgspec.structs.replace(
            schema, follows_date_formats=bool(notation.follows_date_formats)
        )
        super().__init__(directory, manifest, schema, pool)

    def _read_chunks(self, plan: ReadPlan, request: ReadRequest) -> Iterator[Chunk]:
        rules, weight = plan.rules, plan.weight
        reader = TableReader(plan.sources, request, self._pool, self._notation)
        reader.notations.missing_values = rules.missing_values
        kinds = get_feature_kinds(self._preprocessing)
        reader.notations.set_kinds(kinds if weight is None else kinds | {weight: "number"})
        return reader.read_chunks()

    def _check_categories(
        self, features: Features, chunk: Chunk, rules: ValueRules, request: ReadRequest
    ) -> Features:
        names, find_categories = self._parser.categorical_names, self._encoder.find_categories
        refuse_undecided_categories(chunk, names, rules, find_categories, is_scoring=True)
        if self._notation.applies_mark_to_keys:
            return features
        return apply_decimal_commas(
            features, chunk, names, rules, self._notation, find_categories, request
        )
