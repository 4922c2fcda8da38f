"""The report's HTML. It is built as an element tree, so every value is escaped as text."""

import base64
import itertools
import json
import operator
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path
from xml.etree.ElementTree import Element, tostring

import msgspec

from exactring.audit.report import plots
from exactring.audit.report.facts import SAMPLE_ROW_COUNT, Event, Facts, collect_facts
from exactring.audit.report.holdout import Holdout
from exactring.audit.report.model_facts import find_partition_window
from exactring.audit.report.verdict import decide_verdict
from exactring.datasets.manifest import MAX_TARGET_COUNT
from exactring.datasets.stored_lineage import SourceRecord
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import Dialect
from exactring.ingest.sources.listing import Inputs
from exactring.job.column_selection import list_selected_names
from exactring.job.constraints import describe_constraints
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.saved_state.outputs import check_output_file, write_output_file
from exactring.saved_state.signatures import load_fingerprints
from exactring.scoring.comparison import compute_wilson_interval
from exactring.scoring.metrics import NO_CURVES, Curves, Metrics, RiskBand
from exactring.scoring.target_outputs import select_plotted_targets

MAX_TABLE_ROW_COUNT = 200
_CLAIM_NOTE = "These are the run's own claims, and were NOT checked for this report."
_ROUTINE_EVENTS = (
    *("saved", "validation", "validation_started"),
    *("training_resumed", "term_started", "term_ended"),
)
_SHIFTS = (0.25, "large"), (0.1, "moderate"), (0.0, "small")  # the customary limits of the index
_ROUTINE_STATES = "starting", "running", "recovering"
_POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'"
_STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; color: #1c1c1c; background: white;
       max-width: 900px; margin: 2em auto; padding: 0 1em }
