"""Finding the rows of a CSV file that summarize others: totals, subtotals and averages.

A file's first summary is the sum or mean of all rows above it, and each later one is that of the
rows since the previous summary, or of all. So running sums of a few columns name the candidates
in any language and at any file size, and the candidate's own text decides.
"""

import re
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import CsvRows, Mask
from exactring.ingest.sources.csv.records import has_word
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.unicode_forms import PortablePattern, replace_unassigned
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel, inline_kernel

Float64Array = NDArray[np.float64]

_TOTAL_WORDS = (
    r"(sub|grand|sous|running)?[- ]?tota(ls?|le|al|ux)|sum|somme|suma|soma|\w*summe|gesamt\w*"
    r"|\w*ergebnis|razem|toplam|celkem|yhteensä|totalt|[合小总總総][计計]|합계|소계|итого?|всего"
)
_OTHER_WORDS = (
    r"average|avg\.?|mean|median|min(imum)?|max(imum)?|count|overall|mittelwert|durchschnitt"
    r"|moyenne|promedio|m[eé]dia|gemiddelde|平均|trailer|end of \w+"
)
_CAPTION = PortablePattern(
    rf"(.{{1,40}} )?({_TOTAL_WORDS}|{_OTHER_WORDS})\b.{{0,40}}", re.IGNORECASE
)
_BARE_TOTAL = PortablePattern(rf"({_TOTAL_WORDS}):?", re.IGNORECASE)
_NEVER_A_CATEGORY = PortablePattern(r"(.{1,40} )?(sub|grand)[- ]?totals?\b.{0,40}", re.IGNORECASE)
_PROBE_COUNT = 4
_LAST_ROW_COUNT = 4
_NEIGHBOUR_COUNT = 12
_MIN_SUMMED_COUNT = 5  # fewer values could add up to the next one by chance
_MIN_SUM = 20  # in units of the last digit; smaller counts often add up by chance
_MIN_PRECISE_STEP_COUNT = 3000
_MAX_MISS_COUNT = 32  # of candidates that were records; then only sums and the last rows count
_ZERO, _NINE, _POINT, _COMMA, _MINUS, _BRACKET, _SLASH = b"09.,-(/"
_UNITS = 0.1 ** np.arange(20)
# The fields of a running state. The spread is the largest distance from the first value.
_SUM, _COUNT, _MAXIMUM, _FIRST, _SPREAD = range(5)
_NO_MATCH, _IS_MEAN, _IS_PRECISE_MEAN, _IS_COPY, _IS_SUM, _UNREACHABLE = range(6)


@inline_kernel
def _parse_amount(content: Bytes, start: int, stop: int) -> tuple[float, float]:
    """Return the value in any notation, or NaN, and the unit of its last digit."""
    value, sign, digit_count, fraction_count, mark, mark_count = 0.0, 1.0, 0, 0, 0, 0
    has_two_marks, is_ended = False, False
    for index in range(start, stop):
        byte: Any = np.int64(content[np.uint64(index)])
        if _ZERO <= byte <= _NINE:
            if is_ended:  # a date or a code
                return np.nan, 0.0
            value, digit_count = 10 * value + (byte - _ZERO), digit_count + 1
            fraction_count += mark_count > 0
        elif byte | 2 == _POINT and digit_count > 0:
            has_two_marks |= mark_count > 0 and byte != mark
            mark, mark_count, fraction_count = byte, mark_count + 1, 0
        elif byte in (_MINUS, _BRACKET):
            sign, is_ended = -1.0, digit_count > 0
        else:
            is_ended |= digit_count > 0 and _SLASH <= byte < 128
    is_grouped = fraction_count == 3 and not has_two_marks and value >= 1000
    unit = (
        1.0
        if is_grouped and (mark_count > 1 or digit_count <= 6)
        else _UNITS[min(fraction_count, len(_UNITS) - 1)]
    )
    return (sign * value * unit if digit_count > 0 else np.nan), unit


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True),"
    " float64[:, ::1])"
)
def _parse_amounts(offsets: Int64Array, content: Bytes, amounts: Float64Array) -> None:
    for row in range(len(amounts)):
        amounts[row, 0], amounts[row, 1] = _parse_amount(content, offsets[row], offsets[row + 1])


