"""Ordinary weeks whose keys are, or closely resemble, those of a changed export."""

import itertools
import random

import pyarrow.parquet as pq
import pytest

from exactring.datasets.manifest import get_keys_name
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.equal_weeks import read_comparable_files
from tests.support.ingest.weekly_keys import build_key_table, prepare_week

BRANCHES = ["".join(letters) for letters in itertools.product("ABCDEFGH", repeat=3)]
NUMBERS = [str(number) for number in range(100_000, 100_600)]
SERIES = [f"MG{number}" for number in range(1, 201)]
TEXT_RANGE = [exclude_range("id", "TMP-1", "TMP-2")]
WIDENED_KEYS = [*NUMBERS, "TMP-1", "TMP-2", "TMP-3"]


def list_branch_keys(*bounds):
    return [f"{branch}-{number:04}" for number in range(*bounds) for branch in BRANCHES[:200]]


def list_hexadecimal_keys(stop):
    return [f"{number:08X}" for number in range(0x1F000, stop)]


# Each branch shares its last 2 of 20 numbers with the next one.
OVERLAPPING_KEYS = [
    f"{branch}-{2_024_000_000 + 18 * index + offset}"
    for index, branch in enumerate(BRANCHES[:100])
    for offset in range(20)
]
# The keys of both weeks, and the excluded key.
REFUSED_WEEKS = {
    "series in a rolling window": (NUMBERS[:450], [*NUMBERS[150:], *SERIES], NUMBERS[7]),
    "series in a panel": (NUMBERS * 2, [*NUMBERS * 3, *SERIES], NUMBERS[7]),
    "new branch": (
        [f"AAA-{number}" for number in NUMBERS],
        [*(f"AAA-{number}" for number in NUMBERS), f"AAB-{NUMBERS[0]}"],
        f"AAA-{NUMBERS[0]}",
    ),
    "first round number in a window": (
        list_branch_keys(1, 10),
        list_branch_keys(3, 12),
        "AAA-0002",
    ),
    "hexadecimal letter in a new position": (
        list_hexadecimal_keys(0x1F900),
        list_hexadecimal_keys(0x1FA90)[8:],
        "0001F007",
    ),
}


@pytest.mark.xfail(strict=True, raises=InputError, reason="a changed export has the same keys")
@pytest.mark.parametrize("name", REFUSED_WEEKS)
def test_ordinary_week_that_equals_changed_keys_is_accepted(preparer, name):
    keys, later_keys, excluded_key = REFUSED_WEEKS[name]
    prepare_week(preparer, [keys], excluded_key)
    expected = [index for index, key in enumerate(later_keys) if key == excluded_key]
    assert prepare_week(preparer, [later_keys]) == expected


@pytest.mark.parametrize("name", REFUSED_WEEKS)
def test_allow_unmatched_accepts_such_a_week_and_applies_the_exclusion(preparer, name):
    keys, later_keys, excluded_key = REFUSED_WEEKS[name]
    prepare_week(preparer, [keys], excluded_key)
    expected = [index for index, key in enumerate(later_keys) if key == excluded_key]
    assert prepare_week(preparer, [later_keys], allow_unmatched=["id"]) == expected


@pytest.mark.parametrize("number", range(1, 10))
def test_rounded_part_of_many_short_counters_is_refused(preparer, number):
    """Keys are sampled by their digits, so the sample lacks some of the numbers entirely."""
    keys, suffix = list_branch_keys(1, 10), f"-{number:04}"
    prepare_week(preparer, [keys], "AAA" + suffix)
    with pytest.raises(InputError, match="round far more often"):
        prepare_week(preparer, [[key.replace(suffix, "-0000") for key in keys]])


def test_text_range_applies_to_an_integer_column_that_was_widened(preparer):
    prepare_week(preparer, [NUMBERS], NUMBERS[7])
    with pytest.raises(InputError, match="plain numbers"):
        prepare_week(preparer, [NUMBERS], excluded_filters=TEXT_RANGE)
    prepare_week(preparer, [WIDENED_KEYS])
    with pytest.raises(InputError, match="plain numbers"):
        prepare_week(preparer, [WIDENED_KEYS], excluded_filters=[exclude_range("id", "1k", "5k")])
    assert prepare_week(preparer, [WIDENED_KEYS], excluded_filters=TEXT_RANGE) == [7, 600, 601]
    assert prepare_week(preparer, [WIDENED_KEYS]) == [7, 600, 601]


def test_text_range_applies_in_the_first_week_with_text_keys(preparer):
    prepare_week(preparer, [NUMBERS], NUMBERS[7])
    assert prepare_week(preparer, [WIDENED_KEYS], excluded_filters=TEXT_RANGE) == [7, 600, 601]


@pytest.mark.parametrize("origin", ["first week", "reader 5", "second week", "job"])
def test_earlier_key_with_the_digits_of_an_excluded_one_is_accepted(preparer, origin):
    keys, key, options = OVERLAPPING_KEYS, OVERLAPPING_KEYS[19], {}
    values = [key] * (origin in ("first week", "reader 5"))
    dialect = Dialect(reader_version=5) if origin == "reader 5" else None
    prepare_week(preparer, [keys], keys[5], *values, dialect=dialect)
    if origin == "job":
        section = f'column = "id"\nvalues = ["{key}"]'
        options["preprocessing"] = write_bundle_preprocessing(preparer.output, section)
    values = [key] * (origin == "second week")
    assert prepare_week(preparer, [keys], *values, **options) == [5, 19]
    assert prepare_week(preparer, [keys]) == [5, 19]
    kept = keys[:19] + keys[20:]
    assert prepare_week(preparer, [kept]) == [5]
    for others in kept, keys:
        with pytest.raises(InputError, match=f"'QQQ{key[3:]}' that contain an excluded key"):
            prepare_week(preparer, [[*others, f"QQQ{key[3:]}"]])


