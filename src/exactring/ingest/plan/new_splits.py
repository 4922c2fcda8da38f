"""Reading rows for an existing model in tasks, with the result of new_input.read_input.

Each task reads its splits in a guessed notation, and returns their evidence. It is repeated only
if the evidence of the whole input decides otherwise.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace as replace_fields
from typing import TypeVar

from msgspec import Struct, field
from msgspec.structs import replace

from exactring.engines.engine import Engine, map_chunks
from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.plan.notation_decisions import NotationDecider, is_read_alike
from exactring.ingest.plan.notation_evidence import NotationEvidence, gather_notation_evidence
from exactring.ingest.plan.read_plan import PlannedNotation, ReadPlan, SourceNotation, Split
from exactring.ingest.plan.row_counting import count_csv_rows
from exactring.ingest.plan.split_reader import read_chunks
from exactring.ingest.plan.splitting import SourceLayout, read_layout
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.sources.listing import Warn

Result = TypeVar("Result")

_LAYOUT_TASKS_PER_WORKER = 2


class Reading(Struct, frozen=True):
    """What determines how one task reads its cells."""

    notations: dict[int, SourceNotation]  # by source index
    currencies: dict[str, str] = field(default_factory=dict)  # as in ReadPlan


class SplitFindings(Struct):
    evidence: dict[int, NotationEvidence] = field(default_factory=dict)  # of the sources with rows
    currencies: dict[str, set[str]] = field(default_factory=dict)
    warnings: list[str] = field(default_factory=list)
    error: str | None = None  # the first one, which another Reading may avoid


def cut_splits(plan: ReadPlan, engine: Engine, warn: Warn) -> ReadPlan:
    """Return plan with its splits and separators."""
    indices = range(len(plan.sources))
    size = 1 + len(indices) // (_LAYOUT_TASKS_PER_WORKER * engine.worker_count)
    parts = engine.map_tasks(
        _read_layouts, [(plan, indices[x : x + size]) for x in indices[::size]]
    )
    layouts = {i: x for i, x in enumerate(itertools.chain.from_iterable(parts)) if x}
    for message in dict.fromkeys(text for layout in layouts.values() for text in layout.warnings):
        warn(message)
    splits = tuple(split for layout in layouts.values() for split in layout.splits)
    separators = {index: item.separator for index, item in layouts.items() if item.separator}
    return count_csv_rows(replace(plan, splits=splits, separators=separators), engine, None)


def _read_layouts(plan: ReadPlan, source_indices: range) -> list[SourceLayout | None]:
    return [read_layout(plan, index) for index in source_indices]


def read_first_chunk(plan: ReadPlan) -> tuple[Chunk, SourceNotation] | None:
    """Also return the notation that it suggests for all sources."""
    for split in plan.splits:
        for chunk in read_chunks(plan, split, plan.build_request()):
            decider = NotationDecider(plan)
            decider.add_evidence(split.source_index, gather_notation_evidence(plan, chunk))
            return chunk, decider.decide_notation(split.source_index)
    return None


def map_splits(
    function: Callable[[Chunk], Result],
    plan: ReadPlan,
    splits: Sequence[Split],
    reading: Reading,
    findings: SplitFindings,
) -> Iterator[Result]:
    """Yield function(chunk) in order, and fill findings. An error ends only the results."""
    plan = replace(plan, notations=reading.notations, currencies=reading.currencies)

    def list_chunks(split: Split) -> Iterator[Chunk]:
        notation = plan.get_notation(split.source_index)
        findings.currencies.update(notation.currencies | findings.currencies)
        notation.currencies = findings.currencies
        for chunk in read_chunks(plan, split, plan.build_request(findings.warnings.append)):
            yield replace_fields(chunk, notation=notation)

    def process_chunk(chunk: Chunk) -> tuple[NotationEvidence, list[Result], str | None]:
        evidence = gather_notation_evidence(plan, chunk)
        try:
            return evidence, [] if findings.error else [function(chunk)], None
        except InputError as error:
            return evidence, [], str(error)

    try:
        for split in splits:
            for evidence, results, message in map_chunks(process_chunk, list_chunks(split)):
                earlier = findings.evidence.get(split.source_index, NotationEvidence())
                findings.evidence[split.source_index] = earlier.add_later(evidence)
                findings.error = findings.error or message
                yield from () if findings.error else results
    except InputError as error:
        if is_io_error(error):
            raise
        findings.error = findings.error or str(error)


class ReadingResolver:
    """Receives the findings of the tasks in row order."""

    def __init__(self, plan: ReadPlan) -> None:
        self._plan, self._decider, self._currencies = plan, NotationDecider(plan), dict[str, str]()

    def add_findings(self, findings: SplitFindings) -> None:
        for source_index, evidence in findings.evidence.items():
            self._decider.add_evidence(source_index, evidence)
        for name, symbols in findings.currencies.items():
            if symbols:
                self._currencies.setdefault(name, min(symbols))

    def is_decided(self, findings: SplitFindings) -> bool:
        """Return whether no later findings can change the reading of these cells."""
        return not any(itertools.starmap(self._decider.list_open_names, findings.evidence.items()))

    def revise_reading(self, reading: Reading, findings: SplitFindings) -> Reading:
        """Return reading itself, unless the task with these findings must be repeated."""
        notations, currencies = dict(reading.notations), dict(reading.currencies)
        for index, evidence in findings.evidence.items():
            decided = self._decider.decide_notation(index)
            old, new = (PlannedNotation(self._plan, item) for item in (notations[index], decided))
            if findings.error or not is_read_alike(old, new, evidence):
                notations[index] = decided
        for name, symbols in findings.currencies.items():
            if symbols and self._currencies[name] not in symbols:  # the repetition names the row
                currencies[name] = self._currencies[name]
        return Reading(notations, currencies)
