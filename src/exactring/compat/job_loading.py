"""From a job file to a job, with everything that the file only refers to resolved."""

import logging
from collections.abc import Callable, Sequence
from datetime import date
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from exactring.datasets.bitmaps import open_bitmaps
from exactring.datasets.manifest import MANIFEST_NAME, Manifest, read_data_summary, read_manifest
from exactring.datasets.stored_exclusions import (
    VARIANT_KINDS,
    StoredExclusion,
    StoredExclusions,
    add_job_items,
    read_dataset_exclusions,
)
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.training_counts import count_training_records
from exactring.job.job_file import (
    ExclusionSection,
    JobFile,
    parse_job_file,
    resolve_job,
    summarize_synthetic,
)
from exactring.job.record_sets import check_listed_size, pack_ranges
from exactring.job.spec import MAX_LISTED_RANGE_COUNT, Exclusion, Job, JobPaths, WarmStart
from exactring.numerics.sampling.excluded_records import collect_excluded_records
from exactring.object_store import is_present

if TYPE_CHECKING:
    from exactring.ingest.keys.job_keys import JobDataset, JobSelection
    from exactring.ingest.keys.selected_records import SelectedRecords

_KeepDistinct = Callable[[StoredExclusion], None]

_logger = logging.getLogger(__name__)


def load_job(
    job_path: Path,
    read_warm_start: Callable[[Path], WarmStart] | None = None,
    keep_distinct: _KeepDistinct = lambda _: None,
    moved_dataset: Path | None = None,
) -> tuple[Job, JobPaths]:
    """Read the job file. read_warm_start describes the bundle in a directory.

    keep_distinct receives the included keys that resemble excluded ones, and what each exclusion
    selected. moved_dataset is read if data.path no longer has a dataset.
    """
    (job_file, paths), numeric_indices, manifest = parse_job_file(job_path), None, None
    if moved_dataset and paths.dataset and not is_present(paths.dataset / MANIFEST_NAME):
        paths = replace(paths, dataset=moved_dataset.resolve())
    if paths.dataset is not None:
        data = read_data_summary(paths.dataset)
        manifest = read_manifest(paths.dataset)
        format_version = manifest.format_version
        numeric_indices = manifest.preprocessing.index_numeric_columns()
    else:
        assert job_file.data.synthetic is not None
        data, format_version = summarize_synthetic(job_file.data.synthetic), 1
    warm_start_hash, default_version = None, 3 if data.targets else min(format_version, 2)
    if paths.warm_start is not None:
        if read_warm_start is None:
            raise ValueError(f"{job_path} sets model.warm_start: pass read_warm_start")
        warm_start = read_warm_start(paths.warm_start)
        warm_start_hash = warm_start.weights_hash
        default_version = default_version if data.targets else warm_start.numerics_version
    if job_file.numerics_version is None:
        job_file = replace(job_file, numerics_version=default_version)
    resolver = _ExclusionResolver(paths.dataset, manifest, keep_distinct)
    exclusions = resolver.resolve_sections(job_file.data.exclusions)
    paths = replace(paths, bitmaps=resolver.bitmaps, wrong_selections=resolver.wrong_selections)
    job_file = _normalize_column_names(job_file)
    job = resolve_job(job_file, data, exclusions, warm_start_hash, numeric_indices)
    check_listed_size(
        [(x.records.packed_ranges or b"", x.reason) for x in job.exclusions if x.records]
    )
    _check_records_remain(job, paths)
    if counts := count_training_records(job, paths, format_version):
        job = resolve_job(job_file, data, exclusions, warm_start_hash, numeric_indices, counts)
    return job, paths


