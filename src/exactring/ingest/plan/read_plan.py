"""The plan as a serializable value, from which a task on any machine reads one split."""

from collections.abc import Sequence

import msgspec
import pyarrow as pa
from msgspec import Struct, field

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.stored_schema import StoredSchema
from exactring.ingest.fit.inference import InferenceRules, KindProfiles
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.layout import ByteRange
from exactring.ingest.sources.listing import Source, Warn
from exactring.ingest.sources.request import ReadRequest
from exactring.ingest.values.key_shapes import ZERO_FRACTION_SHAPE
from exactring.ingest.values.notation import Notation, NumberFormat
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import get_text_rules


class Split(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Consecutive rows of one source. By default, all of them."""

    source_index: int
    first_index: int = 0  # the global index of its first row
    first_row: int = 0  # the same, counted from the start of the source
    row_count: int | None = None
    stop_group: int | None = None  # the Parquet row group after its last one
    byte_range: ByteRange | None = None
    summary_state: bytes = b""  # of the SummaryFinder that has received the rows before byte_range
    revision: int = 0  # rises whenever the plan reads one of its cells differently


class SourceNotation(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The decisions for one source. Each dictionary is indexed by column name."""

    number_format: NumberFormat = field(default_factory=NumberFormat)
    number_formats: dict[str, NumberFormat] = field(default_factory=dict)  # exceptions to it
    decimal_mark: str | None = None  # None if nothing decides it
    text_marks: dict[str, dict[str, str]] = field(default_factory=dict)  # exceptions, by shape
    # The categorical columns, each with a shape like 1.234, whose mark this input does not show.
    assumed_shapes: frozenset[tuple[str, str]] = frozenset()
    ambiguous_decimal_marks: dict[str, str] = field(
        default_factory=dict
    )  # they may group thousands
    date_orders: dict[str, str] = field(default_factory=dict)
    text_names: frozenset[str] = frozenset()  # the number columns whose evidence needs their text


class KindProfile(Struct, frozen=True):
    """The result of KindProfiles.export_column."""

    counts: dict[str, int]
    units: dict[str, int]


class KeyReading(Struct, frozen=True, kw_only=True):
    """What the cells of a key or compared column show."""

    kind: ColumnKind
    currency: str | None = None  # as in StoredKeyColumn
    has_values: bool = False
    has_several_currencies: bool = False
    has_texts: bool = False  # a cell is no number
    has_padded_codes: bool = False  # it has integers like 007, and no fraction
    has_codes: bool = False  # cells like USD 1001 are identifiers, and not amounts
    has_signs: bool = False  # as amounts, codes like CAD-12300 would be negative


class ColumnSample(Struct, frozen=True, kw_only=True):
    """What the first included rows show of a column, or else its first value."""

    profile: KindProfile
    is_complete: bool = False  # whether profile has the distinct values of all included rows
    has_row_numbers: bool
    date_share: float  # of the distinct values of a key or compared column
    missing_spellings: tuple[str, ...]
    key_reading: KeyReading | None = None  # likewise; it is only the first guess


class ColumnRoles(Struct, frozen=True, kw_only=True):
    """Normalized column names."""

    categorical: frozenset[str] = frozenset()
    numeric: frozenset[str] = frozenset()
    inferred: frozenset[str] = frozenset()  # features, unless they are empty or a row index
    keys: frozenset[str] = frozenset()
    compared: frozenset[str] = frozenset()  # by exclusions
    compared_as_dates: frozenset[str] = frozenset()  # a new exclusion has only ISO dates or periods
    has_stored_features: bool = False


class ReadPlan(Struct, frozen=True, kw_only=True):
    sources: tuple[Source, ...]
    dialect: Dialect
    rules: ValueRules
    stored: StoredSchema  # that of the training files, if the rows are for an existing model
    label: str | None  # the column of the first target
    weight: str | None
    target_kinds: dict[str, ColumnKind] = field(default_factory=dict)  # may omit a binary label
    roles: ColumnRoles
    # The fields of ReadRequest
    required_columns: tuple[str, ...]
    ignored_columns: frozenset[str] | None = None
    keeps_blank_rows: bool = False
    has_exclusions: bool = False
    partition_names: frozenset[str] = frozenset()  # of list_partition_names

    splits: tuple[Split, ...] = ()
    separators: dict[int, str] = field(default_factory=dict)  # of the CSV files, by source index
    spellings: dict[str, str] = field(default_factory=dict)  # of the first file, by column name
    text_typed_names: frozenset[str] = frozenset()  # the columns that a source stores as text

    samples: dict[str, ColumnSample] = field(default_factory=dict)
    feature_kinds: dict[str, ColumnKind] = field(default_factory=dict)  # sorted by name
    key_kinds: dict[str, ColumnKind] = field(default_factory=dict)  # also of compared columns
    copied_names: frozenset[str] = frozenset()  # in scoring, all columns whose cells are read
    # Of all cells, or before the first scan of the first rows. Reader version 5 has none.
    key_readings: dict[str, KeyReading] = field(default_factory=dict)
    stored_keys: dict[str, KeyReading] = field(default_factory=dict)  # of earlier datasets
    integer_names: tuple[str, ...] = ()  # the number features that one cell like 007 makes text

    # By source index. Exclusions compare cells in the first, unless the second has an entry.
    notations: dict[int, SourceNotation] = field(default_factory=dict)
    selection_notations: dict[int, SourceNotation] = field(default_factory=dict)
    currencies: dict[str, str] = field(default_factory=dict)  # the first of a column with several
    schema: StoredSchema = field(default_factory=StoredSchema)  # for later input

    # The count and the index sum of the rows that were excluded from samples
    exclusion_totals: tuple[int, int] | None = None
    evidence_hash: str | None = None  # of the evidence that confirmed this plan

    @property
    def reads_all_key_cells(self) -> bool:
        """Reader version 5 took the kind of a key from its first included rows."""
        return self.dialect.reader_version >= 6

    def build_profiles(self, names: Sequence[str]) -> KindProfiles:
        known = InferenceRules(knows_hyphenated_codes=self.dialect.reader_version >= 6)
        return KindProfiles(names, get_text_rules(self.rules), known)

    def get_key_reading(self, name: str) -> KeyReading | None:
        """Return the kind and the currency of a key or compared column that is no feature."""
        if self.get_feature_kind(name) or not (inferred := self.key_readings.get(name)):
            return None
        stored = self.stored_keys.get(name, inferred)
        if stored.currency is not None:
            return stored
        # Reader versions 4 and 5 stored no currency, and read codes as amounts.
        kind = "text" if stored.kind == "number" and inferred.has_codes else stored.kind
        return KeyReading(kind=kind, currency=inferred.currency)

    def get_notation(self, source_index: int) -> "PlannedNotation":
        decisions = self.notations.get(source_index, SourceNotation())
        return PlannedNotation(self, decisions, self.selection_notations.get(source_index))

    def get_split_reading(self, index: int) -> Split:
        """Return a value that changes only if the split must be scanned again."""
        return msgspec.structs.replace(self.splits[index], row_count=None)

    def get_column_marks(self) -> dict[str, str]:
        """Return the marks of --decimal-mark COLUMN=MARK."""
        return {normalize_name(name): x for name, x in self.dialect.column_decimal_marks.items()}

    def get_feature_kind(self, name: str) -> ColumnKind | None:
        is_number = name == self.weight or self.target_kinds.get(name) == "number"
        return "number" if is_number else self.feature_kinds.get(name)

    def list_target_names(self) -> set[str]:
        """Return the columns of the targets and of the weight."""
        return {*self.target_kinds, *filter(None, [self.label, self.weight])}

    def build_request(self, warn: Warn = lambda _: None) -> ReadRequest:
        return ReadRequest(
            required_columns=self.required_columns,
            ignored_columns=self.ignored_columns,
            label=self.label,
            dialect=self.dialect,
            warn=warn,
            converts_periods=self.stored.converts_periods,
            keeps_blank_rows=self.keeps_blank_rows,
            keeps_invalid_bytes=self.has_exclusions,
            missing_values=self.rules.missing_values,
        )


def list_partition_names(sources: Sequence[Source], dialect: Dialect) -> frozenset[str]:
    """Return the columns of directory names, which are not written in the notation of a file."""
    names = {name for source in sources for name in source.partition_values}
    return frozenset(map(normalize_name, names) if dialect.reader_version >= 6 else ())


class PlannedNotation(Notation):
    """Answers the cell parsers from decisions, without reading any cell."""

    def __init__(
        self, plan: ReadPlan, decisions: SourceNotation, selection: SourceNotation | None = None
    ) -> None:
        self._plan, self.decisions, self._selection = plan, decisions, selection
        stored, self._column_marks = plan.stored, plan.get_column_marks()
        self._stored_marks = [stored.text_marks]
        self.removes_text_guards = stored.removes_text_guards
        self.applies_mark_to_keys = self.adds_leading_zeros = stored.applies_mark_to_keys
        # An entry also keeps its column out of the stacks, whose columns share one format.
        self.currencies = {name: set() for name in decisions.number_formats}
        self.currencies |= {name: {symbol} for name, symbol in plan.currencies.items()}

    def get_selection_notation(self) -> "PlannedNotation":
        """Excluded rows may have another currency, so the result records its own."""
        notation = PlannedNotation(self._plan, self._selection or self.decisions)
        notation.currencies = {}
        notation._stored_marks.insert(0, self._plan.stored.selection_marks)
        return notation

    def get_kind(self, name: str) -> ColumnKind | None:
        return self._plan.key_kinds.get(name) or self.get_feature_kind(name)

    def get_feature_kind(self, name: str) -> ColumnKind | None:
        return self._plan.get_feature_kind(name)

    def get_key_currency(self, name: str) -> str | None:
        reading = self._plan.get_key_reading(name)
        return reading.currency if reading else None

    def find_number_format(self, name: str, shape: str | None = None) -> NumberFormat:
        decisions = self.decisions
        if name not in decisions.number_formats and self.get_feature_kind(name) != "number":
            mark = self._get_stored_mark(name, shape or "")
            if mark := mark or decisions.text_marks.get(name, {}).get(shape or ""):
                return NumberFormat(mark)
        return decisions.number_formats.get(name, decisions.number_format)

    def find_text_mark(self, name: str, shape: str) -> str:
        stored = self._plan.stored
        return (
            self._column_marks.get(name)
            or self._get_stored_mark(name, shape)
            or self._plan.dialect.decimal_mark
            or stored.column_decimal_marks.get(name)
            or self.decisions.text_marks.get(name, {}).get(shape)
            or self.decisions.decimal_mark
            or ("," if shape == ZERO_FRACTION_SHAPE else ".")
        )

    def find_missing_value_mark(self, name: str) -> str:
        stored = self._plan.stored
        column_mark = stored.column_decimal_marks.get(name) or self._column_marks.get(name)
        return column_mark or stored.missing_value_mark or self.decisions.decimal_mark or "."

    def find_ambiguous_decimal_mark(
        self, names: Sequence[str], texts: pa.Array, sentinels: tuple[float, ...]
    ) -> str | None:
        marks = filter(None, map(self.decisions.ambiguous_decimal_marks.get, names))
        found = (mark for mark in marks if match_pattern(texts, rf"\d[{mark}]\d{{3}}").any())
        return next(found, None) if self.compares_chunks else None

    def find_date_order(self, name: str) -> str | None:
        return self.decisions.date_orders.get(name)

    def _get_stored_mark(self, name: str, shape: str) -> str | None:
        marks = (table.get(name, {}).get(shape) for table in self._stored_marks)
        return next(filter(None, marks), None)
