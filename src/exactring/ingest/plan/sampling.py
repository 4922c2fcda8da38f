"""The first values of each column, from which its provisional kind follows."""

import contextlib
from collections.abc import Collection, Iterator

import numpy as np

from exactring.engines.engine import Engine
from exactring.errors import InputError
from exactring.ingest.fit.inference import KindProfiles
from exactring.ingest.plan.key_cells import infer_key_reading, measure_date_share
from exactring.ingest.plan.read_plan import ColumnSample, KindProfile, ReadPlan
from exactring.ingest.plan.split_reader import SelectRows, read_included_rows
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import CellError, Chunk, Column, convert_to_numpy
from exactring.ingest.values.text import build_text_array, encode_texts, get_text_rules, parse_texts

INFERENCE_ROW_COUNT = 1024
_MIN_ROW_NUMBER_COUNT = 16
_SKIPPING_FACTOR = 16  # the first included row may be far from the start


class FirstValues:
    def __init__(self) -> None:
        self.texts: set[str] = set()  # if the first rows have none: the column's first value
        self.missing_spellings: set[str] = set()

    def add_head(self, column: Column) -> None:
        texts = parse_texts(column)
        self.texts.update(texts.drop_null().to_pylist())
        if has_text_type(column.cells):
            spellings = column.cells.filter(texts.is_null()).to_pylist()
            self.missing_spellings.update((text or "").strip() for text in spellings)


def iterate_included_rows(
    plan: ReadPlan, names: Collection[str], select_rows: SelectRows | None
) -> Iterator[Chunk]:
    """Yield the chunks of all splits, for a caller that needs only the first ones."""
    batch_row_count = INFERENCE_ROW_COUNT * (1 if select_rows is None else _SKIPPING_FACTOR)
    for index in range(len(plan.splits)):
        yield from read_included_rows(plan, index, names, select_rows, batch_row_count)


def sample_columns(
    plan: ReadPlan, select_rows: SelectRows | None, engine: Engine
) -> dict[str, ColumnSample]:
    """Sample the first included rows. Without select_rows, excluded rows are among them."""
    roles, rules = plan.roles, get_text_rules(plan.rules)
    names = sorted(roles.inferred | roles.numeric | roles.keys | roles.compared)
    values, row_count, has_rows = {name: FirstValues() for name in names}, 0, False
    for chunk in iterate_included_rows(plan, names, select_rows):
        head = chunk.take_rows(np.arange(min(chunk.row_count, INFERENCE_ROW_COUNT - row_count)))
        row_count, has_rows = row_count + head.row_count, True
        for name in names if head.row_count else ():
            with _suppress_excluded_errors(plan, select_rows):
                values[name].add_head(head.get_column(name, rules))
        if row_count == INFERENCE_ROW_COUNT:
            break
    # The count of splits doubles, so a column with an early value costs few of them.
    start = 0 if row_count == INFERENCE_ROW_COUNT else len(plan.splits)
    while start < len(plan.splits) and (empty := [x for x in names if not values[x].texts]):
        indices = range(start, start := min(len(plan.splits), 2 * start + 1))
        for found in engine.map_tasks(
            _find_first_values, [(plan, i, empty, select_rows) for i in indices]
        ):
            for name, text in found.items():
                values[name].texts = values[name].texts or {text}
    if row_count == 0:
        raise InputError(
            "the exclusions cover every record" if has_rows else "the input has no rows"
        )
    profiles = plan.build_profiles(names)
    sizes = np.array([len(item.texts) for item in values.values()], np.int64)
    profiles.add_texts(
        build_text_array(text for item in values.values() for text in sorted(item.texts)),
        np.repeat(np.arange(len(sizes), dtype=np.int32), sizes),
    )
    key_names = roles.keys | roles.compared
    return {
        name: ColumnSample(
            profile=export_profile(profiles, name),
            has_row_numbers=len(item.texts) == row_count >= _MIN_ROW_NUMBER_COUNT
            and all(text.isascii() and text.isdecimal() for text in item.texts),
            date_share=measure_date_share(plan.rules, name, item.texts) if name in key_names else 0,
            key_reading=infer_key_reading(plan, name, item.texts)
            if name in key_names and plan.reads_all_key_cells
            else None,
            missing_spellings=tuple(sorted(item.missing_spellings)),
        )
        for name, item in values.items()
    }


def _find_first_values(
    plan: ReadPlan, index: int, names: list[str], select_rows: SelectRows | None
) -> dict[str, str]:
    found, rules = dict[str, str](), get_text_rules(plan.rules)
    for chunk in read_included_rows(plan, index, names, select_rows):
        for name in names - found.keys() if chunk.row_count else ():
            with _suppress_excluded_errors(plan, select_rows):
                texts, codes = encode_texts(chunk.get_column(name, rules))
                for code in codes[convert_to_numpy(texts.is_valid())[codes]][:1]:
                    found[name] = texts[code].as_py()
        if len(found) == len(names):
            break
    return found


def _suppress_excluded_errors(
    plan: ReadPlan, select_rows: SelectRows | None
) -> contextlib.suppress:
    return contextlib.suppress(*[CellError] * (plan.has_exclusions and select_rows is None))


def export_profile(profiles: KindProfiles, name: str) -> KindProfile:
    counts, units = profiles.export_column(name)
    return KindProfile({key: count for key, count in counts.items() if count}, units)
