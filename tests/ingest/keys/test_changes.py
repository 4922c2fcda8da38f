"""Changed keys and ordinary weeks that resemble each other, for several kinds of keys."""

import hashlib
import random
import re
import uuid
import zlib

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import write_bundle_preprocessing
from tests.support.ingest.weekly_keys import build_key_table, prepare_week

REFUSAL = r"column 'id' has keys like '.*--allow-unmatched id"
EXCLUDED_INDEX = 7


def hash_key(key):
    return hashlib.sha256(str(key).encode()).hexdigest()[:32]


def format_keys(pattern, *bounds):
    return [pattern.format(number) for number in range(*bounds)]


def draw_codes(*bounds):
    alphabet = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789"
    return ["".join(random.Random(seed).choices(alphabet, k=8)) for seed in range(*bounds)]


def delete_excluded_key(keys):
    return keys[:EXCLUDED_INDEX] + keys[EXCLUDED_INDEX + 1 :]


NUMBERS, LOANS = format_keys("{}", 100_000, 100_600), format_keys("LN-{:06}", 1, 601)
SPARSE = [str(random.Random(seed).randrange(10**8, 10**9)) for seed in range(600)]
UUIDS, CODES = [str(uuid.UUID(hash_key(index))) for index in range(600)], draw_codes(600)
ADDRESSES = [f"{(code * 4)[: 4 + index % 25]}@example.com" for index, code in enumerate(CODES)]
BRANCHES = [f"{branch}-{number}" for number in range(2000, 2200) for branch in ("NY", "LA", "SF")]
NAMES = [re.sub("[0-9@.]", " ", address).title().replace(" ", "") for address in ADDRESSES]
STRAY_KEYS = ["TEST", "", "TMP-1", "7a", "1-2"]

