"""Which input file of `rebuild` stands for which source file of a lineage."""

import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from exactring.datasets.stored_lineage import LINEAGE_NAME, SourceRecord, redact_source
from exactring.engines.engine import Engine
from exactring.errors import InputError, MismatchError
from exactring.ingest.sources.arrow_reader import read_footer
from exactring.ingest.sources.file_hashes import SourceHasher, get_file_size
from exactring.ingest.sources.listing import (
    Source,
    restore_name,
)

# A lineage hides partition values, so several files may fit, and each choice costs a `prepare`.
MAX_PAIRING_COUNT = 32
_MAX_PERMUTED_COUNT = 4  # of files, whose orders are fewer than MAX_PAIRING_COUNT


class PairedSource(NamedTuple):
    record: SourceRecord
    source: Source | None  # None if the file was deleted
    is_identical: bool  # whether source has the recorded SHA-256 and deleted_count
    is_merged: bool = False  # whether source has only some rows of its file, or of the recorded one


class MergedFile(NamedTuple):
    """A file of a table that has neither the name nor the hash of a recorded one."""

    source: Source
    actual: SourceRecord
    row_count: int  # less than that of actual if source selects some rows


Pairing = list[PairedSource]  # in the order of the lineage
_Choice = dict[int, int]  # by the index of a record, that of a file


