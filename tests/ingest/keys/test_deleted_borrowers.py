"""The categories of a borrower who was deleted upstream, without a sample of the earlier keys."""

import datetime
import re

import pyarrow as pa
import pytest

from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, exclude_values, write_bundle_preprocessing
from tests.support.ingest.equal_weeks import hash_key, read_comparable_files

SNAPSHOT = [borrower for borrower in range(3000) if borrower != 7]
HISTORIES = {
    "restated": (
        {"keys": ["id"], "excluded_filters": [exclude_values("id", "L3")]},
        {"lifted_exclusions": ["id"]},
    ),
    "ignored": ({"ignore": ["id"]}, {"ignore": ["id"]}),
    "released": ({"keys": ["id"], "dialect": Dialect(reader_version=4)}, {}),
}
CODE_PATTERNS = ["CAD-1{:04}", "USD 1{:04}", "(1{:04})"]


def build_loans(borrowers, pattern="L{}"):
    rows = [*borrowers] * 2
    employers = ["Sole Trader" if item == 7 else f"E{item % 20}" for item in rows]
    labels = [item % 2 for item in rows]
    return pa.table({"id": [*map(pattern.format, rows)], "employer": employers, "default": labels})


def count_erased_keys(first, second):
    before, after = (x.manifest.preprocessing.categorical_columns[0] for x in (first, second))
    return before.cardinality - after.cardinality


def prepare_weeks(preparer, history, borrowers, is_bundle=True, **fields):
    """Return the count of erased employers, and the warnings about them."""
    first_options, options = HISTORIES[history]
    first = preparer.prepare_inputs(build_loans(range(3000)), **first_options, **fields)
    second = preparer.prepare_inputs(
        build_loans(borrowers),
        preprocessing=write_bundle_preprocessing(preparer.output) if is_bundle else preparer.output,
        excluded_filters=[exclude_values("id", "L3", "L7")],
        **options,
        **fields,
    )
    messages = [text for text in second.warnings if "selects no record" in text]
    return count_erased_keys(first, second), "".join(messages)


def erase_borrower(preparer, versions, pattern, borrowers, **options):
    """Return the count of erased employers. versions has the reader version of each week."""
    dialects = [Dialect(reader_version=version) for version in versions]
    filters = [exclude_values("id", pattern.format(3))] * bool(options)
    first = preparer.prepare_inputs(
        build_loans(range(3000), pattern), dialects[0], keys=["id"], excluded_filters=filters
    )
    second = preparer.prepare_inputs(
        build_loans(borrowers, pattern),
        dialects[1],
        preprocessing=preparer.output,
        excluded_filters=[*filters, exclude_values("id", pattern.format(7))],
        **options,
    )
    return count_erased_keys(first, second)


@pytest.mark.parametrize("options", [{}, {"lifted_exclusions": []}, {"lifted_exclusions": ["id"]}])
@pytest.mark.parametrize(
    ("version", "pattern"),
    [(3, "L{}"), (4, "L{}"), (4, "{}"), (4, CODE_PATTERNS[0]), *((5, x) for x in CODE_PATTERNS)],
)
def test_dataset_of_an_earlier_reader_shows_a_snapshot(preparer, version, pattern, options):
    assert erase_borrower(preparer, (version, 6), pattern, SNAPSHOT, **options) == 1
    assert erase_borrower(preparer, (version, 6), pattern, range(3000, 6000), **options) == 0


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize("pattern", ["%Y-%m-%d", "%Y-%m-%d 09:30:00", "%d/%m/%Y"])
def test_released_dataset_with_dates_as_keys_shows_a_snapshot(preparer, version, pattern):
    def format_day(borrower, pattern=pattern):
        return (datetime.date(2001, 1, 1) + datetime.timedelta(borrower)).strftime(pattern)

    def build_week(borrowers):
        return build_loans(borrowers).set_column(0, "id", [[*map(format_day, [*borrowers] * 2)]])

    first = preparer.prepare_inputs(
        build_week(range(3000)), Dialect(reader_version=version), keys=["id"]
    )
    filters = [exclude_values("id", format_day(7, "%Y-%m-%d"))]
    options = {"preprocessing": preparer.output, "excluded_filters": filters}
    for borrowers, expected in (SNAPSHOT, 1), (range(3000, 6000), 0):
        second = preparer.prepare_inputs(build_week(borrowers), **options)
        assert count_erased_keys(first, second) == expected


