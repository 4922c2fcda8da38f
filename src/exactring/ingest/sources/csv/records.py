"""Access to single records of a CSV block, and the removal of the notes below a table."""

import functools
import re

import numpy as np

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from exactring.ingest.sources.csv.blocks import Block, list_record_spans
from exactring.ingest.sources.csv.header import iterate_records
from exactring.ingest.values.unicode_forms import PortablePattern, replace_unassigned

_SPACE = ord(" ")
_MAX_NOTE_COUNT = 200
_MAX_PREFIX_BYTES = 256
_KEYWORD = PortablePattern(
    r"(end of \w+|eof|trailer|trl|confidential|notes?|sources?|disclaimer|copyright|generated"
    r"|exported|printed|(record|row) count)\b.*",
    re.IGNORECASE | re.DOTALL,
)
_NOTE_PATTERN = PortablePattern(
    r"\S+( +\S+){3,}|.*\d (rows?|records?|lines?)\b.*|\w[\w ]*: .+|[#*(\[©].+|[-=_*`~]{3,}|\x1a"
    f"|{_KEYWORD.pattern}",
    _KEYWORD.flags,
)
_WORD = PortablePattern(r"[^\W\d_]{2}|^[^\W\d_]$")
_IDENTIFIER = PortablePattern(r"\S*\d\S*")  # such as #1234


def has_word(text: str) -> bool:
    return _WORD.search(text)


