"""The commands `prepare` and `samples`."""

import dataclasses
import io
import itertools
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, cast

from typer import Argument, Option

from exactring.cli.options import JobArgument, JsonOption, SchedulerOption
from exactring.cli.output import print_json
from exactring.compat.reader_options import unquotes_exclusion_files
from exactring.datasets.manifest import RESERVED_CATEGORY_COUNT, PercentMode
from exactring.datasets.stored_keys import MAX_EXCLUDED_VALUE_COUNT, check_value_count
from exactring.datasets.target_summary import describe_targets
from exactring.engines.phases import Phase, record_phases
from exactring.errors import InputError
from exactring.ingest.options import (
    DEFAULT_MAX_CATEGORIES,
    DEFAULT_MIN_CATEGORY_COUNT,
    DEFAULT_READER_VERSION,
    ColumnFilter,
    Dialect,
    PrepareOptions,
)
from exactring.ingest.packed_texts import PackedTexts
from exactring.object_store import parse_path
from exactring.system.imports import shorten_imports

if TYPE_CHECKING:
    from exactring.ingest.result import PrepareResult

_PRINTED_INDEX_COUNT = 1 << 16
_PRINTED_FILE_COUNT = 20
_COLUMN_TYPES = {"binary": "label", "fraction": "fraction label", "hazard": "event"}


def _declare_option(name: str, metavar: str, description: str) -> Any:
    return Option(name, metavar=metavar, help=description)


Texts = list[str] | None
SeparatorOption = Annotated[
    str | None, _declare_option("--separator", "CHARACTER", "CSV separator; detected by default.")
]
DecimalMarkOption = Annotated[
    Texts, _declare_option("--decimal-mark", "[COLUMN=].|,", "Decimal mark; detected by default.")
]
HeaderRowsOption = Annotated[
    int, _declare_option("--header-rows", "N", "CSV header rows, from the column names down.")
]
FooterRowsOption = Annotated[
    int | None, _declare_option("--footer-rows", "N", "Last CSV lines to skip; 0 keeps every line.")
]
EncodingOption = Annotated[str, _declare_option("--encoding", "NAME", "CSV text encoding.")]
ColumnNamesOption = Annotated[
    str | None, _declare_option("--column-names", "NAME,...", "For CSV without a header row.")
]
ExcludeRowsOption = Annotated[
    Texts, _declare_option("--exclude-rows", "START:STOP", "Exclude a half-open index range.")
]
ExcludeValueOption = Annotated[
    Texts, _declare_option("--exclude-value", "COLUMN=VALUE", "Exclude rows with the value.")
]
ExcludeFileOption = Annotated[
    Texts, _declare_option("--exclude-file", "COLUMN=FILE", "The same, one value per line.")
]
ExcludeRangeOption = Annotated[
    Texts, _declare_option("--exclude-range", "COLUMN=MIN..MAX", "Exclude an inclusive range.")
]
MissingValueOption = Annotated[
    Texts, _declare_option("--missing-value", "[COLUMN=]VALUE", "A code for missing.")
]
AllowUnknownOption = Annotated[
    Texts, _declare_option("--allow-unknown", "COLUMN", "Accept values that training never saw.")
]
SnapshotOption = Annotated[
    str | None, _declare_option("--snapshot", "ID", "Delta Lake version or Iceberg snapshot.")
]


def build_dialect(
    separator: str | None,
    decimal_marks: Texts,
    header_rows: int,
    encoding: str,
    column_names: str | None,
    footer_rows: int | None,
) -> Dialect:
    """Return the dialect of the options that every command with input files has."""
    marks = {name: mark for name, _, mark in (item.rpartition("=") for item in decimal_marks or ())}
    return Dialect(
        separator=separator,
        decimal_mark=marks.pop("", None),
        column_decimal_marks=marks,
        footer_rows=footer_rows,
        header_rows=header_rows,
        encoding=encoding,
        column_names=None if column_names is None else column_names.split(","),
    )


