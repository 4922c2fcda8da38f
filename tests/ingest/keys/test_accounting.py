"""Changed keys are refused, and ordinary weeks need no option."""

import hashlib
import itertools
import json
import zlib

import numpy as np
import pyarrow as pa
import pytest

from exactring.compat.exclusions import find_dropped_column
from exactring.datasets import stored_keys
from exactring.datasets.stored_exclusions import read_dataset_exclusions
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, write_bundle_preprocessing
from tests.support.ingest.weekly_keys import prepare_week

KEYS = range(4100, 4600)
REFUSAL = r"column 'id' has keys like '.*--allow-unmatched id"
CHANGES = {
    "prefix": "LN{}".format,
    "suffix": "{}-01".format,
    "check digit": lambda key: f"{key}{key % 7}",
    "offset": lambda key: key + 1_000_000,
    "leading digit": "1{}".format,
    "truncation": lambda key: key // 10,
    "rounding": lambda key: round(key, -1),
    "hash": lambda key: hashlib.md5(b"%d" % key).hexdigest(),
    "short hash": lambda key: hashlib.md5(b"%d" % key).hexdigest()[:8],
    "numeric hash": lambda key: zlib.crc32(b"%d" % key),
    "mask": lambda key: f"**{key % 100:02}",
    "fraction": lambda key: key / 10,
    "blank": lambda _: "",
}
ORDINARY_WEEKS = {
    "deleted": [[key for key in KEYS if key != 4107]],
    "every other key deleted": [KEYS[::2]],
    "window": [range(4200, 4700)],
    "one more digit": [range(4500, 12000)],
    "new block": [KEYS, range(100_000, 100_300)],
    "next power of ten": [range(10_000, 10_300)],
    "older records": [range(3000, 4100)],
    "files by last digit": [range(4600 + digit, 5600, 10) for digit in range(10)],
    "new series": [KEYS, [f"N{key}" for key in range(5000, 5200)]],
    "single text key": [[*KEYS, "TMP-1"]],
    "exponents of exact doubles": [[f"{key / 1000}E3" for key in range(4200, 4700)]],
}


@pytest.mark.parametrize("name", CHANGES)
def test_changed_keys_are_refused(preparer, name):
    changed = list(map(CHANGES[name], KEYS))
    assert prepare_week(preparer, [KEYS], 4107) == [7]
    for files in [changed], [changed[:100], KEYS[100:]], [KEYS, changed]:
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, files)
    assert prepare_week(preparer, [range(4600, 4800)]) == []
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [changed])


@pytest.mark.parametrize("key", ["LN4107", "4107A", "410", "41075", "9f86d081884c7d65"])
def test_one_changed_row_of_an_excluded_key_is_refused(preparer, key):
    prepare_week(preparer, [[*KEYS, 4107]], 4107)
    with pytest.raises(InputError, match=f"'{key}'"):
        prepare_week(preparer, [[*KEYS, key]])


@pytest.mark.parametrize("other_keys", [[], ["ID9000", "ID9001"]])
def test_replaced_prefix_is_refused(preparer, other_keys):
    prepare_week(preparer, [[*map("LN{}".format, KEYS), *other_keys]], "LN4107")
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [[*map("ID{}".format, KEYS)]])


@pytest.mark.parametrize("name", ORDINARY_WEEKS)
def test_ordinary_week_needs_no_option(preparer, name):
    prepare_week(preparer, [KEYS], 4107)
    keys = [key for file in ORDINARY_WEEKS[name] for key in file]
    assert prepare_week(preparer, ORDINARY_WEEKS[name]) == [7] * (4107 in keys)
    assert prepare_week(preparer, [KEYS]) == [7]


def test_file_without_an_earlier_key_is_named(preparer):
    prepare_week(preparer, [KEYS], 4107)
    prepare_week(preparer, [KEYS[:300], KEYS[300:]])
    assert not preparer.result.warnings
    prepare_week(preparer, [KEYS, range(4600, 4800)])
    assert "no earlier key was found" in str(preparer.result.warnings)


