"""Pairs of weekly histories with the same keys, of which only one has an erased borrower."""

import hashlib
import itertools
import json
import random
import uuid

ERASED, BORROWERS = 7, range(600)


def read_comparable_files(directory):
    """Return the files of a dataset or bundle, without the hashes of its input files and cells.

    Only the original input can be compared with those hashes. The checksums cover them too.
    """
    paths = (x for x in directory.rglob("*") if x.is_file() and x.name != "checksums.json")
    files = {str(path.relative_to(directory)): path.read_bytes() for path in paths}
    lineage = json.loads(files["lineage.json"])
    dataset = lineage.get("dataset", lineage)
    for item in dataset, *dataset["sources"]:
        item.pop("sha256", None)
        item.pop("cell_hashes", None)
    return files | {"lineage.json": lineage}


def format_number(borrower):
    return str(100_000 + borrower)


def format_code(borrower):
    return f"LN{100_000 + borrower}"


def list_records(borrowers, format_key=format_number):
    return [(borrower, format_key(borrower)) for borrower in borrowers]


def list_series(borrowers, pattern="MG{}", first=1):
    return [(borrower, pattern.format(first + row)) for row, borrower in enumerate(borrowers)]


def format_name(borrower):
    generator = random.Random(borrower)
    first, last = (
        "".join(generator.choices("aeilnorst", k=generator.randint(5, 9))).title() for _ in range(2)
    )
    return "Eva Bergman" if borrower == ERASED else f"{first} {last}"


def format_address(borrower):
    return f"{format_name(borrower).lower().replace(' ', '.')}@example.com"


def format_uuid(borrower):
    return str(uuid.UUID(hash_key(borrower)))


def format_random_number(borrower):
    digits = str(random.Random(borrower).randrange(10**8, 10**9))
    return f"{digits[:3]}-{digits[3:5]}-{digits[5:]}"


def format_hexadecimal(borrower):
    return f"{0x1F000 + borrower:08X}"


def format_short_counter(borrower):
    """Each of 200 branches counts from 1."""
    return f"{BRANCHES[borrower % 200]}-{1 + (borrower // 200 + 6) % 9:04}"


def format_long_counter(borrower):
    """Each of 100 branches shares its last 2 of 20 numbers with the next one."""
    index, offset = divmod(borrower + 12, 20)
    return f"{BRANCHES[index]}-{2_024_000_000 + 18 * index + offset}"


def hash_key(key):
    return hashlib.md5(str(key).encode()).hexdigest()


def delete_erased(records):
    return [item for item in records if item[0] != ERASED]


def build_pair(first_week, kept, keys, borrowers=(ERASED,)):
    """The second week has kept and keys, which are all new, or start with those of borrowers."""
    new_borrowers = range(10**6, 10**6 + len(keys))
    changed = [*borrowers, *new_borrowers[len(borrowers) :]]
    return first_week, *([*kept, *zip(x, keys, strict=True)] for x in (new_borrowers, changed))


def build_token_pair(pattern):
    """A file of new records with random keys in another spelling, or earlier ones as tokens."""
    tokens = (format_random_number(10**6 + row).split("-") for row in range(100))
    first_week = list_records(BORROWERS, format_random_number)
    return build_pair(first_week, [], [pattern.format(*x) for x in tokens], range(100))