class SourceMatcher:
    def __init__(
        self,
        records: Sequence[SourceRecord],
        files: Sequence[tuple[Source, bool]],
        is_editable: bool,
        engine: Engine,
        original_names: Mapping[str, str],
    ) -> None:
        """files is of list_input_files. With is_editable, another hash may stand for a record.

        original_names is of find_original_names.
        """
        byte_counts = {record.byte_count for record in records}
        tables = {item.name for item, is_table in files if is_table}
        self._records = records
        self._files = [
            item for item, is_table in files if is_table or get_file_size(item) in byte_counts
        ]
        self._actual = [
            _rename_record(item, original_names)
            for item in engine.map_tasks(_describe_file, zip(self._files))
        ]
        expected_hashes = {record.sha256 for record in records}
        self._substitutes = [
            index
            for index, item in enumerate(self._actual)
            if is_editable
            and item.sha256 not in expected_hashes
            and self._files[index].name in tables
        ]
        # By the indices of the files that fit equally well, those of the records that they fit.
        self._groups: defaultdict[tuple[int, ...], list[int]] = defaultdict(list)
        self._group_records()
        self.is_exhaustive = True  # False once list_pairings has stopped at MAX_PAIRING_COUNT

    def list_pairings(self) -> Iterator[Pairing]:
        """Yield at least one pairing, the likeliest first."""
        limit = MAX_PAIRING_COUNT + 1
        choices = [itertools.islice(self._list_choices(*x), limit) for x in self._groups.items()]
        for count, parts in enumerate(itertools.product(*choices), start=1):
            if count == limit:
                self.is_exhaustive = False
                return
            chosen = {record: file for part in parts for record, file in part.items()}
            absent = [index for index in range(len(self._records)) if index not in chosen]
            unused = sorted({*self._substitutes} - {*chosen.values()})
            if absent and len(absent) == len(unused):  # edited and renamed: paired by order
                yield self._build_pairing(chosen | dict(zip(absent, unused, strict=True)))
            yield self._build_pairing(chosen)
            is_edited = bool(absent) or len(unused) < len(self._substitutes)
            if is_edited and (replacements := self._find_edited_files(chosen, unused)):
                yield self._build_pairing(chosen | replacements)

    def find_merged_files(self, allows_moves: bool) -> tuple[Pairing, list[MergedFile]]:
        """Pair the records by hash or name. Also return the files that may have the other records.

        There are none if no record with included rows is left, or if the files have too few rows.
        With allows_moves, a rewritten file does not keep its name if rows seem to have moved.
        """
        moved_names = self._find_moved_names() if allows_moves else set()
        names = {Path(item.name).name for item in self._actual} - moved_names
        hashes = {item.sha256 for item in self._actual}
        chosen = {
            index: file_index
            for group in self._groups.items()
            for index, file_index in next(self._list_choices(*group)).items()
            if self._records[index].sha256 in hashes
            or Path(self._records[index].name).name in names
        }
        recorded_names = {Path(item.name).name for item in self._records} - moved_names
        files = [
            MergedFile(self._files[index], item, item.row_count)
            for index in self._substitutes
            if (item := self._actual[index]).row_count
            and Path(item.name).name not in recorded_names
        ]
        pairing = self._build_pairing(chosen)
        absent_count = sum(x.record.included_count or 0 for x in pairing if x.source is None)
        return pairing, files if 0 < absent_count <= sum(x.row_count for x in files) else []

    def _find_moved_names(self) -> set[str]:
        """Return the rewritten files that lost or gained rows, or whose rest another may have."""
        records = {Path(item.name).name: item for item in self._records}
        files = [self._actual[index] for index in self._substitutes]
        other_counts = {item.row_count for item in files if Path(item.name).name not in records}
        return {
            name
            for item in files
            if (record := records.get(name := Path(item.name).name))
            and (missing_count := (record.row_count or 0) - (item.row_count or 0))
            and (item.row_count != record.included_count or missing_count in other_counts)
        }

    def _find_edited_files(self, chosen: _Choice, unused: list[int]) -> _Choice:
        """Return the files of unused that have the name of a record with an identical file.

        Records are deleted from all files or none, so an unedited copy may not fit the others.
        """
        by_key: defaultdict[object, list[int]] = defaultdict(list)
        for index in unused:
            by_key[_list_location_keys(self._actual[index])[0]].append(index)
        choice = {}
        for index, file_index in sorted(chosen.items()):
            record = self._records[index]
            candidates = by_key[_list_location_keys(record)[0]]
            if candidates and self._actual[file_index].sha256 == record.sha256:
                choice[index] = self._find_closest(record, candidates)[0]
                candidates.remove(choice[index])
        return choice

    def _group_records(self) -> None:
        by_hash: defaultdict[str | None, list[int]] = defaultdict(list)
        by_key: defaultdict[object, list[int]] = defaultdict(list)
        for index, item in enumerate(self._actual):
            by_hash[item.sha256].append(index)
        for index in self._substitutes:
            for key in _list_edit_keys(self._actual[index], self._actual[index].row_count):
                by_key[key].append(index)
        matches = []
        for index, record in enumerate(self._records):
            keys, copies = _list_location_keys(record), by_hash[record.sha256]
            if own := [i for i in copies if _list_location_keys(self._actual[i])[1] == keys[1]]:
                copies = own
            elif by_key[keys[0]]:  # its own file was edited; another partition has the old bytes
                copies = []
            if copies:
                self._groups[self._find_closest(record, copies)].append(index)
            else:
                matches.append((index, _list_edit_keys(record, record.included_count)))
        # A file that fits a record by a more specific key is not offered to the other records.
        claimed: set[int] = set()
        for level in range(4):
            found = {
                index: [i for i in by_key[keys[level]] if i not in claimed]
                for index, keys in matches
                if keys[level]
            }
            for index, candidates in found.items():
                record = self._records[index]
                if candidates := [
                    i for i in candidates if may_share_partition(record, self._actual[i])
                ]:
                    self._groups[closest := self._find_closest(record, candidates)].append(index)
                    claimed.update(closest)
            grouped = set(itertools.chain(*self._groups.values()))
            matches = [match for match in matches if match[0] not in grouped]

    def _find_closest(self, record: SourceRecord, candidates: list[int]) -> tuple[int, ...]:
        """Return the candidates whose paths end with the most parts of the recorded one."""
        name = redact_source(record).name
        lengths = [_count_common_parts(name, self._actual[index].name) for index in candidates]
        longest = max(lengths)
        return tuple(i for i, length in zip(candidates, lengths, strict=True) if length == longest)

    def _list_choices(self, files: tuple[int, ...], records: list[int]) -> Iterator[_Choice]:
        """The files keep the order of the inputs, or else that of their paths."""
        orders = [files, tuple(sorted(files, key=lambda index: self._files[index].name))]
        is_rewritten = files[0] in self._substitutes and self._files[files[0]].snapshot_file
        if is_rewritten and len(files) == len(records) <= _MAX_PERMUTED_COUNT:
            orders += itertools.permutations(files)  # their names are random
        for order in dict.fromkeys(orders):
            if len(order) >= len(records):
                for chosen in itertools.combinations(order, len(records)):
                    yield dict(zip(records, chosen, strict=True))
            elif self._actual[order[0]].sha256 == self._records[records[0]].sha256:  # named twice
                yield dict(itertools.zip_longest(records, order, fillvalue=order[-1]))
            else:  # the other files were deleted
                for chosen in itertools.combinations(records, len(order)):
                    yield dict(zip(chosen, order, strict=True))

    def _build_pairing(self, choice: _Choice) -> Pairing:
        return [self._pair_source(item, choice.get(i)) for i, item in enumerate(self._records)]

    def _pair_source(self, record: SourceRecord, file_index: int | None) -> PairedSource:
        if file_index is None:
            return PairedSource(record, None, False)
        source, actual = self._files[file_index], self._actual[file_index]
        if (actual.sha256, actual.deleted_count) != (record.sha256, record.deleted_count):
            return PairedSource(record, source, False)
        if actual.byte_count != record.byte_count:
            raise MismatchError(
                f"{source.name} has {actual.byte_count} bytes, but {LINEAGE_NAME} has "
                f"{record.byte_count} for its hash"
            )
        source = dataclasses.replace(source, sha256=actual.sha256)
        return PairedSource(record, restore_name(source, record.name), True)


