"""Random reads of a prepared dataset. Each page is verified every time that it is read."""

import hashlib
import os
import weakref
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numba import types

from exactring.datasets.batches import RECORDS_PER_TASK, allocate_batch, check_indices
from exactring.datasets.manifest import INDEX_NAME, RECORDS_NAME, read_manifest, read_verified_file
from exactring.datasets.pages import plan_pages
from exactring.datasets.regular_files import check_regular_file, open_regular_file
from exactring.errors import CorruptionError, InputError
from exactring.job.arrays import MAX_SAMPLE_WEIGHT, Batch, Bytes, Int8Array, Int32Array, Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.sha256 import DIGEST_BYTES, allocate_address_table, hash_scattered_messages
from exactring.kernels.task_queue import NO_THREAD_STATE

_BUFFER_BYTES = 1 << 16  # pages are hashed and unpacked while they are in the L2 cache
_MIN_BUFFER_PAGE_COUNT = 16  # fills the lanes of the hash
_NO_FAILURE = -1
_NO_FILE = -1

# Not a memory map: that could change between hashing and use, and raises SIGBUS on an I/O error.
_pread = types.ExternalFunction(
    "pread", types.intp(types.intc, types.intp, types.intp, types.int64)
)


class PageTable(NamedTuple):
    """Stored pages in memory."""

    page_numbers: Int64Array  # ascending
    pages: Bytes  # one row for each of page_numbers


_NO_PAGES = PageTable(np.empty(0, np.int64), np.empty((0, 0), np.uint8))