def run_prepare(
    inputs: Annotated[
        list[Path], Argument(metavar="FILE_OR_DIR...", help="Parquet, CSV, Delta Lake or Iceberg.")
    ],
    output: Annotated[Path, _declare_option("--output", "DATASET", "The directory to create.")],
    label: Annotated[
        Texts,
        _declare_option("--label", "COLUMN", "A column to predict; default: of --preprocessing."),
    ] = None,
    fraction_label: Annotated[
        Texts, _declare_option("--fraction-label", "COLUMN", "A target from 0 to 1.")
    ] = None,
    duration: Annotated[
        str | None, _declare_option("--duration", "COLUMN", "Time to the event or to censoring.")
    ] = None,
    event: Annotated[
        str | None, _declare_option("--event", "COLUMN", "What happened; empty or 0 is censored.")
    ] = None,
    horizon: Annotated[
        list[float] | None, _declare_option("--horizon", "N", "A duration to predict events by.")
    ] = None,
    categorical: Annotated[
        Texts, _declare_option("--categorical", "COLUMN", "Treat as categories.")
    ] = None,
    numeric: Annotated[
        Texts, _declare_option("--numeric", "COLUMN", "Treat as numbers or dates.")
    ] = None,
    ignore: Annotated[Texts, _declare_option("--ignore", "COLUMN", "Leave out.")] = None,
    key: Annotated[
        Texts, _declare_option("--key", "COLUMN", "Store for a job's exclusions; not a feature.")
    ] = None,
    weight: Annotated[str | None, _declare_option("--weight", "COLUMN", "Sample weights.")] = None,
    weight_scale: Annotated[
        float | None, _declare_option("--weight-scale", "FACTOR", "Multiply all weights.")
    ] = None,
    positive_label: Annotated[
        Texts, _declare_option("--positive-label", "[COLUMN=]VALUE", "A label that counts as 1.")
    ] = None,
    missing_value: MissingValueOption = None,
    literal_value: Annotated[
        Texts, _declare_option("--literal-value", "VALUE", "A text like NA that is not missing.")
    ] = None,
    percent: Annotated[
        str | None, _declare_option("--percent", "points|fraction", "Read 5% as 5 or as 0.05.")
    ] = None,
    date_format: Annotated[
        Texts, _declare_option("--date-format", "[COLUMN=]PATTERN", "Such as %d/%m/%Y.")
    ] = None,
    earliest_year: Annotated[
        int | None, _declare_option("--earliest-year", "YEAR", "That a two-digit year can mean.")
    ] = None,
    min_category_count: Annotated[
        int, _declare_option("--min-category-count", "N", "Rarer keys share one embedding.")
    ] = DEFAULT_MIN_CATEGORY_COUNT,
    max_categories: Annotated[
        int, _declare_option("--max-categories", "N", "Keys kept per column.")
    ] = DEFAULT_MAX_CATEGORIES,
    exclude_rows: ExcludeRowsOption = None,
    exclude_value: ExcludeValueOption = None,
    exclude_file: ExcludeFileOption = None,
    exclude_range: ExcludeRangeOption = None,
    preprocessing: Annotated[
        Path | None,
        _declare_option("--preprocessing", "DIR", "Reuse a dataset's or bundle's features."),
    ] = None,
    lift_exclusion: Annotated[
        Texts,
        _declare_option(
            "--lift-exclusion", "COLUMN[=VALUE]", "End an exclusion of --preprocessing."
        ),
    ] = None,
    keep_vocabularies: Annotated[
        bool, Option("--keep-vocabularies", help="Add and remove no key of --preprocessing.")
    ] = False,
    allow_unknown: AllowUnknownOption = None,
    allow_unmatched: Annotated[
        Texts,
        _declare_option("--allow-unmatched", "COLUMN", "Accept keys that seem to have changed."),
    ] = None,
    format_version: Annotated[
        int | None,
        _declare_option("--format-version", "N", "Default: 4. 1 to 3 repeat an old dataset."),
    ] = None,
    reader_version: Annotated[
        int, _declare_option("--reader-version", "N", "1 to 5 repeat an old reading.")
    ] = DEFAULT_READER_VERSION,
    separator: SeparatorOption = None,
    decimal_mark: DecimalMarkOption = None,
    header_rows: HeaderRowsOption = 1,
    footer_rows: FooterRowsOption = None,
    encoding: EncodingOption = "utf-8",
    column_names: ColumnNamesOption = None,
    snapshot: SnapshotOption = None,
    workers: Annotated[
        int | None, _declare_option("--workers", "N", "Threads; default: up to 16.")
    ] = None,
    scheduler: SchedulerOption = None,
    as_json: JsonOption = False,
) -> None:
    """Encode files or tables as a dataset, and print the inferred column types."""
    removes_quotes = unquotes_exclusion_files(
        reader_version, format_version, preprocessing is not None
    )
    filters = parse_filters(exclude_value, exclude_file, exclude_range, removes_quotes)
    options = PrepareOptions(
        label=label[0] if label and len(label) == 1 else label or (),
        fraction_labels=fraction_label or (),
        duration=duration,
        event=event,
        horizons=horizon or (),
        positive_labels=positive_label or (),
        weight=weight,
        weight_scale=weight_scale,
        categorical=categorical or (),
        numeric=numeric or (),
        ignore=ignore or (),
        keys=key or (),
        missing_values=missing_value or (),
        literal_values=literal_value or (),
        percent=cast(PercentMode | None, percent),
        date_format=date_format,
        earliest_year=earliest_year,
        allow_unknown=allow_unknown or (),
        allow_unmatched=allow_unmatched or (),
        min_category_count=min_category_count,
        max_categories=max_categories,
        excluded_rows=[parse_row_range(text) for text in exclude_rows or ()],
        excluded_filters=list(filters),
        preprocessing=preprocessing,
        lifted_exclusions=lift_exclusion or (),
        keep_vocabularies=keep_vocabularies,
        format_version=format_version,
    )
    dialect = build_dialect(
        separator, decimal_mark, header_rows, encoding, column_names, footer_rows
    )
    dialect = dataclasses.replace(dialect, reader_version=reader_version)
    with shorten_imports():
        import exactring.ingest.prepare  # noqa: F401 - else dispatch imports it outside this block
        from exactring.compat.dispatch import prepare_dataset
        from exactring.ingest.sources.listing import select_snapshot

    with record_phases() as phases:
        inputs = select_snapshot(inputs, snapshot)
        result = prepare_dataset(inputs, output, options, dialect, workers, scheduler=scheduler)
    _print_dataset(result, phases, as_json)


