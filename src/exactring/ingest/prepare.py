"""From raw tables to an immutable dataset whose hash depends only on rows and options.

The stages are plan, scan, merge, encode and commit (journal/prepare-graph.md). Tasks do all work
that grows with the rows; this process only merges their summaries.
"""

import dataclasses
import functools
import re
import shutil
from contextlib import ExitStack, nullcontext
from pathlib import Path

from msgspec.structs import replace

from exactring.datasets.manifest import hash_manifest
from exactring.datasets.package import write_dataset_checksums
from exactring.datasets.parts import PART_NAME_PATTERN
from exactring.engines.engine import Engine
from exactring.engines.phases import start_phase
from exactring.engines.task_runner import TaskRunner
from exactring.errors import InputError
from exactring.ingest.cells.split_hashes import merge_split_hashes
from exactring.ingest.dataset_output import (
    CHECKPOINT_NAME,
    STAGED_DATASET_NAME,
    TaskUpload,
    open_task_directory,
    stage_dataset,
)
from exactring.ingest.encode.commit import write_records
from exactring.ingest.encode.part_writer import FORMAT_VERSION, PartPlan
from exactring.ingest.fingerprint import compute_fingerprint
from exactring.ingest.fit.checks.duration_units import check_duration_unit
from exactring.ingest.fit.stage import fit_preprocessing
from exactring.ingest.fit.vocabularies.stage import store_vocabulary_files
from exactring.ingest.keys.accounting import (
    account_exclusions,
    copy_dataset_exclusions,
    write_exclusions,
)
from exactring.ingest.keys.evidence import list_retained_records
from exactring.ingest.keys.plan import list_compared_columns
from exactring.ingest.lineage import build_lineage, list_snapshots, write_lineage
from exactring.ingest.options import Dialect, PrepareOptions
from exactring.ingest.parent import ParentPackage
from exactring.ingest.part_owners import read_part_owner
from exactring.ingest.plan.draft import draft_plan
from exactring.ingest.plan.duplicate_files import check_duplicate_files
from exactring.ingest.plan.kinds import report_inferences
from exactring.ingest.plan.new_input import report_unmarked_categories
from exactring.ingest.plan.schema import add_distinct_keys
from exactring.ingest.rebuild.verifier import RebuildVerifier
from exactring.ingest.result import PrepareResult
from exactring.ingest.scan.downloads import DownloadLog
from exactring.ingest.scan.stage import ScannedInput, is_worth_processes, scan_input
from exactring.ingest.sources.listing import Inputs, Source, list_sources
from exactring.ingest.sources.worker_paths import locate_sources
from exactring.ingest.value_rules import build_value_rules
from exactring.object_store import S3Path
from exactring.object_store.block_downloads import DamagedDownloadError
from exactring.system.files import create_directory, list_directory

_TASKS_NAME, _SCRATCH_NAME = "tasks", "scratch"  # in the staging directory


def prepare_dataset(
    inputs: Inputs,
    output: Path,
    options: PrepareOptions,
    dialect: Dialect,
    engine: Engine,
    parent: ParentPackage | None = None,
    rebuild: RebuildVerifier | None = None,
) -> PrepareResult:
    """Encode inputs: a path, an Arrow table or a data frame, or a sequence of those.

    output appears complete or not at all. An existing dataset with another hash, or any other
    content, is never overwritten. parent is the package of options.preprocessing. With rebuild,
    its excluded records replace all exclusions, and its checks those of the input.
    """
    start_phase("list")
    warnings: set[str] = set()
    sources = locate_sources(list_sources(inputs, warnings.add), engine)
    if engine.is_distributed:
        output = output.absolute()
    run_stages = functools.partial(
        _run_stages, sources, output, options, dialect, engine, parent, rebuild
    )
    try:
        return run_stages({*warnings}, DownloadLog())
    except DamagedDownloadError:
        return run_stages(warnings, DownloadLog(downloads_twice=True))