class BlockRecords:
    """The records of block without its blank lines, which are the rows that Arrow parses."""

    def __init__(self, block: Block, separator: str, field_count: int) -> None:
        self.block, self._separator, self._field_count = block, separator, field_count
        self._usual_gap_bytes = 0  # of the blank line after every record, as CR CR LF gives one

    @functools.cached_property
    def spans(self) -> np.ndarray:
        """The start and stop offset of each record."""
        return list_record_spans(self.block, self._separator, self._field_count > 1)

    def read_fields(self, row: int) -> list[str]:
        """Return the cells of a record without surrounding spaces."""
        start, stop = self.spans[row]
        records = iterate_records(self.block.content[start:stop].tobytes(), self._separator)
        return [field.strip() for field in next(records, ([], 0))[0]]

    def find_line(self, row: int) -> int:
        return self.block.find_line(self.spans[row, 0])

    def remove_footer(
        self, dialect: Dialect, source_name: str, confirms_notes: bool
    ) -> tuple[int, int]:
        """Blank the lines below the table in a file's last block.

        Return the number of the first one, and the count of those that were not empty.
        """
        row_count = len(self.spans)
        if confirms_notes and row_count > 2:
            self._usual_gap_bytes = int((self.spans[1:, 0] - self.spans[:-1, 1]).min())
        if dialect.footer_rows is None:
            first_row = row_count - self._count_notes(bool(dialect.keeps_padded_notes))
            if first_row == row_count - 1 and confirms_notes:
                first_row += self._is_truncated_record(first_row)
        else:
            first_row, remaining_count = row_count, dialect.footer_rows
            while remaining_count > 0 and first_row > 0:
                first_row -= 1
                remaining_count -= any(self.read_fields(first_row))
            if remaining_count > 0:
                raise InputError(
                    f"--footer-rows {dialect.footer_rows} exceeds the {row_count} lines at the "
                    f"end of {source_name}"
                )
        if first_row == row_count:
            return 0, 0
        rows = list(range(first_row, row_count))
        footer = self.find_line(first_row), sum(any(self.read_fields(row)) for row in rows)
        self._blank_rows(rows)
        return footer

    def remove_headings(self) -> list[int]:
        """Blank each note of one field that follows a blank line, and return the line numbers."""
        previous_stops = np.append(-1 if self.block.follows_blank_line else 0, self.spans[:, 1])
        rows = [
            row
            for row in np.flatnonzero(self.spans[:, 0] > previous_stops[:-1]).tolist()
            if len(fields := self.read_fields(row)) == 1 < self._field_count
            and _NOTE_PATTERN.fullmatch(fields[0])
        ][:_MAX_NOTE_COUNT]
        lines = list(map(self.find_line, rows))
        self._blank_rows(rows)
        return lines

    def _follows_blank_line(self, row: int) -> bool:
        return row > 0 and self.spans[row, 0] - self.spans[row - 1, 1] > self._usual_gap_bytes

    def _count_notes(self, keeps_padded_notes: bool) -> int:
        """Count the records from the first note on. A truncated record must not pass for one."""
        row_count, tail = len(self.spans), []
        for row in reversed(range(max(0, row_count - _MAX_NOTE_COUNT), row_count)):
            fields = self.read_fields(row)
            is_padded = len(fields) == self._field_count
            text = self._join_prose(row, fields)
            if is_padded and any(fields) and (keeps_padded_notes or text is None):
                break
            tail.append((row, fields, text, is_padded))
        is_detached = False
        for row, fields, text, is_padded in reversed(tail):
            is_detached |= not any(fields) or self._follows_blank_line(row)
            is_identifier = _IDENTIFIER.fullmatch(text or "")
            if text and not is_identifier and _NOTE_PATTERN.fullmatch(text):
                # In a narrow table, one cell beside empty ones is a plausible record.
                if not is_padded or is_detached or self._field_count > 2:
                    return row_count - row
            elif not is_padded and any(fields):
                has_phrase = has_word(text or "") or (has_word(fields[0]) and " " in fields[0])
                is_note = _KEYWORD.fullmatch(fields[0]) or (is_detached and has_phrase)
                return row_count - row if is_note else 0
            elif text and is_detached and has_word(text) and self._field_count > 2 and " " in text:
                return row_count - row
        return 0

    def _is_truncated_record(self, row: int) -> bool:
        """Return whether a short line directly below the records starts as one of them does."""
        start, stop = self.spans[row]
        is_attached = row > 0 and not self._follows_blank_line(row)
        if not is_attached or len(self.read_fields(row)) >= self._field_count:
            return False
        line = self.block.content[start:stop].tobytes().rstrip(b"\r\n")
        prefix = b"".join(line.partition(self._separator.encode())[:2])
        rows = np.arange(row)
        for offset, byte in enumerate(prefix[:_MAX_PREFIX_BYTES]):
            rows = rows[self.block.content[self.spans[rows, 0] + offset] == byte]
        candidates = map(self.read_fields, rows[:_MAX_NOTE_COUNT])
        return any(len(fields) == self._field_count and any(fields[1:]) for fields in candidates)

    def _join_prose(self, row: int, fields: list[str]) -> str | None:
        """Return the text of a line whose separators are padding or punctuation, else None."""
        if self._field_count == 1:
            return None
        if not any(fields[1:]):
            return fields[0] if fields else ""
        start, stop = self.spans[row]
        line = self.block.content[start:stop].tobytes().decode(errors="replace")
        line = line.rstrip(f"\r\n {self._separator}")
        # As in "Printed on May 5, 2024" and "Total funded: $1,250,000".
        prose = re.sub(r"(?<=[:=] )\D?\d{1,3}(,\d{3})+\b|[,;] ", "", replace_unassigned(line))
        has_only_words = all(has_word(cell) for cell in fields if cell)
        follows_blank_line = self._follows_blank_line(row)
        is_record = len(fields) == self._field_count and not (has_only_words and follows_blank_line)
        is_prose = self._separator not in prose and not is_record
        return line if is_prose and fields[0].count(" ") > 0 else None

    def _blank_rows(self, rows: list[int]) -> None:
        for start, stop in self.spans[rows]:
            record = self.block.content[start:stop]
            record[~np.isin(record, list(b"\r\n"))] = _SPACE
        self.spans = np.delete(self.spans, rows, axis=0)
