"""Merging the totals of keys into the vocabulary of each categorical feature.

With --preprocessing, that is the stored one, less erased and plus new keys. A stored key that the
input does not mention stays, because the input may hold only new records.
"""

import dataclasses
import hashlib
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from exactring.datasets.manifest import (
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    check_file_hash,
    get_vocabulary_name,
)
from exactring.engines.engine import Engine
from exactring.engines.parallel import OrderedPool
from exactring.engines.shared_files import create_task_directory
from exactring.engines.task_files import (
    TaskFileWriter,
    read_sections,
    read_shared_entry,
    write_task_file,
)
from exactring.engines.task_runner import Completed, Task, TaskRunner
from exactring.ingest.distributions.calendar_ranges import are_period_keys
from exactring.ingest.distributions.histograms import ColumnHistograms, select_key_counts
from exactring.ingest.fit.columns import choose_vocabulary
from exactring.ingest.fit.value_samples import list_column_groups
from exactring.ingest.fit.vocabularies.key_counts import (
    CountedKeys,
    build_table,
    keep_most_frequent,
)
from exactring.ingest.fit.vocabularies.shuffle import import_counts
from exactring.ingest.fit.vocabularies.stored import (
    StoredVocabularies,
    list_leading_lines,
    refuse_respelling,
)
from exactring.ingest.fit.vocabularies.totals import KeyTotals
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies, list_first_rows
from exactring.ingest.keys.accounting import Account
from exactring.ingest.keys.erasure import find_erased_keys
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.options import PrepareOptions
from exactring.ingest.sources.lines import encode_lines, pack_texts, unpack_texts
from exactring.ingest.values.key_tables import KeyTable
from exactring.job.arrays import Bytes, Int64Array
from exactring.object_store.exclusive_upload import DirectoryUpload
from exactring.system.files import open_output, sync_directory, sync_file

_THREAD_COUNT = 4  # the other workers of the machine are idle during these tasks
_HASHED_BLOCK_KEY_COUNT = 1 << 17


@dataclasses.dataclass(frozen=True, kw_only=True)
class VocabularyPlan:
    spellings: dict[str, str]  # of the categorical features, in their order
    options: PrepareOptions
    totals: Sequence[Completed[KeyTotals]]
    included_count: int
    # Those of --preprocessing
    account: Account | None  # None in a rebuild, which keeps the vocabularies
    stored: StoredVocabularies | None
    histograms: ColumnHistograms | None


class FittedVocabulary(msgspec.Struct):
    column: CategoricalColumn
    warnings: list[str]
    # The rest describes an updated vocabulary.
    has_hashed_keys: bool = False  # its task file has the lines
    erased_key_counts: dict[str, int] = {}  # its entry of Account.erased_key_counts
    key_counts: dict[int, int] = {}  # the result of select_key_counts
    new_key_count: int = 0  # the rows of the most frequent new key, unless that is a period


def fit_vocabularies(
    runner: TaskRunner, plan: VocabularyPlan, identity: object
) -> list[Completed[FittedVocabulary]]:
    """Return each vocabulary with the task file that has its keys. identity names the scans."""
    groups = list_column_groups(len(plan.spellings), max(1, len(plan.totals)))
    tasks = [Task(group.start, (plan, group)) for group in groups]
    completed = runner.run_tasks(_fit_vocabulary_group, identity, tasks)
    return [Completed(item, path) for items, path in completed for item in items]


def build_lookup_table(paths: Sequence[Path]) -> Vocabularies:
    """It has the keys of each new vocabulary, which spare hashing the cells, or else its lines."""

    def read_keys(index: int) -> pa.Array:
        return unpack_texts(*read_shared_entry(paths[index], f"keys-{index}"))

    with OrderedPool(_THREAD_COUNT) as pool:
        return Vocabularies(list(pool.map_items(read_keys, range(len(paths)))))


def read_stored_categories(path: Path, index: int) -> Int64Array:
    """Return for each category of an updated vocabulary the stored one, or -1."""
    return read_shared_entry(path, f"categories-{index}")[0]


def store_vocabulary_files(
    engine: Engine, fitted: Sequence[Completed[FittedVocabulary]], target: Path | DirectoryUpload
) -> set[str]:
    """Store each vocabulary in the dataset, and return the names."""
    tasks = [(path, i, x.column, x.has_hashed_keys, target) for i, (x, path) in enumerate(fitted)]
    return {*engine.map_tasks(_store_file, tasks)}


def _store_file(
    path: Path,
    index: int,
    column: CategoricalColumn,
    is_hashed: bool,
    target: Path | DirectoryUpload,
) -> str:
    """Hashing the keys again is faster than passing their lines through a task's file."""
    name, keys = get_vocabulary_name(index), unpack_texts(*read_shared_entry(path, f"keys-{index}"))
    blocks = list[Bytes]()
    written = _encode_keys(column.name, keys, is_hashed, blocks.append)
    check_file_hash(path, written.vocabulary_hash, column.vocabulary_hash)
    if isinstance(target, DirectoryUpload):
        with create_task_directory() as directory:
            with open_output(directory / name, "xb") as file:
                file.writelines(block.data for block in blocks)
            target.upload_task_file(directory / name)
    else:
        # A temporary file in target would become part of the dataset if this task is late.
        with tempfile.TemporaryDirectory(".part", "exactring-", target.parent, True) as parent:
            with open_output(Path(parent, name), "xb") as file:
                file.writelines(block.data for block in blocks)
                sync_file(file)
            Path(parent, name).replace(target / name)
        sync_directory(target)
    return name