def run_samples(
    job_path: JobArgument,
    step: Annotated[
        int | None, _declare_option("--step", "S", "Print this step's global indices.")
    ] = None,
    record: Annotated[
        int | None, _declare_option("--record", "I", "Print the steps that use this record.")
    ] = None,
) -> None:
    """Print the records of a step, or the steps of a record, one per line."""
    if (step is None) == (record is None):
        raise InputError("pass exactly one of --step and --record")
    from exactring.compat.job_loading import load_job
    from exactring.datasets.bitmaps import open_bitmaps
    from exactring.job.spec import NUMERICS_VERSIONS, WarmStart
    from exactring.numerics.sampling.schedule import Schedule

    # The bundle has no effect on the samples, and the newest version accepts every job key.
    job, paths = load_job(job_path, lambda _: WarmStart("", NUMERICS_VERSIONS[-1]))
    schedule = Schedule(job, open_bitmaps(job, paths))
    if record is not None:
        sys.stdout.writelines(f"{found}\n" for found in schedule.find_record_steps(record))
    elif step is None or not 1 <= step <= job.steps:
        raise InputError(f"--step {step} is outside the job's steps 1 to {job.steps}")
    else:
        samples = schedule.select_samples(step, schedule.find_cursor(step - 1))
        for start in range(0, samples.sample_count, _PRINTED_INDEX_COUNT):
            stop = min(start + _PRINTED_INDEX_COUNT, samples.sample_count)
            print("\n".join(map(str, samples.get_indices(start, stop).tolist())))


def parse_row_range(text: str) -> tuple[int, int]:
    try:
        start, stop = map(int, text.split(":"))
    except ValueError:
        raise InputError(f"--exclude-rows {text!r} is not START:STOP") from None
    return start, stop


def parse_filters(
    values: Texts, files: Texts, ranges: Texts, removes_quotes: bool
) -> Iterator[ColumnFilter]:
    for column, value in _split_assignments("--exclude-value", values):
        yield ColumnFilter(column=column, values=[value])
    for column, path in _split_assignments("--exclude-file", files):
        try:
            _check_line_count(parse_path(path))
            with io.TextIOWrapper(parse_path(path).open("rb"), "utf-8-sig") as file:
                cells = (line.removesuffix("\n") for line in file if not line.isspace())
                if removes_quotes:
                    cells = (_unquote_cell(cell) if '"' in cell else cell for cell in cells)
                texts = PackedTexts.from_texts(cells)
        except (OSError, UnicodeError) as error:
            raise InputError(f"--exclude-file {path}: {error}") from error
        yield ColumnFilter(column=column, values=texts)
    for column, bounds in _split_assignments("--exclude-range", ranges):
        minimum, dots, maximum = bounds.partition("..")
        if not dots:
            raise InputError(f"--exclude-range {bounds!r} is not MIN..MAX, MIN.. or ..MAX")
        yield ColumnFilter(column=column, minimum=minimum or None, maximum=maximum or None)


