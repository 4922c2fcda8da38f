"""Merging the scans into the preprocessing, with the checks that need no encoded record."""

import dataclasses
from typing import NamedTuple

from msgspec import UNSET

from exactring.datasets.manifest import NumericColumn, Preprocessing, ValueRules
from exactring.datasets.stored_notation import copy_date_rules
from exactring.engines.task_runner import Completed, TaskRunner
from exactring.ingest.fit.checks.identifiers import describe_identifier
from exactring.ingest.fit.diagnosis import build_sentinel_error
from exactring.ingest.fit.labels import check_label_count
from exactring.ingest.fit.numeric_stage import fit_numeric_columns
from exactring.ingest.fit.targets import fit_targets
from exactring.ingest.fit.vocabularies.stage import (
    FittedVocabulary,
    VocabularyPlan,
    fit_vocabularies,
)
from exactring.ingest.fit.weight_rounding import WeightRounding
from exactring.ingest.keys.accounting import Account
from exactring.ingest.options import PrepareOptions
from exactring.ingest.parent import ParentPackage
from exactring.ingest.scan.stage import ScannedInput, list_refused_sentinels
from exactring.ingest.scan.target_parsing import TargetEvidence
from exactring.ingest.sources.listing import Warn


class FittedInput(NamedTuple):
    preprocessing: Preprocessing
    vocabularies: list[Completed[FittedVocabulary]]
    seen_labels: set[str]
    target_evidence: TargetEvidence


def fit_preprocessing(
    runner: TaskRunner,
    scanned: ScannedInput,
    options: PrepareOptions,
    parent: ParentPackage | None,
    account: Account | None,
    warn: Warn,
) -> FittedInput:
    """Adds the keys that the vocabularies lose to account.erased_key_counts. A rebuild has none."""
    plan, read_plan = scanned.plan, scanned.plan.read_plan
    seen_labels = set[str]().union(*(scan.result.seen_labels for scan in scanned.scans))
    check_label_count(seen_labels, read_plan.spellings[plan.label])
    evidence, target_plan = TargetEvidence(), plan.target_plan
    for scan in scanned.scans:
        evidence.add_evidence(scan.result.target_evidence)
    targets = (
        fit_targets(target_plan, evidence, read_plan.spellings, warn) if target_plan else UNSET
    )
    if options.weight is not None:
        rounding = WeightRounding()
        for scan in scanned.scans:
            rounding.add_errors(*scan.result.weight_errors)
        rounding.check_errors(options.weight, read_plan.rules.weight_scale or 1, warn)
    if account and parent and 2 * scanned.count_included() <= parent.files.manifest.included_count:
        account = account._replace(unsampled_names=())  # the input is no full snapshot
    vocabulary_plan = VocabularyPlan(
        spellings={name: read_plan.spellings[name] for name in plan.categorical_names},
        options=dataclasses.replace(options, excluded_filters=()),
        totals=scanned.totals,
        included_count=scanned.count_included(),
        account=_reduce_account(account, plan.categorical_names) if parent else None,
        stored=plan.vocabularies,
        histograms=parent.files.profile.split_histograms if parent else None,
    )
    identity = [scan.path.name for scan in scanned.scans]
    numeric_columns, vocabularies = runner.engine.overlap_stages(
        lambda: (
            parent.files.preprocessing.numeric_columns
            if parent
            else _fit_levels(runner, scanned, options, warn)
        ),
        lambda: fit_vocabularies(runner, vocabulary_plan, identity),
    )
    for result, _ in vocabularies:
        if account is not None:
            account.erased_key_counts.update(result.erased_key_counts)
        for message in result.warnings:
            warn(message)
    positive_labels, stored_labels, _ = plan.label_values
    stored = parent.files.preprocessing if parent else None
    if stored and (stored.targets or positive_labels != stored.positive_labels):
        stored_labels = None  # they were only known values
    negative_labels = sorted({*seen_labels, *(stored_labels or ())} - {*positive_labels})
    preprocessing = Preprocessing(
        label=plan.label,
        positive_labels=positive_labels,
        weight=read_plan.weight,
        rules=copy_date_rules(ValueRules(), read_plan.rules),  # spellings are in the schema
        numeric_columns=numeric_columns,
        categorical_columns=tuple(item.result.column for item in vocabularies),
        negative_labels=tuple(negative_labels) if positive_labels else UNSET,
        targets=targets,
    )
    return FittedInput(preprocessing, vocabularies, seen_labels, evidence)


def _reduce_account(account: Account | None, names: list[str]) -> Account | None:
    """Return what the tasks of these categorical features need."""
    if account is None:
        return None
    digests = {name: rows for name, rows in account.missed_digests.items() if name in names}
    return account._replace(counts=(), missed_digests=digests)


def _fit_levels(
    runner: TaskRunner, scanned: ScannedInput, options: PrepareOptions, warn: Warn
) -> tuple[NumericColumn, ...]:
    fitted = fit_numeric_columns(runner, scanned.plan, scanned.scans)
    spellings = scanned.plan.read_plan.spellings
    if refused := list_refused_sentinels(scanned.plan, options, fitted):
        raise build_sentinel_error(refused, spellings)
    for item in fitted:
        for sentinels in item.sentinels:
            warn(sentinels._replace(is_refused=False).describe_codes(spellings[item.column.name]))
        if item.is_identifier:
            warn(describe_identifier(spellings[item.column.name]))
    return tuple(item.column for item in fitted)
