"""The comparison of each column of new rows with its distribution in training."""

import json
from datetime import date, datetime, timedelta

import numpy as np
import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.distributions.calendar_ranges import are_period_keys
from tests.support.tables import Preparer

UNIX_EPOCH = date(1970, 1, 1)
DATE_ENCODINGS = {
    "typed": lambda day: day,
    "timestamp": lambda day: datetime(day.year, day.month, day.day, 12),
    "iso": str,
    "month": lambda day: f"{day:%Y-%m}",
    "year": lambda day: day.year,
    "fractional_year": lambda day: day.year + day.month / 12,
    "yyyyq": lambda day: 10 * day.year + (day.month + 2) // 3,
    "yyyymm": lambda day: 100 * day.year + day.month,
    "yyyyddd": lambda day: int(f"{day:%Y%j}"),
    "yyyymmdd": lambda day: int(f"{day:%Y%m%d}"),
    "yyyymmddhhmmss": lambda day: int(f"{day:%Y%m%d}120000"),
    "months": lambda day: 12 * day.year + day.month,
    "excel": lambda day: (day - date(1899, 12, 30)).days,
    "sas": lambda day: (day - date(1960, 1, 1)).days,
    "ordinal": date.toordinal,
    "unix_days": lambda day: (day - UNIX_EPOCH).days,
    "unix_s": lambda day: (day - UNIX_EPOCH).days * 86_400,
    "unix_ns": lambda day: (day - UNIX_EPOCH).days * 86_400 * 10**9,
}


def draw_columns(row_count, seed):
    generator = np.random.default_rng(seed)

    def remove_values(values, share):
        return np.where(generator.random(row_count) < share, None, values).tolist()

    return {
        "score": remove_values(generator.normal(690, 70, row_count).clip(300, 850).round(), 0.03),
        "utilization": (generator.beta(1, 2, row_count) * 115 - 15).clip(0).round().tolist(),
        "income": generator.lognormal(11, 1, row_count).round().tolist(),
        "late_count": generator.poisson(0.05, row_count).tolist(),
        "collection": remove_values(generator.lognormal(6, 2, row_count), 0.9),
        "home": generator.choice(["RENT", "OWN", "OTHER"], row_count, p=[0.6, 0.39, 0.01]).tolist(),
        "employer": [f"E{key}" for key in generator.zipf(1.3, row_count)],
        "default": (generator.random(row_count) < 0.2).tolist(),
    }


@pytest.fixture(scope="module", params=["recorded", "released"])
def trained(request, tmp_path_factory):
    """A preparer of 20,000 rows. The released dataset has no distributions.json."""
    preparer = Preparer(tmp_path_factory.mktemp("drift"))
    preparer.prepare_inputs(pa.table(draw_columns(20_000, 0)))
    preparer.is_recorded = request.param == "recorded"
    if not preparer.is_recorded:
        (preparer.output / "distributions.json").unlink()
    return preparer


def change_column(name, change, row_count=1000):
    columns = draw_columns(row_count, 1)
    return pa.table(columns | {name: [change(*item) for item in enumerate(columns[name])]})


def list_warnings(preparer, table, **options):
    preparer.encode_inputs(table, **options)
    return [
        item for item in preparer.warnings if "'collection'" not in item or preparer.is_recorded
    ]


@pytest.mark.parametrize("row_count", [1, 3, 12, 50, 400, 5000])
def test_rows_like_those_of_training_print_nothing(trained, row_count):
    for seed in range(1, 21):
        assert list_warnings(trained, pa.table(draw_columns(row_count, seed))) == []


@pytest.mark.parametrize(
    ("name", "change", "message"),
    [
        ("utilization", lambda _, value: value / 100, r"about \d+ times smaller"),
        ("income", lambda _, value: value * 100, "outside the range"),
        ("income", lambda _, value: value / 1000, "outside the range"),
        ("score", lambda row, value: value if row % 2 else 999, "outside the range"),
        ("score", lambda *_: 999, "outside the range"),
        ("score", lambda _, value: value if value and value > 690 else -1, "outside"),
        ("home", lambda _, key: key.title(), "unknown keys"),
    ],
)
def test_broken_column_is_refused(trained, name, change, message):
    table = change_column(name, change)
    with pytest.raises(InputError, match=f"^column '{name}': [^']*{message}[^']*--allow-unknown"):
        trained.encode_inputs(table)
    (warning,) = list_warnings(trained, table, allow_unknown=[name])
    assert warning.startswith(f"column '{name}': ")


