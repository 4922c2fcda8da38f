"""The last pass of `prepare`: tasks that encode the scanned rows, and store their own parts."""

import dataclasses
import itertools
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from exactring.datasets.manifest import Preprocessing
from exactring.engines.engine import load_shared
from exactring.engines.shared_files import load_on_machine
from exactring.engines.task_runner import Completed, Task, TaskRunner
from exactring.ingest.distributions.drift import DriftCheck
from exactring.ingest.distributions.sample_indices import choose_sample_indices, take_sample
from exactring.ingest.distributions.training_statistics import TrainingStatistics
from exactring.ingest.encode.encoder import Encoder
from exactring.ingest.encode.part_writer import (
    PackedRows,
    PartPlan,
    PartSummary,
    has_part_files,
    pack_rows,
    write_part,
)
from exactring.ingest.fit.checks.label_leaks import SAMPLE_ROW_COUNT
from exactring.ingest.fit.vocabularies.stage import build_lookup_table, read_stored_categories
from exactring.ingest.scan.downloads import ExpectedObject, confirm_downloads
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.ingest.scan.parsing import ScanPlan
from exactring.ingest.scan.stage import ScannedInput
from exactring.ingest.scan.target_parsing import complete_targets
from exactring.ingest.scan.task import ScannedRows, map_parsed_rows
from exactring.ingest.training_profile import TrainingProfile
from exactring.job.arrays import Batch


@dataclasses.dataclass(frozen=True)
class EncodePlan:
    """Tasks with an equal plan share one encoder in each process."""

    preprocessing: Preprocessing
    vocabulary_paths: tuple[Path, ...]  # the task file of each
    profile: TrainingProfile | None = dataclasses.field(compare=False)  # None skips the drift check
    has_stored_vocabularies: bool

    def build_drift_check(self, allowed_names: Sequence[str] | None) -> DriftCheck | None:
        if self.profile is None:
            return None
        check = DriftCheck(self.profile, allowed_names, are_keys_renumbered=True)
        check.map_categories(map(read_stored_categories, self.vocabulary_paths, itertools.count()))
        return check


class EncodedPart(msgspec.Struct):
    summary: PartSummary
    statistics: list[np.ndarray]  # TrainingStatistics.export_counts
    drift_counts: list[np.ndarray]  # DriftCheck.export_counts
    sample: list[np.ndarray]  # the fields of a Batch; none if the task had no rows


def encode_scans(
    runner: TaskRunner,
    scanned: ScannedInput,
    plan: EncodePlan,
    part_plan: PartPlan,
) -> list[Completed[EncodedPart]]:
    scans, list_expected = scanned.scans, scanned.downloads.list_expected
    starts = itertools.accumulate((scan.result.record_count for scan in scans), initial=0)
    tasks = [
        Task(
            name := scan.path.name,
            (scanned.plan, plan, part_plan, scan.locate_rows(), first_index, list_expected(name)),
        )
        for scan, first_index in zip(scans, starts, strict=False)
    ]

    def is_intact(part: EncodedPart) -> bool:
        return has_part_files(part_plan, part.summary)

    parts = list(runner.run_tasks(_encode_scan, [x.path.name for x in scans], tasks, is_intact))
    scanned.downloads.clear_scans()
    return parts


def join_samples(samples: Sequence[Sequence[np.ndarray]]) -> list[np.ndarray]:
    return list(map(np.concatenate, zip(*filter(None, samples), strict=True)))


def _encode_scan(
    _: Path,
    scan_plan: ScanPlan,
    plan: EncodePlan,
    part_plan: PartPlan,
    scan: ScannedRows,
    first_index: int,
    expected: list[ExpectedObject],
) -> EncodedPart:
    encoder, shared_check = load_shared(_load_encoder, plan)
    statistics, samples = TrainingStatistics(plan.preprocessing), dict[int, Batch]()
    drift_check = shared_check and shared_check.copy_bins()
    record_count = part_plan.record_count
    sample_indices = choose_sample_indices(record_count, max(1, record_count // SAMPLE_ROW_COUNT))

    def encode_rows(rows: ParsedRows) -> PackedRows:
        batch = encoder.encode_features(rows.features)
        statistics.add_rows(rows.features, batch)
        if drift_check is not None:
            drift_check.add_rows(rows.features, batch)
        batch = batch._replace(
            labels=complete_targets(plan.preprocessing, rows), weights=rows.weights
        )
        samples[rows.first_index] = take_sample(
            batch, rows.first_index, rows.is_included, sample_indices
        )
        return pack_rows(part_plan, batch, rows.is_included, rows.keys)

    with (
        confirm_downloads(scan_plan, scan.split_indices, expected) as scan_plan,
        closing(map_parsed_rows(encode_rows, scan_plan, scan, is_last_use=True)) as chunks,
    ):
        summary = write_part(part_plan, first_index, chunks)
    return EncodedPart(
        summary,
        statistics.export_counts(),
        drift_check.export_counts() if drift_check else [],
        join_samples([samples[index] for index in sorted(samples)]),
    )


def _load_encoder(plan: EncodePlan) -> tuple[Encoder, DriftCheck | None]:
    vocabularies = load_on_machine(build_lookup_table, plan.vocabulary_paths)
    encoder = Encoder(plan.preprocessing, vocabularies, are_hashed=plan.has_stored_vocabularies)
    return encoder, plan.build_drift_check(None)