@inline_kernel
def _match_state(
    value: float, unit: float, total: float, count: float, maximum: float, spread: float
) -> int:
    is_mean = abs(value * count - total) <= 0.51 * unit * count + 1e-9 * abs(total)
    if not (is_mean or abs(value - total) <= 2e-3 * abs(total)):
        return _NO_MATCH
    # Each printed value may be rounded, but a sum must still exceed every summand.
    tolerance = min(unit * np.sqrt(count), 1e-3 * abs(total)) + 1e-9 * abs(total)
    if abs(value - total) <= tolerance and total != 0:
        if abs(value) > maximum + tolerance:
            return _IS_SUM if abs(value) >= _MIN_SUM * unit else _IS_COPY
        if count == 1 and abs(value - total) < unit / 2:
            return _IS_COPY
    # A record has the mean with a chance of about 1 in step_count: 1 in 12 for months like 202306.
    step_count = min(abs(value), spread) / (unit + 2e-9 * abs(value)) if is_mean else 0.0
    if step_count < _MIN_SUM or abs(value) >= maximum:
        return _NO_MATCH
    is_precise = step_count > _MIN_PRECISE_STEP_COUNT and np.rint(abs(value) / unit) % 100 != 0
    return _IS_PRECISE_MEAN if is_precise else _IS_MEAN


@compile_kernel("int64(float64[:, :, ::1], int64, int64, float64[:, :, ::1], int64[::1], int64)")
def _find_candidate(
    amounts: Float64Array,
    start: int,
    stop: int,
    states: Float64Array,
    matches: Int64Array,
    min_match: int,
) -> int:
    """Add the rows from start on to states, and return the first candidate, or else stop.

    amounts is indexed by probe and row; states by probe, then since the previous summary or since
    the start of the file. matches receives each probe's match in the returned row. A candidate
    has min_match or a stronger one.
    """
    for row in range(start, min(stop + 1, amounts.shape[1])):
        if min_match <= _IS_SUM or row == stop:
            match_count, present_count, rare_count, best_match = 0, 0, 0, _NO_MATCH
            for probe in range(len(amounts)):
                value, unit = amounts[probe, row, 0], amounts[probe, row, 1]
                matches[probe] = _NO_MATCH
                for span in range(2):
                    total, count = states[probe, span, _SUM], states[probe, span, _COUNT]
                    maximum, spread = states[probe, span, _MAXIMUM], states[probe, span, _SPREAD]
                    match = _match_state(value, unit, total, count, maximum, spread)
                    matches[probe] = max(matches[probe], match)
                best_match = max(best_match, matches[probe])
                present_count += not np.isnan(value)
                match_count += matches[probe] != _NO_MATCH
                rare_count += 2 * (matches[probe] == _IS_SUM) + (matches[probe] == _IS_PRECISE_MEAN)
            is_candidate = rare_count > 1 or 2 * match_count > present_count
            if row == stop or (is_candidate and best_match >= min_match):
                return row
        for probe in range(len(amounts)):
            value = amounts[probe, row, 0]
            for span in range(0 if np.isnan(value) else 2):
                if states[probe, span, _COUNT] == 0:
                    states[probe, span, _FIRST] = value
                distance = abs(value - states[probe, span, _FIRST])
                states[probe, span, _SPREAD] = max(states[probe, span, _SPREAD], distance)
                states[probe, span, _SUM] += value
                states[probe, span, _COUNT] += 1
                states[probe, span, _MAXIMUM] = max(states[probe, span, _MAXIMUM], abs(value))
    return stop


