"""KeyTable and the functions on it, against dictionaries and sorted()."""

import random

import numpy as np
import pytest

from exactring.datasets.manifest import ValueRules
from exactring.ingest.fit.vocabularies.key_counts import (
    build_counts,
    build_table,
    keep_most_frequent,
)
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.key_tables import ABSENT, KeyTable
from exactring.ingest.values.text import build_text_array, parse_texts


def draw_keys(generator, count):
    """They have common prefixes, zero bytes, and sizes around those of one and two words."""
    prefixes = ["k" * size for size in (0, 5, 6, 12, 13, 22, 70)]
    texts = [
        generator.choice(prefixes) + "".join(generator.choices("\0aé", k=generator.randrange(4)))
        for _ in range(count)
    ]
    return texts, np.array(generator.choices([0, 1, 2047, 2048, 70_000], k=count), np.int32)


@pytest.mark.parametrize("seed", range(5))
def test_table_numbers_keys_like_a_dictionary(seed):
    generator, table, expected = random.Random(seed), KeyTable(), {}
    for count in 0, 1, 3, 129, 700, 2000:
        texts, columns = draw_keys(generator, count)
        keys, array = [*zip(texts, columns, strict=True)], build_text_array(["", *texts])[1:]
        assert [*table.find_keys(array, columns)] == [expected.get(key, ABSENT) for key in keys]
        indices = [expected.setdefault(key, len(expected)) for key in keys]
        assert [*table.add_keys(array, columns)] == indices
    order, bounds = table.partition_keys(seed, 4)
    texts, columns = table.list_keys(order)
    assert dict(zip(zip(texts.to_pylist(), columns, strict=True), order, strict=True)) == expected
    assert min(np.diff(bounds)) > len(expected) / 8


@pytest.mark.parametrize("prefix", ["", "common prefix"])
def test_keys_are_ordered_by_count_and_then_by_bytes(prefix):
    generator = random.Random(0)
    texts = [prefix + text for text in dict.fromkeys(draw_keys(generator, 2000)[0])]
    counts = generator.choices([1, 2, 65_534, 65_535, 65_536, 1 << 40], k=len(texts))
    batch = build_counts(build_text_array(texts), np.zeros(len(texts), np.int32), np.array(counts))
    expected = sorted(zip(counts, texts, strict=True), key=lambda x: (-x[0], x[1].encode()))
    actual = keep_most_frequent(build_table([batch]), 250)
    assert actual["key"].to_pylist() == [text for _, text in expected[:250]]


@pytest.mark.parametrize("other_parts", [[], ["é", "\t"]])
def test_column_has_the_canonical_texts_of_its_single_cells(other_parts):
    generator, rules = random.Random(0), ValueRules(canonical_form=2)
    parts = ["TRUE", "fAlse", "NA", "x", " ", "-", "0", "1", ".0", "e+1", "10:00:00", *other_parts]
    texts = [None, *("".join(generator.choices(parts, k=index % 4)) for index in range(600))]

    def parse_cells(cells):
        return parse_texts(Column("", "", build_text_array(cells), rules)).to_pylist()

    assert parse_cells(texts) == [parse_cells([text])[0] for text in texts]