@pytest.mark.parametrize(
    ("name", "fill_value"),
    [
        ("score", -1),
        ("score", 999),
        ("score", 690.3),
        ("collection", 400),
        ("job", "none"),
        ("job", "chef"),
    ],
)
def test_fill_value_instead_of_missing_values_is_refused(preparer, name, fill_value):
    def draw_table(seed, value):
        columns = draw_columns(5000, seed) | {
            "job": ["clerk", "nurse", "chef", None, "chef"] * 1000
        }
        cells = [value if cell is None else cell for cell in columns[name]]
        return pa.table(columns | {name: cells})

    preparer.prepare_inputs(draw_table(0, None))
    filled = draw_table(1, fill_value)
    for inputs in (filled, [filled.slice(start, 100) for start in range(0, 5000, 100)]):
        with pytest.raises(InputError, match=f"^column '{name}': .* and 0 are missing"):
            preparer.encode_inputs(inputs)
    assert len(preparer.encode_inputs(filled, allow_unknown=[name]).labels) == 5000


@pytest.mark.parametrize(("name", "code"), [("score", 9999), ("score", 0), ("utilization", -999)])
def test_new_sentinel_in_a_few_rows_is_refused(trained, name, code):
    with pytest.raises(
        InputError, match=f"^column '{name}': 20 of 1000 values are {code}, outside"
    ):
        trained.encode_inputs(change_column(name, lambda row, value: value if row % 50 else code))


@pytest.mark.parametrize(
    ("fill_day", "missing_share", "message"),
    [
        (900, 0.9, "one date"),
        (200, 0.9, "about one time"),
        (200, 0.2, "about one time"),
        (900, 0.2, None),
    ],
)
def test_filled_dates_are_noticed(preparer, fill_day, missing_share, message):
    def draw_table(seed, fill_value):
        generator = np.random.default_rng(seed)
        days = np.where(
            generator.random(4000) < missing_share, fill_value, generator.integers(1, 700, 4000)
        )
        dates = [day and date(2020, 1, 1) + timedelta(int(day)) for day in days]
        return pa.table({"last_late": dates, "default": [0, 1] * 2000})

    preparer.prepare_inputs(draw_table(0, None))
    if message is None:  # a later vintage could have these dates too
        preparer.encode_inputs(draw_table(1, fill_day))
        assert "0 of 4000 values are missing" in preparer.warnings[0]
    else:
        with pytest.raises(InputError, match=f"values are {message}.* instead of filling them"):
            preparer.encode_inputs(draw_table(1, fill_day))


def test_segment_with_a_frequent_value_and_no_missing_one_is_not_taken_for_a_fill(preparer):
    generator = np.random.default_rng(0)
    years, tiers = generator.integers(0, 12, 4000), generator.integers(0, 10, 4000)
    terms = np.where(
        (tiers == 0) & (generator.random(4000) < 0.3), 5, generator.integers(0, 9, 4000)
    )
    columns = {"years": years, "tier": tiers, "term": terms, "default": years % 2}
    for name, is_present in (("years", years >= 8), ("term", tiers == 0)):
        columns[name] = pa.array(columns[name], mask=~is_present & (generator.random(4000) < 0.3))
    preparer.prepare_inputs(table := pa.table(columns))
    for rows in (table.filter(years >= 8), table.filter(tiers == 0), table.drop_null()):
        assert len(preparer.encode_inputs(rows).labels) == len(rows)


@pytest.mark.parametrize(
    "change",
    [lambda row, value: value or 851 + row, lambda row, value: value if row % 30 else 900],
    ids=["varied values instead of the missing ones", "one value beside the missing ones"],
)
def test_few_other_values_outside_the_range_are_a_warning(trained, change):
    (warning,) = list_warnings(trained, change_column("score", change))
    assert "outside the range" in warning


@pytest.mark.parametrize("name", ["score", "home"])
def test_newly_missing_column_is_refused_if_the_share_of_training_is_recorded(trained, name):
    table = change_column(name, lambda row, value: None if row % 100 else value)
    message = f"column '{name}': {table[name].null_count} of 1000 values are missing"
    if trained.is_recorded:
        with pytest.raises(InputError, match=message):
            trained.encode_inputs(table)
    else:
        assert list_warnings(trained, table)[0].startswith(message)


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("home", lambda *_: "OWN"),
        ("score", lambda row, _: 500 + row % 120),
        ("utilization", lambda *_: 0),
        ("utilization", lambda *_: 1),
        ("collection", lambda *_: 400),
        ("score", lambda row, value: value if row % 8 else None),
    ],
)
def test_segment_or_smaller_shift_is_a_warning(trained, name, change):
    warnings = list_warnings(trained, change_column(name, change))
    assert [item.split(":")[0] for item in warnings] == [f"column '{name}'"] * trained.is_recorded


