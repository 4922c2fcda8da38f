"""Encoding the scanned rows, checking the records, and staging the files that describe them."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from exactring.datasets.manifest import MANIFEST_NAME, Manifest, encode_manifest, hash_manifest
from exactring.datasets.stored_distributions import (
    DISTRIBUTIONS_NAME,
    StoredDistributions,
    encode_distributions,
)
from exactring.datasets.stored_schema import SCHEMA_NAME, StoredSchema, encode_schema
from exactring.engines.phases import start_phase
from exactring.engines.task_runner import TaskRunner
from exactring.ingest.dataset_output import STAGED_DATASET_NAME
from exactring.ingest.distributions.training_statistics import TrainingStatistics
from exactring.ingest.encode.part_commit import commit_parts
from exactring.ingest.encode.part_writer import PartPlan
from exactring.ingest.encode.stage import EncodedPart, EncodePlan, encode_scans, join_samples
from exactring.ingest.fit.checks.label_leaks import report_label_leaks
from exactring.ingest.fit.labels import check_classes
from exactring.ingest.fit.stage import FittedInput
from exactring.ingest.fit.targets import check_target_values
from exactring.ingest.options import PrepareOptions
from exactring.ingest.scan.stage import ScannedInput
from exactring.ingest.sources.listing import Warn
from exactring.ingest.training_profile import TrainingProfile
from exactring.job.arrays import Batch
from exactring.system.files import write_durably


def write_records(
    runner: TaskRunner,
    scanned: ScannedInput,
    fitted: FittedInput,
    part_plan: PartPlan,
    options: PrepareOptions,
    profile: TrainingProfile | None,
    schema: StoredSchema,
    warn: Warn,
) -> tuple[Manifest, int]:
    """Return the staged manifest, and the count of the records that a checkpoint already had.

    profile is that of --preprocessing.
    """
    directory, read_plan = part_plan.staging_root / STAGED_DATASET_NAME, scanned.plan.read_plan
    plan = EncodePlan(
        fitted.preprocessing,
        tuple(item.path for item in fitted.vocabularies),
        profile,
        scanned.plan.vocabularies is not None,
    )
    start_phase("encode")
    completed = encode_scans(runner, scanned, plan, part_plan)
    start_phase("join")
    parts = [item.result for item in completed]
    manifest = commit_parts(part_plan, (part.summary for part in parts))
    if options.has_target_matrix:
        check_target_values(manifest, fitted.target_evidence, read_plan.spellings, warn)
    else:
        check_classes(manifest, fitted.seen_labels, options.get_first_target(), warn)
    if drift_check := plan.build_drift_check(options.allow_unknown):
        for part in parts:
            drift_check.add_counts(part.drift_counts)
        drift_check.report_findings(
            warn,
            np.sum([scan.result.excluded_missing_counts for scan in scanned.scans], axis=0),
            [item.result.new_key_count for item in fitted.vocabularies],
        )
    sample = Batch._make(join_samples([part.sample for part in parts]))
    names = fitted.preprocessing.list_feature_names()
    spellings = [read_plan.spellings[name] for name in names]
    report_label_leaks(sample, spellings, warn, fitted.preprocessing.targets or ())
    distributions = _build_distributions(manifest, fitted, parts, sample)
    if read_plan.reads_all_key_cells and (summary := fitted.target_evidence.summarize_durations()):
        distributions = replace(distributions, durations=summary)
    write_durably(directory / DISTRIBUTIONS_NAME, encode_distributions(distributions))
    write_durably(directory / SCHEMA_NAME, encode_schema(schema))
    write_durably(directory / MANIFEST_NAME, encode_manifest(manifest))
    restored = (part for part, path in completed if path in runner.restored_paths)
    return manifest, sum(part.summary.row_count for part in restored)


def _build_distributions(
    manifest: Manifest, fitted: FittedInput, parts: Sequence[EncodedPart], sample: Batch
) -> StoredDistributions:
    statistics = TrainingStatistics(fitted.preprocessing)
    for part in parts:
        statistics.add_counts(*part.statistics)
    return replace(
        statistics.build_distributions(hash_manifest(manifest), sample),
        key_counts={x.column.name: x.key_counts for x, _ in fitted.vocabularies if x.key_counts},
    )