h2 { margin-top: 1.6em; border-bottom: 1px solid #ddd; font-size: 1.15em }
table { border-collapse: collapse; width: 100%; margin: .5em 0; font-variant-numeric: tabular-nums }
th, td { text-align: left; vertical-align: top; padding: .2em 1em .2em 0 }
table:has(th + th) td:not(:last-child) { white-space: nowrap }
td { font-family: ui-monospace, monospace; font-size: 13px; overflow-wrap: anywhere }
tr { border-bottom: 1px solid #f0f0f0 }
th[scope=row] { font-weight: normal; color: #555; width: 17em }
img { max-width: 100% }
img.half { width: 440px }
figure { display: inline-block; width: 440px; margin: .4em 0; overflow-wrap: anywhere }
.verdict { padding: .8em 1em; border-left: 6px solid #d9780f; background: #fdf3e4 }
.verdict.passed { border-color: #2e7d32; background: #e9f5ea }
.verdict.failed { border-color: #b3261e; background: #fbeae8 }
.verdict p { margin: .4em 0 0 }
"""


def write_report(
    run: str | Path,
    output_path: Path,
    *,
    inputs: Inputs | None = None,
    replay_directories: Sequence[Path] = (),
    dialect: Dialect | None = None,
    allow_unknown: Sequence[str] = (),
    missing_values: Sequence[str] = (),
    segment_columns: Sequence[str] = (),
    dataset: Path | None = None,
    credentials: Path | None = None,
    public_key_paths: Sequence[Path] = (),
) -> str:
    """Write the page and return its verdict. inputs are labelled rows for ROC and calibration.

    Calibration is also shown for each value of segment_columns. dataset, by default where the run
    read it, has the training records for the stability index. If a replay differs, it writes the
    page and raises MismatchError.
    """
    if segment_columns and inputs is None:
        raise InputError(f"--by {segment_columns[0]} needs a file of labelled rows")
    check_output_file(output_path, (".html", ".htm"), b"<title>Training report ")
    signers = load_fingerprints(public_key_paths)
    holdout = (
        None
        if inputs is None
        else Holdout(inputs, dialect, allow_unknown, missing_values, segment_columns)
    )
    facts = collect_facts(run, holdout, dataset, list(replay_directories), credentials, signers)
    content = render_page(facts)
    with write_output_file(output_path) as file:
        file.write(content)
    verdict = decide_verdict(facts)
    if verdict.level == "failed":
        raise MismatchError(f"{output_path}: {verdict.title}: {verdict.details[0]}")
    return verdict.title


def render_page(facts: Facts) -> bytes:
    verdict = decide_verdict(facts)
    head = _build(
        "head",
        Element("meta", charset="utf-8"),
        Element("meta", {"http-equiv": "Content-Security-Policy", "content": _POLICY}),
        Element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        _build("title", f"Training report {facts.entries[-1].weights_hash[:12]}"),
        _build("style", _STYLE),
    )
    banner = _build("div", _build("strong", verdict.title), *map(_build_note, verdict.details))
    banner.set("class", f"verdict {verdict.level}")
    body = _build("body", _build("h1", "Training report"), banner)
    for title, build_section in (
        ("Hashes", _build_hashes),
        ("Loss", _build_loss),
        ("Quality", _build_quality),
        ("Risk bands", _build_risk_bands),
        ("Calibration by segment", _build_segments),
        ("Population stability", _build_stability),
        ("Response curves", _build_responses),
        ("Training window", _build_window),
        ("Lineage", _build_lineage),
        ("Declared bounds", _build_bounds),
        ("Workers and failures", _build_timeline),
        ("Job", _build_job),
    ):
        body.extend([_build("h2", title), *build_section(facts)])
    page = _build("html", head, body, lang="en")
    return b"<!DOCTYPE html>\n" + bytes(tostring(page, "utf-8", "html")) + b"\n"


def _build_hashes(facts: Facts) -> Iterator[Element]:
    head, verification = facts.entries[-1], facts.verification
    yield _build_fields(
        {
            "step": f"{head.step} of {facts.job.steps} ({facts.status.state})",
            "weights hash": head.weights_hash,
            "chain hash": head.chain_hash,
            "job hash": hash_job(facts.job),
            "dataset hash": facts.job.data.dataset_hash or "none: synthetic data",
            "package hash": facts.status.package_hash,
            "warm start hash": facts.job.model.warm_start_hash,
            "SHA-256 of model.safetensors": verification and verification.model_sha256,
            "bundle hash": verification and verification.bundle_hash,
            "checkpoint steps": verification and verification.checkpoint_steps,
            "run id (NOT checked)": facts.status.run_id,
        }
    )


def _build_loss(facts: Facts) -> Iterator[Element]:
    if len(facts.entries) == 1:
        yield _build_note("No step has been saved.")
    else:
        yield _build_image(plots.plot_loss(facts.entries, facts.events), "Loss by step")
    if (status := facts.status).best_step is not None:
        yield _build_note(f"The results of --validate. {_CLAIM_NOTE}")
        rows: list[list[object]] = [
            ["best", status.best_step, status.best_log_loss, status.best_auc],
            ["last", status.validation_step, status.validation_log_loss, status.validation_auc],
        ]
        yield _build_table(["validation", "step", "log_loss", "auc"], rows)


def _build_quality(facts: Facts) -> Iterator[Element]:
    if facts.quality is None:
        yield _build_note(
            "No labelled rows were evaluated. For ROC and calibration plots, give `report` a "
            "holdout file, or train with --validate."
        )
        return
    yield _build_note(facts.quality.description)
    if sources := facts.quality.sources:
        yield _build_sources(sources)
        dataset = facts.lineage.dataset
        training_hashes = {item.sha256 for item in dataset.sources} if dataset else set()
        if shared := [item.name for item in sources if item.sha256 in training_hashes - {None}]:
            warning = f"{len(shared)} of these files, such as {shared[0]}, are also TRAINING files."
            yield _build("p", _build("strong", warning))
    metrics, curves = facts.quality.evaluation
    if metrics.targets:
        yield from _build_target_quality(metrics, curves)
        return
    names = "auc", "log_loss", "brier_score", "ks_statistic", "row_count", "positive_count"
    yield _build_table(names, [[getattr(metrics, name) for name in names]])
    yield _build_image(plots.plot_roc(curves), "ROC curve", "half")
    yield _build_image(plots.plot_calibration(curves), "Calibration", "half")


def _build_target_quality(metrics: Metrics, curves: Curves) -> Iterator[Element]:
    yield _build_note(
        f"Of {metrics.row_count} rows, each target counts those in which it is known. A hazard "
        "stands for its event's cumulative incidence, and its metrics are weighted for censoring."
    )
    names = "row_count", "observed_rate", "predicted_rate", "auc", "brier_score", "squared_error"
    rows = [[key, x.kind, *(getattr(x, n) for n in names)] for key, x in metrics.targets.items()]
    yield _build_table(["target", "kind", *names], rows, MAX_TARGET_COUNT)
    for name, item in curves.targets.items():
        yield _build("h3", name)
        if item.roc:
            yield _build_image(plots.plot_roc(item), "ROC curve", "half")
        yield _build_image(plots.plot_calibration(item), "Calibration", "half")


def _build_risk_bands(facts: Facts) -> Iterator[Element]:
    curves = facts.quality.evaluation.curves if facts.quality else NO_CURVES
    named = {name: item.risk_bands for name, item in (curves.targets or {"": curves}).items()}
    if not any(named.values()):
        yield _build_note(
            "Only a binary label has bands." if curves.targets else "Give `report` a holdout file."
        )
        return
    yield _build_note(
        "The rows of the section above, by predicted probability. In a calibrated band, the "
        "predicted rate is usually inside the 95% Wilson interval of the observed one."
    )
    for name, bands in named.items():
        if bands:
            yield from [_build("h3", name)] if name else []
            yield _build_band_table(bands)


def _build_band_table(bands: Sequence[RiskBand]) -> Element:
    row_count = sum(band.row_count for band in bands)
    rows = [
        [
            f"{100 * band.low:g}% to {100 * band.high:g}%",
            band.row_count,
            f"{band.row_count / max(1, row_count):.1%}",
            band.positive_count,
            band.predicted_rate,
            band.positive_count / band.row_count,
            "{:.5f} to {:.5f}".format(
                *compute_wilson_interval(band.positive_count, band.row_count)
            ),
        ]
        for band in bands
        if 0 <= band.positive_count <= band.row_count > 0  # an event log is not trusted
    ]
    names = "band", "row_count", "share", "positive_count", "predicted_rate", "observed_rate"
    return _build_table([*names, "interval"], rows)


def _build_responses(facts: Facts) -> Iterator[Element]:
    curves, row_count, _, targets = facts.model_facts
    rows = f"the mean of {row_count} sampled rows" if row_count else "the typical row of training"
    rows += "" if row_count else " (from its stored histograms, which were NOT checked)"
    yield _build_note(
        f"The probability of {rows}, when one column takes each of its levels: for {len(curves)} "
        f"of {facts.job.data.numeric_column_count} numeric columns."
    )
    if targets:
        names = [targets[index].name for index in select_plotted_targets(targets)]
        yield _build_table(["line", "prediction of target"], list(enumerate(names, 1)))
    if facts.job.model.monotonic:
        names = list(facts.job.model.monotonic_targets or ())
        yield _build_note(
            "The weights prove each constraint for every row in which its column is present"
            + (f", in the predictions of {names}." if names else ".")
        )
    for curve in curves:
        caption = f"{curve.column}: {curve.direction or 'not constrained'}"
        image = _build_image(plots.plot_response(curve), "Response curve")
        yield _build("figure", _build("figcaption", caption), image)


def _build_window(facts: Facts) -> Iterator[Element]:
    rows = [[f"column {name}", *limits] for name, limits in facts.model_facts.time_ranges.items()]
    dataset = facts.lineage.dataset
    if dataset is not None and (window := find_partition_window(dataset.sources)):
        rows.insert(0, ["partitions of the source files", *window])
    if rows:
        yield _build_note(
            f"{_CLAIM_NOTE} A column's range is that of the records that `prepare` included."
        )
        yield _build_table(["time", "first", "last"], rows)
    else:
        yield _build_note("The dataset records no column or partition of calendar time.")


def _build_segments(facts: Facts) -> Iterator[Element]:
    tables: dict[str, list[list[object]]] = {}
    names = ["value", "row_count", "observed_rate", "predicted_rate", "auc", "log_loss"]
    if quality := facts.quality:
        metrics, curves = quality.evaluation
        groups = {f", {name}": metrics.targets.get(name, metrics) for name in curves.targets}
        for suffix, item in (groups or {"": metrics}).items():
            for segment in item.segments:
                if segment.row_count >= quality.min_segment_row_count:
                    row = [getattr(segment, name) for name in names]
                    tables.setdefault(segment.column + suffix, []).append(row)
    if not tables:
        yield _build_note("Give `report` a holdout file and --by COLUMN.")
        return
    yield _build_note("An empty value is the segment of the missing values.")
    for title, rows in tables.items():
        yield _build("h3", title)
        yield _build_table(names, sorted(rows, key=operator.itemgetter(1), reverse=True))


def _build_stability(facts: Facts) -> Iterator[Element]:
    if facts.quality is None or facts.quality.stability is None:
        yield _build_note("Give `report` a holdout file, and the training records with --data.")
        return
    yield _build_note(
        "The population stability index of each column, between the holdout and an even sample of "
        f"up to {SAMPLE_ROW_COUNT} training records. From 0.1 a shift is moderate, from 0.25 large."
    )
    rows = [
        [name, index, next(shift for limit, shift in _SHIFTS if index >= limit)]
        for name, index in sorted(facts.quality.stability, key=lambda item: -item[1])
    ]
    yield _build_table(["column", "index", "shift"], rows)


def _build_lineage(facts: Facts) -> Iterator[Element]:
    dataset, parent = facts.lineage.dataset, facts.lineage.parent
    if dataset is None:
        yield _build_note("No source files are recorded.")
    else:
        yield _build_note(
            f"{_CLAIM_NOTE} `rebuild` checks the files' hashes, the options and the exclusions."
        )
        if tables := [[x.format, x.snapshot_id, x.location] for x in dataset.snapshots]:
            yield _build_table(["format", "snapshot", "table"], tables)
        for table in (item for item in dataset.snapshots if item.unread_count):
            yield _build_note(f"{table.unread_count} files of {table.location} were NOT read.")
        yield _build_sources(dataset.sources)
        yield _build("h3", f"Options of `prepare`, in exactring {dataset.exactring_version}")
        settings = (dataset.options | dataset.dialect).items()
        yield _build_fields({k: json.dumps(v, ensure_ascii=False) for k, v in settings if v})
        if dataset.exclusion_counts:
            rows = [
                [
                    x.column,
                    x.exclusion,
                    "carried over" if x.is_carried else "new",
                    sum(x.record_counts),
                ]
                for x in dataset.exclusion_counts
            ]
            yield _build_table(["column", "exclusion", "origin", "records (NOT checked)"], rows)
    if parent is not None:
        yield _build("h3", "Parent bundle of the warm start")
        yield _build_note(
            f"{_CLAIM_NOTE} Only this was checked: step 0 has that weights hash."
            if parent.weights_hash == facts.entries[0].weights_hash
            else f"{_CLAIM_NOTE} Step 0 has another weights hash, as after added or erased keys. "
            "Only a warm start from the parent bundle can show that step 0 derives from it."
        )
        yield _build_fields(msgspec.structs.asdict(parent))


def _build_sources(sources: Sequence[SourceRecord]) -> Element:
    rows = [
        [f"{item.row_count} rows", "none: in memory", item.name]
        if item.sha256 is None
        else [f"{item.byte_count} bytes", item.sha256, item.name]
        for item in sources
    ]
    return _build_table(["size", "SHA-256", "file"], rows)


def _build_bounds(facts: Facts) -> Iterator[Element]:
    yield _build_note("How many values were at a bound that the arithmetic declares.")
    rows = []
    for name in sorted({name for entry in facts.entries for name in entry.bound_counts}):
        counts = [entry.bound_counts.get(name, 0) for entry in facts.entries]
        peak_step = counts.index(max(counts)) if any(counts) else None
        rows.append([name, sum(counts), counts[-1], max(counts), peak_step])
    yield _build_table(["bound", "all steps", "last step", "maximum", "at step"], rows)


def _build_timeline(facts: Facts) -> Iterator[Element]:
    if not facts.events:
        yield _build_note("The event log is empty.")
        return
    interruptions = [event for event in facts.events if event.event == "generation_ended"]
    yield _build_note("From the event log, which the hash chain does not cover.")
    yield _build_image(plots.plot_timeline(facts.events, interruptions), "Workers over time")
    rows, saved_step = [], None
    for event in facts.events:
        saved_step = event.step if event.event == "saved" else saved_step
        if event.event not in _ROUTINE_EVENTS and event.state not in _ROUTINE_STATES:
            rows.append([_format_time(event.time), event.event, saved_step, _describe_event(event)])
    yield _build_table(["time (UTC)", "event", "saved step", "details"], rows)


def _build_job(facts: Facts) -> Iterator[Element]:
    job = facts.job
    constraints = describe_constraints(job.model.monotonic or ())
    yield _build_fields(
        {
            "parameter_count": Layout(job).parameter_count,
            "seed": job.seed,
            "global_batch_size": job.global_batch_size,
            "record_count": job.data.record_count,
            "targets": [f"{item.name} ({item.kind})" for item in facts.model_facts.targets] or None,
            "records excluded by prepare": job.data.record_count - job.data.included_count,
            "numeric_column_count": job.data.numeric_column_count,
            "categorical columns": job.data.categorical_names,
            **msgspec.structs.asdict(job.model),
            "parent_weights_hash": job.model.parent_weights_hash
            and f"{job.model.parent_weights_hash} (NOT checked)",
            "monotonic": [" ".join(item) for item in constraints.items()] or None,
            "columns": list_selected_names(job) or None,
            **msgspec.structs.asdict(job.optimizer),
            "numerics_version": job.numerics_version,
        }
    )
    if job.exclusions:
        last_step = facts.entries[-1].step
        for is_pending, group in itertools.groupby(
            job.exclusions, lambda e: e.from_step > last_step
        ):
            yield _build("h3", "Exclusions after the last step" if is_pending else "Exclusions")
            yield _build_note(
                f"{_CLAIM_NOTE} They applied to no step of this model."
                if is_pending
                else "The hash chain covers which records each step skips, but not the reasons."
            )
            rows = [(e.start, e.stop, e.record_count, e.from_step, e.reason) for e in group]
            yield _build_table(["start", "stop", "records", "from step", "reason"], rows)
    if facts.versions:
        yield _build("h3", "Software that exported the bundle")
        yield _build_note(_CLAIM_NOTE)
        yield _build_fields(dict(facts.versions))


def _describe_event(event: Event) -> str:
    names = "state", "machine", "worker_count", "machine_count", "reason"
    return ", ".join(f"{n}: {getattr(event, n)}" for n in names if getattr(event, n) is not None)


def _format_time(unix_s: float) -> str:
    try:
        return datetime.fromtimestamp(unix_s, UTC).strftime("%Y-%m-%d %H:%M:%S")
    except (OverflowError, ValueError, OSError):
        return str(unix_s)


def _format_value(value: object) -> str:
    if isinstance(value, list | tuple):
        return ", ".join(map(str, value))
    return "" if value is None else f"{value:.5f}" if isinstance(value, float) else str(value)


def _build(tag: str, *children: Element | str, **attributes: str) -> Element:
    element = Element(tag, attributes)
    element.text = "".join(child for child in children if isinstance(child, str))
    element.extend([child for child in children if not isinstance(child, str)])
    return element


def _build_note(text: str) -> Element:
    return _build("p", text)


def _build_image(svg: bytes, description: str, css_class: str = "") -> Element:
    source = f"data:image/svg+xml;base64,{base64.b64encode(svg).decode()}"
    return Element("img", {"src": source, "alt": description, "class": css_class})


def _build_fields(fields: dict[str, object]) -> Element:
    rows = (
        _build("tr", _build("th", name, scope="row"), _build("td", _format_value(value)))
        for name, value in fields.items()
        if value is not None and value is not msgspec.UNSET
    )
    return _build("table", *rows)


def _build_table(
    header: Iterable[str],
    rows: Sequence[Sequence[object]],
    max_row_count: int = MAX_TABLE_ROW_COUNT,
) -> Element:
    table = _build("table", _build("tr", *(_build("th", name) for name in header)))
    for row in rows[:max_row_count]:
        table.append(_build("tr", *(_build("td", _format_value(value)) for value in row)))
    if len(rows) > max_row_count:
        table.insert(0, _build("caption", f"The first {max_row_count} of {len(rows)} rows"))
    return table