@pytest.mark.parametrize(("name", "value"), [("home", "Rent"), ("score", 9999), ("income", None)])
def test_one_row_is_scored_and_names_what_training_never_had(trained, name, value):
    warnings = list_warnings(trained, change_column(name, lambda *_: value, 1))
    is_noticed = trained.is_recorded or value is not None
    assert [item.split(":")[0] for item in warnings] == [f"column '{name}'"] * is_noticed


def test_only_a_column_that_leaves_its_range_has_a_smaller_unit(preparer):
    preparer.prepare_inputs(pa.table(columns := draw_columns(5000, 0)))
    sweep = np.linspace(min(columns["income"]), max(columns["income"]), 1000)
    preparer.encode_inputs(change_column("income", lambda row, _: sweep[row]))
    assert [item.split(":")[0] for item in preparer.warnings] == ["column 'income'"]
    with pytest.raises(InputError, match=r"'income': .* about 1[123] times larger"):
        preparer.encode_inputs(change_column("income", lambda _, value: value * 12))


def test_monthly_amounts_for_annual_ones_are_refused(preparer):
    preparer.prepare_inputs(pa.table(draw_columns(2000, 0)))
    with pytest.raises(InputError, match=r"'income': .* about 1[123] times smaller"):
        preparer.encode_inputs(change_column("income", lambda _, value: value / 12))


def build_vintage(first_day, day_count, encodings):
    days = [first_day + timedelta(index * 37 % day_count) for index in range(300)]
    columns = {name: list(map(encode, days)) for name, encode in encodings.items()}
    return pa.table(columns | {"default": [index % 2 for index in range(300)]})


@pytest.mark.parametrize("first_day", [date(2018, 11, 1), date(2019, 1, 1), date(2026, 6, 1)])
def test_later_vintage_prints_nothing_however_its_date_is_stored(preparer, first_day):
    preparer.prepare_inputs(build_vintage(date(2017, 1, 1), 730, DATE_ENCODINGS))
    holdout = build_vintage(first_day, 90, DATE_ENCODINGS)
    preparer.encode_inputs(holdout)
    assert preparer.warnings == []
    result = preparer.prepare_inputs(holdout, preprocessing=preparer.output)
    assert not any("training" in warning for warning in result.warnings)


def test_later_vintage_as_keys_or_a_count_of_periods_is_accepted(preparer):
    keys = {
        "quarter": lambda day: f"{day.year}Q{(day.month + 2) // 3}",
        "cohort": lambda day: f"{day:%b-%Y}",
        "year": lambda day: day.year,
    }
    encodings = keys | {
        "month_index": lambda day: 12 * (day.year - 2017) + day.month,
        "yy": lambda day: day.year % 100,
    }
    preparer.prepare_inputs(build_vintage(date(2017, 1, 1), 730, encodings), categorical=list(keys))
    preparer.encode_inputs(build_vintage(date(2019, 1, 1), 180, encodings))
    assert [item.split("'")[1] for item in preparer.warnings] == [
        *("month_index", "yy", "cohort", "quarter", "year")
    ]


def test_date_in_another_encoding_is_refused(preparer):
    preparer.prepare_inputs(build_vintage(date(2017, 1, 1), 730, {"x": DATE_ENCODINGS["yyyymm"]}))
    for name in ("yyyymmdd", "year", "excel"):
        with pytest.raises(InputError, match="'x': 300 of 300 values are outside the range"):
            preparer.encode_inputs(build_vintage(date(2019, 1, 1), 90, {"x": DATE_ENCODINGS[name]}))


def test_only_dates_and_periods_are_period_keys():
    assert are_period_keys(["2021", "2021-03", "202103", "2021-W05", "Q1 2021", "FY2021", "3/2021"])
    assert not any(are_period_keys([key]) for key in ("2134", "RENT", "7030", "true", "E2021x"))


def test_format_1_refuses_nothing(preparer):
    preparer.prepare_inputs(pa.table(draw_columns(2000, 0)), format_version=1)
    preparer.encode_inputs(change_column("utilization", lambda _, value: value / 100))
    assert any("'utilization'" in item and "times smaller" in item for item in preparer.warnings)


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (lambda stored: stored.update(dataset_hash="0"), "is of dataset 0"),
        (lambda stored: stored["columns"].pop("home"), "other columns"),
        (lambda stored: stored["columns"]["home"].update({"9": 1}), "keys that column 'home'"),
        (lambda stored: stored["columns"]["score"].update({"256": 1}), "cannot read"),
    ],
)
def test_damaged_distributions_are_refused(preparer, edit, message):
    preparer.prepare_inputs(table := pa.table(draw_columns(200, 0)))
    stored = json.loads((path := preparer.output / "distributions.json").read_text())
    edit(stored)
    path.write_text(json.dumps(stored))
    with pytest.raises(InputError, match=message):
        preparer.encode_inputs(table)
