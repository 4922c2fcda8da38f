"""Cells as labels and as sample weights."""

import re
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Column, convert_to_mask
from exactring.ingest.values.numbers import FloatArray, match_pattern, parse_numbers
from exactring.ingest.values.text import DEFAULT_MISSING_VALUES, SPACES, encode_texts
from exactring.job.arrays import MAX_SAMPLE_WEIGHT, UNIT_SAMPLE_WEIGHT, Bytes, Int32Array

_BINARY_LABELS = {"0": 0, "1": 1, "false": 0, "true": 1, "no": 0, "yes": 1, "n": 0, "y": 1}
_BINARY_LABELS |= {"f": 0, "t": 1}
_MISSING, _NOT_BINARY, _DIFFERS_IN_CASE, _TOTAL, _UNKNOWN, _RESPELLED = range(2, 8)
_NOT_A_RECORD = (
    "If the line is a second header, pass --header-rows 2; if it is a total or otherwise "
    "not a record, remove it"
)


def parse_labels(
    column: Column,
    positive_labels: Sequence[str],
    negative_labels: Sequence[str] | None = None,
    distinct_labels: Sequence[str] | None = (),
    masks_missing: bool = False,
) -> tuple[Bytes, list[str]]:
    """Return the label of each row, and the texts that occur.

    negative_labels are those of the training data; None takes every other text as negative.
    Another spelling of a positive label is refused unless distinct_labels has it, or is None.
    With masks_missing, a missing value has the label 2.
    """
    encoded_texts, codes = encode_texts(column)
    texts = encoded_texts.to_pylist()
    if "1000" in texts and not positive_labels and _has_only_fixed_point_labels(column):
        texts = ["1" if text == "1000" else text for text in texts]
    classes = [_classify_label(text, positive_labels, negative_labels) for text in texts]
    checks_spellings = column.notation.parse_rules.refuses_respelled_labels
    if positive_labels and distinct_labels is not None and checks_spellings:
        positive_forms = {
            form for text in positive_labels for form in _list_label_forms(text, is_positive=True)
        }
        for index, text in enumerate(texts):
            is_new_negative = classes[index] == 0 and text not in distinct_labels
            if is_new_negative and positive_forms & _list_label_forms(text):
                classes[index] = _RESPELLED
    labels: Bytes = np.array(classes, np.uint8)[codes]
    if max(classes, default=0) > 1:
        _refuse_labels(column, labels, positive_labels, masks_missing)
    return labels, texts


def _list_label_forms(text: str, is_positive: bool = False) -> set[str]:
    """Return 3 for 03, and 1 and t for true."""
    if is_positive and text.lower() in ("f", "n"):  # a status code, beside which 0 is another
        return {text.lower()}
    if (text := text.lower()) in _BINARY_LABELS:
        return {str(_BINARY_LABELS[text]), text[0]}
    return {re.sub(r"^\+?0*(\d+)$", r"\1", text)}


def _has_only_fixed_point_labels(column: Column) -> bool:
    """Binary labels 0.000 and 1.000 have one reading, whatever the file's decimal mark is."""
    cells = column.cells
    return has_text_type(cells) and bool(match_pattern(cells, r"^\s*[01]\.000\s*$").all())


def _refuse_labels(
    column: Column, labels: Bytes, positive_labels: Sequence[str], masks_missing: bool
) -> None:
    if has_text_type(column.cells):  # an exclusion of these rows would remove a whole class
        texts = {*positive_labels, "" if masks_missing and "+" not in positive_labels else "-"}
        classes = pa.array(texts & {*DEFAULT_MISSING_VALUES}, column.cells.type)
        is_class = convert_to_mask(pc.is_in(pc.utf8_trim(column.cells, SPACES), classes))
        column.refuse_rows(
            is_class & (labels == _MISSING),
            "which is read as a missing value, but every record needs a label. If it is one, pass "
            "it to `prepare` as --literal-value=VALUE; if not, --exclude-value COLUMN= leaves such "
            "rows out",
        )
    column.refuse_rows(
        (labels == _MISSING) & (not masks_missing),
        "but every record needs a label; pass --exclude-value COLUMN= to leave such rows out. "
        f"{_NOT_A_RECORD}",
        "label",
    )
    column.refuse_rows(
        labels == _NOT_BINARY,
        "but the label must be binary: 0 or 1, false or true, no or yes. For other labels, "
        f"pass each positive one to `prepare` with --positive-label VALUE. {_NOT_A_RECORD}",
        "label",
    )
    column.refuse_rows(
        labels == _DIFFERS_IN_CASE,
        f"which differs only in letter case from one of the positive labels {list(positive_labels)}"
        "; pass it with --positive-label too, or correct it",
    )
    column.refuse_rows(
        labels == _RESPELLED,
        f"which is another spelling of one of the positive labels {list(positive_labels)}; pass "
        "it to `prepare` with --positive-label too, or correct it. If a model of format 1 trained "
        f"on it as negative, pass --allow-unknown {column.spelling}",
    )
    column.refuse_rows(labels == _TOTAL, "so the line is a total and not a record; remove it")
    column.refuse_rows(
        labels == _UNKNOWN,
        f"a label that `prepare` never saw, as have {np.count_nonzero(labels == _UNKNOWN)} of "
        f"{len(labels)} rows near it. The positive labels are {list(positive_labels)}; correct the "
        f"labels, or pass --allow-unknown {column.spelling} to count unknown ones as negative",
    )


def _classify_label(
    text: str | None, positive_labels: Sequence[str], negative_labels: Sequence[str] | None
) -> int:
    if text is None:
        return _MISSING
    if not positive_labels:
        return _BINARY_LABELS.get(text.lower().replace(",0", ""), _NOT_BINARY)
    if text in positive_labels:
        return 1
    if text.casefold() in map(str.casefold, positive_labels):
        return _DIFFERS_IN_CASE
    if re.fullmatch(r"(sub-?|grand ?)?totals?:?|sum|summe|gesamt", text, re.IGNORECASE):
        return _TOTAL
    return 0 if negative_labels is None or text in negative_labels else _UNKNOWN


def parse_weights(column: Column) -> Int32Array:
    return round_weights(scale_weights(column))


def scale_weights(column: Column) -> FloatArray:
    """Return the weights in units of 1/UNIT_SAMPLE_WEIGHT, before rounding."""
    with np.errstate(over="ignore"):
        factor = np.float32(UNIT_SAMPLE_WEIGHT * (column.rules.weight_scale or 1))
        scaled = parse_numbers(column).astype(np.float32) * factor
    is_valid = (scaled == 0) | ((scaled >= 1) & (scaled <= MAX_SAMPLE_WEIGHT))
    column.refuse_rows(
        ~is_valid,
        f"but a weight must be 0, or 1/{UNIT_SAMPLE_WEIGHT} to "
        f"{MAX_SAMPLE_WEIGHT // UNIT_SAMPLE_WEIGHT}; pass --weight-scale FACTOR to `prepare` to "
        "multiply all weights",
        "weight",
    )
    return scaled


def round_weights(scaled: FloatArray) -> Int32Array:
    weights: Int32Array = np.rint(scaled).astype(np.int32)
    return weights