def _check_line_count(path: Path) -> None:
    """Refuse a file of too many values before they fill the memory. Each takes two bytes."""
    if path.stat().st_size > 2 * MAX_EXCLUDED_VALUE_COUNT:
        with path.open("rb") as file:
            counts = (block.count(b"\n") for block in iter(lambda: file.read(1 << 24), b""))
            for line_count in itertools.accumulate(counts):
                check_value_count(line_count)


def _unquote_cell(line: str) -> str:
    """A spreadsheet saves one column as CSV, and so quotes some or all of its cells."""
    match = re.fullmatch(r'"((?:[^"]|"")+)"', line.strip())
    return match[1].replace('""', '"') if match and match[1].strip() else line


def _split_assignments(option: str, items: Texts) -> Iterator[tuple[str, str]]:
    for item in items or ():
        column, equals_sign, value = item.partition("=")
        if not equals_sign:
            raise InputError(f"{option} {item!r} does not start with COLUMN=")
        yield column, value


def _describe_columns(result: "PrepareResult") -> dict[str, str]:
    preprocessing = result.manifest.preprocessing
    types = {column.name: "key" for column in result.manifest.key_columns}
    types[preprocessing.weight or preprocessing.label] = "weight"
    for target in preprocessing.list_targets():
        types[target.column] = _COLUMN_TYPES[target.kind]
        if target.duration_column is not None:
            types[target.duration_column] = "duration"
    for numeric in preprocessing.numeric_columns:
        kind = "date" if numeric.kind == "date" else "numeric"
        types[numeric.name] = f"{kind} ({len(numeric.levels)} levels)"
    for column in preprocessing.categorical_columns:
        types[column.name] = f"categorical ({column.cardinality - RESERVED_CATEGORY_COUNT} keys)"
    return {spelling: types.get(name, "ignored") for name, spelling in result.spellings.items()}


def _print_dataset(result: "PrepareResult", phases: list[Phase], as_json: bool) -> None:
    if result.resumed_at is not None:
        print(f"resumed an interrupted command at {result.resumed_at}", file=sys.stderr)
    for warning in result.warnings:
        print(f"warning: {warning}", file=sys.stderr)
    manifest, columns = result.manifest, _describe_columns(result)
    summary: dict[str, object] = {
        "record_count": manifest.record_count,
        "excluded_count": manifest.record_count - manifest.included_count,
        "positive_count": manifest.positive_count,
        "dataset_hash": result.dataset_hash,
        "package_hash": result.package_hash,
    }
    if labels := manifest.preprocessing.negative_labels:
        summary["negative_labels"] = list(labels)
    if result.snapshots:
        summary["snapshot"] = ", ".join(item.snapshot_id for item in result.snapshots)
    targets, events = describe_targets(manifest), dict(result.event_counts or {})
    if targets:
        del summary["positive_count"]
    if events:
        summary["censored_count"] = events.pop("")
    if as_json:
        summary |= {"targets": targets} if targets else {}
        summary |= {"event_counts": events} if events else {}
        summary |= {"exclusion_counts": result.exclusion_counts} if result.exclusion_counts else {}
        print_json({"columns": columns, **summary, "warnings": result.warnings, "phases": phases})
        return
    # A name from a file must not reach the terminal as a control sequence.
    names = [name if name.isprintable() else ascii(name) for name in columns]
    width = max(map(len, [*names, *summary]))
    for name, description in zip(names, columns.values(), strict=True):
        print(f"{name:<{width}}  {description}")
    print("", *(f"{name:<{width}}  {value}" for name, value in summary.items()), sep="\n")
    for event, count in events.items():
        print(f"event {event!r} has {count} records")
    for target in targets:
        print(target.format_line())
    for item in result.exclusion_counts:
        pairs = zip(result.source_names, item.record_counts, strict=True)
        files = [
            f"{count} in {name!r}" for name, count in itertools.islice(pairs, _PRINTED_FILE_COUNT)
        ]
        files += ["and the rest as in lineage.json"] * (len(item.record_counts) > len(files))
        print(
            f"{'carried' if item.is_carried else 'new'} exclusion {item.exclusion!r} on column "
            f"{item.column!r} selects {sum(item.record_counts)} records: {', '.join(files)}"
        )
    if any(item.is_carried for item in result.exclusion_counts):
        print("exclusions select by key: a record whose key is new counts as a new record")


COMMANDS = {"prepare": run_prepare, "samples": run_samples}
