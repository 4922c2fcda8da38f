"""Scoring large or remote input as tasks: plan, score, merge (journal/scoring-graph.md)."""

import functools
import logging
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.engines.engine import Engine, EngineUsageError
from exactring.engines.parallel import MAX_DEFAULT_WORKER_COUNT
from exactring.engines.selection import open_engine
from exactring.engines.task_runner import Task, TaskRunner
from exactring.errors import InputError
from exactring.ingest.dataset_output import CHECKPOINT_NAME, get_temporary_root, lock_work_directory
from exactring.ingest.encode.new_rows import ChunkEncoder, RowOptions
from exactring.ingest.fingerprint import compute_fingerprint
from exactring.ingest.plan.new_splits import Reading, ReadingResolver, cut_splits
from exactring.ingest.plan.read_plan import Split
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.worker_paths import locate_sources
from exactring.scoring.loaded_model import ModelPackage
from exactring.scoring.tasks import (
    ConsumeRows,
    ModelInput,
    TaskResult,
    probe_input,
    score_splits,
    unpack_arrays,
)

MIN_GRAPH_BYTES = 64 << 20  # of the input files; less is scored in one pass, without a plan
MIN_TASK_ROW_COUNT = 1 << 17
MESSAGE_PREFIXES = "", "--against: "  # by model

_logger = logging.getLogger(__name__)


@contextmanager
def open_scoring_engine(
    models: Sequence[ModelPackage], sources: Sequence[Source], scheduler: str | None
) -> Iterator[Engine | None]:
    """Yield None if sources are to be scored in one pass."""
    can_split = all(model.encoder.reads_splits for model in models)
    if scheduler is not None and not can_split:
        raise EngineUsageError(
            "--scheduler needs a model whose dataset has format 4; run the command without it"
        )
    if scheduler is None and not (can_split and _count_file_bytes(sources) >= MIN_GRAPH_BYTES):
        yield None
        return
    count = models[0].thread_count if scheduler is None else None
    with open_engine(scheduler, count and min(count, MAX_DEFAULT_WORKER_COUNT)) as engine:
        engine.check_paths(path for model in models for path in model.list_paths())
        yield engine


def _count_file_bytes(sources: Sequence[Source]) -> int:
    with suppress(OSError):  # the reader reports the cause
        if all(source.table is None for source in sources):
            return sum(source.path.stat().st_size for source in sources)
    return -1


class ScoringGraph:
    """The plan for one input, which each of models reads with its options."""

    def __init__(
        self,
        engine: Engine,
        models: Sequence[tuple[ModelPackage, RowOptions]],
        sources: Sequence[Source],
    ) -> None:
        self._engine, self._sources = engine, locate_sources(sources, engine)
        self._warn = functools.cache(_logger.warning)  # each message once
        plans = [
            ChunkEncoder(x.encoder, options).plan_input(self._sources) for x, options in models
        ]
        first = cut_splits(plans[0], engine, self._warn)
        self._inputs = [
            ModelInput(*item, replace(plan, splits=first.splits, separators=first.separators))
            for item, plan in zip(models, plans, strict=True)
        ]
        probes = list(engine.map_tasks(probe_input, [(item,) for item in self._inputs]))
        self.copied_types = probes[0][1]  # in the first rows; None without rows
        self.min_row_count = sum(split.row_count or 0 for split in first.splits)
        self._splits = list(_group_splits(first.splits))
        self._readings = [
            [Reading({split.source_index: notation for split in splits}) for notation, _ in probes]
            for splits in self._splits
        ]

    def compute_fingerprint(self, settings: object) -> str | None:
        """settings are those of the caller that determine the result of a task."""
        models = [
            (x.weights_hash, x.package_hash, x.step, options) for x, options, _ in self._inputs
        ]
        return compute_fingerprint(self._sources, (models, settings))

    @contextmanager
    def lock_temporary_directory(self, settings: object) -> Iterator[Path]:
        """Yield the work directory of a command without an output, for run_tasks."""
        with ExitStack() as stack:
            root = get_temporary_root(str(self.compute_fingerprint(settings)))
            try:
                stack.enter_context(lock_work_directory(root))
            except InputError:  # the same command is running
                root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="exactring-")))
            yield root

    def run_tasks(
        self,
        consume_rows: ConsumeRows,
        settings: object,
        work_directory: Path,
        is_intact: Callable[[bytes], bool] = lambda _: True,
    ) -> list[bytes]:
        """Return the results of consume_rows in row order, once the whole input is accepted.

        A result in the checkpoint of work_directory is used if it is_intact.
        """
        paths = work_directory / "results", work_directory / CHECKPOINT_NAME
        runner = TaskRunner(
            self._engine, *paths, self.compute_fingerprint(settings), has_files=False
        )
        while True:
            readings, results = self._readings, list[TaskResult]()
            resolvers = [ReadingResolver(item.plan) for item in self._inputs]
            pairs = zip(self._splits, readings, strict=True)
            tasks = [Task(pair, (self._inputs, consume_rows, *pair)) for pair in pairs]
            completed = runner.run_tasks(
                score_splits, None, tasks, lambda x: not _find_error(x) and is_intact(x.output)
            )
            encoders = [ChunkEncoder(x.model.encoder, x.options) for x in self._inputs]
            with closing(completed):
                for result, _ in completed:
                    results.append(result)
                    for index, resolver in enumerate(resolvers):
                        resolver.add_findings(result.findings[index])
                        encoders[index].add_counts(unpack_arrays(result.counts[index]))
                    is_decided = map(ReadingResolver.is_decided, resolvers, result.findings)
                    if _find_error(result) and all(is_decided):
                        break
            self._readings = [
                list(map(ReadingResolver.revise_reading, resolvers, items, result.findings))
                for items, result in zip(readings, results, strict=False)
            ] + readings[len(results) :]
            if self._readings == readings:
                break
        for index, encoder in enumerate(encoders):
            self._report_findings(index, encoder, results)
        return [result.output for result in results]

    def _report_findings(
        self, index: int, encoder: ChunkEncoder, results: list[TaskResult]
    ) -> None:
        """Warn or raise as one pass of model index over the whole input would."""
        (model, options, _), prefix = self._inputs[index], MESSAGE_PREFIXES[index]
        findings = [result.findings[index] for result in results]

        def warn(message: str) -> None:
            self._warn(prefix + message)

        for message in (text for item in findings for text in item.warnings):
            warn(message)
        for message in filter(None, map(_find_error, results)):
            raise InputError(message)
        filled_indices = {source_index for item in findings for source_index in item.evidence}
        for source_index in sorted({*range(len(self._sources))} - filled_indices):
            warn(f"{self._sources[source_index].name} has no rows")
        try:
            with model.accept_training_drift(self._sources, options, warn):
                encoder.report_findings(warn)
        except InputError as error:
            if not prefix:
                raise
            raise InputError(f"{prefix}{error}") from error


def _find_error(result: TaskResult) -> str | None:
    pairs = zip(MESSAGE_PREFIXES, result.findings, strict=False)
    return next((prefix + item.error for prefix, item in pairs if item.error), result.error)


def _group_splits(splits: Sequence[Split]) -> Iterator[list[Split]]:
    """Join small files. The groups do not depend on the engine, and there is at least one."""
    group, row_count = list[Split](), 0
    for split in splits:
        if row_count >= MIN_TASK_ROW_COUNT:
            yield group
            group, row_count = [], 0
        group.append(split)
        row_count += split.row_count or 0
    yield group
