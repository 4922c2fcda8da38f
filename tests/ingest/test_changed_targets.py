"""Labels and durations that mean something else than the options, or the last dataset, say."""

import datetime

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError
from tests.support.ingest.equal_weeks import read_comparable_files

ROW_COUNT = 4000
HAZARD_FIELDS = {"duration": "time", "event": "event", "horizons": [24]}
RARE_MONTH_COUNT = 8000  # the mean time to an event that gives under 30 events


def prepare_table(output, columns, dialect=None, **fields):
    table = pa.table({"score": np.random.default_rng(0).random(ROW_COUNT), **columns})
    return api.prepare(table, output, label=api.PrepareOptions(**fields), dialect=dialect)


def draw_durations(scale=1, mean_month_count=100, max_age=60, min_age=1):
    generator = np.random.default_rng(0)
    months, ages = (
        generator.exponential(mean_month_count, ROW_COUNT),
        generator.uniform(min_age, max_age, ROW_COUNT),
    )
    return {"time": (np.minimum(months, ages) * scale).astype(np.float32), "event": months < ages}


def prepare_hazards(output, scale=1, mean_month_count=100, max_age=60, **fields):
    columns = draw_durations(scale, mean_month_count, max_age)
    return prepare_table(output, columns, **HAZARD_FIELDS, **fields)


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


@pytest.mark.parametrize("scale", [4.35, 1 / 12, 1 / 30.4])
def test_another_unit_is_refused_with_few_events(tmp_path, scale):
    first = prepare_hazards(tmp_path / "first", 1, RARE_MONTH_COUNT)
    assert first.event_counts["1"] < 30
    with pytest.raises(InputError, match="another unit"):
        prepare_hazards(
            tmp_path / "second", scale, RARE_MONTH_COUNT, preprocessing=tmp_path / "first"
        )


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a portfolio has its bytes")
@pytest.mark.parametrize(
    ("reader_version", "first", "second"),
    [
        pytest.param(6, (1, RARE_MONTH_COUNT), (3, RARE_MONTH_COUNT), id="few events"),
        pytest.param(5, (1, 100), (2, 100), id="after reader 5"),
        pytest.param(6, (1, 100), (3, 100 / 3), id="other odds"),
        pytest.param(5, (1, RARE_MONTH_COUNT), (6, RARE_MONTH_COUNT), id="few after reader 5"),
        pytest.param(6, (1, 100), (1 / 12, RARE_MONTH_COUNT), id="shorter with few events"),
        pytest.param(6, (1, 2), (1 / 12, 2, 60, 20), id="shorter with few censored records"),
    ],
)
def test_unit_that_equals_another_portfolio_is_refused(tmp_path, reader_version, first, second):
    """first and second are the arguments of draw_durations."""
    dialect = api.Dialect(reader_version=reader_version)
    prepare_table(tmp_path / "first", draw_durations(*first), dialect, **HAZARD_FIELDS)
    with pytest.raises(InputError, match="another unit"):
        prepare_table(
            tmp_path / "second", draw_durations(*second), preprocessing=tmp_path / "first"
        )


@pytest.mark.parametrize(("risk", "max_age"), [(0.25, 60), (1.5, 60), (1, 20), (1, 120), (1, 600)])
def test_another_risk_or_follow_up_time_is_accepted_with_few_events(tmp_path, risk, max_age):
    prepare_hazards(first := tmp_path / "first", 1, RARE_MONTH_COUNT)
    prepare_hazards(tmp_path / "second", 1, RARE_MONTH_COUNT / risk, max_age, preprocessing=first)


@pytest.mark.parametrize(("scale", "mean_month_count"), [(5 / 7, 100), (3, RARE_MONTH_COUNT)])
def test_another_unit_has_the_bytes_of_another_portfolio(tmp_path, scale, mean_month_count):
    """Its follow-up time is multiplied by scale, and its risk is divided by scale."""
    ordinary = draw_durations(1, mean_month_count * scale, 60 * scale, min_age=scale)
    assert pa.table(ordinary).equals(pa.table(draw_durations(scale, mean_month_count)))
    prepare_hazards(first := tmp_path / "first", 1, mean_month_count)
    prepare_table(tmp_path / "second", ordinary, preprocessing=first)


@pytest.mark.parametrize("event_count", [4, 500])
def test_young_loans_have_the_bytes_of_a_larger_unit(tmp_path, event_count):
    """Durations of up to 6 are the months of a new file, or the book's in units of 10 months."""
    months, rows = 1 + np.arange(ROW_COUNT) % 60, np.arange(ROW_COUNT)
    book = {"time": months, "event": rows % 49 == 0 if event_count < 30 else rows >= 0}
    prepare_table(first := tmp_path / "first", book, **HAZARD_FIELDS | {"horizons": [60]})
    young = {"time": months / 10, "event": rows < event_count}
    prepare_table(tmp_path / "second", young, preprocessing=first, excluded_rows=[(500, ROW_COUNT)])


def test_reader_5_stored_nothing_about_durations_above_the_last_horizon(tmp_path):
    """After longer, the durations of days are months: an equal follow-up time, and a lower risk."""
    months = draw_durations(1, RARE_MONTH_COUNT, min_age=25)
    days = draw_durations(30, RARE_MONTH_COUNT, min_age=25)
    days["time"][np.argmin(days["time"])] = 20
    longer = months | {"time": np.where(months["time"] > 24, days["time"], months["time"])}
    files = []
    for index, columns in enumerate([months, longer]):
        output = tmp_path / str(index)
        prepare_table(output, columns, api.Dialect(reader_version=5), **HAZARD_FIELDS)
        files.append(read_comparable_files(output))
    assert files[0] == files[1]
    prepare_table(tmp_path / "days", days, preprocessing=output)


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