def collect_value_exclusions(
    job_path: Path,
    dataset: Path | None,
    distinct: Sequence[StoredExclusion],
    is_initial: bool = False,
) -> StoredExclusions:
    """Return the exclusions by value of a valid job file and of its dataset.

    distinct has what load_job passed to keep_distinct. With is_initial, the job's exclusions
    count only if they apply from step 1, except on a dataset of an earlier release, and
    lifted_items also has the forms of earlier releases that those exclusions replace.
    """
    if dataset is None:
        return StoredExclusions()
    exclusions = read_dataset_exclusions(dataset)
    sections = parse_job_file(job_path)[0].data.exclusions
    if sections := tuple(section for section in sections if section.column is not None):
        manifest = read_manifest(dataset)
        if is_initial and manifest.format_version > 2:
            sections = tuple(section for section in sections if section.from_step <= 1)
        filters = [_build_filter(section, manifest) for section in sections]
        # Imported here, so that only jobs with such an exclusion load PyArrow.
        if manifest.format_version > 3:
            from exactring.ingest.keys.job_keys import JobDataset, list_job_items

            job_dataset = JobDataset(dataset, manifest)
            items = [item for x in filters for item in list_job_items(job_dataset, x, is_initial)]
            return add_job_items(exclusions, [*items, *distinct])
        from exactring.compat.readers.exclusions.key_columns import build_job_matcher
        from exactring.compat.readers.exclusions.legacy_items import list_released_items

        matchers = (build_job_matcher(manifest, item) for item in filters)
        added = [item for matcher in matchers for item in matcher.list_items()]
        if is_initial and any(key.kind for key in manifest.key_columns):
            replaced = list(exclusions.lifted_items or ())
            for column_filter in filters:
                replaced += list_released_items(column_filter, manifest.preprocessing.rules)
            exclusions = replace(exclusions, lifted_items=tuple(replaced))
        return add_job_items(exclusions, [*added, *distinct])
    return exclusions


class _ExclusionResolver:
    """Resolves the exclusions of one job file to records."""

    def __init__(
        self, directory: Path | None, manifest: Manifest | None, keep_distinct: _KeepDistinct
    ) -> None:
        self._directory, self._manifest, self._keep_distinct = directory, manifest, keep_distinct
        self._dataset: JobDataset | None = None
        self._selections: list[JobSelection] = []
        self.bitmaps: dict[str, bytes] = {}  # of the exclusions that need one, by hash
        self.wrong_selections: dict[int, str] = {}  # as in JobPaths

    def resolve_sections(self, sections: Sequence[ExclusionSection]) -> list[Exclusion]:
        exclusions = [item for section in sections for item in self._resolve_section(section)]
        if self._selections:
            from exactring.ingest.keys.job_keys import count_job_records

            for item in count_job_records(self._selections):
                self._keep_distinct(item)
            self._selections.clear()
        return exclusions

    def _resolve_section(self, section: ExclusionSection) -> list[Exclusion]:
        has_index = (section.start, section.stop) != (None, None)
        has_values = section.values is not None
        has_bounds = (section.minimum, section.maximum) != (None, None)
        build_exclusion = partial(Exclusion, from_step=section.from_step, reason=section.reason)
        if has_index + has_values + has_bounds == 1:
            if section.column is None and section.start is not None and section.stop is not None:
                return [build_exclusion(start=section.start, stop=section.stop)]
            if section.column is not None and not has_index:
                return self._resolve_column(section, build_exclusion)
        raise InputError(
            "each of data.exclusions needs either start and stop, or column and values, "
            "or column and minimum and/or maximum"
        )

    def _resolve_column(
        self, section: ExclusionSection, build_exclusion: Callable[..., Exclusion]
    ) -> list[Exclusion]:
        has_empty_value = any(isinstance(x, str) and not x.strip() for x in section.values or ())
        if has_empty_value and not _has_exact_keys(self._manifest):
            _logger.warning(
                f"the exclusion on column {section.column!r} has an empty value, which matches "
                "no record of a dataset of reader version 3 or lower; to exclude the records "
                f"without a key, pass --exclude-value {section.column}= to `prepare`"
            )
        selected = self._select_records(_build_filter(section, self._manifest), section.from_step)
        if selected.bitmap is not None:
            records = selected.describe_bitmap()
            self.bitmaps[str(records.bitmap_hash)] = selected.bitmap.tobytes()
            return [build_exclusion(start=0, stop=selected.record_count, records=records)]
        ranges = selected.list_ranges()
        if len(ranges) > MAX_LISTED_RANGE_COUNT:
            start, stop = int(ranges[0, 0]), int(ranges[-1, 1])
            return [build_exclusion(start=start, stop=stop, records=pack_ranges(ranges))]
        return [build_exclusion(start=start, stop=stop) for start, stop in ranges.tolist()]

    def _select_records(self, column_filter: ColumnFilter, from_step: int) -> "SelectedRecords":
        directory, manifest = self._directory, self._manifest
        if directory is None or manifest is None:
            raise InputError(
                f"an exclusion names column {column_filter.column!r}, but the data is synthetic"
            )
        # Imported here, so that only jobs with such an exclusion load PyArrow.
        if manifest.format_version <= 3:
            from exactring.compat.readers.exclusions.exact_selection import describe_wrong_selection
            from exactring.compat.readers.exclusions.key_columns import find_matching_records

            records = find_matching_records(directory, column_filter, self._keep_distinct, manifest)
            if not _has_exact_keys(manifest) and (
                message := describe_wrong_selection(directory, manifest, column_filter, records)
            ):
                _logger.warning(message)
                self.wrong_selections[from_step] = message
            return records
        from exactring.ingest.keys import job_keys

        self._dataset = self._dataset or job_keys.JobDataset(directory, manifest)
        self._selections.append(
            selection := job_keys.select_job_records(self._dataset, column_filter)
        )
        for item in selection.items:
            if item.kind in VARIANT_KINDS:
                self._keep_distinct(item)
        return selection.records