def test_bundle_of_reader_5_does_not_show_a_key_with_the_digits_of_an_excluded_one(preparer):
    """After the second bundle, keys[21] is new, and may be a copy of keys[19] in another branch."""
    keys, exclusions = OVERLAPPING_KEYS, []
    for first_keys in keys, [*keys[:21], "AAB-2024009999", *keys[22:]]:
        options = {"dialect": Dialect(reader_version=5), "preprocessing": None}
        prepare_week(preparer, [first_keys], keys[19], **options)
        bundle = write_bundle_preprocessing(preparer.output)
        exclusions.append(read_comparable_files(bundle)["lineage.json"]["exclusions"])
        with pytest.raises(InputError, match=f"'{keys[21]}' that contain an excluded key"):
            prepare_week(preparer, [keys], preprocessing=bundle)
    assert exclusions[0] == exclusions[1]


@pytest.mark.xfail(strict=True, raises=InputError, reason="the bundle lists no companions")
def test_earlier_key_in_a_changed_file_is_accepted_after_a_bundle_of_reader_5(preparer):
    keys = OVERLAPPING_KEYS
    prepare_week(preparer, [keys], keys[19], dialect=Dialect(reader_version=5))
    bundle = write_bundle_preprocessing(preparer.output)
    assert prepare_week(preparer, [keys[:-1]], preprocessing=bundle) == [19]


def test_source_file_of_a_bundle_of_reader_5_has_no_changed_key(preparer):
    keys, dialect = OVERLAPPING_KEYS, Dialect(reader_version=5)
    paths = [preparer.directory / f"{index}.parquet" for index in range(2)]
    pq.write_table(build_key_table(keys), paths[0])
    pq.write_table(build_key_table([f"ZZZ{keys[19][3:]}"]), paths[1])
    preparer.prepare_inputs(
        paths[0], dialect, keys=["id"], excluded_filters=[exclude_values("id", keys[19])]
    )
    bundle = write_bundle_preprocessing(preparer.output)
    assert list_excluded(preparer.prepare_inputs(paths[0], preprocessing=bundle)) == [19]
    for _ in range(2):
        with pytest.raises(InputError, match="that contain an excluded key"):
            preparer.prepare_inputs(paths, preprocessing=bundle)
        preparer.prepare_inputs(paths, preprocessing=bundle, allow_unmatched=["id"])
        bundle = write_bundle_preprocessing(preparer.output)


def test_dataset_of_reader_5_without_its_key_file_carries_its_exclusions(preparer):
    keys = draw_branch_keys()
    prepare_week(preparer, [keys], keys[0], dialect=Dialect(reader_version=5))
    (preparer.output / get_keys_name(0)).unlink()
    assert prepare_week(preparer, [keys]) == [0]


def test_keys_that_reader_5_accepted_for_one_dataset_are_refused(preparer):
    keys, dialect = draw_branch_keys(), Dialect(reader_version=5)
    prepare_week(preparer, [keys], keys[0], dialect=dialect)
    changed = [[*keys, f"ZZZ{keys[0][3:]}"]]
    prepare_week(preparer, changed, allow_unmatched=["id"], dialect=dialect)
    with pytest.raises(InputError, match="contain an excluded key"):
        prepare_week(preparer, changed)


@pytest.mark.parametrize("stop", [11, 12])
def test_many_short_counters_may_reach_a_round_number_together(preparer, stop):
    prepare_week(preparer, [keys := list_branch_keys(1, 10)], "AAA-0007")
    rounded = [f"{key[:4]}{round(int(key[4:]), -1):04}" for key in keys]
    with pytest.raises(InputError, match="round far more often"):
        prepare_week(preparer, [keys + rounded])
    assert prepare_week(preparer, [list_branch_keys(1, stop)]) == [keys.index("AAA-0007")]


def draw_branch_keys():
    """Their numbers are all different."""
    numbers = random.Random(1).sample(range(10**8, 10**9), 2000)
    return [f"{BRANCHES[index % 100]}-{number}" for index, number in enumerate(numbers)]


def test_unchanged_file_accepts_a_new_exclusion_with_a_rarely_shared_number(preparer):
    keys = draw_branch_keys()
    keys += [branch + keys[0][3:] for branch in BRANCHES[1:9]]
    prepare_week(preparer, [keys], keys[5])
    assert prepare_week(preparer, [keys], keys[0]) == [0, 5]


def test_job_does_not_accept_the_keys_of_allow_unmatched_for_later_weeks(preparer):
    keys = draw_branch_keys()
    prepare_week(preparer, [keys], keys[0])
    changed = [[*keys, f"ZZZ{keys[0][3:]}"]]
    prepare_week(preparer, changed, allow_unmatched=["id"])
    section = f'column = "id"\nvalues = ["{keys[0]}", "{keys[1]}"]'
    bundle = write_bundle_preprocessing(preparer.output, section)
    with pytest.raises(InputError, match="contain an excluded key"):
        prepare_week(preparer, changed, preprocessing=bundle)