# The keys of the first week, and the files of the second.
CHANGED_WEEKS = {
    "hashed month of a panel": (
        NUMBERS,
        [NUMBERS * 11 + [zlib.crc32(x.encode()) for x in NUMBERS]],
    ),
    "truncated month of a panel": (UUIDS, [UUIDS * 3 + [key[:8] for key in UUIDS]]),
    "rounded month of a panel": (SPARSE, [SPARSE * 3 + [round(int(x), -3) for x in SPARSE]]),
    "further file of few keys": (NUMBERS[:12], [NUMBERS[:12], [*map(hash_key, NUMBERS[:12])]]),
    "further file of codes": (CODES, [CODES, [f"{key}-01" for key in CODES[:200]]]),
    "suffix of one uuid": (UUIDS, [[*delete_excluded_key(UUIDS), f"{UUIDS[EXCLUDED_INDEX]}0"]]),
    "hashed addresses": (ADDRESSES, [[*map(hash_key, ADDRESSES)]]),
    "renamed branches": (BRANCHES, [[f"Q{key[1:]}" for key in BRANCHES]]),
    "renamed month of a panel": (LOANS, [LOANS, format_keys("LO-{:06}", 1, 601)]),
    "renamed scattered keys": (LOANS, [LOANS, format_keys("LO-{:06}", 1, 601, 7)]),
    "further prefix": (LOANS, [LOANS, format_keys("US-LN-{:06}", 1, 101)]),
    "hexadecimal": (format_keys("{}", 500, 3000), [format_keys("{:x}", 500, 3000)]),
    "truncation like a backfill": (SPARSE, [SPARSE, [key[:-1] for key in SPARSE]]),
    "hashed uuids": (UUIDS, [[*map(hash_key, UUIDS)]]),
    "one hashed uuid": (UUIDS, [[*delete_excluded_key(UUIDS), hash_key(UUIDS[EXCLUDED_INDEX])]]),
    "hashed uuids beside a sentinel": ([*UUIDS, "f" * 32], [[*map(hash_key, UUIDS), "f" * 32]]),
    "padded check digits": (LOANS, [[*map("{}5".format, LOANS)]]),
    "some padded check digits": (LOANS, [[*map("{}5".format, LOANS[:50]), *LOANS[50:]]]),
    "only some padded check digits": (LOANS, [[*map("{}5".format, LOANS[:50])]]),
    "padded check digits in a panel": (LOANS, [LOANS, [*map("{}5".format, LOANS)]]),
    "truncated padded keys": (LOANS, [[key[:-1] for key in LOANS[:50]], LOANS[50:]]),
    "check digits beside a sentinel": ([*SPARSE, "9" * 15], [[*map("{}5".format, SPARSE)]]),
    "check digits like a sentinel": ([*NUMBERS, *["9" * 7] * 9], [[*map("{}5".format, NUMBERS)]]),
    "one padded check digit": (LOANS[:60], [[*delete_excluded_key(LOANS[:60]), "LN-0000085"]]),
    "scattered truncated keys": (
        LOANS,
        [[x[:-1] if i % 11 == 7 and i > 9 else x for i, x in enumerate(LOANS) if i != 7]],
    ),
    "multiplied keys": (format_keys("{}", 1, 601), [range(37, 37 * 601, 37)]),
    "one blanked key": (NUMBERS, [[*delete_excluded_key(NUMBERS), ""]]),
    "tokens": (NUMBERS, [[*map("TK{}".format, SPARSE[:60]), *NUMBERS[60:]]]),
    "renumbered keys": (NUMBERS, [range(50_000_000, 50_000_600)]),
    "float32 keys above 2**24": (
        format_keys("{}", 2**24, 2**24 + 600),
        [[number // 2 * 2 for number in range(2**24, 2**24 + 600)]],
    ),
    "renumbered file": (NUMBERS, [format_keys("MG{}", 1, 201), NUMBERS[200:]]),
    "renumbered rows in a larger series": (NUMBERS, [format_keys("MG{}", 1, 301), NUMBERS[20:]]),
    "renumbered excluded record": (NUMBERS, [[*delete_excluded_key(NUMBERS), "MG700001"]]),
    "renumbered table beside new records": (
        NUMBERS,
        [format_keys("MG{}", 1, 601), range(100_600, 100_700)],
    ),
    "renumbered block": (NUMBERS, [range(50_000_001, 50_000_201), NUMBERS[200:]]),
    "renumbered copy": (NUMBERS, [NUMBERS, format_keys("MG{}", 1, 601)]),
    "renumbered part of a panel": (NUMBERS, [NUMBERS * 2, format_keys("MG{}", 1, 101)]),
    "further tokens": (NUMBERS, [NUMBERS, [*map("TK{}".format, SPARSE[:60])]]),
    "mask that counts from 0": (NUMBERS, [[*format_keys("XXX{}", 0, 50), *NUMBERS[50:]]]),
    "mask that counts from 1": (
        NUMBERS,
        [[*delete_excluded_key(NUMBERS), *format_keys("XXX{}", 1, 50)]],
    ),
    "one blank key in a panel": (NUMBERS, [[*NUMBERS * 2, ""]]),
    "one hashed key in a long panel": (NUMBERS[:60] * 12, [[*NUMBERS[:60] * 12, hash_key(1)]]),
    "one hashed key among stray ones": (
        [*NUMBERS, *STRAY_KEYS],
        [[*range(100_200, 100_800), hash_key(1)]],
    ),
    "one hashed uuid in a window": ([*UUIDS[:400], "NONE"], [[*UUIDS[200:], hash_key(UUIDS[7])]]),
    "one truncated padded key": (LOANS, [[*format_keys("LN-{:06}", 200, 800), "LN-00013"]]),
    "some check digits in a panel": (LOANS, [LOANS * 2, [*map("{}5".format, LOANS[:200])]]),
    "one address with a prefix": (
        ADDRESSES[:25],
        [[*ADDRESSES[:25] * 2, "7" * 22 + ADDRESSES[EXCLUDED_INDEX]]],
    ),
    "names with a suffix": (NAMES, [[f"{name}1" for name in NAMES]]),
}
ORDINARY_WEEKS = {
    "backfill": (NUMBERS, [range(99_700, 100_000), NUMBERS]),
    "only a backfill": (NUMBERS, [range(99_700, 100_000)]),
    "series from 1": (NUMBERS, [NUMBERS, format_keys("MG{}", 1, 100)]),
    "series in a file of new records": (
        [*NUMBERS, "UNKNOWN"],
        [[*range(100_600, 100_700), "UNKNOWN", *format_keys("MG{}", 1, 50)]],
    ),
    "series with the excluded number": (LOANS, [LOANS, format_keys("AUTO-{:06}", 1, 100)]),
    "series with a deleted number": (
        LOANS,
        [delete_excluded_key(LOANS), format_keys("MG-{:06}", 1, 100)],
    ),
    "wider padding in a window": (LOANS, [format_keys("LN-{:07}", 200, 800)]),
    "wider padding of one file": (LOANS, [LOANS[200:400], format_keys("LN-{:07}", 401, 601)]),
    "new records with wider padding": (LOANS, [format_keys("LN-{:07}", 601, 700)]),
    "padded counter that overflows": (
        format_keys("LN-{:03}", 1, 601),
        [format_keys("LN-{}", 601, 1400)],
    ),
    "uuids without hyphens": (UUIDS[:500], [[key.replace("-", "") for key in UUIDS[200:]]]),
    "another stray key": (
        [*NUMBERS, *STRAY_KEYS],
        [[*format_keys("{}", 100_000, 100_800), "n.a."]],
    ),
    "new uuids": (UUIDS[:500], [UUIDS[500:]]),
    "series beside uuids": (UUIDS, [UUIDS, format_keys("MG{}", 1, 200)]),
    "one more digit beside a sentinel": (
        [*range(9400, 10_000), 99_999],
        [[*range(9700, 10_300), 99_999]],
    ),
    "counter that passes 2**24": (
        format_keys("{}", 2**24 - 600, 2**24),
        [format_keys("{}", 2**24 - 100, 2**24 + 500)],
    ),
    "more addresses": (ADDRESSES[:15], [ADDRESSES[10:17]]),
    "more codes": (CODES[:60], [CODES[20:]]),
    "more codes than few": (CODES[:12], [CODES[10:]]),
    "one more digit beside stray keys": (
        [*format_keys("{}", 99_400, 100_000), *STRAY_KEYS],
        [range(99_700, 100_300)],
    ),
    "longer term": (["60", "12", "36"] * 99, [["60", "12", "36", "120"] * 70]),
    "new product": (["CARD", "TEST", "AUTO"] * 99, [["CARD", "TEST", "AUTO", "MORTGAGE"] * 70]),
}


@pytest.mark.parametrize("name", CHANGED_WEEKS)
def test_changed_week_is_refused(preparer, name):
    keys, files = CHANGED_WEEKS[name]
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX], ignore=["id"])
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, files, ignore=["id"])