def _has_exact_keys(manifest: Manifest | None) -> bool:
    return any(key.kind or key.type for key in (manifest.key_columns if manifest else ()))


def _build_filter(section: ExclusionSection, manifest: Manifest | None) -> ColumnFilter:
    """On a dataset of an earlier release "" selects nothing, so that its jobs keep their hashes."""
    assert section.column is not None
    is_exact = _has_exact_keys(manifest)
    format_value = partial(_format_value, is_exact=is_exact)
    texts = (format_value(value).strip() for value in section.values or ())
    values = [text for text in texts if text or is_exact]
    return ColumnFilter(
        column=section.column,
        values=None if section.values is None else values,
        minimum=None if section.minimum is None else format_value(section.minimum),
        maximum=None if section.maximum is None else format_value(section.maximum),
    )


def _format_value(value: object, is_exact: bool) -> str:
    if not isinstance(value, str | int | Decimal | date):
        raise InputError(f"exclusion value {value!r} is not a string, number or date")
    if is_exact and isinstance(value, Decimal) and value.as_tuple().exponent == -3:
        return f"{value}0"  # unlike the string "1.500", the number has no second reading
    return str(value)


def _normalize_column_names(job_file: JobFile) -> JobFile:
    tables: dict[str, object] = {
        key: tuple(map(normalize_name, getattr(job_file.model, key)))
        for key in ("columns", "monotonic_targets")
    }
    for key in ("embedding_sizes", "monotonic"):
        table = getattr(job_file.model, key)
        tables[key] = normalized = {normalize_name(name): value for name, value in table.items()}
        if len(normalized) < len(table):
            raise InputError(f"model.{key} names a column twice, ignoring case")
    return replace(job_file, model=replace(job_file.model, **tables))


def _check_records_remain(job: Job, paths: JobPaths) -> None:
    if collect_excluded_records(job, open_bitmaps(job, paths)).included_count == 0:
        raise InputError(f"the exclusions cover all {job.data.record_count} records")
