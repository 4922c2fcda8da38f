"""Random weeks give exactly the records of the erased borrowers, or a refusal of changed keys.

The oracle knows each row's borrower, and nothing of how keys are compared.
"""

import hashlib
import random
import uuid

import numpy as np
import pytest

from exactring.errors import InputError
from tests.support.ingest.weekly_keys import prepare_week

SEEDS = [*range(27), 255, 295, 306, 412]
NAMES = "ann", "bernard", "li", "maria.jose", "oluwaseun", "tom_k"


def hash_text(text):
    return hashlib.sha256(str(text).encode()).hexdigest()


def draw_number(borrower, start, stop):
    return start + int(hash_text(borrower), 16) % (stop - start)


KEY_SCHEMES = {
    "counter": lambda b: str(4100 + b),
    "growing counter": lambda b: str(99_650 + b),
    "sparse counter": lambda b: str(9_700_000 + 997 * b),
    "random number": lambda b: str(draw_number(b, 10**11, 10**12)),
    "prefixed counter": lambda b: f"LN{9_650 + b}",
    "yearly counter": lambda b: f"{2020 + b // 150}-{100_000 + b % 150}",
    "branch counters": lambda b: f"{'ABC'[b % 3]}{1000 + b // 3}",
    "uuid": lambda b: str(uuid.UUID(hash_text(b)[:32])),
    "address": lambda b: f"{NAMES[draw_number(b, 0, 6)]}{b}@example.com",
}
# Each keeps a key the same key.
VARIANTS = str.lower, str.upper, lambda key: key.zfill(14) if key.isdecimal() else f" {key} "
CHANGES = {
    "prefix": "CUST{}".format,
    "suffix": "{}-X".format,
    "version": "{}#01".format,
    "hash": lambda key: hash_text(key)[:40],
}
NUMBER_CHANGES = {
    "truncation": lambda key: key[:-2],
    "check digit": lambda key: f"{key}{sum(map(int, key)) % 10}",
    "bank code": "77{}".format,
    "hexadecimal": lambda key: f"{int(key):#x}",
}
LONG_NUMBER_CHANGES = {
    "spreadsheet": lambda key: f"{int(key):.5E}",
    "rounding": lambda key: f"{round(int(key), -6)}.0",
    "float32": lambda key: str(int(np.float32(key))),
}


class Lender:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.scheme = sorted(KEY_SCHEMES)[seed % len(KEY_SCHEMES)]
        self.max_row_count = self.random.choice([1, 3])
        self.borrower_count, self.erased = 0, set()
        self.rows = self.add_borrowers(300)

    def add_borrowers(self, count):
        self.borrower_count += count
        borrowers = range(self.borrower_count - count, self.borrower_count)
        return [b for b in borrowers for _ in range(self.random.randint(1, self.max_row_count))]

    def advance_week(self):
        """Return the borrower of each row of an ordinary export."""
        added = self.add_borrowers(self.random.randint(30, 80))
        kind = self.random.choice(["snapshot", "deletion", "window", "increment"])
        if kind == "deletion":
            deleted = self.erased | {*self.random.sample(self.rows, 10)}
            self.rows = [b for b in self.rows if b not in deleted]
        elif kind == "window":
            self.rows = self.rows[len(self.rows) // 4 :]
        self.rows = self.rows + added
        return added if kind == "increment" else self.rows

    def split_rows(self, rows):
        rows = self.random.sample(rows, len(rows)) if self.random.random() < 0.5 else rows
        count = self.random.randint(1, 3)
        if self.random.random() < 0.3:
            return [rows[index::count] for index in range(count)]
        return [part.tolist() for part in np.array_split(rows, count)]

    def check_week(self, preparer, files, spell_key, erased_count):
        """spell_key receives a key and the index of its file."""
        format_key, rows = KEY_SCHEMES[self.scheme], [b for file in files for b in file]
        erased = self.random.sample(rows, erased_count)
        cells = [[spell_key(format_key(b), i) for b in file] for i, file in enumerate(files)]
        actual = prepare_week(preparer, cells, *map(format_key, erased))
        self.erased.update(erased)
        assert actual == [index for index, b in enumerate(rows) if b in self.erased], self.scheme

    def check_ordinary_week(self, preparer, rows):
        variants = self.random.choices([str, *VARIANTS], k=3)
        self.check_week(preparer, self.split_rows(rows), lambda key, _: variants[0](key), 3)
        if self.random.random() < 0.3:
            self.check_week(preparer, self.split_rows(rows), lambda key, i: variants[i](key), 0)


@pytest.mark.parametrize("seed", SEEDS)
def test_ordinary_weeks_are_accepted_and_changed_keys_return_no_record(preparer, seed):
    lender = Lender(seed)
    lender.check_ordinary_week(preparer, lender.rows)
    for _ in range(lender.random.randint(0, 3)):
        lender.check_ordinary_week(preparer, lender.advance_week())
    key = KEY_SCHEMES[lender.scheme](0)
    changes = CHANGES | (NUMBER_CHANGES if key.isdecimal() else {})
    changes |= LONG_NUMBER_CHANGES if lender.scheme == "random number" else {}
    parent = preparer.week_output
    for name in lender.random.sample(sorted(changes), 4):
        scope = lender.random.choice(
            ["all", "file", "rows"] if name in CHANGES else ["all", "file"]
        )

        def spell_key(key, file_index, name=name, scope=scope):
            is_kept = file_index > 0 if scope == "file" else lender.random.random() < 0.7
            return key if scope != "all" and is_kept else changes[name](key)

        preparer.week_output = parent
        try:
            lender.check_week(preparer, lender.split_rows(lender.rows), spell_key, 0)
        except InputError as error:
            assert "--allow-unmatched id" in str(error)
        except AssertionError as error:
            error.add_note(f"change={name!r}, scope={scope!r}")
            raise