BRANCHES = ["".join(letters) for letters in itertools.product("ABCDEFGH", repeat=3)]
NAMES, ADDRESSES = (list_records(BORROWERS, item) for item in (format_name, format_address))
UUIDS = list_records(BORROWERS, format_uuid)
HEXADECIMALS = list_records(range(0x900), format_hexadecimal)
SHORT_COUNTERS = list_records(range(1800), format_short_counter)
LONG_COUNTERS = list_records(range(1900), format_long_counter)
ONE_BRANCH = list_records(BORROWERS, lambda borrower: f"AAA-{format_number(borrower)}")
FRACTIONS = list_records(BORROWERS, lambda x: f"{100_000 + x // 12}.{1 + x % 12:02}")
LARGER_FRACTIONS = [f"{5_000_000 + x // 12}.{1 + x % 12:02}" for x in BORROWERS]
SERIES = [f"MG{number}" for number in range(1, 51)]
FIRST_WEEK = list_records(BORROWERS)
OTHERS = [item for item in FIRST_WEEK if item[0] != ERASED]
CODES = list_records(BORROWERS, format_code)
# The first week, an ordinary second week, and one with changed keys, as pairs of borrower and key.
ACCEPTED = {
    "growth, or a copy under the next number": (
        FIRST_WEEK,
        list_records(range(601)),
        [*FIRST_WEEK, (ERASED, format_number(600))],
    ),
    "deletion and growth, or a replaced key": (
        FIRST_WEEK,
        [*OTHERS, *list_records([600])],
        [*OTHERS, (ERASED, format_number(600))],
    ),
    "new series, or renumbered copies": (
        FIRST_WEEK,
        [*FIRST_WEEK, *list_series(range(600, 700))],
        [*FIRST_WEEK, *list_series(range(100))],
    ),
    "stray key, or a masked copy": build_pair(FIRST_WEEK, FIRST_WEEK, ["TMP-1"]),
    "new records and a new series, or a replaced key in it": build_pair(
        FIRST_WEEK, list_records(range(600, 700)), SERIES
    ),
    "new short name, or a truncated one": build_pair(NAMES, delete_erased(NAMES), ["Eva Berg"]),
    "new long name, or a married name": build_pair(
        NAMES, delete_erased(NAMES), ["Eva Oppenheimer Castellanos"]
    ),
    "new short address, or a changed one": build_pair(
        ADDRESSES, delete_erased(ADDRESSES), ["eva.berg@example.com"]
    ),
    "larger amounts, or renumbered copies": build_pair(
        FRACTIONS, FRACTIONS, LARGER_FRACTIONS, BORROWERS
    ),
    "larger amount of an earlier size, or a copy with one more digit": build_pair(
        [*delete_erased(FRACTIONS)[:7], (ERASED, "100100.10"), *FRACTIONS[8:]],
        [*delete_erased(FRACTIONS)[:7], (ERASED, "100100.10"), *FRACTIONS[8:]],
        ["4100100.10"],
    ),
    "larger ignored amounts, or renumbered copies": build_pair(
        FRACTIONS, FRACTIONS, LARGER_FRACTIONS, BORROWERS
    ),
    "file of larger ignored amounts, or renumbered keys": build_pair(
        FRACTIONS, [], LARGER_FRACTIONS, BORROWERS
    ),
    "two whole branches after a released bundle, or copies": build_pair(
        CODES, CODES, [key.replace("LN", "MG") for _, key in CODES], BORROWERS
    ),
    "random keys after a released bundle, or hashed copies": build_pair(
        CODES, CODES, [hash_key(key) for _, key in CODES[:100]], range(100)
    ),
    "second loan after a released bundle, or a copy with a numeric suffix": build_pair(
        CODES, CODES, [f"{format_code(ERASED)}-2"]
    ),
    "two branches after a released bundle, or copies": (
        CODES,
        [*CODES, *list_series(range(600, 700), first=100_000)],
        [*CODES, *list_series(range(100), first=100_000)],
    ),
}
REFUSED = {
    "deletion and a new series, or a replaced key in it": build_pair(FIRST_WEEK, OTHERS, SERIES),
    "series in a rolling window, or a renumbered file": (
        FIRST_WEEK,
        [*FIRST_WEEK[200:], *list_series(range(600, 800))],
        [*FIRST_WEEK[200:], *list_series(range(200))],
    ),
    "series in a panel, or a moved portfolio": (
        FIRST_WEEK * 2,
        [*FIRST_WEEK * 2, *FIRST_WEEK[200:], *list_series(range(600, 800))],
        [*FIRST_WEEK * 2, *FIRST_WEEK[200:], *list_series(range(200))],
    ),
    "series with the excluded number, or a prefix": build_pair(
        FIRST_WEEK, FIRST_WEEK, [f"MG{key}" for _, key in FIRST_WEEK[:50]], range(50)
    ),
    "larger amounts that end in the excluded one, or a numeric prefix": build_pair(
        FRACTIONS, FRACTIONS, [f"42{key}" for _, key in FRACTIONS], BORROWERS
    ),
    "longer amounts that start with the excluded one, or a numeric suffix": build_pair(
        FRACTIONS, FRACTIONS, [f"{key}42" for _, key in FRACTIONS], BORROWERS
    ),
    "placeholder among ignored amounts, or masked copies": build_pair(
        FRACTIONS, FRACTIONS, ["pending"] * 50, range(50)
    ),
    "new branch, or another prefix": build_pair(ONE_BRANCH, ONE_BRANCH, ["AAB-100007"]),
    "counter that reaches the excluded number, or another branch": build_pair(
        LONG_COUNTERS, delete_erased(LONG_COUNTERS), ["ABA" + LONG_COUNTERS[ERASED][1][3:]]
    ),
    # The first 200 borrowers have the number 7, which rounds to 10.
    "counters that reach 10 in a window, or rounded keys": build_pair(
        SHORT_COUNTERS,
        SHORT_COUNTERS[200:],
        [key.replace("-0007", "-0010") for _, key in SHORT_COUNTERS[:200]],
        range(200),
    ),
    "counters that reach 10 in a panel, or a rounded month": build_pair(
        SHORT_COUNTERS * 2,
        SHORT_COUNTERS * 2,
        [key.replace("-0007", "-0010") for _, key in SHORT_COUNTERS[:200]] * 2,
        range(200),
    ),
    "hexadecimal counter in a window, or a mask": build_pair(
        HEXADECIMALS,
        list_records(range(0x90, 0xA00), format_hexadecimal),
        [f"{key[:5]}A{key[6:]}" for _, key in HEXADECIMALS[:0x90]],
        range(0x90),
    ),
    "new uuids without hyphens, or hashes": build_pair(
        UUIDS, [], [hash_key(key) for _, key in UUIDS[:100]], range(100)
    ),
    "new random keys without separators, or tokens": build_token_pair("{}{}{}"),
    "new random keys with other separators, or tokens": build_token_pair("{}_{}_{}"),
    "new random keys with padding, or tokens": build_token_pair("00{}-{}-{}"),
}
