"""`prepare`, a job, `evaluate`, a warm start, a lift and `rebuild` select the same records."""

import json
import random

import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.run_settings import load_job_or_bundle
from exactring.datasets.manifest import read_manifest
from exactring.datasets.package import hash_package, read_dataset_package
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
    write_job_file,
)
from tests.support.ingest.weekly_keys import build_key_table, prepare_week
from tests.support.tables import format_csv

# The keys of each pattern are in the order of their numbers. Each is another borrower's.
PATTERNS = {
    "integers": ["{}"],
    "padding": ["{}", "00{}"],
    "case": ["Ab{}", "aB{}", "AB{}"],
    "currency prefix": ["CAD-{}"],
    "several currencies": ["USD-{}", "EUR-{}", "GBP-{}"],
    "currency and space": ["USD {}", "EUR {}"],
    "currency suffix": ["{}-USD", "{}-EUR"],
    "currency signs": ["A${}", "B${}"],
    "brackets": ["({})"],
    "letter suffix": ["{}-A"],
    "late text keys": ["{}", "A{}"],
    "late currency": ["{}", "CHF-{}"],
}
NUMBERS = range(1000, 1600)
ROLES = {"keys": ["id"], "ignore": ["row"]}


def write_keys(preparer, keys):
    rows = range(len(keys))
    columns = {"age": [20 + row % 7 for row in rows], "default": [row % 2 for row in rows]}
    return preparer.write_file(format_csv({"id": keys, "row": [*map(str, rows)], **columns}))


def train_bundle(dataset, *sections):
    run, bundle = dataset.with_suffix(".run"), dataset.with_suffix(".bundle")
    api.train(write_job_file(dataset, *sections), run)
    api.export(run, bundle)
    return bundle


def plan_warm_start(dataset, bundle, *sections):
    path = write_job_file(dataset, *sections)
    path.write_text(f'model.warm_start = "{bundle}"\n{path.read_text()}')
    load_job_or_bundle(path)


