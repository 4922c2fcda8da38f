"""The layout of records.bin: pages of records, each followed by its proof of membership.

Consecutive pages form a group, whose SHA-256 tree has its root in index.bin. A page is stored with
the siblings along its path to that root, so one read fetches all that verifying it needs.
"""

from typing import NamedTuple

import numpy as np

from exactring.datasets.manifest import Preprocessing, Target
from exactring.datasets.targets import count_target_bytes, pack_targets
from exactring.job.arrays import Batch, Bytes
from exactring.kernels.sha256 import DIGEST_BYTES, hash_messages

MAX_PAGE_BYTES = 1024  # unless one record is larger, or _MIN_PAGE_TO_PATH_RATIO needs more
MAX_GROUP_COUNT = 1 << 20  # bounds the roots that each worker keeps in memory to 32 MiB
FORMAT_3_MAX_GROUP_COUNT = 1 << 16  # also of formats 1 and 2
_MIN_PAGE_TO_PATH_RATIO = 4  # from format 4 on (journal/dataset-format-4.md)
WEIGHT_BYTES = 2


class PageLayout(NamedTuple):
    record_count: int
    numeric_count: int
    category_widths: tuple[int, ...]  # bytes
    has_weights: bool
    record_bytes: int
    page_shift: int  # a page has 2**page_shift records
    tree_depth: int  # a group has 2**tree_depth pages
    targets: tuple[Target, ...] = ()  # empty for one binary label

    @property
    def page_bytes(self) -> int:
        return self.record_bytes << self.page_shift

    @property
    def stored_page_bytes(self) -> int:
        return self.page_bytes + self.tree_depth * DIGEST_BYTES

    @property
    def group_record_count(self) -> int:
        return 1 << (self.page_shift + self.tree_depth)

    @property
    def group_count(self) -> int:
        return -(-self.record_count // self.group_record_count)

    @property
    def page_count(self) -> int:
        return self.group_count << self.tree_depth

    @property
    def file_bytes(self) -> int:
        return self.page_count * self.stored_page_bytes


def plan_pages(preprocessing: Preprocessing, record_count: int, format_version: int) -> PageLayout:
    numeric_count = len(preprocessing.numeric_columns)
    widths = tuple(
        ((column.cardinality - 1).bit_length() + 7) // 8
        for column in preprocessing.categorical_columns
    )
    has_weights, targets = preprocessing.weight is not None, preprocessing.targets or ()
    record_bytes = numeric_count + sum(widths) + count_target_bytes(targets)
    record_bytes += WEIGHT_BYTES * has_weights
    shift = max(1, MAX_PAGE_BYTES // record_bytes).bit_length() - 1
    max_group_count = MAX_GROUP_COUNT if format_version > 3 else FORMAT_3_MAX_GROUP_COUNT
    depth = (((record_count - 1) >> shift) // max_group_count).bit_length()
    if format_version > 3:
        while record_bytes << shift < _MIN_PAGE_TO_PATH_RATIO * depth * DIGEST_BYTES:
            shift, depth = shift + 1, depth - 1
    return PageLayout(
        record_count, numeric_count, widths, has_weights, record_bytes, shift, depth, targets
    )


def pack_records(layout: PageLayout, batch: Batch) -> Bytes:
    """Return one row of layout.record_bytes for each record of batch."""
    row_count = len(batch.labels)
    category_bytes = batch.categories.astype("<u4").view(np.uint8)
    kept_bytes = [
        4 * column + byte
        for column, width in enumerate(layout.category_widths)
        for byte in range(width)
    ]
    labels = pack_targets(layout.targets, batch.labels) if layout.targets else batch.labels[:, None]
    fields = [batch.levels.view(np.uint8), category_bytes[:, kept_bytes], labels]
    if layout.has_weights:
        fields.append(batch.weights.astype("<u2").view(np.uint8).reshape(row_count, WEIGHT_BYTES))
    return np.hstack(fields)


def seal_groups(layout: PageLayout, records: Bytes) -> tuple[Bytes, Bytes]:
    """Return the stored pages and the roots of records, which must fill whole groups."""
    pages = records.reshape(-1, layout.page_bytes)
    stored = np.empty((len(pages), layout.stored_page_bytes), np.uint8)
    stored[:, : layout.page_bytes] = pages
    nodes = _hash_rows(pages)
    for depth in range(layout.tree_depth):
        offset = layout.page_bytes + depth * DIGEST_BYTES
        stored[:, offset : offset + DIGEST_BYTES] = nodes[(np.arange(len(pages)) >> depth) ^ 1]
        nodes = _hash_rows(nodes.reshape(-1, 2 * DIGEST_BYTES))
    return stored, nodes


def _hash_rows(rows: Bytes) -> Bytes:
    digests = np.empty((len(rows), DIGEST_BYTES), np.uint8)
    hash_messages(rows.ravel(), rows.shape[1], digests)
    return digests