def test_allow_unmatched_applies_to_one_dataset_and_is_recorded(preparer):
    prepare_week(preparer, [KEYS], 4107)
    changed = [list(map(CHANGES["prefix"], KEYS))]
    assert prepare_week(preparer, changed, allow_unmatched=["ID"]) == []
    lineage = json.loads((preparer.output / "lineage.json").read_text())
    assert lineage["options"]["allow_unmatched"] == ["ID"]
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, changed)
    assert prepare_week(preparer, [KEYS]) == [7]
    assert prepare_week(preparer, changed, "LN4107", lifted_exclusions=["id"]) == [7]
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [KEYS])


def test_exclusion_of_a_job_is_accounted_for(preparer):
    prepare_week(preparer, [KEYS])
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = [4107]')
    with pytest.raises(InputError, match="'LN4107'"):
        prepare_week(preparer, [[*KEYS, "LN4107"]], preprocessing=bundle)
    assert prepare_week(preparer, [KEYS[5:]], preprocessing=bundle) == [2]


def test_counts_are_reported_by_file(preparer):
    prepare_week(preparer, [KEYS], 4107, 4500, 4501)
    filters = [exclude_range("id", "4198", "4202")]
    prepare_week(preparer, [KEYS[:100], KEYS[100:]], excluded_filters=filters)
    counts = preparer.result.exclusion_counts
    assert [(item.exclusion, item.is_carried, item.record_counts) for item in counts] == [
        ("values", True, (1, 2)),
        ("4198..4202", False, (2, 3)),
    ]


def test_new_values_are_counted_apart_from_carried_ones(preparer):
    prepare_week(preparer, [KEYS], 4107)
    prepare_week(preparer, [KEYS], 4107, 4500, 4501)
    counts = preparer.result.exclusion_counts
    assert [(x.is_carried, x.record_counts) for x in counts] == [(True, (1,)), (False, (2,))]


def test_integer_column_widens_to_text_and_stays_text(preparer):
    for keys, expected in (
        ([7, 8, 9], "integer"),
        (["007", 8, 9], "integer"),
        ([7, 8, 9, "A"], "text"),
        ([7, 8, 9], "text"),
    ):
        assert prepare_week(preparer, [keys], 7) == [0]
        assert preparer.result.manifest.key_columns[0].type == expected


def test_time_does_not_fit_a_column_of_days(preparer):
    prepare_week(preparer, [["2020-03-15", "2020-03-16", "2020-03-17"]], "2020-03-15")
    times = [["2020-03-15 10:30", "2020-03-16 10:30", "2020-03-17"]]
    with pytest.raises(InputError, match="keys of earlier datasets are days"):
        prepare_week(preparer, times)
    assert prepare_week(preparer, times, allow_unmatched=["id"]) == [0]
    assert preparer.result.manifest.key_columns[0].type == "instant"
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, times)
    assert prepare_week(preparer, times, "2020-03-15", lifted_exclusions=["id"]) == [0]
    assert prepare_week(preparer, [["2020-03-18 10:30", "2020-03-19 10:30"]]) == []


def test_unknown_time_zone_is_refused(preparer):
    with pytest.raises(InputError, match="unknown time zone 'Mars/Olympus'"):
        prepare_week(preparer, [pa.array([0, 86400], pa.timestamp("s", "Mars/Olympus"))])


@pytest.mark.parametrize("files", [[["7", "8", "007"]], [["7", "8"], ["007"]]])
def test_variant_beside_its_key_stays_however_the_rows_are_split(preparer, files):
    assert prepare_week(preparer, files, 7) == prepare_week(preparer, files) == [0]


