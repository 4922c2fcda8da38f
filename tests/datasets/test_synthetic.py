import itertools
from decimal import Decimal

import numpy as np
import pytest

from exactring.data.synthetic_files import build_synthetic_loans, write_synthetic_loans
from exactring.datasets.synthetic import SyntheticSource
from exactring.job.arrays import MISSING_LEVEL
from exactring.job.spec import SyntheticSpec
from tests.support.stream_reference import SPECIFICATION
from tests.support.tables import assert_batches_equal

SPEC = SyntheticSpec(
    record_count=2**40,
    numeric_column_count=9,
    categorical_cardinalities=(50, 1, 1000, 2**31 - 1, 7),
    seed=3,
)


THRESHOLD = 2085


def generate_record(spec, index):
    """Return (levels, categories, score) by the listing in the documentation."""
    arguments = spec.numeric_column_count, spec.categorical_cardinalities
    return SPECIFICATION["generate_record"](spec.seed, index, *arguments)


def test_records_equal_the_specification():
    indices = [*range(2000), 2**31, 2**32 + 1, 2**40 - 1, 5]
    levels, categories, scores = zip(*(generate_record(SPEC, i) for i in indices), strict=True)
    batch = SyntheticSource(SPEC).read_batch(np.array(indices))
    assert batch.levels.tolist() == list(levels)
    assert batch.categories.tolist() == list(categories)
    assert batch.labels.tolist() == [score >= THRESHOLD for score in scores]


@pytest.mark.parametrize(
    ("numeric_count", "cardinalities"), [(37, (50, 1, 1000, 2**31 - 1, 7)), (5, ()), (0, (99,))]
)
def test_version_2_records_equal_the_specification(numeric_count, cardinalities):
    spec = SyntheticSpec(
        record_count=2**40,
        numeric_column_count=numeric_count,
        categorical_cardinalities=cardinalities,
        default_rate=Decimal("0.5"),
        seed=3,
    )
    indices = [*range(300), 2**31, 2**32 + 1, 2**40 - 1, 5]
    generate = SPECIFICATION["generate_version_2_record"]
    records = [generate(spec.seed, index, numeric_count, cardinalities) for index in indices]
    levels, categories, scores = zip(*records, strict=True)
    source = SyntheticSource(spec, 2)
    batch = source.read_batch(np.array(indices))
    assert batch.levels.tolist() == list(levels)
    assert batch.categories.tolist() == list(categories)
    _, actual_scores = source._generate(np.array(indices), numeric_count, len(cardinalities))
    assert actual_scores.tolist() == list(scores)


def test_version_2_has_skewed_counts_and_irrelevant_columns():
    batch = SyntheticSource(SPEC, 2).read_batch(np.arange(400_000))
    counts = batch.levels[:, 4] // 24
    assert (counts == 0).mean() == pytest.approx(15 / 16, rel=0.01)
    rates = [batch.labels[counts == count].mean() for count in range(4)]
    assert all(later > 1.5 * earlier for earlier, later in itertools.pairwise(rates))
    is_high = batch.levels[:, 8] > 0
    assert batch.labels[is_high].mean() == pytest.approx(batch.labels[~is_high].mean(), rel=0.05)
    table = build_synthetic_loans(SyntheticSource(SPEC, 2), 0, 1000)
    assert table["numeric_4"].to_pylist() == counts[:1000].tolist()


@pytest.mark.slow
def test_threshold_equals_the_specification():
    scores = sorted(generate_record(SPEC, index)[2] for index in range(2**18))
    assert scores[-int(2**18 * SPEC.default_rate)] == THRESHOLD


@pytest.mark.parametrize("rate", ["0.005", "0.03", "0.2", "0.5"])
@pytest.mark.parametrize(("numeric_count", "cardinalities"), [(0, (9,)), (1, ()), (12, (50, 999))])
@pytest.mark.parametrize("version", [1, 2])
def test_default_rate_is_met(rate, numeric_count, cardinalities, version):
    spec = SyntheticSpec(
        record_count=2**40,
        numeric_column_count=numeric_count,
        categorical_cardinalities=cardinalities,
        default_rate=Decimal(rate),
    )
    labels = SyntheticSource(spec, version).read_batch(np.arange(2**33, 2**33 + 400_000)).labels
    assert labels.mean() == pytest.approx(float(rate), rel=0.1)


def test_keys_are_skewed_and_the_label_depends_on_keys_and_products():
    batch = SyntheticSource(SPEC).read_batch(np.arange(400_000))
    counts = np.bincount(batch.categories[:, 2])
    assert len(counts) == 1000
    assert counts[0] / counts[127:255].mean() == pytest.approx(128, rel=0.05)
    assert (batch.levels[:, 3] == MISSING_LEVEL).mean() == pytest.approx(1 / 16, rel=0.05)
    rates = [batch.labels[batch.categories[:, 0] == key].mean() for key in range(8)]
    assert max(rates) > 1.5 * min(rates)
    has_equal_signs = (batch.levels[:, 1] > 0) == (batch.levels[:, 2] > 0)
    assert batch.labels[has_equal_signs].mean() > 1.5 * batch.labels[~has_equal_signs].mean()


def test_raw_loans_give_one_dataset_in_every_format(preparer, tmp_path):
    hashes = set()
    for name in ("loans.parquet", "loans.csv", "loans.csv.gz"):
        write_synthetic_loans(tmp_path / name, SPEC, 100, 3100)
        hashes.add(preparer.prepare_inputs(tmp_path / name).dataset_hash)
    assert len(hashes) == 1
    actual, expected = (
        preparer.read_records(),
        SyntheticSource(SPEC).read_batch(np.arange(100, 3100)),
    )
    assert_batches_equal(actual[2:], expected[2:])
    assert np.abs(actual.levels.astype(int) - expected.levels).max() < 10