def test_reader_5_repeats_its_snapshot_after_a_released_dataset(preparer):
    assert erase_borrower(preparer, (4, 5), "L{}", SNAPSHOT) == 0


@pytest.mark.parametrize("is_bundle", [False, True])
def test_restated_snapshot_erases_absent_keys(preparer, is_bundle):
    erased_count, message = prepare_weeks(preparer, "restated", SNAPSHOT, is_bundle)
    assert erased_count == 1 and "no record has are erased" in message


@pytest.mark.parametrize("is_bundle", [False, True])
def test_reader_5_repeats_its_restated_snapshot(preparer, is_bundle):
    dialect = Dialect(reader_version=5)
    assert prepare_weeks(preparer, "restated", SNAPSHOT, is_bundle, dialect=dialect)[0] == 0


@pytest.mark.parametrize("history", HISTORIES)
@pytest.mark.parametrize("is_bundle", [False, True])
def test_new_records_erase_no_key(preparer, history, is_bundle):
    assert prepare_weeks(preparer, history, range(3000, 3400), is_bundle) == (0, "")
    assert prepare_weeks(preparer, history, range(3000, 6000), is_bundle)[0] == 0


@pytest.mark.parametrize(
    ("history", "is_bundle"), [("ignored", False), ("ignored", True), ("released", True)]
)
def test_snapshot_without_a_sample_warns_of_the_keys_that_stay(preparer, history, is_bundle):
    erased_count, message = prepare_weeks(preparer, history, SNAPSHOT, is_bundle)
    assert erased_count == 0 and "1 of the 21 keys of column 'employer' have none" in message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="new loans may have the same bytes")
@pytest.mark.parametrize("history", ["ignored", "released"])
def test_snapshot_without_a_sample_erases_absent_keys(preparer, history):
    assert prepare_weeks(preparer, history, SNAPSHOT)[0] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="new loans may have the same bytes")
def test_snapshot_in_another_form_erases_absent_keys(preparer):
    first = preparer.prepare_inputs(build_loans(range(3000)), **HISTORIES["restated"][0])
    second = preparer.prepare_inputs(
        build_loans(SNAPSHOT, "M{}"),
        preprocessing=preparer.output,
        lifted_exclusions=["id"],
        excluded_filters=[exclude_values("id", "M3", "M7")],
    )
    assert count_erased_keys(first, second) == 1


@pytest.mark.parametrize("history", ["ignored", "released"])
def test_parent_without_a_sample_is_equal_for_a_snapshot_and_for_new_loans(preparer, history):
    """After the loans M0, M1, ..., the snapshot has only new loans, and L7 is unknown."""
    parents = []
    for pattern in "L{}", "M{}":
        preparer.prepare_inputs(build_loans(range(3000), pattern), **HISTORIES[history][0])
        files = read_comparable_files(write_bundle_preprocessing(preparer.output))
        # Only the hash of the key file differs, and the hashes that cover it.
        parents.append(re.sub("[0-9a-f]{64}", "", str(sorted(files.items()))))
        parents.append(preparer.result.manifest.preprocessing)
        parents.append(preparer.read_records().categories.tolist())
    assert parents[:3] == parents[3:]


@pytest.mark.parametrize("format_key", [hash_key, "M{}".format])
def test_snapshot_in_another_form_has_the_bytes_of_new_loans(preparer, format_key):
    """The new loans have random keys, or a series of their own that counts from 0 too."""
    snapshot = build_loans(SNAPSHOT).set_column(0, "id", [[*map(format_key, SNAPSHOT * 2)]])
    new_loans = build_loans([3000 + item for item in SNAPSHOT]).set_column(0, "id", snapshot["id"])
    assert snapshot.equals(new_loans)
    first = preparer.prepare_inputs(build_loans(range(3000)), **HISTORIES["restated"][0])
    second = preparer.prepare_inputs(
        new_loans,
        preprocessing=preparer.output,
        lifted_exclusions=["id"],
        excluded_filters=[exclude_values("id", format_key(3), format_key(7))],
    )
    assert count_erased_keys(first, second) == 0 and "They stay" in str(second.warnings)


