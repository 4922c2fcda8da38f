"""Running a scenario with the default, under which second machines recompute every step."""

import pytest

ROW_CHECK_OPTIONS = ("--recompute-fraction", 0)


def repeat_with_recomputation(row_check_marks=()):
    """Add a slow case with the default. row_check_marks apply only to the case without it."""
    cases = [
        pytest.param(ROW_CHECK_OPTIONS, id=pytest.HIDDEN_PARAM, marks=row_check_marks),
        pytest.param((), id="recomputed", marks=pytest.mark.slow),
    ]
    return pytest.mark.parametrize("recompute_options", cases)