@pytest.mark.parametrize("name", ORDINARY_WEEKS)
def test_ordinary_week_is_accepted(preparer, name):
    keys, files = ORDINARY_WEEKS[name]
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX], ignore=["id"])
    cells = [key for file in files for key in file]
    expected = [index for index, key in enumerate(cells) if key == keys[EXCLUDED_INDEX]]
    for _ in range(2):
        assert prepare_week(preparer, files, ignore=["id"]) == expected


@pytest.mark.parametrize("roles", [{"keys": ["id"]}, {"ignore": ["id"]}])
@pytest.mark.parametrize(
    ("keys", "series"),
    [(NUMBERS, format_keys("MG{}", 1, 300)), (UUIDS, format_keys("AUTO-{}", 700_001, 706_000, 17))],
)
def test_series_after_a_deletion_needs_one_restatement(preparer, roles, keys, series):
    key, kept = keys[EXCLUDED_INDEX], delete_excluded_key(keys)
    prepare_week(preparer, [keys], key, **roles)
    with pytest.raises(InputError, match="--lift-exclusion id"):
        prepare_week(preparer, [kept, series[:60]], **roles)
    assert prepare_week(preparer, [kept, series[:60]], key, lifted_exclusions=["id"], **roles) == []
    for count in 60, 150, len(series):
        assert prepare_week(preparer, [kept, series[:count]], **roles) == []
    assert prepare_week(preparer, [keys, series], **roles) == [EXCLUDED_INDEX]