def guess_pairing(
    records: Sequence[SourceRecord], files: Sequence[tuple[Source, bool]]
) -> Pairing | None:
    """Pair each record with the only file of its size, and if need be its name, or return None.

    No file is read. The scan hashes each one anyway, and RebuildVerifier refuses a wrong guess.
    """
    by_key: defaultdict[object, list[Source]] = defaultdict(list)
    for source in (item for item, is_table in files if is_table):
        by_key[size := get_file_size(source)].append(source)
        by_key[size, _list_location_keys(SourceRecord(name=source.name))[0]].append(source)
    chosen: dict[str, PairedSource] = {}
    for record in records:
        size = record.byte_count or 0
        found = by_key[size, _list_location_keys(record)[0]] or by_key[size]
        if len(found) != 1 or found[0].name in chosen:
            return None
        chosen[found[0].name] = PairedSource(record, restore_name(found[0], record.name), True)
    return list(chosen.values())


def _describe_file(source: Source) -> SourceRecord:
    """The result has a row_count only for a file of a table."""
    with SourceHasher([source], 1) as hasher:
        record = redact_source(hasher.list_records()[0])
    if source.snapshot_file:
        with suppress(InputError):  # the scan reports it, unless the file is not needed
            row_count = sum(count for count, _ in read_footer(source)[1]) - record.deleted_count
            return msgspec.structs.replace(record, row_count=row_count)
    return record


def _rename_record(record: SourceRecord, names: Mapping[str, str]) -> SourceRecord:
    directory, separator, name = record.name.rpartition("/")
    return msgspec.structs.replace(record, name=directory + separator + names.get(name, name))


def _count_common_parts(left: str, right: str) -> int:
    pairs = zip(reversed(left.split("/")), reversed(right.split("/")), strict=False)
    return len(list(itertools.takewhile(lambda pair: pair[0] == pair[1], pairs)))


def _list_location_keys(record: SourceRecord) -> tuple[object, ...]:
    """Return what an edited copy of the file may have kept, the most specific first."""
    partitions, name = _list_partitions(record), Path(record.name).name
    return (partitions, name), partitions, name


def _list_edit_keys(record: SourceRecord, row_count: int | None) -> tuple[object, ...]:
    """Like _list_location_keys, and for a table's rewritten file also its count of rows."""
    location, partitions, name = _list_location_keys(record)
    return location, row_count and (partitions, row_count), partitions, name


def _list_partitions(record: SourceRecord) -> tuple[str, ...]:
    return tuple(part for part in redact_source(record).name.split("/")[:-1] if "=" in part)


def may_share_partition(expected: SourceRecord, actual: SourceRecord) -> bool:
    """The files may have been moved to or from a directory such as team=risk."""
    pairs = zip(_list_partitions(expected)[::-1], _list_partitions(actual)[::-1], strict=False)
    return all(a == b for a, b in pairs if a.partition("=")[0] == b.partition("=")[0])