def _run_stages(
    sources: list[Source],
    output: Path,
    options: PrepareOptions,
    dialect: Dialect,
    engine: Engine,
    parent: ParentPackage | None,
    rebuild: RebuildVerifier | None,
    warnings: set[str],
    downloads: DownloadLog,
) -> PrepareResult:
    start_phase("plan")
    warn, task_uploads = warnings.add, list[TaskUpload]()
    options = dataclasses.replace(options, format_version=FORMAT_VERSION)
    if dialect.reader_version >= 6 and not rebuild:  # a lineage has the result
        stored_labels = parent.files.preprocessing.positive_labels if parent else ()
        options = options.remove_label_name(stored_labels)
    options, rules = (
        parent.adopt_options(options) if parent else (options, build_value_rules(options))
    )
    with (
        ExitStack() as outer_stack,  # task_uploads run at the end of stage_dataset
        stage_dataset(output, task_uploads) as root,
        downloads.confirm_errors(engine),
        ExitStack() as stack,
    ):
        directory, scratch_directory = _reset_staging(root)
        locator, carried = None, None
        if rebuild:
            locator, carried = rebuild.locator, rebuild.get_carried_exclusions()
        elif parent:
            carried = parent.read_exclusions(options, scratch_directory)
        compared_names = list_compared_columns(options, carried)
        inherited = parent and (
            parent.files.manifest,
            parent.schema,
            carried and carried.exclusions,
        )
        original = rebuild and (
            rebuild.claims.lineage.dataset_hash,
            rebuild.claims.exclusions,
            rebuild.locator[1:],
        )
        fingerprint = compute_fingerprint(sources, (options, dialect, inherited, original))
        owner, store_directory = read_part_owner(root), None
        if engine.is_distributed and isinstance(output, S3Path):
            store_directory = outer_stack.enter_context(open_task_directory(output, owner))
        runner = TaskRunner(
            engine, root / _TASKS_NAME, root / CHECKPOINT_NAME, fingerprint, store_directory
        )

        if parent:
            parent.vocabularies.share_files(engine)
        if not rebuild:
            check_duplicate_files(sources, options.get_first_target(), dialect, rules, engine)
        schema = parent.schema if parent else None
        with parent.files.explain_missing_columns(compared_names) if parent else nullcontext():
            draft = draft_plan(
                sources,
                options,
                dialect,
                rules,
                engine,
                warn,
                stored=schema,
                compared_columns=compared_names,
                has_exclusions=bool(locator and locator.has_exclusions),
                keeps_blank_rows=bool(locator and locator.keeps_blank_rows),
                record_downloads=None if downloads.downloads_twice else downloads.add_scan,
            )

        if is_worth_processes(draft, engine.worker_count):
            stack.enter_context(engine.use_processes(__name__, scratch_directory / "shared"))
        scanned = scan_input(
            runner, draft, options, parent, carried, scratch_directory, downloads, locator
        )
        start_phase("account")
        _check_record_counts(scanned, options)
        read_plan, key_plan = scanned.plan.read_plan, scanned.plan.key_plan
        warnings.update(*(scan.result.warnings for scan in scanned.scans))
        report_inferences(read_plan, warn)
        read_evidence = [item for scan in scanned.scans for item in scan.result.read_evidence]
        for split, item in zip(read_plan.splits, read_evidence, strict=True):
            report_unmarked_categories(
                read_plan.get_notation(split.source_index), item.notation, warn
            )

        evidence = [item for scan in scanned.scans for item in scan.result.key_evidence]
        if rebuild:
            row_counts = [item.row_count for item in read_evidence]
            rebuild.check_row_counts([x.source_index for x in read_plan.splits], row_counts)
        hashes = merge_split_hashes(read_plan, [x for s in scanned.scans for x in s.result.hashes])
        if rebuild:
            hashes = rebuild.check_input(hashes, list_retained_records(evidence))
            account, key_types = None, rebuild.get_key_types()
            exclusions = rebuild.get_dataset_exclusions().exclusions
        else:
            unchanged = parent.files.find_source_indices(hashes.sources) if parent else ()
            account = account_exclusions(
                key_plan, read_plan, options, carried, evidence, warn, unchanged
            )
            key_types, exclusions = account.key_types, account.exclusions
        start_phase("fit")
        fitted = fit_preprocessing(runner, scanned, options, parent, account, warn)
        runner.delete_files([*runner.list_paths() - {item.path for item in fitted.vocabularies}])

        record_count, owner_fields = scanned.count_records(), (owner.name_prefix, owner.secret)
        part_plan = PartPlan(
            output, root, fitted.preprocessing, record_count, key_types, *owner_fields
        )
        profile = parent.files.profile if parent and not rebuild else None
        schema = add_distinct_keys(read_plan, exclusions)
        manifest, restored_count = write_records(
            runner, scanned, fitted, part_plan, options, profile, schema, warn
        )

        if not rebuild:
            earlier, names = parent.files if parent else None, read_plan.spellings
            allowed_names = options.allow_unknown
            check_duration_unit(
                manifest, fitted.target_evidence, earlier, allowed_names, names, warn
            )

        start_phase("lineage")
        store_vocabularies = functools.partial(store_vocabulary_files, engine, fitted.vocabularies)
        if store_directory:
            task_uploads.append(store_vocabularies)
        else:
            store_vocabularies(directory)
        dataset_hash = hash_manifest(manifest)
        lineage = build_lineage(dataset_hash, hashes.sources, options, dialect)
        lineage = replace(lineage, snapshots=list_snapshots(sources))
        if rebuild:
            rebuild.check_dataset(directory, part_plan.part_directory, manifest)
            rebuild.check_excluded_records([x.result.unselected_records for x in scanned.scans])
            copy_dataset_exclusions(rebuild.get_dataset_exclusions(), directory)
            lineage = rebuild.complete_lineage(lineage)
        elif account:
            write_exclusions(account, directory)
            lineage = replace(
                lineage,
                exclusion_counts=account.counts,
                erased_key_counts=account.erased_key_counts,
            )
        write_lineage(directory, replace(lineage, cell_hashes=hashes.summarize_cells()))
        result = PrepareResult(
            dataset_hash,
            manifest,
            tuple(sorted(warnings)),
            read_plan.spellings,
            _describe_checkpoint(runner, scanned, restored_count),
            write_dataset_checksums(directory),
            lineage.exclusion_counts,
            tuple(source.name for source in read_plan.sources),
            lineage.snapshots,
            dict(sorted(fitted.target_evidence.record_counts.items())) or None,
        )
        start_phase("store")
    start_phase("close")
    return result