@pytest.mark.parametrize("history", ["new", "carried", "deleted", "increment"])
@pytest.mark.parametrize("series_count", [20, 50])
def test_series_is_refused_if_it_may_be_the_masked_erasures(preparer, history, series_count):
    """An upstream system may erase a borrower by replacing the key."""
    erased, kept = NUMBERS[100:120], NUMBERS[:100] + NUMBERS[120:]
    prepare_week(preparer, [NUMBERS], *erased * (history == "carried"))
    if history in ("deleted", "increment"):
        prepare_week(preparer, [kept], *erased)
    kept = range(100_600, 100_900) if history == "increment" else kept
    files = [[*kept, *format_keys("ANON{:05}", 1, series_count + 1)]]
    values = {"new": erased, "carried": kept[:30]}.get(history, [])
    if history == "increment" and series_count > 2 * len(erased):
        assert prepare_week(preparer, files) == []
    else:
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, files, *values)
        expected = [*range(len(kept), len(kept) + series_count)]
        assert prepare_week(preparer, files, *erased, *files[0][len(kept) :]) == expected
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, [[*files[0], *format_keys("ANON{:05}", 51, 71)]])


@pytest.mark.parametrize(
    ("pattern", "step"),
    [
        ("650d2f005f3a9c1b2d3f{:04x}", 1),
        ("3A71{:04X}-94C1-EE11-8C90-005056B12F07", 1),
        ("3a{:06x}-94c1-11ee-8c90-005056b12f07", 1370),
    ],
    ids=["object id", "sequential guid", "uuid 1"],
)
@pytest.mark.parametrize("start", [0, 400, 1500], ids=["snapshot", "window", "increment"])
def test_sequential_codes_may_have_the_digits_of_an_excluded_one(preparer, pattern, step, start):
    keys = format_keys(pattern, 0xF20 * step, (0xF20 + 3000) * step, step)
    erased = keys[7:1500:41]
    prepare_week(preparer, [keys[:1500]], *erased)
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [[f"X{key}" for key in keys[start // 2 :]]])
    expected = [index for index, key in enumerate(keys[start:]) if key in erased]
    assert prepare_week(preparer, [keys[start:]]) == expected


@pytest.mark.parametrize("start", [0, 3000, 9950], ids=["snapshot", "window", "increment"])
def test_many_branches_may_each_have_a_long_counter(preparer, start):
    branches = [f"{first}{second}X" for first in "ABCDEFGHIJ" for second in "KLMNOPQRST"]
    keys = [f"{name}-{number}" for number in range(2024000101, 2024000301) for name in branches]
    erased = keys[7:9950:140]
    prepare_week(preparer, [keys[:9950]], *erased)
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [[f"X{key}" for key in keys[start // 2 :]]])
    expected = [index for index, key in enumerate(keys[start:]) if key in erased]
    assert prepare_week(preparer, [keys[start:]]) == expected


def test_renamed_prefix_among_many_is_refused(preparer):
    keys = [f"{code.translate(str.maketrans('23456789', 'IOIOIOIO'))}-" for code in CODES]
    keys = [f"{prefix}{number}" for prefix, number in zip(keys, SPARSE, strict=True)]
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX])
    renamed = "QQQQQQQQ" + keys[EXCLUDED_INDEX][8:]
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [[*delete_excluded_key(keys), renamed]])


def test_replaced_keys_of_an_earlier_layout_cause_a_warning(preparer):
    prepare_week(preparer, [UUIDS], UUIDS[EXCLUDED_INDEX])
    assert prepare_week(preparer, [[uuid.UUID(hash_key(key)) for key in UUIDS]]) == []
    assert "no earlier key was found" in str(preparer.result.warnings)


def test_replaced_month_of_a_panel_in_one_file_causes_a_warning(preparer):
    keys = CODES[:400]  # the sample has all keys, so the count is exact
    prepare_week(preparer, [keys[:350]], keys[EXCLUDED_INDEX])
    prepare_week(preparer, [keys])
    assert "no earlier key" not in str(preparer.result.warnings)
    prepare_week(preparer, [[*keys * 2, *(key[::-1] for key in keys)]])
    assert "no earlier key was found among about 400 of its keys" in str(preparer.result.warnings)


def test_equal_record_under_a_new_key_of_an_earlier_shape_is_a_new_record(preparer):
    keys = NUMBERS[:588]
    prepare_week(preparer, [keys], keys[0])
    later_keys = [*keys, NUMBERS[588]]
    records = build_key_table(later_keys).drop_columns("id").to_pylist()
    assert records[-1] == records[0]
    assert prepare_week(preparer, [later_keys]) == [0]


def test_accepted_new_shape_causes_a_warning(preparer):
    prepare_week(preparer, [NUMBERS], NUMBERS[EXCLUDED_INDEX])
    assert prepare_week(preparer, [[*NUMBERS, "TMP-1"]]) == [EXCLUDED_INDEX]
    assert "no earlier key was found among the keys like 'TMP-1'" in str(preparer.result.warnings)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="ordinary weeks are equal")
@pytest.mark.parametrize(
    ("keys", "later_keys"),
    [
        (NUMBERS, [*NUMBERS, *format_keys("MG{}", 1, 101)]),
        (NUMBERS, [*range(100_600, 100_700), *format_keys("XXX{}", 1, 50)]),
        (ADDRESSES[:15], [*ADDRESSES[10:15], ADDRESSES[16]]),
    ],
    ids=["renumbered duplicates", "excluded record in a new series", "key of a new length"],
)
def test_changed_keys_that_equal_an_ordinary_week_are_refused(preparer, keys, later_keys):
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX])
    with pytest.raises(InputError):
        prepare_week(preparer, [later_keys])
        assert "no earlier key was found" in str(preparer.result.warnings)