def test_second_key_does_not_make_restated_new_loans_a_snapshot(preparer):
    first, second = (
        build_loans(item).append_column("region", [["north", "south"] * 3000])
        for item in (range(3000), range(3000, 6000))
    )
    filters = [exclude_values("id", "L3")]
    preparer.prepare_inputs(first, keys=["id", "region"], excluded_filters=filters)
    result = preparer.prepare_inputs(
        second, preprocessing=preparer.output, excluded_filters=filters, lifted_exclusions=["id"]
    )
    assert "are erased" not in str(result.warnings)


@pytest.mark.parametrize("keys", [["id"], ["id", "state"], ["state"], []])
@pytest.mark.parametrize("column", ["default", "state"])
def test_only_the_identifier_shows_a_snapshot_for_another_column(preparer, keys, column):
    def build_week(borrowers):
        table = build_loans(borrowers)
        states = [f"S{row % 50}" for row in range(len(table))]
        return table.append_column("state", [states]).append_column("email", table["id"])

    options = {"ignore": ["email", *["id"] * ("id" not in keys)]}
    filters = [exclude_values(column, "")]
    first = preparer.prepare_inputs(
        build_week(range(3000)), keys=keys, excluded_filters=filters, **options
    )
    options |= {
        "preprocessing": preparer.output,
        "excluded_filters": [exclude_values("email", "L7")],
    }
    second = preparer.prepare_inputs(build_week(range(3000, 6000)), **options)
    assert count_erased_keys(first, second) == 0
    assert ("They stay" in str(second.warnings)) == (keys != ["id"])
    second = preparer.prepare_inputs(build_week(SNAPSHOT), **options)
    assert count_erased_keys(first, second) == ("id" in keys)
    second = preparer.prepare_inputs(
        build_week(range(3000, 6000)), Dialect(reader_version=5), **options
    )
    assert count_erased_keys(first, second) == 1


def test_key_that_changes_every_week_does_not_hide_a_snapshot(preparer):
    def build_week(borrowers, week):
        table = build_loans(borrowers)
        rows = [f"R{week * 10_000 + row}" for row in range(len(table))]
        return table.append_column("row", [rows]).append_column("email", table["id"])

    first = preparer.prepare_inputs(
        build_week(range(3000), 1), keys=["id", "row"], ignore=["email"]
    )
    options = {
        "preprocessing": preparer.output,
        "excluded_filters": [exclude_values("email", "L7")],
    }
    assert (
        count_erased_keys(first, preparer.prepare_inputs(build_week(SNAPSHOT, 2), **options)) == 1
    )


@pytest.mark.parametrize("is_in_job", [False, True])
def test_range_that_selects_no_record_of_a_snapshot_erases_absent_keys(preparer, is_in_job):
    first = preparer.prepare_inputs(build_loans(range(3000), "{}"), keys=["id"])
    sections = ['column = "id"\nminimum = 7\nmaximum = 8'] * is_in_job
    options = {
        "preprocessing": write_bundle_preprocessing(preparer.output, *sections),
        "excluded_filters": [exclude_range("id", "7", "8")] * (not is_in_job),
    }
    snapshot = [item for item in SNAPSHOT if item != 8]
    for borrowers, reader_version, expected in (
        (range(3000, 6000), 6, 0),
        (snapshot, 5, 0),
        (snapshot, 6, 1),
    ):
        dialect = Dialect(reader_version=reader_version)
        second = preparer.prepare_inputs(build_loans(borrowers, "{}"), dialect, **options)
        assert count_erased_keys(first, second) == expected


@pytest.mark.parametrize("reader_version", [4, 6])
def test_carried_range_that_selects_no_record_erases_no_key(preparer, reader_version):
    options = {"keys": ["id"], "excluded_filters": [exclude_range("id", "20", "21")]}
    dialect = Dialect(reader_version=reader_version)
    first = preparer.prepare_inputs(build_loans(range(3000), "{}"), dialect, **options)
    snapshot = build_loans([item for item in SNAPSHOT if item not in (20, 21)], "{}")
    second = preparer.prepare_inputs(snapshot, preprocessing=preparer.output, **options)
    assert count_erased_keys(first, second) == 0