def is_caption(text: str) -> bool:
    return _CAPTION.fullmatch(text)


def read_amounts(table: pa.Table) -> Float64Array:
    """Return value and unit, by column and row."""
    texts = pa.concat_arrays([part for cells in table.columns for part in cells.chunks])
    amounts = np.empty((len(texts), 2))
    _parse_amounts(*get_text_buffers(texts.cast(pa.large_string())), amounts)
    return amounts.reshape(table.num_columns, table.num_rows, 2)


def choose_probes(table: pa.Table) -> list[str]:
    """Return the columns to sum: with large values, that do not only rise as identifiers do."""
    values = np.nan_to_num(abs(read_amounts(table)[:, :, 0]))
    is_rising = (np.diff(values) > 0).all(axis=1)
    order = np.lexsort((-np.log1p(values).sum(axis=1), is_rising, ~values.any(axis=1)))
    return [table.column_names[index] for index in order[:_PROBE_COUNT]]


def _count_distinct(values: Float64Array, is_selected: Mask) -> int:
    """Columns that repeat each other, such as the requested and the funded amount, count once."""
    return len(np.unique(values[is_selected]))


class _RowText(NamedTuple):
    """How the text of a row differs from that of its neighbours."""

    word: str  # its known caption, or else its first cell with letters; empty if it has none
    is_caption: bool
    word_count: int
    is_unique: bool  # no neighbour has word in the same column
    gap_count: int  # of its empty cells, and its word among numbers, that records do not have
    filled_count: int
    is_among_words: bool  # the records have words without digits in the column of word


def _describe_text(fields: list[str], neighbours: list[list[str]]) -> _RowText:
    words = list(filter(has_word, fields))
    caption = next(filter(_CAPTION.fullmatch, words), None)
    word = caption or next(iter(words), "")
    column = fields.index(word) if word else 0
    neighbours = [item for item in neighbours if len(item) == len(fields)]
    peers = [item for item in neighbours if word and item[column] == word]
    records = [
        item for item in neighbours if item not in peers and not _CAPTION.fullmatch(item[column])
    ]
    # Without a word, the other summaries cannot be told from the records.
    allowed_count = len(records) // (12 if word else 3)
    gap_count = sum(
        not any(item[index] for item in peers)
        and sum(not item[index] for item in records) <= allowed_count
        for index, cell in enumerate(fields)
        if records and not cell
    )
    if word and records:
        is_numeric = [bool(item[column]) and not has_word(item[column]) for item in records]
        gap_count += 2 * (4 * sum(is_numeric) > 3 * len(records))
    filled_count = sum(map(bool, fields))
    cells = [item[column] for item in records]
    is_among_words = all(has_word(cell) and not re.search("[0-9]", cell) for cell in cells)
    counts = gap_count, filled_count
    return _RowText(word, caption is not None, len(words), not peers, *counts, is_among_words)


class ProbeSums(msgspec.Struct, frozen=True):
    """The values of one probe column in consecutive rows."""

    total: float = 0
    count: int = 0
    first: float = 0
    minimum: float = 0
    maximum: float = 0

    def add_later(self, later: "ProbeSums") -> "ProbeSums":
        if self.count == 0 or later.count == 0:
            return self if self.count else later
        bounds = min(self.minimum, later.minimum), max(self.maximum, later.maximum)
        return ProbeSums(self.total + later.total, self.count + later.count, self.first, *bounds)


def sum_probes(rows: CsvRows) -> list[ProbeSums]:
    columns = (values[~np.isnan(values)] for values in rows.amounts[:, :, 0])
    return [
        ProbeSums(float(x.sum()), len(x), float(x[0]), float(x.min()), float(x.max()))
        if len(x) > 0
        else ProbeSums()
        for x in columns
    ]