@pytest.mark.parametrize(
    ("sentinels", "later_sentinels"),
    [
        (["UNKNOWN"], ["UNKNOWN"]),
        (["UNKNOWN"], []),
        (["UNKNOWN"] * 50, ["UNKNOWN"] * 50),
        (["UNKNOWN", "MISSING"], ["UNKNOWN", "MISSING"]),
    ],
)
@pytest.mark.parametrize("truncated_count", [1, 15])
def test_key_truncated_to_the_length_of_a_sentinel_is_refused(
    preparer, sentinels, later_sentinels, truncated_count
):
    prepare_week(preparer, [[*CODES, *sentinels]], CODES[EXCLUDED_INDEX])
    stop = EXCLUDED_INDEX + truncated_count
    truncated = [key[:7] for key in CODES[EXCLUDED_INDEX:stop]]
    kept = [*CODES[:EXCLUDED_INDEX], *CODES[stop:], *later_sentinels]
    for files in [kept + truncated], [kept, truncated]:
        with pytest.raises(InputError, match=f"has keys like '{truncated[0]}'"):
            prepare_week(preparer, files)


@pytest.mark.parametrize(
    ("keys", "later_keys"),
    [
        ([*CODES, "UNKNOWN"], [*CODES[100:], *["UNKNOWN"] * 9, "unknown"]),
        ([*CODES[:400], "AB1", "CD2", "EF3"], [*CODES[200:], "AB1", "GH4", "JK5"]),
        (range(99_400, 100_002), range(99_700, 100_300)),
        (range(99_400, 100_002), range(100_002, 100_300)),
        (range(99_400, 100_002), range(99_700, 100_003)),
        (
            [*format_keys("LN{}", 100, 400), "AUTO400"],
            [*format_keys("LN{}", 200, 400), "AUTO400", *format_keys("LN{}", 401, 420), "AUTO900"],
        ),
    ],
    ids=["sentinel", "rare layout", "counter", "only new numbers", "one new number", "rare affix"],
)
def test_rare_layout_is_accepted_after_a_deletion(preparer, keys, later_keys):
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX])
    assert prepare_week(preparer, [later_keys]) == []