def _reset_staging(root: Path) -> tuple[Path, Path]:
    """Return the staged dataset and the scratch directory, without what no checkpoint names."""
    directory, scratch_directory = root / STAGED_DATASET_NAME, root / _SCRATCH_NAME
    for path in scratch_directory, *list_directory(root, "*.part"):
        shutil.rmtree(path, ignore_errors=True)
    create_directory(directory)
    scratch_directory.mkdir(0o700)
    for path in list(directory.iterdir()):
        if not re.fullmatch(PART_NAME_PATTERN, path.name):
            path.unlink()
    return directory, scratch_directory


def _check_record_counts(scanned: ScannedInput, options: PrepareOptions) -> None:
    if scanned.count_included() == 0:
        raise InputError("the exclusions cover every record")
    record_count = scanned.count_records()
    for start, stop in options.excluded_rows:
        if stop > record_count:
            raise InputError(f"--exclude-rows {start}:{stop} is past the {record_count} records")


def _describe_checkpoint(
    runner: TaskRunner, scanned: ScannedInput, encoded_count: int
) -> str | None:
    if encoded_count > 0:
        return f"row {encoded_count} of the last pass"
    restored = (scan for scan in scanned.scans if scan.path in runner.restored_paths)
    row_count = sum(scan.result.record_count for scan in restored)
    return f"row {row_count} of the first pass" if runner.restored_paths else None
