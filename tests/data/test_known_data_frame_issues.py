"""Open bugs of pandas inputs. Each test asserts the correct behaviour."""

import pandas as pd
import pytest

from exactring import api
from exactring.errors import InputError

pytestmark = pytest.mark.xfail(strict=True, raises=InputError, reason="the frame is refused")


def build_frame():
    return pd.DataFrame({"income": [index + 0.5 for index in range(40)], "default": [0, 1] * 20})


def test_range_index_is_a_key(tmp_path):
    frame = build_frame().set_index(pd.RangeIndex(100, 140, name="loan_id"))
    options = api.PrepareOptions(label="default", keys=["loan_id"])
    result = api.prepare(frame, tmp_path / "dataset", label=options, workers=1)
    assert result.manifest.positive_count == 20


def test_ignored_column_may_mix_types(tmp_path):
    frame = build_frame().assign(branch=[17, "17A"] * 20)
    options = api.PrepareOptions(label="default", ignore=["branch"])
    result = api.prepare(frame, tmp_path / "dataset", label=options, workers=1)
    assert result.manifest.positive_count == 20
