"""The table of stored hashes finds what the general table finds."""

import hashlib

import numpy as np
import pyarrow as pa
import pytest

from exactring.datasets.manifest import (
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    get_vocabulary_name,
)
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.fit.vocabularies.hashed_vocabularies import HashedVocabularies
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies


def load_table(directory, vocabularies):
    columns = []
    for index, lines in enumerate(vocabularies):
        content = "".join(f"{line}\n" for line in lines).encode()
        (directory / get_vocabulary_name(index)).write_bytes(content)
        cardinality, digest = RESERVED_CATEGORY_COUNT + len(lines), hashlib.sha256(content)
        columns.append(
            CategoricalColumn(name="a", cardinality=cardinality, vocabulary_hash=digest.hexdigest())
        )
    with OrderedPool(2) as pool:
        return HashedVocabularies(directory, columns, pool)


@pytest.mark.parametrize("counts", [(0,), (1, 0, 2, 5, 21), (3000, 170, 5000)])
def test_categories_equal_those_of_the_general_table(tmp_path, counts):
    generator = np.random.default_rng(0)
    keys = [generator.bytes(16).hex() for _ in range(2000)]
    keys += [f"{keys[0][:i]}{digit}{keys[0][i + 1 :]}" for i in range(32) for digit in "09af"]
    vocabularies = [generator.choice(keys, count).tolist() for count in counts]  # with repeats
    texts = pa.array(generator.choice([*keys, *[""] * 99], 20_000).tolist(), pa.large_string())
    columns = generator.integers(len(counts), size=len(texts), dtype=np.int32)
    general = Vocabularies([pa.array(item, pa.large_string()) for item in vocabularies])
    actual = load_table(tmp_path, vocabularies).find_categories(texts, columns)
    assert np.array_equal(actual, general.find_categories(texts, columns))


@pytest.mark.parametrize("lines", [["0" * 31], ["0" * 33, "0" * 31], *([x * 32] for x in "Ag/:`")])
def test_line_that_is_no_hash_is_refused(tmp_path, lines):
    with pytest.raises(InputError, match="lines of 32 hex digits"):
        load_table(tmp_path, [lines])
