"""A local search over settings: change one at a time, and keep what lowers the validation error."""

import math
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction

from exactring.job.spec import DataSummary
from exactring.tuning.settings import (
    LARGE_RECORD_COUNT,
    MAX_UNSELECTED_COLUMN_COUNT,
    Settings,
    choose_selection_settings,
)
from exactring.tuning.trials import CrossValidation, Score

Move = Callable[[Settings], Settings]
ReportTrial = Callable[[Settings, Score], None]


_MIN_COLUMN_COUNT = 4
_COST_PER_TRIAL = 200 * 10**9  # the mean that trials may cost; about 3 s of one core
_MAX_WEIGHT_DECAY = Decimal(16)
_MAX_LEARNING_RATE = Decimal("0.04")
_MAX_EMBEDDING_SIZE = 8
_MIN_STEPS = 60
_MIN_GAIN = 0.002  # of the error; smaller gains are mostly noise, and often cost steps
# The same for a wide dataset, whose scores are noisier, times the root of the minority count.
_WIDE_MIN_GAIN = 0.3


def _scale_weight_decay(factor: str) -> Move:
    return lambda s: s._replace(
        weight_decay=min(s.weight_decay * Decimal(factor), _MAX_WEIGHT_DECAY)
    )


def _scale_learning_rate(factor: str) -> Move:
    return lambda s: s._replace(
        learning_rate=min(s.learning_rate * Decimal(factor), _MAX_LEARNING_RATE)
    )


def _scale_steps(factor: str) -> Move:
    return lambda s: s._replace(steps=max(int(s.steps * Decimal(factor)), _MIN_STEPS))


def _scale_embedding_rate(factor: str) -> Move:
    return lambda s: s._replace(embedding_rate_factor=s.embedding_rate_factor * Decimal(factor))


def _add_column_dropout(amount: str) -> Move:
    return lambda s: s._replace(
        column_dropout=min(max(s.column_dropout + Decimal(amount), Decimal(0)), Decimal("0.5"))
    )


def _scale_column_count(factor: Fraction, total_count: int) -> Move:
    def move(s: Settings) -> Settings:
        if s.column_count is None:
            return s
        count = max(round(s.column_count * factor), _MIN_COLUMN_COUNT)
        return s._replace(column_count=count if count < total_count else None)

    return move


def _add_layer(s: Settings) -> Settings:
    return s._replace(hidden_sizes=(*s.hidden_sizes[:2], 128))


def _damp_rare_inputs(s: Settings) -> Settings:
    """Few units, with input weights that follow their gradients' sizes, suit many weak columns."""
    if s.input_epsilon:
        return s
    return s._replace(
        hidden_sizes=(64,),
        input_epsilon=Decimal("0.25"),
        input_rate_factor=Decimal(1),
        learning_rate=_MAX_LEARNING_RATE,
        weight_decay=s.weight_decay / 4,
        dropout=Decimal(0),
    )


def _add_target_capacity(s: Settings) -> Settings:
    """Targets share the embeddings, and one with few records needs more steps.

    Each of these changes alone gains too little (journal/target-scoring.md).
    """
    if s.embedding_size >= _MAX_EMBEDDING_SIZE:
        return s
    return _scale_steps("2.5")(s)._replace(
        embedding_size=2 * s.embedding_size, dropout=s.dropout / 4
    )


_WEIGHT_DECAY_AXIS = [_scale_weight_decay("0.4"), _scale_weight_decay("2.5")]


def _list_axes(data: DataSummary) -> list[list[Move]]:
    """Return the moves by their usual gain. Those of one axis undo each other."""
    embedding_axis = [_scale_embedding_rate("0.25"), _scale_embedding_rate("4")]
    return [
        [_add_target_capacity] if len(data.targets or ()) > 1 else [],
        _WEIGHT_DECAY_AXIS,
        [_scale_column_count(Fraction(n, 5 - n), data.column_count) for n in (3, 2)],
        [_damp_rare_inputs],
        [_add_layer],
        [_scale_steps("2.5"), _scale_steps("0.4")],
        embedding_axis if data.categorical_names else [],
        [_scale_learning_rate("2"), _scale_learning_rate("0.5")],
        [lambda s: s._replace(dropout=Decimal(0))],
        [_add_column_dropout("0.1"), _add_column_dropout("-0.1")],
    ]


class LocalSearch:
    def __init__(self, validation: CrossValidation, trial_count: int, report: ReportTrial) -> None:
        """Run at most trial_count trials, and fewer if they are large. report sees each one."""
        self._validation, self._trial_count, self._report = validation, trial_count, report
        self._remaining_cost = trial_count * _COST_PER_TRIAL
        self.scores: dict[Settings, Score] = {}

    def find_settings(self, start: Settings, data: DataSummary) -> Settings:
        """Follow each move as long as it pays, until no move does or the trials are used up."""
        # A mean over targets has less noise, and hides a gain of only one of them.
        best, previous, min_gain = start, None, _MIN_GAIN / math.sqrt(len(data.targets or ()) or 1)
        self._run_trial(start)
        axes = _list_axes(data)
        # A large dataset often does best with all columns, so a selection must beat their trial.
        can_select = start in self.scores or data.included_count < LARGE_RECORD_COUNT
        if can_select and data.column_count > MAX_UNSELECTED_COLUMN_COUNT:
            min_gain = max(min_gain, _WIDE_MIN_GAIN / math.sqrt(self._validation.minority_count))
            best = self._choose_selection(start, data, min_gain)
        while self.scores and best != previous:
            previous = best
            for axis in axes:
                best = self._follow_axis(axis, best, min_gain)
        return best

    def _choose_selection(self, start: Settings, data: DataSummary, min_gain: float) -> Settings:
        """Return a selection unless all columns gain min_gain. Each is regularized first."""
        selection = choose_selection_settings(start, data)
        if not self._run_trial(selection):
            return start
        selection = self._follow_axis(_WEIGHT_DECAY_AXIS, selection, min_gain)
        doubling = _scale_column_count(Fraction(2), data.column_count)
        selection = self._follow_axis([doubling], selection, min_gain)
        if start in self.scores:
            # Against overfitting, a large dataset gets fewer epochs, a small one more weight decay.
            is_large = data.included_count >= LARGE_RECORD_COUNT
            axis = [_scale_steps("0.6")] if is_large else _WEIGHT_DECAY_AXIS[::-1]
            start = self._follow_axis(axis, start, min_gain)
        return start if self._is_better(start, selection, min_gain) else selection

    def _follow_axis(self, axis: list[Move], start: Settings, min_gain: float) -> Settings:
        best = start
        for move in axis:
            while self._is_better(move(best), best, min_gain):
                best = move(best)
            if best != start:
                break
        return best

    def _is_better(self, candidate: Settings, best: Settings, min_gain: float) -> bool:
        limit = self.scores[best].error * (1 - min_gain)
        return self._run_trial(candidate) and self.scores[candidate].error < limit

    def _run_trial(self, settings: Settings) -> bool:
        """Measure the score of settings, unless it is known. Return false if that is too costly."""
        if settings not in self.scores:
            cost = self._validation.estimate_cost(settings)
            if len(self.scores) == self._trial_count or cost > self._remaining_cost:
                return False
            self._remaining_cost -= cost
            self.scores[settings] = self._validation.measure_score(settings)
            self._report(settings, self.scores[settings])
        return True