@compile_kernel("int64(int64, int64[::1], uint8[:, ::1])")
def _load_pages(descriptor: int, page_numbers: Int64Array, buffer: Bytes) -> int:
    """Read each run of consecutive pages in one call. Returns a failing page, or _NO_FAILURE."""
    first, page_size = 0, buffer.shape[1]
    for last in range(len(page_numbers)):
        if last + 1 == len(page_numbers) or page_numbers[last + 1] != page_numbers[last] + 1:
            address, offset = get_address(buffer[first], 0), page_numbers[first] * page_size
            remaining = (last + 1 - first) * page_size
            while remaining > 0:
                size = _pread(np.intc(descriptor), address, remaining, offset)
                if size <= 0:
                    return int(offset // page_size)
                address, offset, remaining = address + size, offset + size, remaining - size
            first = last + 1
    return _NO_FAILURE


@helper_kernel
def _copy_pages(table: tuple[Int64Array, Bytes], page_numbers: Int64Array, buffer: Bytes) -> int:
    """Copy pages from a PageTable. Returns a page that it lacks, or _NO_FAILURE."""
    for item in range(len(page_numbers)):
        low, high = 0, len(table[0])
        while low < high:
            middle = (low + high) >> 1
            low, high = (
                (middle + 1, high) if table[0][middle] < page_numbers[item] else (low, middle)
            )
        if low == len(table[0]):
            return int(page_numbers[item])
        copy_bytes(get_address(buffer[item], 0), get_address(table[1][low], 0), buffer.shape[1])
    return _NO_FAILURE


@compile_kernel("int64(int64[::1], uint8[:, ::1], int64, uint8[:, ::1])")
def _verify_pages(page_numbers: Int64Array, buffer: Bytes, tree_depth: int, roots: Bytes) -> int:
    """Return the first page whose path does not lead to its group's root, or _NO_FAILURE."""
    count, message_size = len(page_numbers), buffer.shape[1] - tree_depth * DIGEST_BYTES
    page_bytes = message_size
    pairs = np.empty((2, count, 2 * DIGEST_BYTES), np.uint8)
    sources, targets = allocate_address_table(count), allocate_address_table(count)
    for item in range(count):
        sources[item] = get_address(buffer[item], 0)
    for depth in range(tree_depth + 1):
        for item in range(count):
            side = page_numbers[item] >> depth & 1
            targets[item] = get_address(pairs[depth & 1, item], side * DIGEST_BYTES)
        hash_scattered_messages(sources, targets, count, message_size)
        message_size = 2 * DIGEST_BYTES
        for item in range(count if depth < tree_depth else 0):
            side = page_numbers[item] >> depth & 1
            sources[item] = get_address(pairs[depth & 1, item], 0)
            sibling = get_address(buffer[item], page_bytes + depth * DIGEST_BYTES)
            copy_bytes(sources[item] + (1 - side) * DIGEST_BYTES, sibling, DIGEST_BYTES)
    for item in range(count):
        group, difference = page_numbers[item] >> tree_depth, 0
        digest, root = pairs[tree_depth & 1, item, (group & 1) * DIGEST_BYTES :], roots[group]
        for byte in range(DIGEST_BYTES):
            difference |= digest[byte] ^ root[byte]
        if difference != 0:
            return int(page_numbers[item])
    return _NO_FAILURE


@inline_kernel
def _unpack_record(
    record: Bytes,
    widths: Int64Array,
    cardinalities: Int64Array,
    row: int,
    levels: Int8Array,
    categories: Int32Array,
    labels: Bytes,
    weights: Int32Array,
) -> bool:
    """Returns whether all values are in range: later kernels index tables by them unchecked."""
    offset, is_valid = levels.shape[1], True
    copy_bytes(get_address(levels[row], 0), get_address(record, 0), offset)
    for column in range(len(widths)):
        category = 0
        for byte in range(widths[column]):
            category |= int(np.int64(record[offset + byte])) << 8 * byte
        categories[row, column] = category
        is_valid &= category < cardinalities[column]
        offset += widths[column]
    labels[row] = record[offset]
    if offset + 1 < len(record):
        weights[row] = np.int64(record[offset + 1]) | np.int64(record[offset + 2]) << 8
    return bool(is_valid & (labels[row] <= 1) & (weights[row] <= MAX_SAMPLE_WEIGHT))


@helper_kernel
def _read_records(
    descriptor: int,
    table: tuple[Int64Array, Bytes],
    roots: Bytes,
    record_bytes: int,
    page_shift: int,
    tree_depth: int,
    widths: Int64Array,
    cardinalities: Int64Array,
    indices: Int64Array,
    levels: Int8Array,
    categories: Int32Array,
    labels: Bytes,
    weights: Int32Array,
) -> int:
    """Fill the four batch arrays. Returns the first bad page, or _NO_FAILURE."""
    page_size = (record_bytes << page_shift) + tree_depth * DIGEST_BYTES
    capacity = max(1, _BUFFER_BYTES // page_size // _MIN_BUFFER_PAGE_COUNT) * _MIN_BUFFER_PAGE_COUNT
    buffer, page_numbers = np.empty((capacity, page_size), np.uint8), np.empty(capacity, np.int64)
    start = 0
    while start < len(indices):
        stop, count = start, 0
        while stop < len(indices):
            page = indices[stop] >> page_shift
            if count == 0 or page != page_numbers[count - 1]:
                if count == capacity:
                    break
                page_numbers[count], count = page, count + 1
            stop += 1
        if descriptor == _NO_FILE:
            bad_page = _copy_pages(table, page_numbers[:count], buffer)
        else:
            bad_page = _load_pages(descriptor, page_numbers[:count], buffer)
        if bad_page == _NO_FAILURE:
            bad_page = _verify_pages(page_numbers[:count], buffer, tree_depth, roots)
        if bad_page != _NO_FAILURE:
            return bad_page
        item = 0
        for row in range(start, stop):
            item += indices[row] >> page_shift != page_numbers[item]
            offset = (indices[row] & ((1 << page_shift) - 1)) * record_bytes
            record = buffer[item, offset : offset + record_bytes]
            if not _unpack_record(
                record, widths, cardinalities, row, levels, categories, labels, weights
            ):
                return int(page_numbers[item])
        start = stop
    return _NO_FAILURE


@parallel_kernel
def _read_part(
    _thread_state_address: int,
    part: int,
    file: tuple[Any, ...],
    indices: Int64Array,
    batch: tuple[Int8Array, Int32Array, Bytes, Int32Array],
    bad_pages: Int64Array,
) -> None:
    rows = slice(part * RECORDS_PER_TASK, (part + 1) * RECORDS_PER_TASK)
    outputs = batch[0][rows], batch[1][rows], batch[2][rows], batch[3][rows]
    arguments: Any = (*file, indices[rows], *outputs)
    bad_pages[part] = _read_records(*arguments)


@compile_kernel(
    "int64(int64, Tuple((int64, Tuple((int64[::1], uint8[:, ::1])), uint8[:, ::1], int64, int64,"
    " int64, int64[::1], int64[::1])),"
    " int64[::1], Tuple((int8[:, ::1], int32[:, ::1], uint8[::1], int32[::1])))"
)
def _read_parts(
    thread_state_address: int, file: tuple[Any, ...], indices: Int64Array, batch: tuple[Any, ...]
) -> int:
    """file has the leading arguments of _read_records. Returns a bad page, or _NO_FAILURE."""
    bad_pages = np.empty(divide_up(len(indices), RECORDS_PER_TASK), np.int64)
    _read_part(thread_state_address, len(bad_pages), (file, indices, batch, bad_pages))
    for page in bad_pages:
        if page != _NO_FAILURE:
            return int(page)
    return _NO_FAILURE


class PageReader:
    """Verifies and unpacks the pages of the dataset in directory, wherever they come from.

    The dataset must have dataset_hash. Thread-safe.
    """

    def __init__(self, directory: Path, dataset_hash: str | None) -> None:
        manifest = read_manifest(directory, dataset_hash)
        layout = self.layout = plan_pages(manifest.preprocessing, manifest.record_count)
        index_bytes = layout.group_count * DIGEST_BYTES
        roots = read_verified_file(directory / INDEX_NAME, manifest.index_hash, index_bytes)
        check_file_size(directory / INDEX_NAME, len(roots), index_bytes)
        self._roots = np.frombuffer(roots, np.uint8).reshape(-1, DIGEST_BYTES).copy()
        self._index_hash = manifest.index_hash
        self._widths = np.array(layout.category_widths, np.int64)
        columns = manifest.preprocessing.categorical_columns
        self._cardinalities = np.array([column.cardinality for column in columns], np.int64)

    def allocate_pages(self, page_count: int) -> Bytes:
        return np.empty((page_count, self.layout.stored_page_bytes), np.uint8)

    def load_pages(self, descriptor: int, first_page: int, table: PageTable) -> bool:
        """Fill table from a file that starts with first_page. Returns whether it has all.

        The pages are not verified.
        """
        return _load_pages(descriptor, table.page_numbers - first_page, table.pages) == _NO_FAILURE

    def find_bad_page(self, table: PageTable) -> int | None:
        """Return the first page of table that does not match the dataset hash."""
        page_numbers = table.page_numbers
        assert table.pages.shape == (len(page_numbers), self.layout.stored_page_bytes)
        assert np.all((page_numbers >= 0) & (page_numbers < self.layout.page_count))
        bad_page = _verify_pages(page_numbers, table.pages, self.layout.tree_depth, self._roots)
        return None if bad_page == _NO_FAILURE else bad_page

    def read_batch(
        self,
        pages: int | PageTable,
        indices: Int64Array,
        thread_state_address: int,
        records_path: Path,
    ) -> Batch:
        """Return the records with these global indices.

        pages is a descriptor of records_path, or a table with the pages of all these records.
        """
        layout = self.layout
        indices = check_indices(indices, layout.record_count)
        batch = allocate_batch(len(indices), layout.numeric_count, len(self._widths))
        file = (
            *((pages, tuple(_NO_PAGES)) if isinstance(pages, int) else (_NO_FILE, tuple(pages))),
            self._roots,
            layout.record_bytes,
            layout.page_shift,
            layout.tree_depth,
            self._widths,
            self._cardinalities,
        )
        bad_page = _read_parts(thread_state_address, file, indices, tuple(batch))
        if bad_page != _NO_FAILURE:
            raise self.build_page_error(records_path, bad_page)
        return batch

    def build_page_error(self, records_path: Path, bad_page: int) -> Exception:
        if hashlib.sha256(self._roots.data).hexdigest() != self._index_hash:
            return CorruptionError("the hashes of the dataset's pages changed in memory")
        first = bad_page << self.layout.page_shift
        return InputError(
            f"dataset file {records_path} was altered or is unreadable: records {first} to "
            f"{first + (1 << self.layout.page_shift) - 1} do not match the dataset hash; "
            "copy the dataset again, or run `prepare` again"
        )


class DatasetSource:
    """Reads the dataset in the local directory, which must have dataset_hash. Thread-safe."""

    def __init__(self, directory: Path, dataset_hash: str | None) -> None:
        self._reader, self._path = PageReader(directory, dataset_hash), directory / RECORDS_NAME
        try:
            check_regular_file(self._path)
            self._descriptor = os.open(self._path, os.O_RDONLY)
        except OSError as error:
            raise InputError(f"cannot read dataset file: {error}") from error
        weakref.finalize(self, os.close, self._descriptor)
        byte_count = os.fstat(self._descriptor).st_size
        check_file_size(self._path, byte_count, self._reader.layout.file_bytes)
        # Read-ahead would only evict pages that are needed.
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_RANDOM)

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        reader = self._reader
        try:
            return reader.read_batch(self._descriptor, indices, thread_state_address, self._path)
        except InputError:  # the kernel does not tell a failed read from an altered page
            table = self._reread_pages(np.unique(indices >> reader.layout.page_shift))
        return reader.read_batch(table, indices, thread_state_address, self._path)

    def get_page_source(self) -> tuple[Path, PageReader]:
        """Return the dataset's directory, and the reader that verifies its pages."""
        return self._path.parent, self._reader

    def _reread_pages(self, page_numbers: Int64Array) -> PageTable:
        """Open the file again, since a descriptor may not outlast an outage of its mount."""
        table = PageTable(
            page_numbers.astype(np.int64), self._reader.allocate_pages(len(page_numbers))
        )
        try:
            with open_regular_file(self._path)[0] as file:
                for page_number, page in zip(page_numbers.tolist(), table.pages, strict=True):
                    file.seek(page_number * len(page))
                    content = file.read(len(page))
                    if len(content) < len(page):
                        raise self._reader.build_page_error(self._path, page_number)
                    page[:] = np.frombuffer(content, np.uint8)
                os.dup2(file.fileno(), self._descriptor, inheritable=False)
        except OSError as error:
            raise InputError(f"cannot read dataset file {self._path}: {error}") from error
        return table


def check_file_size(path: Path, byte_count: int, expected_byte_count: int) -> None:
    if byte_count != expected_byte_count:
        raise InputError(
            f"dataset {path.parent} was altered or is incomplete: {path.name} has {byte_count} "
            f"bytes, expected {expected_byte_count}"
        )