@pytest.mark.parametrize(
    ("later_keys", "expected"),
    [
        (
            [*CODES[1:500], CODES[500]],
            "no record was found for 1 of the 2 carried excluded values; "
            "the carried exclusion 'values' selects 1 records, and 3 in an earlier dataset. ",
        ),
        ([*CODES[1:500] * 3, CODES[500]], "no record was found for 1 of the 2 carried excluded"),
        (CODES[:501], "the carried exclusion 'values' selects 2 records, and 3 in an earlier"),
    ],
    ids=["replaced key", "replaced key in a longer panel", "one replaced record"],
)
def test_exclusion_that_selects_fewer_records_causes_a_warning(preparer, later_keys, expected):
    prepare_week(preparer, [[*CODES[:500], CODES[0]]], *CODES[:2])
    prepare_week(preparer, [later_keys])
    assert any(f"column 'id': {expected}" in item for item in preparer.result.warnings)


@pytest.mark.parametrize("pattern", ["{}", "LN{}"])
def test_first_week_after_an_upgrade_accepts_a_counter_in_several_files(preparer, pattern):
    keys = format_keys(pattern, 1, 2000)
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX], dialect=Dialect(reader_version=4))
    bundle = write_bundle_preprocessing(preparer.output)
    excluded = prepare_week(preparer, [keys[:900], keys[900:]], preprocessing=bundle)
    assert excluded == [EXCLUDED_INDEX]
    for changed in map("{}5".format, keys[:900]), map("X{}".format, keys[900:]):
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, [keys[:900], [*changed]], preprocessing=bundle)


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize("keys", [NUMBERS, format_keys("{}", 1, 601), LOANS, UUIDS])
def test_first_week_after_an_upgrade_accepts_deleted_rows(preparer, reader_version, keys):
    dialect = Dialect(reader_version=reader_version)
    prepare_week(preparer, [keys], keys[107], keys[500], dialect=dialect)
    dataset, bundle = preparer.output, write_bundle_preprocessing(preparer.output)
    for parent in dataset, bundle:
        assert prepare_week(preparer, [keys[:107] + keys[108:]], preprocessing=parent) == [499]
        assert prepare_week(preparer, [keys[200:]], preprocessing=parent) == [300]
        for pattern in "X{}", "{}5":
            changed = [*map(pattern.format, keys[:200]), *keys[200:]]
            with pytest.raises(InputError, match=REFUSAL):
                prepare_week(preparer, [changed], preprocessing=parent)
    assert prepare_week(preparer, [keys[200:500]], preprocessing=dataset) == []
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [[*keys[200:500], f"X{keys[107]}"]])


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize(
    ("keys", "pattern"),
    [
        *((format_keys("AK{}", 1000, 1600), x) for x in ("{}-R", "R-{}", "{}-2", "{}5")),
        ([f"{CODES[index % 120][:2]}X{1000 + index}" for index in range(600)], "{}-R"),
        (NUMBERS, "LN{}"),
        (UUIDS, "{}-R"),
    ],
)
def test_first_week_after_a_released_dataset_refuses_a_key_that_contains_an_excluded_one(
    preparer, reader_version, keys, pattern
):
    key = keys[EXCLUDED_INDEX]
    prepare_week(preparer, [keys], key, dialect=Dialect(reader_version=reader_version))
    with pytest.raises(InputError, match="contain an excluded key"):
        prepare_week(preparer, [[*keys, pattern.format(key)]])
    assert prepare_week(preparer, [keys]) == [EXCLUDED_INDEX]


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize(
    "keys",
    [
        [f"AK{number}{suffix}" for number in range(1000, 1300) for suffix in ("", "-R")],
        [f"{CODES[index][:3]}X-{2_024_000_000 + index // 2 + index % 9}" for index in range(600)],
    ],
    ids=["suffixes", "branches with equal numbers"],
)
def test_released_dataset_accepts_its_own_keys_with_the_digits_of_an_excluded_one(
    preparer, reader_version, keys
):
    prepare_week(preparer, [keys], keys[8], dialect=Dialect(reader_version=reader_version))
    for _ in range(2):
        assert prepare_week(preparer, [keys]) == [8]


