"""Which other score each target is compared with, under `--against` or `--against-column`."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from exactring.datasets.manifest import Target
from exactring.errors import InputError
from exactring.ingest.encode.new_rows import EncodedRows
from exactring.job.arrays import MASKED_TARGET
from exactring.scoring.comparison import parse_scores
from exactring.scoring.loaded_model import ModelPackage, ScoredRows
from exactring.scoring.metrics import Float64Array
from exactring.scoring.target_outputs import compute_predictions, find_target

AgainstColumns = str | Sequence[str] | Mapping[str, str] | None


def match_columns(model: ModelPackage, columns: AgainstColumns) -> dict[int, str]:
    """Return the input columns by target index. A text is TARGET=COLUMN, or the only target's."""
    if isinstance(columns, Mapping):
        pairs = [(str(name), str(column)) for name, column in columns.items()]
    else:
        texts = [columns] if isinstance(columns, str) else () if columns is None else columns
        pairs = [_split_assignment(model, str(text)) for text in texts]
    matches = {find_target(model.target_names, x, "--against-column"): y for x, y in pairs}
    if len(matches) < len(pairs):
        raise InputError(f"--against-column names a target twice: {[name for name, _ in pairs]}")
    return dict(sorted(matches.items()))


def _split_assignment(model: ModelPackage, text: str) -> tuple[str, str]:
    for name in model.target_names:  # either name may have an equals sign
        if text.lower().startswith(f"{name.lower()}="):
            return name, text[len(name) + 1 :]
    if len(model.target_names) == 1:
        return model.target_names[0], text
    raise InputError(
        f"--against-column {text!r} must be TARGET=COLUMN, with one of the targets "
        f"{model.target_names}"
    )


def match_targets(model: ModelPackage, other: ModelPackage) -> dict[int, int]:
    """Return the index of other's target by that of model's with the same name."""
    if not model.targets and not other.targets:
        return {0: 0}
    indices = {name: index for index, name in enumerate(other.target_names)}
    if matches := {i: indices[x] for i, x in enumerate(model.target_names) if x in indices}:
        return matches
    raise InputError(
        f"--against: its model has the targets {other.target_names}, and none of "
        f"{model.target_names}; `predict` its scores, and pass them with --against-column"
    )


def read_column_scores(
    targets: Sequence[Target], indices: Sequence[int], rows: EncodedRows
) -> Float64Array:
    """Parse the last copied columns, which belong to the targets at indices."""
    labels, scores = rows.batch.labels, {}
    for index, column in zip(indices, rows.copied_columns[-len(indices) :], strict=True):
        has_mask = bool(targets) and targets[index].kind != "hazard"
        scores[index] = parse_scores(column, has_mask and labels[:, index] == MASKED_TARGET)
    return _arrange_scores(targets, scores)


def select_model_scores(
    targets: Sequence[Target],
    other_targets: Sequence[Target],
    matches: Mapping[int, int],
    parts: Iterator[ScoredRows],
) -> Iterator[Float64Array]:
    """Yield the other model's predictions. matches is the result of match_targets."""
    for _, probabilities in parts:
        columns = np.atleast_2d(compute_predictions(other_targets, probabilities).T)
        yield _arrange_scores(targets, {own: columns[other] for own, other in matches.items()})


def _arrange_scores(targets: Sequence[Target], scores: Mapping[int, Float64Array]) -> Float64Array:
    """Return scores in the shape of the model's own, with NaN for the other targets."""
    if not targets:
        return scores[0]
    matrix = np.full((len(next(iter(scores.values()))), len(targets)), np.nan)
    matrix[:, list(scores)] = np.transpose(list(scores.values()))
    return matrix
