"""The report's plots as SVG. No text that a user wrote is drawn in them."""

import io
from collections.abc import Sequence

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from exactring.audit.report.facts import Event
from exactring.audit.report.model_facts import ResponseCurve
from exactring.cluster.validation_log import VALIDATION_EVENT
from exactring.scoring.metrics import Curves
from exactring.storage.ledger.entry import LedgerEntry

MAX_POINT_COUNT = 1000
_WIDE, _SQUARE, _SMALL = (9.0, 2.8), (4.4, 3.6), (4.4, 2.2)
_BLUE, _ORANGE, _RED, _GREY = "#1f5fa8", "#d9780f", "#b3261e", "#999999"


def plot_loss(entries: Sequence[LedgerEntry], events: Sequence[Event]) -> bytes:
    """Plot steps 1 and later; a long run is shown as the means of equal groups of steps."""
    axes = _create_axes(_WIDE, "step", "log loss")
    points = np.array([(entry.step, entry.loss) for entry in entries[1:]])
    groups = np.array_split(points, min(len(points), MAX_POINT_COUNT))
    steps, losses = np.array([group.mean(axis=0) for group in groups]).T
    label = "training" if len(groups) == len(points) else f"training, {len(groups)} group means"
    axes.plot(steps, losses, color=_BLUE, linewidth=1, label=label, marker="." * (len(steps) == 1))
    validation = {e.step or 0: e.log_loss for e in events if e.event == VALIDATION_EVENT}
    if validation:
        axes.plot(
            *np.array(sorted(validation.items()), float).T, ".-", color=_ORANGE, label="validation"
        )
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.legend()
    return _encode_svg(axes)


def plot_roc(curves: Curves) -> bytes:
    axes = _create_axes(_SQUARE, "false positive rate", "true positive rate")
    axes.plot([0, 1], [0, 1], "--", color=_GREY, linewidth=1)
    axes.plot(*np.reshape(curves.roc, (-1, 2)).T, color=_BLUE)
    return _encode_svg(axes)


def plot_calibration(curves: Curves) -> bytes:
    axes = _create_axes(_SQUARE, "mean probability of a decile", "observed positive rate")
    points = np.reshape(curves.calibration, (-1, 2))
    axes.plot(*[[0, points.max(initial=0)]] * 2, "--", color=_GREY, linewidth=1)
    axes.plot(*points.T, "o-", color=_BLUE)
    return _encode_svg(axes)


def plot_response(curve: ResponseCurve) -> bytes:
    """The levels are evenly spaced, so the horizontal axis roughly follows the ranks."""
    axes = _create_axes(_SMALL, "value", "mean probability")
    style = ".-" if len(curve.labels) < 30 else "-"
    if curve.probabilities.ndim == 1:
        axes.plot(curve.probabilities, style, color=_BLUE)
    else:  # the page names the numbers
        lines = axes.plot(curve.probabilities, style)
        numbers = [str(index + 1) for index in range(len(lines))]
        axes.legend(lines, numbers, loc="upper left", bbox_to_anchor=(1, 1), fontsize="xx-small")
        axes.set_ylabel("mean prediction")
    ticks = np.unique(np.linspace(0, len(curve.labels) - 1, 4).round().astype(int))
    axes.set_xticks(ticks, [curve.labels[tick] for tick in ticks])
    return _encode_svg(axes)


def plot_timeline(events: Sequence[Event], interruptions: Sequence[Event]) -> bytes:
    axes = _create_axes(_WIDE, "seconds since the first event", "workers training")
    started_at_s = events[0].time
    points = [(0.0, 0)]
    for event in events:
        if event.event == "generation_started":
            points.append((event.time - started_at_s, event.worker_count or 0))
        elif event.event in ("generation_ended", "leader_elected") or event.state == "finished":
            points.append((event.time - started_at_s, 0))
    points.append((events[-1].time - started_at_s, points[-1][1]))
    axes.step(*np.array(points).T, where="post", color=_BLUE)
    if interruptions:
        times = [event.time - started_at_s for event in interruptions]
        axes.plot(times, [0] * len(times), "x", color=_RED, label="interruption")
        axes.legend()
    axes.yaxis.set_major_locator(MaxNLocator(integer=True))
    return _encode_svg(axes)


def _create_axes(size_inches: tuple[float, float], x_label: str, y_label: str) -> Axes:
    axes = Figure(size_inches, layout="constrained").add_subplot(xlabel=x_label, ylabel=y_label)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    return axes


def _encode_svg(axes: Axes) -> bytes:
    buffer, figure = io.BytesIO(), axes.figure
    assert isinstance(figure, Figure)
    with matplotlib.rc_context({"svg.hashsalt": "exactring"}):
        figure.savefig(buffer, format="svg", metadata={"Date": None})
    return buffer.getvalue()
