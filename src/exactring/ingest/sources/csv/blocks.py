"""Cutting a CSV byte stream into blocks of whole records, which can be parsed in parallel."""

import codecs
import contextlib
import io
import lzma
import re
import zipfile
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from exactring.ingest.sources.chunk import allocate_array
from exactring.ingest.sources.csv.streams import DECOMPRESSORS, MultiStreamReader
from exactring.ingest.sources.source import Source
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.object_store import S3Path

BLOCK_BYTES = 8 << 20  # a block is a chunk: smaller ones need the GIL more often
_MAX_BLOCK_FACTOR = 3  # for long lines
MAX_RECORD_BYTES = 16 << 20
_TAIL_BYTES = 1 << 15  # this scan is sequential, so it tries the end of a block first
_SECTOR_BYTES = 512
_ARROW_CODECS = {".gz": "gzip", ".zst": "zstd", ".lz4": "lz4"}
_QUOTE, _LINE_FEED, _CARRIAGE_RETURN, _SPACE, _TAB = b'"\n\r \t'


class UnclosedQuoteError(InputError):
    """A stream ends inside a quoted field, or one record exceeds MAX_RECORD_BYTES."""


class Block(NamedTuple):
    content: Bytes
    first_line: int
    line_count: int = 0
    is_last: bool = False
    follows_blank_line: bool = False

    def find_line(self, offset: int) -> int:
        """Return the number of the line that has the byte at offset."""
        return self.first_line + len(self.content[: offset + 1].tobytes().splitlines()) - 1

    def ends_with_blank_line(self, separator: str) -> bool:
        line = b"".join(self.content[-_SECTOR_BYTES:].tobytes().splitlines()[-1:])
        return not line.strip() and separator.encode() not in line


@inline_kernel
def _ends_line(content: Bytes, index: int) -> bool:
    is_lone_return = (content[index] == _CARRIAGE_RETURN) & (content[index + 1] != _LINE_FEED)
    return bool((content[index] == _LINE_FEED) | is_lone_return)


@compile_kernel("int64(uint8[::1])")
def _count_lines(content: Bytes) -> int:
    """Count the line ends before the last byte."""
    line_count = np.int32(0)
    for index in range(len(content) - 1):
        line_count = np.int32(line_count + _ends_line(content, index))
    return int(line_count)


@helper_kernel
def _scan_records(content: Bytes, start: int, separator: int) -> int:
    """Return the last record end, or 0. The byte at start must not be inside quotes."""
    end, closing_quote, is_quoted = 0, -2, False
    for index in range(start, len(content) - 1):
        if content[index] == _QUOTE:
            if is_quoted:
                is_quoted, closing_quote = False, index
            else:  # as in Arrow's parser, a quote inside an unquoted field is ordinary text
                is_quoted = index in (end, closing_quote + 1) or content[index - 1] == separator
        elif not is_quoted and _ends_line(content, index):
            end = index + 1
    return end


@compile_kernel("int64(uint8[::1], int64, int64)")
def _find_last_record_end(content: Bytes, separator: int, tail_size: int) -> int:
    """Return the offset after the last line end outside quotes, not counting the last byte."""
    tail_start = max(1, len(content) - tail_size)
    for index in range(tail_start, len(content) - 1):
        # A lone quote after ordinary text closes a field or is text: either way none stays open.
        before, is_lone = content[index - 1], content[index] == _QUOTE != content[index + 1]
        if is_lone and before not in (separator, _QUOTE, _LINE_FEED, _CARRIAGE_RETURN):
            end = _scan_records(content, index + 1, separator)
            return end or _scan_records(content, 0, separator)
    quote_count = np.int32(0)
    for index in range(len(content)):
        quote_count = np.int32(quote_count + (content[index] == _QUOTE))
    end = _scan_records(content, tail_start, separator) if quote_count == 0 else 0
    return end or _scan_records(content, 0, separator)


@compile_kernel("int64(uint8[::1], int64, boolean, int64[:, ::1])")
def _find_record_spans(content: Bytes, separator: int, skips_blank: bool, spans: Int64Array) -> int:
    """content ends with a line end. Return the count of the spans."""
    count, start, closing_quote, is_quoted, is_blank = 0, 0, -2, False, True
    for index in range(len(content)):
        byte = content[np.uint64(index)]
        if byte > _QUOTE:
            is_blank = False
        elif byte == _QUOTE:
            is_blank = False
            if is_quoted:
                is_quoted, closing_quote = False, index
            else:
                is_quoted = index in (start, closing_quote + 1) or content[index - 1] == separator
        elif not is_quoted and (index + 1 == len(content) or _ends_line(content, index)):
            spans[count, 0], spans[count, 1] = start, index + 1
            count += not (is_blank and skips_blank)
            start, is_blank = index + 1, True
        elif byte == separator or not (byte == _SPACE or _TAB <= byte <= _CARRIAGE_RETURN):
            is_blank = False
    return count


def list_record_spans(block: Block, separator: str, skips_blank: bool) -> Int64Array:
    """Return the start and stop offset of each record; skips_blank leaves out white space."""
    spans = np.empty((block.line_count + 1, 2), np.int64)
    return spans[: _find_record_spans(block.content, ord(separator), skips_blank, spans)]


