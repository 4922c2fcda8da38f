"""One attempt to rebuild a dataset of format 4, and its checks. They raise MismatchError."""

import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from exactring.datasets.manifest import KeyType, Manifest, hash_manifest
from exactring.datasets.stored_exclusions import list_dataset_items
from exactring.datasets.stored_lineage import LINEAGE_NAME, DatasetLineage, SourceRecord
from exactring.errors import MismatchError
from exactring.ingest.cells.hash_trees import RANGE_ENTRY
from exactring.ingest.cells.split_hashes import InputHashes
from exactring.ingest.keys.added_tables import resolve_added_columns
from exactring.ingest.keys.job_keys import match_job_items
from exactring.ingest.keys.plan import CarriedExclusions
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.rebuild.blank_rows import UnselectedRecord, list_classes
from exactring.ingest.rebuild.cell_comparison import (
    Difference,
    clip_differences,
    describe_differences,
    find_differences,
)
from exactring.ingest.rebuild.claims import (
    Claims,
    FalseLineageError,
    build_retained_error,
    build_unerased_error,
    count_rows,
    describe_substitute,
    describe_unchecked_column,
    describe_unrecorded_exclusion,
    describe_unselected_records,
    keep_blank_rows,
    list_dialects,
)
from exactring.ingest.rebuild.exclusion_options import (
    copy_exclusion_options,
    decode_exclusion_options,
)
from exactring.ingest.rebuild.pairing import Pairing
from exactring.ingest.rebuild.record_indices import RecordLocator, SourceLayout
from exactring.ingest.rebuild.sidecars import compare_sidecars, compare_training_files
from exactring.ingest.rebuild.snapshot_files import (
    UnreadFiles,
    add_unread_counts,
    count_unread_files,
)
from exactring.ingest.sources.snapshots.values import decode_constants, decode_schema
from exactring.ingest.sources.source import Source