def test_released_exclusion_of_a_small_number_accepts_an_unchanged_file(preparer):
    keys = [*range(1, 50), *format_keys("N{}", 100, 150)]
    prepare_week(preparer, [keys], 7, ignore=["id"], dialect=Dialect(reader_version=3))
    assert prepare_week(preparer, [keys], ignore=["id"]) == [6]


@pytest.mark.parametrize("pattern", ["{1:02}/{0:02}/2020", "{1}/{0}/2020"])
def test_released_text_date_refuses_another_date_order(preparer, pattern):
    days = (29, 2), (4, 3), (15, 3), (3, 4)
    cells = ["{:02}/{:02}/2020".format(*day) for day in days]
    prepare_week(preparer, [cells], cells[1], ignore=[], dialect=Dialect(reader_version=3))
    for _ in range(2):
        with pytest.raises(InputError, match="order of day and month"):
            prepare_week(preparer, [[pattern.format(*day) for day in days]], ignore=[])
        assert prepare_week(preparer, [cells], ignore=[]) == [1]


def test_date_category_loses_its_embedding_row_in_any_spelling(preparer):
    cells = ["25/05/1980", "26/05/1980", "27/05/1980"]
    prepare_week(preparer, [cells * 9], categorical=["id"], keys=["id"])
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = ["1980-05-25"]')
    prepare_week(preparer, [cells[1:] * 2], preprocessing=bundle)
    assert preparer.result.manifest.preprocessing.categorical_columns[0].cardinality == 4


@pytest.mark.parametrize(
    ("keys", "changed"),
    [
        (NUMBERS, [*NUMBERS, *map("LN{}".format, NUMBERS)]),
        (["04/03/2020", "03/04/2020", "15/03/2020"], ["03/04/2020", "04/03/2020", "03/15/2020"]),
    ],
)
def test_released_bundle_refuses_changed_keys_beside_a_match(preparer, keys, changed):
    prepare_week(preparer, [keys], keys[0], dialect=Dialect(reader_version=3))
    with pytest.raises(InputError):
        prepare_week(preparer, [changed], preprocessing=write_bundle_preprocessing(preparer.output))


@pytest.mark.parametrize(
    "keys",
    [[*NUMBERS, "100100.1"], [*NUMBERS, "N.A."], [f"{key}.01" for key in NUMBERS]],
    ids=["split loan", "placeholder", "tranches"],
)
def test_key_with_a_point_does_not_make_identifiers_amounts(preparer, keys):
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX])
    keys = keys[: len(NUMBERS)]
    assert prepare_week(preparer, [keys]) == [EXCLUDED_INDEX]
    assert prepare_week(preparer, [keys[200:]]) == []
    for change in "LN-{}".format, "{}-A".format, "42{}".format, hash_key, lambda _: "":
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, [[*map(change, keys)]])


def test_odd_keys_above_2_to_the_24_do_not_look_rounded(preparer):
    keys = format_keys("{}01", 170_000, 700_000, 80)
    prepare_week(preparer, [keys[:2000]], keys[EXCLUDED_INDEX])
    assert prepare_week(preparer, [keys[2000:]]) == []