@pytest.mark.parametrize("value_count", [50, 1500])
@pytest.mark.parametrize(
    "roles",
    [
        {"keys": ["id"]},
        {"keys": ["id"], "ignore": ["age"]},
        {"keys": ["id", "age"]},
        {"keys": ["id", "age"], "numeric": ["age"]},
        {"keys": ["age"], "numeric": ["age"], "ignore": ["id"]},
        {"ignore": ["id", "age"]},
    ],
)
def test_only_the_identifier_shows_a_snapshot_for_a_range_of_ages(preparer, roles, value_count):
    def build_week(borrowers):
        table = build_loans(borrowers)
        return table.append_column("age", [[20 + row % value_count for row in range(len(table))]])

    filters = [exclude_range("age", "69", "69.5")]
    first = preparer.prepare_inputs(build_week(range(3000)), excluded_filters=filters, **roles)
    filters = [exclude_range("age", None, "17")]
    options = {"preprocessing": preparer.output, "excluded_filters": filters}
    second = preparer.prepare_inputs(build_week(range(3000, 6000)), **options)
    assert count_erased_keys(first, second) == 0
    second = preparer.prepare_inputs(build_week(SNAPSHOT), **options)
    assert count_erased_keys(first, second) == ("id" in roles.get("keys", ()))
    assert ("They stay" in str(second.warnings)) == ("id" not in roles.get("keys", ()))


def erase_after_weeks(preparer, counts, reader_version=6):
    """Each week has the first of counts borrowers. Return what prepare_weeks does."""
    options = {"keys": ["id"], "dialect": Dialect(reader_version=reader_version)}
    for count in counts:
        first = preparer.prepare_inputs(build_loans(range(count)), **options)
        options["preprocessing"] = preparer.output
    filters = [exclude_values("id", "L7")]
    snapshot = build_loans(SNAPSHOT[: counts[-1] - 1])
    second = preparer.prepare_inputs(snapshot, excluded_filters=filters, **options)
    return count_erased_keys(first, second), str(second.warnings)


@pytest.mark.parametrize(("reader_version", "expected"), [(5, 0), (6, 1)])
def test_portfolio_that_runs_off_still_has_snapshots(preparer, reader_version, expected):
    assert erase_after_weeks(preparer, [3000, 2000, 1300], reader_version)[0] == expected


def test_month_of_a_panel_is_no_snapshot_of_it(preparer):
    first = preparer.prepare_inputs(build_loans([*range(3000)] * 3), keys=["id"])
    filters = [exclude_values("id", "L7")]
    for _ in range(2):
        preparer.prepare_inputs(build_loans(range(3000)), preprocessing=preparer.output)
    second = preparer.prepare_inputs(
        build_loans(SNAPSHOT), preprocessing=preparer.output, excluded_filters=filters
    )
    assert count_erased_keys(first, second) == 0


def test_month_of_a_panel_with_turnover_is_no_snapshot_of_it(preparer):
    options, pattern = {"keys": ["id"]}, "L1{:05}"
    for start in range(8000, -1, -1000):
        loans = build_loans([*range(start, start + 3000)] * 3, pattern)
        first = preparer.prepare_inputs(loans, **options)
        options["preprocessing"] = preparer.output
    options["excluded_filters"] = [exclude_values("id", pattern.format(7))]
    second = preparer.prepare_inputs(build_loans(SNAPSHOT, pattern), **options)
    assert count_erased_keys(first, second) == 0


def test_file_with_under_half_of_the_earlier_keys_warns_of_the_keys_that_stay(preparer):
    """It is the export of one branch, or all that is left after a sale."""
    erased_count, message = erase_after_weeks(preparer, [3000, 1300, 1300])
    assert erased_count == 0 and "1 of the 21 keys of column 'employer' have none" in message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a partial export has its bytes")
def test_snapshot_after_the_sale_of_most_loans_erases_absent_keys(preparer):
    assert erase_after_weeks(preparer, [3000, 1300, 1300])[0] == 1