class RebuildVerifier:
    def __init__(
        self,
        claims: Claims,
        pairing: Pairing,
        locator: RecordLocator,
        unread: UnreadFiles,
    ) -> None:
        self._unread_counts = unread.counts
        self._omissions = [*unread.omissions]
        self.claims, self.locator, self._pairing = claims, locator, pairing
        self.is_finished = False  # if so, a later InputError concerns the output and not the rows
        self._differences: list[Difference] = []
        self._has_rewritten_files = False  # of a table; a deletion vector keeps the order
        self._sidecar_warnings: list[str] = []
        self._package_omissions: list[str] = []
        self._unproved_records: dict[int, int] = {}  # by the index in pairing
        self._retained_records: Mapping[str, int] = {}
        self.unhashed_columns: set[str] = set()  # of merged files that had no excluded record

    def get_carried_exclusions(self) -> CarriedExclusions:
        """Return those of the run's datasets. They select no rows here, and are only checked."""
        exclusions, directory = self.get_dataset_exclusions()[:2]
        return CarriedExclusions(resolve_added_columns(exclusions, directory), directory)

    def get_dataset_exclusions(self) -> CarriedExclusions:
        stored = self.claims.exclusions
        exclusions = replace(stored, items=list_dataset_items(stored), job_items=UNSET)
        return CarriedExclusions(exclusions, self.claims.directory)

    def get_key_types(self) -> dict[str, KeyType]:
        return {column.name: column.type or "text" for column in self.claims.manifest.key_columns}

    def complete_lineage(self, lineage: DatasetLineage) -> DatasetLineage:
        """Add to the rebuilt dataset's lineage what only the original `prepare` could count."""
        original, sources = self.claims.lineage, [item.source for item in self._pairing]
        if any(item.is_merged for item in self._pairing):  # a lineage names only whole files
            return replace(original, exactring_version=lineage.exactring_version)
        counts = (
            replace(item, record_counts=(*itertools.compress(item.record_counts, sources),))
            for item in original.exclusion_counts
        )
        has_gaps = not all(sources)  # the records of a deleted file then border on another one
        are_substitutes = (
            has_gaps
            or item.record.is_substitute
            or not item.is_identical
            or index in self._unproved_records
            for index, item in enumerate(self._pairing)
            if item.source
        )
        return replace(
            lineage,
            sources=[
                replace(item, is_substitute=is_substitute)
                for item, is_substitute in zip(lineage.sources, are_substitutes, strict=True)
            ],
            options=lineage.options | copy_exclusion_options(original),
            snapshots=add_unread_counts(lineage.snapshots, self._unread_counts),
            keeps_blank_rows=self.locator.keeps_blank_rows,
            exclusion_counts=tuple(counts),
            erased_key_counts=original.erased_key_counts,
        )

    def check_row_counts(self, source_indices: Sequence[int], row_counts: Sequence[int]) -> None:
        """The arguments are by split. Without its expected rows, a record would have no cells."""
        sources, layouts = [x.source for x in self._pairing if x.source], self.locator.layouts
        totals = np.bincount(source_indices, row_counts, len(layouts)).astype(np.int64).tolist()
        for source, layout, total in zip(sources, layouts, totals, strict=True):
            if total != layout.row_count:
                raise MismatchError(f"{source.name} has {total} rows, expected {layout.row_count}")

    def check_input(self, hashes: InputHashes, retained_records: Mapping[str, int]) -> InputHashes:
        """Compare the result of the scan. Returns it with the records that each file stands for.

        retained_records has, by column, an included record that an exclusion of `prepare` selects.
        """
        self._retained_records = retained_records
        present = [(item, item.source) for item in self._pairing if item.source]
        layouts, sources = self.locator.layouts, []
        for (item, source), layout, actual in zip(present, layouts, hashes.sources, strict=True):
            identities = {(x.sha256, x.deleted_count) for x in (actual, item.record)}
            if item.is_identical and len(identities) > 1:  # guess_pairing was wrong
                raise MismatchError(f"{source.name} does not have SHA-256 {item.record.sha256}")
            if actual.included_count != item.record.included_count:
                raise MismatchError(
                    f"{source.name} has {actual.row_count} rows with {actual.included_count} "
                    f"included records, expected {layout.row_count} with "
                    f"{item.record.included_count}"
                )
            self._has_rewritten_files |= (
                bool(source.snapshot_file) and actual.sha256 != item.record.sha256
            )
            sources.append(replace(actual, records=item.record.records))
        expected = self.claims.lineage.cell_hashes
        assert expected is not None
        actual_hashes = hashes.summarize_cells(expected.range_stops)
        self._differences = find_differences(expected, actual_hashes)
        for (record, _, is_identical, is_merged), source in present:
            differences = self._list_differences(record)
            if is_identical:  # its hash does not cover its directory
                names = {*map(normalize_name, source.partition_values)} & expected.columns.keys()
                differences = [x for x in differences if x.column in names and x.is_edit]
                if differences and all(item.is_identical for item in self._pairing):
                    raise MismatchError(f"{describe_differences(differences)} differ")
                continue
            is_erasable = record.included_count != len(_get_records(record))
            if edits := [item for item in differences if item.is_edit or not is_erasable]:
                raise MismatchError(self._describe_edits(edits))
            if not (is_erasable or is_merged):
                raise build_unerased_error(source, record.sha256)
            if not (is_erasable or expected.has_ignored_columns):
                self.unhashed_columns |= _list_stored_columns(source) - expected.columns.keys()
        return hashes._replace(sources=sources)

    def check_dataset(self, directory: Path, part_directory: Path, manifest: Manifest) -> None:
        """directory has manifest, and part_directory the tasks' parts of its key files."""
        claims = self.claims
        if (dataset_hash := hash_manifest(manifest)) != claims.lineage.dataset_hash:
            cause = f"; {describe_differences(self._differences)} differ" * bool(self._differences)
            raise MismatchError(
                f"the rows have dataset hash {dataset_hash}, but the bundle has "
                f"{claims.lineage.dataset_hash}{cause}"
            )
        self.is_finished = True
        for column, index in sorted(self._retained_records.items(), key=lambda item: item[1]):
            raise build_retained_error(
                column, index, claims.skipped.build_mask(index, index + 1)[0]
            )
        self._sidecar_warnings = compare_sidecars(claims, self._pairing, directory)
        self._package_omissions = compare_training_files(claims)
        job_items = claims.exclusions.job_items or ()
        for column in sorted({item.column for item in job_items}):
            for start, is_match in match_job_items(directory, column, job_items, part_directory):
                is_match &= ~claims.skipped.build_mask(start, start + len(is_match))
                if is_match.any():
                    raise build_retained_error(column, start + int(is_match.argmax()), False)

    def check_excluded_records(self, unselected: Sequence[Mapping[int, UnselectedRecord]]) -> None:
        """Add an omission for each file with an excluded record that no recorded exclusion selects.

        unselected has the result of each scan. An erased record has no cells to compare, so only
        the lineage's counts can account for it.
        """
        claims, record_count = self.claims, self.claims.manifest.record_count
        indices = [index for index, item in enumerate(self._pairing) if item.source]
        items = sorted((item for part in unselected for item in part.items()), reverse=True)
        found = {indices[source_index]: record for source_index, record in items}
        layouts, stop_index = dict(zip(indices, self.locator.layouts, strict=True)), 0
        for index, (record, _, is_identical, _) in enumerate(self._pairing):
            records, row = _get_records(record), found.get(index)
            original = claims.lineage.sources[source_index := self._find_source_index(index)]
            excluded_count = len(_get_records(original)) - (original.included_count or 0)
            recorded_count = self._count_recorded_exclusions(source_index)
            first_index = row.record_index if row and is_identical else None
            # A file with its hash has a row for each record, and each record has a file.
            if is_identical and not layouts[index].has_excluded_rows:
                first_index = records.start
            is_last = index + 1 == len(self._pairing)
            if stop_index < records.start or (is_last and records.stop < record_count):
                first_index = stop_index if stop_index < records.start else records.stop
            stop_index = records.stop
            is_counted = is_identical or excluded_count <= recorded_count
            is_rebuilt = record.is_substitute or claims.may_be_rebuilt
            if not (is_counted or is_rebuilt):
                self._omissions.append(
                    f"the dataset excludes {excluded_count} records of {record.name!r}, but the "
                    f"exclusions in {LINEAGE_NAME} account for {recorded_count}"
                )
            elif row and not row.is_blank:
                self._omissions.append(
                    describe_unrecorded_exclusion(record.name, row.record_index, not is_identical)
                )
            elif first_index is not None and not is_rebuilt:
                self._omissions.append(
                    describe_unrecorded_exclusion(record.name, first_index, may_be_erased=False)
                )
            elif first_index is not None:
                self._unproved_records[index] = first_index
            elif not is_counted:
                self._unproved_records[index] = records.start

    def _find_source_index(self, index: int) -> int:
        """Return the lineage's index for that of the pairing, in which a split file has several."""
        sources, record = self.claims.lineage.sources, self._pairing[index].record
        if len(sources) == len(self._pairing):
            return index
        start = _get_records(record).start
        indices = (i for i, x in enumerate(sources) if x == record or start in _get_records(x))
        return next(indices)

    def _count_recorded_exclusions(self, source_index: int) -> int:
        records = _get_records(self.claims.lineage.sources[source_index])
        names = self.claims.exclusions.list_columns()
        counts = (x for x in self.claims.lineage.exclusion_counts if x.column in names)
        rows = np.clip(self.locator.recorded_rows, records.start, records.stop)
        return int((rows[:, 1] - rows[:, 0]).sum()) + sum(
            sum(item.record_counts[source_index : source_index + 1]) for item in counts
        )

    def may_be_reordered(self) -> bool | None:
        """Return whether the writer of a table may have caused each difference of cells.

        Another order of rows changes nearly all columns, and an update few. None: no cell differs.
        """
        if not (self._differences and (hashes := self.claims.lineage.cell_hashes)):
            return None
        # Files that have rows only for the included records have none that an exclusion selects.
        items = zip((x for x in self._pairing if x.source), self.locator.layouts, strict=True)
        if self._retained_records and all(
            item.is_identical or layout.row_count == item.record.included_count
            for item, layout in items
        ):
            return False
        counts = Counter(item.start for item in self._differences)
        filled_counts = sum(
            np.frombuffer(entries, RANGE_ENTRY)["filled_count"] > 0
            for entries in hashes.columns.values()
        )
        starts = dict(zip([0, *hashes.range_stops[:-1]], np.ravel(filled_counts), strict=True))
        return self._has_rewritten_files and all(2 * n > starts[x] for x, n in counts.items())

    def list_omissions(self) -> list[str]:
        """Describe the input of the dataset or package that its lineage does not record."""
        return [*self._omissions, *self._package_omissions]

    def list_warnings(self) -> list[str]:
        """Return what a success does not prove."""
        warnings, hashes = [], self.claims.lineage.cell_hashes
        proved = "included records" if hashes and hashes.has_ignored_columns else "used columns"
        for item in (item for item in self._pairing if not item.is_identical):
            finding = f"has other bytes, and the same {proved}"
            if differences := self._list_differences(item.record):
                finding = (
                    f"gives the same encoded records, but {describe_differences(differences)} were "
                    "edited, or converted by the tool that saved it"
                )
            warnings.append(describe_substitute(item, finding))
        warnings += (
            describe_unselected_records(self._pairing[index].record.name, record)
            for index, record in self._unproved_records.items()
        )
        warnings += (
            f"{count} files of this snapshot of {location} were not read, so it is not the "
            "dataset's whole source"
            for location, count in self._unread_counts.items()
        )
        filters = decode_exclusion_options(self.claims.lineage).excluded_filters
        names = {normalize_name(item.column) for item in filters}
        names -= self.claims.exclusions.list_columns()
        return [*warnings, *self._sidecar_warnings, *map(describe_unchecked_column, sorted(names))]

    def _list_differences(self, record: SourceRecord) -> list[Difference]:
        records = _get_records(record) if record.included_count else range(0)
        return clip_differences(self._differences, records.start, records.stop)

    def _describe_edits(self, edits: Sequence[Difference]) -> str:
        """A range may span several files without their hash, and then names each of them."""
        found = [x for x in self._differences if any(_has_difference(x, edit) for edit in edits)]
        names, differences = list[str](), list[Difference]()
        for record, source, is_identical, _ in self._pairing:
            records = _get_records(record)
            if source and not is_identical and record.included_count:
                clipped = clip_differences(found, records.start, records.stop)
                names, differences = names + [source.name] * bool(clipped), differences + clipped
        others = f" or one of {len(names) - 3} more files" * (len(names) > 3)
        return (
            f"{' or '.join(names[:3])}{others} has included records with other cells than its "
            f"original had: {describe_differences(differences)} differ; erase only the excluded "
            "records, with a tool that keeps all other values and columns"
        )