def check_zero_bytes(block: Block, separator: str, field_count: int, source_name: str) -> None:
    """Raise InputError for a run of zero bytes that may have overwritten the end of a record.

    Fewer than field_count cannot have. Less than a sector at the end of a field is padding.
    """
    if block.content.all():
        return
    content, delimiters = block.content.tobytes(), f'{separator}"\r\n'.encode()
    for run in re.finditer(rb"\0{%d,}" % min(max(2, field_count), _SECTOR_BYTES), content):
        if len(run[0]) >= _SECTOR_BYTES or content[run.end() : run.end() + 1] not in delimiters:
            raise InputError(
                f"{source_name}, line {block.find_line(run.start())} has {len(run[0])} zero bytes, "
                "as a power loss or an unfinished download leaves; copy or export the file again"
            )


@contextlib.contextmanager
def open_as_utf8(
    source: Source, dialect: Dialect, reads_all_xz_streams: bool = True
) -> Iterator[pa.NativeFile]:
    """Open source, decompressed according to its suffix and transcoded from dialect.encoding."""
    path, suffix = source.path, source.suffix
    with contextlib.ExitStack() as stack:
        # Arrow's own files are read without the GIL.
        is_native = not isinstance(path, S3Path) and suffix not in (*DECOMPRESSORS, ".zip")
        file = stack.enter_context(pa.OSFile(str(path)) if is_native else source.open_file())
        if suffix == ".xz" and not reads_all_xz_streams:
            stream = pa.PythonFile(stack.enter_context(lzma.open(file)), "r")
        elif suffix in DECOMPRESSORS:
            stream = pa.PythonFile(io.BufferedReader(MultiStreamReader(file, suffix)), "r")
        elif suffix == ".zip":
            archive = stack.enter_context(zipfile.ZipFile(file))
            if len(names := archive.namelist()) != 1:
                raise InputError(f"{path} has {len(names)} members, not 1; extract it")
            stream = pa.PythonFile(stack.enter_context(archive.open(names[0])), "r")
        else:
            stream = stack.enter_context(pa.input_stream(file, _ARROW_CODECS.get(suffix)))
        yield pa.transcoding_input_stream(stream, codecs.lookup(dialect.encoding).name, "utf-8")


def has_byte_offsets(source: Source, dialect: Dialect) -> bool:
    """Return whether open_as_utf8 gives the bytes of the file unchanged."""
    is_compressed = source.suffix in (*DECOMPRESSORS, *_ARROW_CODECS, ".zip")
    return not is_compressed and codecs.lookup(dialect.encoding).name == "utf-8"


@contextlib.contextmanager
def open_byte_range(source: Source, start: int, stop: int) -> Iterator[pa.NativeFile]:
    is_remote = isinstance(source.path, S3Path)
    with pa.PythonFile(source.open_file(), "r") if is_remote else pa.OSFile(source.name) as file:
        yield file.get_stream(start, stop - start)


def _fill_buffer(stream: pa.NativeFile, buffer: Bytes) -> int:
    """Return the number of bytes read, which is below len(buffer) only at the end of stream."""
    size = 0
    while size < len(buffer) and (read_size := stream.readinto(buffer[size:].data)):
        size += read_size
    return size


def cut_block(block: Block, separator: str, byte_count: int) -> Block:
    """Return the whole records among the first byte_count bytes of block."""
    if len(block.content) <= byte_count:
        return block
    end = _find_last_record_end(block.content[:byte_count], ord(separator), 0)
    return Block(block.content[:end], block.first_line, _count_lines(block.content[: end + 1]))


def split_blocks(
    stream: pa.NativeFile,
    start: Block,
    separator: str,
    source_name: str,
    ends_file: bool = True,
    starts_small: bool = False,
    preferred_bytes: int = 0,
) -> Iterator[Block]:
    """Yield the records of start.content, already read from stream, and of all that follows.

    starts_small is for a caller that may need only the first rows.
    """
    block_bytes = min(max(BLOCK_BYTES, preferred_bytes), _MAX_BLOCK_FACTOR * BLOCK_BYTES)
    read_size = BLOCK_BYTES // 32 + 1 if starts_small else block_bytes
    remainder, line = start.content, start.first_line
    is_last = follows_blank_line = False
    while not is_last:
        content = allocate_array((len(remainder) + read_size + 2,), np.uint8)
        read_size = min(2 * read_size, block_bytes)
        content[: len(remainder)] = remainder
        size = len(remainder) + _fill_buffer(stream, content[len(remainder) : -2])
        if is_last := size < len(content) - 2:
            lacks_line_end = size > 0 and content[size - 1] not in (_LINE_FEED, _CARRIAGE_RETURN)
            content[size : size + 2] = (_LINE_FEED, 0) if lacks_line_end else (0, 0)
            size += 1 + lacks_line_end  # the scanner looks one byte past a line end
        # A tail is held back, so that the last block has all the lines below the table.
        scanned_size = size if is_last else size - BLOCK_BYTES // 64
        end = _find_last_record_end(content[:scanned_size], ord(separator), _TAIL_BYTES)
        if end > 0:
            line_count = _count_lines(content[: end + 1])
            block = Block(
                content[:end], line, line_count, is_last and ends_file, follows_blank_line
            )
            follows_blank_line = block.ends_with_blank_line(separator)  # its parser may blank lines
            yield block
            line += line_count
        remainder = content[end:size]
        if len(remainder) > (1 if is_last else MAX_RECORD_BYTES + size - scanned_size):
            raise UnclosedQuoteError(
                f"{source_name}, line {line}: a quote is never closed, or the record is longer "
                f"than the limit of {MAX_RECORD_BYTES} bytes"
            )
