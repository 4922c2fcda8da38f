"""The notation.json of formats 1 to 3 as a schema, for `prepare --preprocessing`."""

from exactring.datasets.manifest import Manifest, ValueRules
from exactring.datasets.stored_notation import StoredNotation, copy_date_rules
from exactring.datasets.stored_schema import StoredSchema
from exactring.ingest.encode.encoder import get_feature_kinds, get_reading_rules


def convert_notation(notation: StoredNotation, manifest: Manifest) -> StoredSchema:
    """Return a schema that gives each cell the key that it has in the vocabularies of manifest."""
    rules = get_reading_rules(manifest.preprocessing, manifest.format_version, notation)
    key_marks, text_marks = notation.key_marks or {}, notation.text_marks or {}
    return StoredSchema(
        feature_kinds=get_feature_kinds(manifest.preprocessing),
        decimal_mark=notation.decimal_mark,
        column_decimal_marks=dict(notation.column_decimal_marks or {}),
        missing_value_mark=notation.missing_value_mark or None,
        text_marks={
            name: key_marks.get(name, {}) | text_marks.get(name, {})
            for name in key_marks | text_marks
        },
        date_orders=dict(notation.date_orders),
        date_rules=copy_date_rules(rules, ValueRules()),
        converts_periods=bool(notation.converts_periods),
        removes_text_guards=bool(notation.removes_text_guards),
        applies_mark_to_keys=bool(notation.applies_mark_to_keys),
    )