def list_attempts(
    claims: Claims,
    pairing: Pairing,
    files: Sequence[Source],
    worker_count: int | None,
    scheduler: str | None,
) -> Iterator[tuple[Dialect, RebuildVerifier]]:
    """Yield each way to read the files of pairing. files has all inputs."""
    _check_lineage(claims)
    unread = count_unread_files(claims, pairing, files)
    locator = _locate_records(claims, pairing, worker_count, scheduler)
    for dialect in list_dialects(claims, pairing):
        verifier = RebuildVerifier(claims, pairing, locator, unread)
        yield keep_blank_rows(dialect) if locator.keeps_blank_rows else dialect, verifier


def _has_difference(outer: Difference, inner: Difference) -> bool:
    return outer.column == inner.column and outer.start <= inner.start < outer.stop


def _list_stored_columns(source: Source) -> set[str]:
    """Return the normalized columns of a table's file, without those of its partition."""
    assert source.snapshot_file is not None
    constants = decode_constants(source.snapshot_file.constants).column_names
    names = {*decode_schema(source.snapshot_file.snapshot).names} - {*constants}
    return set(map(normalize_name, names))


def _get_records(record: SourceRecord) -> range:
    return range(*record.records or (0, 0))


def _check_lineage(claims: Claims) -> None:
    """Raises FalseLineageError unless the lineage's ranges and counts fit the manifest."""
    sources, hashes = claims.lineage.sources, claims.lineage.cell_hashes
    record_count, stops = claims.manifest.record_count, hashes.range_stops if hashes else []
    bounds = [*(bound for item in sources for bound in item.records or (1, 0)), record_count]
    included_count = sum(item.included_count or 0 for item in sources)
    if bounds != sorted(bounds) or included_count != claims.excluded.included_count:
        raise FalseLineageError(
            f"the records of the sources in {LINEAGE_NAME} are not the dataset's"
        )
    if {*map(normalize_name, claims.options.keys)} != {x.name for x in claims.manifest.key_columns}:
        raise FalseLineageError(f"the keys in {LINEAGE_NAME} are not the dataset's")
    sizes = set(map(len, hashes.columns.values())) if hashes else set()
    is_ascending = all(start < stop for start, stop in itertools.pairwise([0, *stops]))
    if (
        not is_ascending
        or stops[-1:] != [record_count]
        or sizes != {len(stops) * RANGE_ENTRY.itemsize}
    ):
        raise FalseLineageError(f"the cell_hashes in {LINEAGE_NAME} do not fit {record_count=}")