def encode_sums_as_state(sums: list[ProbeSums], row_count: int) -> bytes:
    """Return the state of a SummaryFinder after row_count rows with sums and without a summary."""
    states = []
    for item in sums:
        spread = max(item.maximum - item.first, item.first - item.minimum)
        magnitude = max(item.maximum, -item.minimum)
        states.append([[item.total, item.count, magnitude, item.first, spread]] * 2)
    return msgspec.msgpack.encode([states, [], row_count, _MAX_MISS_COUNT])


class SummaryFinder:
    """Receives the chunks of one file in order, from its start or from a result of encode_state."""

    STATE_FIELDS = "_states", "_captions", "_row_count", "_miss_count"

    def __init__(self, state: bytes = b"") -> None:
        self._states = np.zeros((0, 2, _SPREAD + 1))
        self._captions: set[str] = set()
        self._row_count = self._miss_count = 0
        if state:
            states, captions, self._row_count, self._miss_count = msgspec.msgpack.decode(state)
            self._states, self._captions = np.array(states, np.float64), set(captions)

    def encode_state(self) -> bytes:
        counts = self._row_count, self._miss_count
        return msgspec.msgpack.encode([self._states.tolist(), sorted(self._captions), *counts])

    def find_summaries(self, table: pa.Table, rows: CsvRows) -> dict[int, str]:
        """Return for each summary row of table why it is one."""
        if self._row_count == 0:
            self._states = np.zeros((len(rows.probe_names), 2, _SPREAD + 1))
        row_count, amounts = table.num_rows, rows.amounts
        matches, summaries = np.zeros(len(amounts), np.int64), {}
        stops = {0} if self._row_count == 0 else set()
        stops |= {*range(max(0, row_count - _LAST_ROW_COUNT), row_count)} if rows.is_last else set()
        row = 0
        while row < row_count:
            stop = min((item for item in stops if item >= row), default=row_count)
            min_match = _IS_MEAN if self._miss_count < _MAX_MISS_COUNT else _IS_SUM
            min_match = min_match if rows.searches_all_rows else _UNREACHABLE
            row = _find_candidate(amounts, row, stop, self._states, matches, min_match)
            if row == row_count:
                break
            if reason := self._explain_row(table, rows, row, amounts[:, row, 0], matches):
                summaries[row], self._states[:, 0], self._miss_count = reason, 0, 0
                stops.add(row + 1)  # an average often follows a total
            else:
                self._miss_count += 1
                _find_candidate(amounts, row, row + 1, self._states, matches, _UNREACHABLE)
            row += 1
        self._row_count += row_count
        return summaries

    def _explain_row(
        self, table: pa.Table, rows: CsvRows, row: int, values: Float64Array, matches: Int64Array
    ) -> str | None:
        fields, row_count = rows.read_fields(row), table.num_rows
        if not matches.any() and not any(map(_CAPTION.fullmatch, fields)):
            return None
        indices = range(max(0, row - _NEIGHBOUR_COUNT), min(row_count, row + _NEIGHBOUR_COUNT + 1))
        neighbours = [rows.read_fields(item) for item in indices if item != row]
        text = _describe_text(fields, neighbours)
        is_last = rows.is_last and row >= row_count - _LAST_ROW_COUNT
        if text.word in self._captions and matches.any():
            is_summary = True
        elif text.word and any(text.word in item for item in neighbours[: row - indices.start]):
            is_summary = _NEVER_A_CATEGORY.fullmatch(text.word)  # else records have that word
        elif text.is_caption:
            columns = filter(has_text_type, table.columns)
            count = sum(pc.sum(pc.equal(cells, text.word)).as_py() or 0 for cells in columns)
            is_at_end = (is_last or row == 0) and count <= 1
            is_summary = self._check_caption(text, values, matches, is_at_end)
        else:
            is_summary = self._check_values(text, values, matches, is_last)
        if not is_summary:
            return None
        self._captions.update(filter(None, [text.word]))
        if text.is_caption:
            return f"has {text.word[:80]!r}"
        aggregate = "sum" if matches.max() >= _IS_COPY else "mean"
        return f"has the {aggregate} of column {rows.probe_names[matches.argmax()]!r}"

    def _check_caption(
        self, text: _RowText, values: Float64Array, matches: Int64Array, is_at_end: bool
    ) -> bool:
        """Return whether a row with a word like Total is a summary, and not of that category.

        is_at_end says that it is a file's first or last row, and the only one with that word.
        """
        if _NEVER_A_CATEGORY.fullmatch(text.word):
            return True
        if matches.max() == _IS_COPY and text.is_among_words and text.gap_count == 0:
            return False  # the record above with another category, and not its total
        is_unusual = text.is_unique or text.gap_count > 0
        strong_count = _count_distinct(values, np.isin(matches, (_IS_PRECISE_MEAN, _IS_SUM)))
        is_majority = 2 * np.count_nonzero(matches) >= np.isfinite(values).sum() > 0
        is_supported = is_majority or text.gap_count > 0 or self._has_many_summands(matches)
        if _IS_SUM not in matches:  # among thousands of records, some have one column's mean
            is_supported &= is_at_end or text.gap_count > 0
        if strong_count > 1 or (strong_count == 1 and is_unusual and is_supported):
            return True
        if 2 * np.count_nonzero(matches) > np.isfinite(values).sum() and is_unusual:
            return is_at_end or text.gap_count > 0
        if not (text.is_unique and is_at_end and text.word_count == 1):
            return False
        min_gap_count = 1 if _BARE_TOTAL.fullmatch(text.word) else max(2, text.filled_count - 1)
        return text.gap_count >= min_gap_count or self._has_huge_value(values)

    def _check_values(
        self, text: _RowText, values: Float64Array, matches: Int64Array, is_last: bool
    ) -> bool:
        """Return whether a row without a known caption has aggregates that cannot be chance."""
        sums = self._states[matches == _IS_SUM, 0 if self._states[:, 0].any() else 1]
        is_majority = 2 * np.count_nonzero(matches) > np.isfinite(values).sum()
        is_strong = matches == _IS_SUM
        # Unlike a sum, a mean is an ordinary value, which needs all the other evidence.
        if text.gap_count > 0 and is_majority and _count_distinct(values, matches != _NO_MATCH) > 1:
            follows_summary = not self._states[:, 0].any()
            is_strong |= (matches == _IS_PRECISE_MEAN) & (is_last or follows_summary)
        strong_count = _count_distinct(values, is_strong)
        # Only a word without digits can be a caption, and not an identifier.
        has_caption = (
            text.word and text.is_unique and not re.search(r"\d", replace_unassigned(text.word))
        )
        if text.word_count > 1 + strong_count // 2 or not (has_caption or text.gap_count > 0):
            return False
        is_long = self._has_many_summands(matches)
        if strong_count > 1:
            return bool(is_long or (text.word and text.gap_count > 0))
        is_far_above = (abs(sums[:, _SUM]) > 3 * sums[:, _MAXIMUM]).any()
        # Among thousands of rows, one value matches by chance, such as 1.992 read as 1,992.
        is_footer = is_last and (text.gap_count > 0 or is_far_above)
        return bool(strong_count == 1 and is_long and (is_footer or (is_far_above and is_majority)))

    def _has_many_summands(self, matches: Int64Array) -> bool:
        return bool(self._states[matches.argmax(), 1, _COUNT] >= _MIN_SUMMED_COUNT)

    def _has_huge_value(self, values: Float64Array) -> bool:
        """A total of other rows than the file's, such as those before a filter, is still huge."""
        state = self._states[:, 1]
        is_huge = (abs(values) > 3 * state[:, _MAXIMUM]) & (state[:, _COUNT] >= _MIN_SUMMED_COUNT)
        return bool(
            (is_huge & (2 * abs(values) >= abs(state[:, _SUM])) & (state[:, _SUM] != 0)).any()
        )