@pytest.mark.parametrize("reader_version", [3, 4])
def test_converted_exclusion_is_accounted_for_or_refused(preparer, reader_version):
    padded = [[f"{key:06}" for key in KEYS]]
    prepare_week(preparer, padded, "004107", dialect=Dialect(reader_version=reader_version))
    parent, changed = preparer.output, list(map(CHANGES["hash"], KEYS))
    bundle = write_bundle_preprocessing(parent)
    for files, path in itertools.product(([changed], [KEYS, changed]), (parent, bundle)):
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, files, preprocessing=path)
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [KEYS[8:]], preprocessing=bundle)
    for options, expected in ({}, None), ({"preprocessing": None}, "id"):
        assert prepare_week(preparer, [KEYS], **options) == [7] * (not expected)
        pairs = [(read_dataset_exclusions(path), path) for path in (parent, preparer.output)]
        assert find_dropped_column(*pairs[0], *pairs[1]) == expected
    prepare_week(preparer, [KEYS[8:]], preprocessing=bundle, allow_unmatched=["id"])
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [KEYS[9:]])
    prepare_week(preparer, [KEYS[9:]], 4107, lifted_exclusions=["id"])
    assert prepare_week(preparer, [KEYS[10:]]) == []


@pytest.mark.parametrize(("first_row", "erased_count"), [(4, 1), (200, 0)])
def test_only_a_full_snapshot_erases_the_keys_of_a_deleted_borrower(
    preparer, first_row, erased_count
):
    borrowers = np.arange(400) // 4
    table = pa.table(
        {"id": borrowers, "employer": [f"E{b}" for b in borrowers], "default": borrowers % 2}
    )
    options = {"keys": ["id"], "dialect": Dialect(reader_version=5)}
    preparer.prepare_inputs(table, **options)
    options |= {
        "preprocessing": preparer.output,
        "excluded_filters": [exclude_range("id", "0", "0")],
    }
    result = preparer.prepare_inputs(table[first_row:], **options)
    assert result.manifest.preprocessing.categorical_columns[0].cardinality == 102 - erased_count
    assert ("the 1 keys of column 'employer'" in str(result.warnings)) == bool(erased_count)


def test_limit_counts_each_value_once_and_precedes_the_input(preparer, monkeypatch):
    monkeypatch.setattr(stored_keys, "MAX_EXCLUDED_VALUE_COUNT", 3)
    keys = [[f"l-{index:04}" for index in range(9)]]
    for _ in range(2):
        assert prepare_week(preparer, keys, *keys[0][:3]) == [0, 1, 2]
    with pytest.raises(InputError, match="at least 4 values"):
        prepare_week(preparer, keys, keys[0][3])


@pytest.mark.parametrize("content", [None, b"", bytes(16)])
def test_lost_or_altered_table_is_refused(preparer, content):
    prepare_week(preparer, [KEYS], 4107)
    (path,) = preparer.output.glob("exclusions-*.bin")
    path.unlink()
    if content is not None:
        path.write_bytes(content)
    with pytest.raises(InputError, match=path.name):
        prepare_week(preparer, [KEYS])


def test_unmatched_category_in_an_increment_erases_no_key(preparer):
    rows = np.arange(400)
    columns = {"id": rows % 5, "employer": [f"E{row // 4}" for row in rows], "default": rows % 2}
    preparer.prepare_inputs(table := pa.table(columns), keys=["id"])
    options = {
        "preprocessing": preparer.output,
        "excluded_filters": [exclude_range("id", "9", "9")],
    }
    result = preparer.prepare_inputs(table[:100], **options)
    assert result.manifest.preprocessing.categorical_columns[0].cardinality == 102


def test_converted_key_is_refused_in_a_spelling_that_its_table_lacks(preparer):
    keys = [[f"{key}-5678" for key in KEYS]]
    prepare_week(preparer, keys, "4107-5678", dialect=Dialect(reader_version=3))
    assert prepare_week(preparer, keys) == [7]
    with pytest.raises(InputError, match="'41075678'"):
        prepare_week(preparer, [[f"{key}5678" for key in KEYS]])


def test_renamed_category_is_refused(preparer):
    prepare_week(preparer, [["OPEN", "SOLD", "TEST"] * 9], "TEST", ignore=["id"])
    assert prepare_week(preparer, [["OPEN", "SOLD"] * 9], ignore=["id"]) == []
    with pytest.raises(InputError, match="'TEST ACCOUNT'"):
        prepare_week(preparer, [["OPEN", "SOLD", "TEST ACCOUNT"] * 9], ignore=["id"])