def _locate_records(
    claims: Claims, pairing: Pairing, worker_count: int | None, scheduler: str | None
) -> RecordLocator:
    """A file's count of rows shows whether its excluded records were deleted, or only blanked."""
    for record, source, *_ in pairing:
        if source is None and record.included_count:
            raise MismatchError(f"{record.name!r} had {record.included_count} included records")
    present = [(item, item.source) for item in pairing if item.source]
    edited, messages = [source for item, source in present if not item.is_identical], []
    for keeps_blank_rows in sorted({claims.lineage.keeps_blank_rows, True}):
        counts = iter(count_rows(claims, edited, keeps_blank_rows, worker_count, scheduler))
        layouts, rank = [], 0
        for (record, _, is_identical, _), source in present:
            row_count = (record.row_count or 0) if is_identical else next(counts)
            records, included_count = _get_records(record), record.included_count or 0
            if row_count not in (len(records), included_count):
                messages.append(
                    f"{source.name} has {row_count} rows, but its original had {len(records)} "
                    f"records, of which `prepare` excluded {len(records) - included_count}; a file "
                    "must keep each included record, and either all or none of the excluded rows"
                )
                break
            is_complete = row_count == len(records)
            layouts.append(SourceLayout(records.start, 0, rank, row_count, is_complete))
            rank += included_count
        else:
            stop_index = claims.manifest.record_count
            for index, layout in reversed(list(enumerate(layouts))):
                layouts[index] = layout._replace(stop_index=stop_index)
                stop_index = layout.first_index if layout.row_count else stop_index
            recorded_rows = decode_exclusion_options(claims.lineage).merge_rows()
            classes = list_classes(claims.manifest.preprocessing)
            return RecordLocator(claims.excluded, layouts, keeps_blank_rows, recorded_rows, classes)
    raise MismatchError(messages[0])