@pytest.mark.parametrize("roles", [{"keys": ["id"]}, {"ignore": ["id"]}])
@pytest.mark.parametrize("later_cells", [[], ["10.1", "-5.25", "", "125"]])
def test_amounts_with_an_excluded_value_have_no_shape(preparer, roles, later_cells):
    amounts = [str(days / 365.25) for days in range(600)]
    prepare_week(preparer, [amounts], "0", **roles)
    assert prepare_week(preparer, [[*amounts, *later_cells]], **roles) == [0]
    if "ignore" in roles:
        assert prepare_week(preparer, [[*amounts[200:], *later_cells]], **roles) == []


@pytest.mark.parametrize("roles", [{"keys": ["id"]}, {"ignore": ["id"]}])
@pytest.mark.parametrize("pattern", ["42{}", "{}5"])
@pytest.mark.parametrize("index", [EXCLUDED_INDEX, 9])
def test_longer_number_that_contains_an_excluded_fraction_is_refused(
    preparer, roles, pattern, index
):
    keys = [f"{100_000 + row // 12}.{1 + row % 12:02}".rstrip("0") for row in range(600)]
    prepare_week(preparer, [keys], keys[index], **roles)
    for later_keys in [*keys, *map(pattern.format, keys)], [*map(pattern.format, keys)]:
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, [later_keys], **roles)


@pytest.mark.parametrize("roles", [{"keys": ["id"]}, {"ignore": ["id"]}])
@pytest.mark.parametrize("value", ["0", "12", "12.5"])
def test_amounts_may_have_the_digits_of_an_excluded_one(preparer, roles, value):
    amounts = [f"{number / 4:g}" for number in range(600)]
    expected = prepare_week(preparer, [amounts], value, **roles)
    later_cells = ["-0.25", "-12", "0.123456789", "12.0625", "12.55", "1250000", "125000.25"]
    assert prepare_week(preparer, [[*amounts, *later_cells]], **roles) == expected


def test_weights_with_a_few_fractions_are_amounts(preparer):
    weights = [str(x / 365.25 + 0.03) if x % 150 == 1 else str(x % 30) for x in range(3000)]
    assert len(prepare_week(preparer, [weights], "0", weight="id", ignore=[])) == 100
    assert len(prepare_week(preparer, [weights], ignore=[])) == 100


def test_key_whose_fractions_lose_trailing_zeros_is_compared(preparer):
    keys = format_keys("2021.{:05}", 1, 901)
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX])
    for changed in [key.replace(".", "") for key in keys], [f"{key}5" for key in keys]:
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, [changed])
    assert prepare_week(preparer, [format_keys("2021.{:05}", 300, 1500)]) == []


def test_fractional_keys_of_several_sizes_may_not_become_text(preparer):
    keys = [f"{number}.{tranche:02}" for number in NUMBERS[:50] for tranche in range(1, 13)]
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX])
    for change in "LN-{}".format, hash_key, lambda _: "":
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, [[*map(change, keys)]])


def test_ignored_column_of_mostly_zeros_has_amounts(preparer):
    zeros, options = ["0"] * 6000, {"ignore": ["id"]}
    prepare_week(preparer, [["-1", *zeros, *format_keys("{}.25", 1000, 9000, 250)]], -1, **options)
    later_cells = [*zeros, "5.5", "12.75", "123456.78", "4711"]
    assert prepare_week(preparer, [later_cells], **options) == []


def test_ignored_key_of_a_panel_with_some_tranches_is_compared(preparer):
    keys = [f"{key}.1" if index % 30 == 0 else key for index, key in enumerate(NUMBERS)] * 24
    prepare_week(preparer, [keys], keys[EXCLUDED_INDEX], ignore=["id"])
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [[f"LN-{key}" for key in keys]], ignore=["id"])
