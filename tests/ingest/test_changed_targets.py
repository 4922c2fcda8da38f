"""Labels and durations that mean something else than the options, or the last dataset, say."""

import datetime

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError

ROW_COUNT = 4000


def prepare_table(output, columns, **fields):
    table = pa.table({"score": np.random.default_rng(0).random(ROW_COUNT), **columns})
    return api.prepare(table, output, label=api.PrepareOptions(**fields))


def prepare_hazards(output, scale=1, mean_month_count=100, max_age=60, **fields):
    generator = np.random.default_rng(0)
    months, ages = (
        generator.exponential(mean_month_count, ROW_COUNT),
        generator.uniform(1, max_age, ROW_COUNT),
    )
    columns = {"time": np.minimum(months, ages) * scale, "event": months < ages}
    return prepare_table(output, columns, duration="time", event="event", horizons=[24], **fields)


@pytest.mark.parametrize("other_labels", [[], ["paid"]])
def test_a_new_label_value_is_refused_beside_a_new_positive_one(tmp_path, other_labels):
    def prepare_statuses(name, values, positives, **fields):
        columns = {"status": np.resize(values, ROW_COUNT)}
        columns |= {name: np.resize([0, 1, 1], ROW_COUNT) for name in other_labels}
        fields |= {"label": ["status", *other_labels]}
        texts = [f"status={x}" if other_labels else x for x in positives]
        return prepare_table(tmp_path / name, columns, positive_labels=texts, **fields)

    prepare_statuses("first", ["OK", "CO"], ["CO"])
    options = {"preprocessing": tmp_path / "first"}
    prepare_statuses("known", ["OK", "CO", "FC"], ["CO", "FC"], **options)
    prepare_statuses("narrower", ["OK", "CO", "FC"], ["FC"], **options)
    arguments = ["OK", "CO", "FC", "CHGOFF"], ["CO", "FC"]
    with pytest.raises(InputError, match="CHGOFF"):
        prepare_statuses("unknown", *arguments, **options)
    prepare_statuses("allowed", *arguments, allow_unknown=["status"], **options)


@pytest.mark.parametrize("unit", ["days", "hours"])
def test_timedeltas_with_horizons_in_days_are_refused(tmp_path, unit):
    counts = [0, *np.random.default_rng(0).integers(1, 1100, ROW_COUNT - 1).tolist()]
    durations = [datetime.timedelta(**{unit: count}) for count in counts]
    columns = {"time": durations, "event": np.resize([True, False], ROW_COUNT)}
    fields = {"duration": "time", "event": "event"}
    with pytest.raises(InputError, match="seconds for a column of timedeltas"):
        prepare_table(tmp_path / "days", columns, horizons=[365, 730], **fields)
    horizons = [datetime.timedelta(**{unit: count}).total_seconds() for count in (365, 730)]
    assert not prepare_table(tmp_path / "seconds", columns, horizons=horizons, **fields).warnings


@pytest.mark.parametrize(
    "scale",
    [
        30.4,
        365 / 12 * 24,
        1 / 3,
        3,
        2,
        1 / 2,
        pytest.param(5 / 7, marks=pytest.mark.xfail(strict=True, reason="see Known issues")),
    ],
)
def test_durations_in_another_unit_are_refused(tmp_path, scale):
    prepare_hazards(tmp_path / "first")
    with pytest.raises(InputError, match=r"another unit|no record has an event"):
        prepare_hazards(tmp_path / "second", scale, preprocessing=tmp_path / "first")


def test_another_risk_or_an_allowed_unit_is_accepted(tmp_path):
    prepare_hazards(first := tmp_path / "first")
    for count in (20, 1000):
        result = prepare_hazards(tmp_path / str(count), mean_month_count=count, preprocessing=first)
        assert not any("unit" in text for text in result.warnings)
    result = prepare_hazards(tmp_path / "days", 30.4, preprocessing=first, allow_unknown=["time"])
    assert any("another unit" in text for text in result.warnings)


@pytest.mark.parametrize("max_age", [15, 20, 30, 120, 180])
def test_another_follow_up_time_is_accepted(tmp_path, max_age):
    prepare_hazards(first := tmp_path / "first")
    result = prepare_hazards(tmp_path / "second", max_age=max_age, preprocessing=first)
    assert not any("another unit" in text for text in result.warnings)


def test_whole_half_years_after_whole_quarters_are_refused(tmp_path):
    months = np.random.default_rng(0).uniform(0, 36, ROW_COUNT)
    first, second = (
        {"time": np.ceil(months / count), "event": np.arange(ROW_COUNT) % 9 == 0}
        for count in (3, 6)
    )
    fields = {"duration": "time", "event": "event", "horizons": [4]}
    prepare_table(tmp_path / "first", first, **fields)
    with pytest.raises(InputError, match="another unit"):
        prepare_table(tmp_path / "second", second, preprocessing=tmp_path / "first", **fields)