@pytest.mark.parametrize("name", PATTERNS)
def test_all_routes_select_the_same_records(preparer, tmp_path, name):
    generator, patterns = random.Random(name), PATTERNS[name]
    numbers = range(1000, 2100) if name.startswith("late") else NUMBERS
    keys = [pattern.format(number) for pattern in patterns for number in numbers]
    values, first = generator.sample(keys[: len(numbers) // 2] + keys[-50:], 5), numbers[-200]
    selected = {*values}
    filters, sections = [exclude_values("id", *values)], [f"values = {json.dumps(values)}"]
    if len(patterns) == 1 or patterns[-1][0].isalpha():
        ends = [patterns[-1].format(number) for number in (first, first + 20)]
        selected |= {patterns[-1].format(number) for number in range(first, first + 21)}
        filters.append(exclude_range("id", *ends))
        sections.append(f'minimum = "{ends[0]}"\nmaximum = "{ends[1]}"')
    sections = [f'column = "id"\n{item}' for item in sections]
    expected = [row for row, key in enumerate(keys) if key in selected]
    source = write_keys(preparer, keys)

    shuffled = generator.sample(keys, len(keys))
    parts = [write_keys(preparer, part) for part in (shuffled[:70], shuffled[70:])]
    result = preparer.prepare_inputs(parts, excluded_filters=filters, **ROLES)
    assert {shuffled[row] for row in list_excluded(result)} == selected

    result = preparer.prepare_inputs(source, excluded_filters=filters, **ROLES)
    assert list_excluded(result) == expected
    rebuild_dataset(train_bundle(preparer.output), source, tmp_path / "rebuilt")
    assert read_manifest(tmp_path / "rebuilt") == result.manifest

    preparer.prepare_inputs(source, **ROLES)
    dataset = preparer.output
    assert list_job_excluded(dataset, *sections) == expected
    bundle = train_bundle(dataset, *sections)

    metrics = api.load_model(bundle).evaluate(source, by=["row"], excluded_filters=filters).metrics
    assert metrics.row_count == len(keys) - len(expected)
    assert {int(item.value) for item in metrics.segments} == {*range(len(keys))} - {*expected}

    result = preparer.prepare_inputs(source, preprocessing=bundle)
    assert list_excluded(result) == expected
    assert "in an earlier dataset" not in str(result.warnings)
    plan_warm_start(preparer.output, bundle)

    lifts = [f"id={values[0]}"]
    result = preparer.prepare_inputs(source, preprocessing=bundle, lifted_exclusions=lifts)
    assert list_excluded(result) == [row for row in expected if keys[row] != values[0]]
    assert "in an earlier dataset" not in str(result.warnings)
    plan_warm_start(preparer.output, bundle)

    # The key with the same number in the next pattern is another borrower's.
    other = keys[(keys.index(values[0]) + len(numbers) + (len(patterns) == 1)) % len(keys)]
    others = [exclude_values("id", other, *values[1:]), *filters[1:]]
    preparer.prepare_inputs(source, preprocessing=dataset, excluded_filters=others)
    with pytest.raises(InputError, match="excludes values of column 'id'"):
        plan_warm_start(preparer.output, bundle)


@pytest.mark.parametrize(
    "versions", [(2, 6), (3, 6), (3, 4, 6), (3, 5, 6), (4, 6), (5, 6)], ids=str
)
@pytest.mark.parametrize(
    "pattern", ["{}", "+49151{}", "12.34{}.678", "{},00", ".{}", "CAD-{}", "USD {}", "L-{}"]
)
def test_exclusion_of_each_reader_version_carries_over(preparer, versions, pattern):
    numbers = range(1, 10) if "678" in pattern else range(1001, 1400, 2)
    keys = [*map(pattern.format, numbers)]
    if "," in pattern:
        rows = "".join(f"{key};{row % 7},5;{row % 2}\n" for row, key in enumerate(keys))
        source = preparer.write_file(f"id;age;default\n{rows}")
    else:
        source = write_keys(preparer, keys)
    options = {"keys": ["id"], "excluded_filters": [exclude_values("id", keys[4])]}
    if 5 in versions[1:] and pattern[0] in "CU":
        pytest.skip("reader version 5 refuses this conversion")
    for version in (*versions, 6):
        result = preparer.prepare_inputs(source, Dialect(reader_version=version), **options)
        options = {"preprocessing": preparer.output}
        assert version < 6 or list_excluded(result) == [4]
    assert list_job_excluded(preparer.output, f'column = "id"\nvalues = ["{keys[4]}"]') == []
    result = preparer.prepare_inputs(source, lifted_exclusions=[f"id={keys[4]}"], **options)
    assert list_excluded(result) == []


def test_converted_exclusion_selects_the_plain_number_of_a_later_export(preparer):
    keys = [f"49151{number}" for number in NUMBERS]
    spelled = [[f"+{key}" for key in keys]]
    prepare_week(preparer, spelled, f"+{keys[4]}", dialect=Dialect(reader_version=3))
    assert prepare_week(preparer, [keys]) == [4]


def test_amounts_of_reader_5_become_keys(preparer, caplog):
    keys = [f"{code}-{number}" for number in NUMBERS for code in ("USD", "EUR")]
    released = {"dialect": Dialect(reader_version=5)}
    assert prepare_week(preparer, [keys], "USD-1001", **released) == [2, 3]
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["USD-1002"]') == [4, 5]
    assert "stored such keys as amounts" in caplog.text
    assert prepare_week(preparer, [keys], "USD-1003") == [2, 3, 6]
    assert "'EUR-1001', 'USD-1001'; those records are excluded" in str(preparer.result.warnings)
    assert prepare_week(preparer, [keys], lifted_exclusions=["id=EUR-1001"]) == [2, 6]


def test_inverted_range_of_reader_5_must_be_restated(preparer):
    keys, filters = [f"CAD-{number}" for number in NUMBERS], [exclude_range("id", "CAD-1590")]
    prepare_week(preparer, [keys], excluded_filters=filters, dialect=Dialect(reader_version=5))
    with pytest.raises(InputError, match=r"negative amounts.*--lift-exclusion id"):
        prepare_week(preparer, [keys])
    options = {"excluded_filters": filters, "lifted_exclusions": ["id"]}
    assert prepare_week(preparer, [keys], **options) == [*range(590, 600)]


@pytest.mark.parametrize("roles", [{"keys": ["id"]}, {"ignore": ["id"]}])
@pytest.mark.parametrize(
    ("pattern", "later_key"), [("CAD-{}", "USD-1005"), ("USD {}", "EUR 1005"), ("{}", "EUR 1005")]
)
def test_carried_value_selects_no_key_of_another_currency(preparer, roles, pattern, later_key):
    keys = [*map(pattern.format, NUMBERS)]
    prepare_week(preparer, [keys], keys[5], **roles)
    assert prepare_week(preparer, [[*keys, later_key]], allow_unmatched=["id"], **roles) == [5]


def test_job_refuses_a_currency_that_the_integer_keys_lack(preparer):
    prepare_week(preparer, [NUMBERS])
    with pytest.raises(InputError, match="without that currency"):
        list_job_excluded(preparer.output, 'column = "id"\nvalues = ["USD 1005"]')


def test_amounts_with_one_currency_stay_numbers(preparer):
    amounts, filters = ["USD 900", "USD 1,007.50", "USD -5"], [exclude_range("id", "USD 1000")]
    for roles in {"keys": ["id"]}, {"ignore": ["id"]}:
        options = {"excluded_filters": filters, "preprocessing": None, **roles}
        assert prepare_week(preparer, [amounts], "-5", **options) == [1]


def test_job_refuses_an_amount_that_it_would_miss(preparer):
    prepare_week(preparer, [["$5.25", "$7.50", "$9.75"]], "$9.75")
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = ["$9.75"]') == []
    with pytest.raises(InputError, match=r"which is the key 7\.5 in the dataset"):
        list_job_excluded(preparer.output, 'column = "id"\nvalues = [5.25, "$7.50"]')


def test_stray_key_does_not_make_bracketed_keys_amounts(preparer):
    keys, filters = (
        [*map("({})".format, NUMBERS), "TEST"],
        [exclude_range("id", "(1001)", "(1002)")],
    )
    assert prepare_week(preparer, [keys], excluded_filters=filters) == [1, 2]


def test_padded_lift_lifts_the_integer(preparer):
    padded = [[f"{number:08}" for number in NUMBERS]]
    prepare_week(preparer, [NUMBERS], 1007)
    assert prepare_week(preparer, padded, lifted_exclusions=["id=00001007"]) == []
    assert preparer.result.manifest.key_columns[0].type == "integer"
    assert prepare_week(preparer, [NUMBERS]) == []
    assert prepare_week(preparer, padded, 1007) == [7]


def test_padded_lift_beside_its_integer_keeps_the_exclusion(preparer):
    prepare_week(preparer, [NUMBERS], 1007)
    keys = [[*NUMBERS, "001007"]]
    assert prepare_week(preparer, keys, lifted_exclusions=["id=001007"]) == [7]
    assert prepare_week(preparer, keys) == [7]


@pytest.mark.parametrize("is_in_job", [False, True])
def test_lifted_month_keeps_the_exclusion_of_one_of_its_days(preparer, is_in_job):
    days = [[f"2020-{month:02}-{day:02}" for month in (1, 2, 3) for day in range(1, 21)]]
    prepare_week(preparer, days, "2020-02-10")
    if is_in_job:
        parent = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = ["2020-02"]')
    else:
        assert prepare_week(preparer, days, "2020-02") == [*range(20, 40)]
        parent = preparer.output
    lifts = {"preprocessing": parent, "lifted_exclusions": ["id=2020-02"]}
    assert prepare_week(preparer, days, **lifts) == [29]
    lifts["lifted_exclusions"] = ["id=2020-02-01"]
    assert prepare_week(preparer, days, **lifts) == [*range(21, 40)]


def test_warm_start_does_not_take_the_lift_of_another_key(preparer):
    keys = [f"{prefix}{number}" for prefix in ("Ab", "aB") for number in NUMBERS]
    prepare_week(preparer, [keys], "aB1005")
    bundle = train_bundle(dataset := preparer.output, 'column = "id"\nvalues = ["Ab1005"]')
    prepare_week(preparer, [keys], preprocessing=dataset, lifted_exclusions=["id=aB1005"])
    with pytest.raises(InputError, match="excludes values of column 'id'"):
        plan_warm_start(preparer.output, bundle)


def test_job_refuses_the_exact_digits_of_a_float32_key_in_text(preparer):
    section = 'column = "id"\nvalues = [1000, 100000016]'
    prepare_week(preparer, [[1000, 100000020, 2000, 3000]])
    with pytest.raises(InputError, match="float32 key 100000020"):
        list_job_excluded(preparer.output, section)
    prepare_week(preparer, [[1000, 100000020, 100000021, 3000]])
    assert list_job_excluded(preparer.output, section) == [0]


def test_lift_of_an_absent_variant_is_reported(preparer):
    keys = [[f"L{number}" for number in NUMBERS]]
    prepare_week(preparer, keys, "L1007")
    assert prepare_week(preparer, keys, lifted_exclusions=["id=l1007"]) == [7]
    assert "includes no record" in str(preparer.result.warnings)


@pytest.mark.parametrize("roles", [{"keys": ["id"]}, {"ignore": ["id"]}])
def test_amount_stays_excluded_in_another_spelling_of_its_currency(preparer, roles):
    amounts = [f"${number}.50" for number in NUMBERS]
    prepare_week(preparer, [["$999", *amounts]], "1007.5", "999", **roles)
    respelled = [item.replace("$", "USD ") for item in amounts]
    assert prepare_week(preparer, [["USD 999", *respelled]], **roles) == [0, 8]


@pytest.mark.parametrize(
    ("version", "first", "later"),
    [(6, "", "USD {}"), (6, "", "USD {}.50"), (5, "EUR -{}.50", "EUR -{}.50")],
)
def test_range_of_amounts_carries_over(preparer, version, first, later):
    ends = (None, "-1598") if "-" in later else ("1598",)
    options = {"excluded_filters": [exclude_range("id", *ends)], "ignore": ["id"]}
    dialect = Dialect(reader_version=version)
    prepare_week(preparer, [[*map(first.format, NUMBERS)]], dialect=dialect, **options)
    assert prepare_week(preparer, [[*map(later.format, NUMBERS)]], ignore=["id"]) == [598, 599]


def test_amounts_of_two_currencies_carry_over_from_reader_5(preparer):
    amounts = [[f"{('USD', 'EUR')[number % 2]} {number}.25" for number in NUMBERS]]
    prepare_week(preparer, amounts, "EUR 1007.25", ignore=["id"], dialect=Dialect(reader_version=5))
    assert prepare_week(preparer, amounts, ignore=["id"]) == [7]


def test_code_of_reader_5_stays_excluded_after_a_week_without_codes(preparer):
    keys = [*NUMBERS, *(f"CAD-{number}" for number in range(5000, 5060))]
    prepare_week(preparer, [keys], "CAD-5007", dialect=Dialect(reader_version=5))
    prepare_week(preparer, [range(1600, 1650)])
    assert prepare_week(preparer, [keys]) == [607]


def test_lift_of_a_month_takes_its_own_days_only(preparer):
    days = [[f"2020-{month:02}-{day:02}" for month in (3, 4) for day in range(1, 21)]]
    lifts = {"lifted_exclusions": ["id=2020-03"]}
    prepare_week(preparer, days, "2020Q1", "2020-03-15")
    assert prepare_week(preparer, days, **lifts) == [14]
    with pytest.raises(InputError, match="matches no exclusion"):
        prepare_week(preparer, days, **lifts)
    prepare_week(preparer, days, "2020-03", preprocessing=None, dialect=Dialect(reader_version=5))
    prepare_week(preparer, days, "2020-03")
    assert prepare_week(preparer, days, **lifts) == []


@pytest.mark.parametrize(
    ("roles", "keys", "value", "later_keys", "expected_count"),
    [
        ({"keys": ["id"]}, ["7", "8", "9"], "7", ["7", "007", "8", "9"], 2),
        ({}, ["7", "007", "8", "9"], "007", ["7", "007", "8", "9"], 3),
        ({}, ["7", "007", "8", "9"], "007", ["7", "8", "9"], 3),
        ({}, ["6", "7", "8", "9"], "007", ["7", "007", "8", "9"], 2),
        ({}, ["6", "007", "8", "9"], "007", ["7", "007", "8", "9"], 2),
    ],
)
def test_evaluate_reads_padding_as_the_model_did(
    preparer, tmp_path, roles, keys, value, later_keys, expected_count
):
    options = {"excluded_filters": [exclude_values("id", value)]}
    source, later_source = write_keys(preparer, keys * 20), write_keys(preparer, later_keys * 15)
    result = preparer.prepare_inputs(source, ignore=["row"], **roles, **options)
    bundle = train_bundle(preparer.output)
    allowed = {"allow_unknown": ["id"] * (not roles)}
    metrics = api.load_model(bundle).evaluate(later_source, **options, **allowed).metrics
    assert metrics.row_count == 15 * expected_count
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    assert hash_package(read_dataset_package(tmp_path / "rebuilt")) == result.package_hash
    result = preparer.prepare_inputs(later_source, preprocessing=bundle, **allowed)
    assert result.manifest.included_count == metrics.row_count


def test_rebuild_has_the_date_order_that_only_excluded_keys_showed(preparer, tmp_path):
    source = write_keys(
        preparer, ["31/12/2099", *(f"01/{month:02}/2020" for month in range(1, 13))]
    )
    filters = [exclude_values("id", "2099-12-31")]
    result = preparer.prepare_inputs(source, excluded_filters=filters, **ROLES)
    rebuild_dataset(train_bundle(preparer.output), source, tmp_path / "rebuilt")
    assert read_manifest(tmp_path / "rebuilt") == result.manifest


def test_negative_amounts_after_their_currency_are_a_numeric_feature(preparer):
    source = write_keys(preparer, ["0.00", *map("USD -{}.50".format, NUMBERS)])
    assert not preparer.prepare_inputs(source).manifest.preprocessing.categorical_columns


@pytest.mark.parametrize("version", [4, 5])
@pytest.mark.parametrize("pattern", ["CAD-{}", "USD {}", "({})"])
def test_warm_start_accepts_a_restated_code_of_an_earlier_reader(preparer, version, pattern):
    keys, key = [[*map(pattern.format, NUMBERS)]], pattern.format(1007)
    prepare_week(preparer, keys, dialect=Dialect(reader_version=version))
    bundle = train_bundle(preparer.output, section := f'column = "id"\nvalues = ["{key}"]')
    prepare_week(preparer, keys, keys[0][8])
    with pytest.raises(InputError, match="excludes values of column 'id'"):
        plan_warm_start(preparer.output, bundle)
    plan_warm_start(preparer.output, bundle, section)
    for values in [key], []:
        prepare_week(preparer, keys, *values)
        plan_warm_start(preparer.output, bundle)


def test_warm_start_needs_each_currency_of_an_amount_of_reader_5(preparer):
    keys = [[f"{code}-{number}" for number in NUMBERS for code in ("USD", "EUR")]]
    prepare_week(preparer, keys, dialect=Dialect(reader_version=5))
    bundle = train_bundle(preparer.output, section := 'column = "id"\nvalues = ["USD-1007"]')
    prepare_week(preparer, keys, "EUR-1007")
    with pytest.raises(InputError, match="excludes values of column 'id'"):
        plan_warm_start(preparer.output, bundle)
    plan_warm_start(preparer.output, bundle, section)


def test_whole_amount_stays_excluded_under_a_currency_sign(preparer):
    amounts = [f"{1000 + index / 2:g}" for index in range(200)]
    prepare_week(preparer, [[f"USD {item}" for item in amounts]], "1007")
    assert prepare_week(preparer, [[f"${item}" for item in amounts]]) == [14]


def test_currency_code_is_refused_among_amounts_that_began_as_integers(preparer):
    prepare_week(preparer, [NUMBERS], 1007, ignore=["id"])
    prepare_week(preparer, [[*NUMBERS, 7.5]], ignore=["id"])
    with pytest.raises(InputError, match="'USD 1000'"):
        prepare_week(preparer, [[*map("USD {}".format, NUMBERS)]], ignore=["id"])


def test_second_currency_among_fractional_keys_must_be_restated(preparer):
    keys = [f"{code} {number}.01" for code in ("USD", "EUR") for number in NUMBERS]
    prepare_week(preparer, [keys[:600]], "USD 1007.01")
    with pytest.raises(InputError, match="several currencies"):
        prepare_week(preparer, [keys])
    assert prepare_week(preparer, [keys], "USD 1007.01", lifted_exclusions=["id"]) == [7]


def test_infinity_among_amounts_is_no_changed_key(preparer):
    generator = random.Random(1)
    amounts = [f"{generator.lognormvariate(6 + x // 300, 1 + x // 300):.2f}" for x in range(600)]
    filters = [exclude_range("id", None, "100")]
    preparer.prepare_inputs(build_key_table(amounts[:300]), excluded_filters=filters)
    table = build_key_table([*amounts, "inf"])
    result = preparer.prepare_inputs(table, preprocessing=preparer.output)
    assert list_excluded(result) == [row for row, x in enumerate(amounts) if float(x) <= 100]


def test_currency_code_does_not_hide_changed_integers_of_reader_5(preparer):
    prepare_week(preparer, [NUMBERS], 1007, dialect=Dialect(reader_version=5))
    prepare_week(preparer, [NUMBERS])
    with pytest.raises(InputError, match="--allow-unmatched id"):
        prepare_week(preparer, [[*map("LN-{}X".format, NUMBERS), "USD 5"]])


@pytest.mark.parametrize("values", [(), ("2020-03",)])
def test_month_of_reader_5_is_lifted_after_one_of_its_days(preparer, values):
    days = [[f"2020-{month:02}-{day:02}" for month in (3, 4) for day in range(1, 21)]]
    prepare_week(preparer, days, "2020-03", dialect=Dialect(reader_version=5))
    prepare_week(preparer, days, *values)
    assert len(prepare_week(preparer, days, lifted_exclusions=["id=2020-03-15"])) == 19
    assert prepare_week(preparer, days, lifted_exclusions=["id=2020-03"]) == []


@pytest.mark.parametrize("has_midnights", [True, False])
def test_evaluate_reads_local_midnights_as_the_days_of_its_model(preparer, has_midnights):
    days = [f"2020-03-{day}" for day in range(10, 20)] * 4
    preparer.prepare_inputs(write_keys(preparer, days), **ROLES)
    model = api.load_model(train_bundle(preparer.output))
    suffix = "T00:00:00+01:00" if has_midnights else "T10:30:00"
    source = write_keys(preparer, [day + suffix for day in days])
    filters = [exclude_values("id", "2020-03-15")]
    assert model.evaluate(source, excluded_filters=filters).metrics.row_count == 36


@pytest.mark.parametrize("version", [4, 5])
@pytest.mark.parametrize("pattern", ["CAD-{}", "USD {}", "{}-USD"])
def test_codes_are_compared_with_the_amounts_of_an_earlier_reader(preparer, version, pattern):
    keys = [*map(pattern.format, NUMBERS)]
    prepare_week(preparer, [keys], keys[5], dialect=Dialect(reader_version=version))
    parent, later_keys = preparer.output, [*map(pattern.format, range(1200, 1800))]
    for changed in [pattern.format(10055)], [f"X{keys[5]}"], [*map("{}/2".format, keys)]:
        with pytest.raises(InputError, match="--allow-unmatched id"):
            prepare_week(preparer, [[*keys[:5], *keys[6:], *changed]], preprocessing=parent)
    for files in [keys[:5] + keys[6:]], [later_keys], [later_keys[400:]]:
        assert prepare_week(preparer, files, preprocessing=parent) == []
        assert prepare_week(preparer, [keys]) == [5]


def test_lifted_month_keeps_most_of_its_days_that_were_excluded_separately(preparer):
    days = [f"2020-02-{day:02}" for day in range(1, 30)]
    prepare_week(preparer, [[*days, "2020-03-01"]], *days[:28])
    assert len(prepare_week(preparer, [[*days, "2020-03-01"]], "2020-02")) == 29
    lifts = ["id=2020-02"]
    assert prepare_week(preparer, [[*days, "2020-03-01"]], lifted_exclusions=lifts) == [*range(28)]


def test_allow_unmatched_keeps_the_profile_of_the_amounts_of_reader_5(preparer):
    keys, changed = ([*map(pattern.format, NUMBERS)] for pattern in ("CAD-{}", "CAD-42{}"))
    prepare_week(preparer, [keys], keys[5], dialect=Dialect(reader_version=5))
    for _ in range(2):
        assert prepare_week(preparer, [changed], allow_unmatched=["id"]) == []
        with pytest.raises(InputError, match="--allow-unmatched id"):
            prepare_week(preparer, [changed])
    assert prepare_week(preparer, [keys]) == [5]
    assert prepare_week(preparer, [keys[200:]]) == []


@pytest.mark.parametrize(("value", "code"), [("0", "N"), ("1", "yes")])
def test_letter_code_is_no_spelling_of_an_integer_beside_it(preparer, value, code):
    prepare_week(preparer, [[0, 1, 5, 7]])
    options, keys = {"preprocessing": preparer.output}, [value, code, f"00{value}", "5"]
    dialect = Dialect(reader_version=5)
    assert prepare_week(preparer, [keys], value, dialect=dialect, **options) == [0, 1, 2]
    assert prepare_week(preparer, [[code, "5", "7"]], value, **options) == [0]
    assert "excluded too" in str(preparer.result.warnings)
    assert prepare_week(preparer, [keys], value, **options) == [0, 2]
    assert "other keys and stay" in str(preparer.result.warnings)
    assert prepare_week(preparer, [keys]) == [0, 2]


def test_flag_that_becomes_letters_in_one_file_stays_excluded(preparer):
    prepare_week(preparer, [[0, 1, 0, 0]])
    assert prepare_week(preparer, [[0, 1, 0, 0], ["N", "Y", "N"]], "1") == [1, 5]
    assert "excluded too" in str(preparer.result.warnings)
    assert prepare_week(preparer, [["N", "N", "Y", "N"]]) == [2]