def _encode_keys(
    name: str, keys: pa.Array, are_hashed: bool, add_block: Callable[[Bytes], None] = lambda _: None
) -> CategoricalColumn:
    """Return the column of the vocabulary keys. add_block receives its file in parts."""

    def encode_block(start: int) -> Bytes:
        block = keys.slice(start, _HASHED_BLOCK_KEY_COUNT)
        return encode_lines(block if are_hashed else _hash_keys(name, block))

    digest, cardinality = hashlib.sha256(), RESERVED_CATEGORY_COUNT + len(keys)
    with OrderedPool(_THREAD_COUNT) as pool:
        for lines in pool.map_items(encode_block, range(0, len(keys), _HASHED_BLOCK_KEY_COUNT)):
            digest.update(lines.data)
            add_block(lines)
    return CategoricalColumn(name=name, cardinality=cardinality, vocabulary_hash=digest.hexdigest())


def _hash_keys(column_name: str, keys: pa.Array) -> pa.Array:
    return hash_keys(pa.scalar(column_name, pa.large_string()), keys)


def _fit_vocabulary_group(path: Path, plan: VocabularyPlan, group: range) -> list[FittedVocabulary]:
    with write_task_file(path) as writer:
        totals = [item.path for item in plan.totals]
        if plan.stored is None:
            return [_create_vocabulary(writer, totals, plan, index) for index in group]
        return [_update_vocabulary(writer, totals, plan, plan.stored, index) for index in group]


def _create_vocabulary(
    writer: TaskFileWriter, totals: list[Path], plan: VocabularyPlan, index: int
) -> FittedVocabulary:
    (name, spelling), warnings = list(plan.spellings.items())[index], list[str]()
    counted = CountedKeys(
        _read_frequent_keys(totals, index, plan.options.max_categories),
        sum(int(item.result.distinct_counts[index]) for item in plan.totals),
        sum(int(item.result.value_counts[index]) for item in plan.totals),
    )
    limits = plan.options.min_category_count, plan.options.max_categories
    keys, unknown_share = choose_vocabulary(name, spelling, counted, *limits, warnings.append)
    del counted
    writer.add_entries({f"keys-{index}": pack_texts(keys)})
    column = _encode_keys(name, keys, are_hashed=False)
    return FittedVocabulary(replace(column, unknown_share=unknown_share), warnings)


def _update_vocabulary(
    writer: TaskFileWriter,
    totals: list[Path],
    plan: VocabularyPlan,
    stored: StoredVocabularies,
    index: int,
) -> FittedVocabulary:
    column, lines, options = stored.columns[index], stored.read_lines(index), plan.options
    result = FittedVocabulary(column, [], has_hashed_keys=True)
    counts = _read_stored_counts(totals, index, len(lines))
    is_kept = np.zeros(len(lines), np.bool_)
    is_kept[list_first_rows(KeyTable().add_keys(lines, np.zeros(len(lines), np.int32)))] = True
    added = build_table([])
    if not options.keep_vocabularies:
        assert plan.account is not None
        account = plan.account._replace(
            warn=result.warnings.append, erased_key_counts=result.erased_key_counts
        )
        is_excluded = _read_stored_counts(totals, index + len(stored.columns), len(lines)) > 0
        is_kept &= ~find_erased_keys(account, column.name, lines, counts > 0, is_excluded)
        free_count = max(0, options.max_categories - int(is_kept.sum()))
        added = keep_most_frequent(
            _read_frequent_keys(totals, index, plan.options.max_categories), free_count
        )
        mentions = list_leading_lines(plan.histograms, index), (counts > 0) | ~is_kept
        refuse_respelling(column, *mentions, added, plan.included_count, options.allow_unknown)
    keys, added_counts = added["key"].combine_chunks(), added["count"].to_numpy()
    if len(keys) > 0 and not are_period_keys(keys[:1].to_pylist()):
        result.new_key_count = int(added_counts[0])
    result.key_counts = select_key_counts(np.append(counts[is_kept], added_counts))
    added_lines = _hash_keys(column.name, keys)
    lines = pa.concat_arrays([lines.filter(is_kept), added_lines])
    categories = np.flatnonzero(np.append([True] * RESERVED_CATEGORY_COUNT, is_kept))
    categories = np.append(categories, np.full(len(keys), -1))
    writer.add_entries({f"keys-{index}": pack_texts(lines), f"categories-{index}": [categories]})
    written = _encode_keys(column.name, lines, are_hashed=True)
    return replace(result, column=replace(written, unknown_share=column.unknown_share))


def _read_frequent_keys(totals: list[Path], index: int, limit: int) -> pa.Table:
    """Return counts that include the limit most frequent new keys."""
    parts, row_count = [], 0
    for arrays in read_sections(totals, f"frequent-{index}"):
        parts.append(import_counts(arrays))
        if (row_count := row_count + len(parts[-1])) > 2 * limit:
            parts, row_count = keep_most_frequent(build_table(parts), limit).to_batches(), limit
    return build_table(parts)


def _read_stored_counts(totals: list[Path], index: int, line_count: int) -> Int64Array:
    by_line = np.zeros(line_count, np.int64)
    for categories, counts in read_sections(totals, f"stored-{index}"):
        by_line[categories - RESERVED_CATEGORY_COUNT] = counts
    return by_line
