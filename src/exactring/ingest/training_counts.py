"""Counting the labels and sample weights of the records that a job does not exclude at step 1."""

from collections.abc import Iterator

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import astuple

from exactring.datasets.bitmaps import open_bitmaps
from exactring.datasets.manifest import TargetTotals, read_manifest, summarize_targets
from exactring.datasets.targets import sum_targets
from exactring.engines.parallel import OrderedPool
from exactring.job.arrays import Int64Array
from exactring.job.record_sets import list_exclusion_ranges
from exactring.job.spec import Job, JobPaths, TrainingCounts
from exactring.numerics.sampling.excluded_records import ExcludedRecords, collect_excluded_records
from exactring.numerics.sampling.ranges import merge_ranges

_RECORDS_PER_READ = 1 << 16
_READ_THREAD_COUNT = 8  # they mostly wait for a disk or a store


def count_training_records(
    job: Job, paths: JobPaths, format_version: int
) -> TrainingCounts | UnsetType:
    """Return job.training_counts for a dataset of format_version. Some record must be included.

    It reads the records that the job excludes, or the others if those are fewer.
    """
    if format_version < 3:
        return UNSET
    data, bitmaps = job.data, open_bitmaps(job, paths)
    before, after = (collect_excluded_records(job, bitmaps, step) for step in (0, 1))
    if after.included_count == data.record_count:
        return UNSET
    manifest = read_manifest(paths.dataset) if data.targets and paths.dataset else None
    if manifest:
        totals = np.array([astuple(item) for item in manifest.target_totals or ()], object)
    else:
        negative_sum, positive_sum = data.weight_sums or (0, 0)
        label = data.included_count, data.positive_count, negative_sum + positive_sum, positive_sum
        totals = np.array([label], object)
    if after.included_count < data.included_count:
        from exactring.datasets.source import open_source  # loads Numba

        reads_included = 2 * after.included_count < data.included_count
        source, read_totals = open_source(job, paths.dataset), np.zeros_like(totals)
        with OrderedPool(_READ_THREAD_COUNT) as pool:
            batches = _iterate_indices(job, before, after, reads_included)
            for sums in pool.map_items(lambda x: sum_targets(source.read_batch(x)), batches):
                read_totals += sums.astype(object)
        totals = read_totals if reads_included else totals - read_totals
    if manifest:
        names = TargetTotals.__struct_fields__
        items = [TargetTotals(**dict(zip(names, row, strict=True))) for row in totals]
        targets = summarize_targets(manifest.preprocessing, items)
        return TrainingCounts(record_count=after.included_count, positive_count=0, targets=targets)
    [[_, positive_count, weight_sum, positive_sum]] = totals.tolist()
    return TrainingCounts(
        record_count=after.included_count,
        positive_count=positive_count,
        weight_sums=(weight_sum - positive_sum, positive_sum) if data.weight_sums else UNSET,
    )


def _iterate_indices(
    job: Job, before: ExcludedRecords, after: ExcludedRecords, reads_included: bool
) -> Iterator[Int64Array]:
    exclusions = [item for item in job.exclusions if item.from_step <= 1]
    ranges = list_exclusion_ranges(exclusions)
    if reads_included or any(item.bitmap_hash for item in exclusions):
        ranges = np.array([[0, after.record_count]])
    reads = merge_ranges((ranges + np.array([0, _RECORDS_PER_READ - 1])) // _RECORDS_PER_READ)
    for start in (x * _RECORDS_PER_READ for bounds in reads.tolist() for x in range(*bounds)):
        stop = min(start + _RECORDS_PER_READ, after.record_count)
        mask = after.build_mask(start, stop)
        mask = ~mask if reads_included else mask & ~before.build_mask(start, stop)
        if mask.any():
            yield start + np.flatnonzero(mask)
