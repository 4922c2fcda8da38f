"""Clean tables are accepted however they are stored, and a model accepts its training rows."""

import gzip
import itertools
import json
from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from tests.support.ingest.training_rows import assert_accepted, build_table
from tests.support.tables import format_csv

WORDS = "RENT", "OWN", "Source Verified", "Average", "Total Loss", "Trailer", "a, b", 'Disks 5"'


def draw_table(generator):
    row_count = int(generator.integers(200, 3000))
    rows = np.arange(row_count)

    def draw_integers(start, stop):
        return generator.integers(start, stop, row_count)

    amounts, months = 500 * draw_integers(2, 70), draw_integers(1, 13)
    columns = {
        "amount": amounts,
        "funded": amounts,
        "vintage": 202300 + months,
        "maturity": 202600 + months,
        "account": 4 * 10**15 + draw_integers(0, 10**6),
        "score": draw_integers(550, 820),
        "income": generator.lognormal(10, 2, row_count).round(2),
        "balance": generator.normal(0, 900, row_count).round(2),
        "limit": generator.choice([100, 5000, 10_000], row_count, p=[0.7, 0.2, 0.1]),
        "late_count": generator.poisson(0.1, row_count),
        "secured": generator.random(row_count) < 0.3,
        "opened": [date(2020, 1, 1) + timedelta(day) for day in draw_integers(0, 900).tolist()],
        "home": generator.choice(WORDS, row_count, p=generator.dirichlet([0.5] * len(WORDS))),
        "state": [chr(65 + key // 7) + chr(80 + key % 7) for key in draw_integers(0, 50)],
        "employer": [f"E{key}" for key in generator.zipf(1.5, row_count) % 1000],
    }
    masks = [rows < 0] * 3 + [rows % 3 > 0, *(generator.random((3, row_count)) < 0.03)]
    names = generator.permutation(list(columns))[: generator.integers(2, 8)].tolist()
    return build_table(
        **{name: pa.array(np.array(columns[name]), mask=generator.choice(masks)) for name in names}
    )


def write_parts(table, directory, generator):
    directory.mkdir()
    cuts = np.sort(generator.integers(0, len(table), generator.integers(0, 8)))
    for index, (start, stop) in enumerate(itertools.pairwise([0, *cuts, len(table)])):
        part, suffix = table[start:stop], generator.choice(["parquet", "csv", "tsv", "csv.gz"])
        path = directory / f"part-{index}.{suffix}"
        if suffix == "parquet":
            pq.write_table(part, path, row_group_size=500)
        else:
            content = format_csv(part.to_pydict(), "\t" if suffix == "tsv" else ",").encode()
            path.write_bytes(gzip.compress(content) if suffix == "csv.gz" else content)
    return directory


@pytest.mark.parametrize("seed", range(30))
def test_random_table_gives_one_dataset_in_any_files_and_is_scored(preparer, monkeypatch, seed):
    monkeypatch.setattr("exactring.ingest.fit.quantiles.MAX_SAMPLE_SIZE", 500)
    generator = np.random.default_rng(seed)
    table = draw_table(generator)
    expected = preparer.prepare_inputs(table).manifest
    distributions = (preparer.output / "distributions.json").read_bytes()
    directory = write_parts(table, preparer.directory / "parts", generator)
    assert preparer.prepare_inputs(directory).manifest == expected
    assert (preparer.output / "distributions.json").read_bytes() == distributions
    assert_accepted(preparer, directory)
    assert len(preparer.encode_inputs(directory, with_labels=False).labels) == len(table)


@pytest.mark.parametrize("is_released", [False, True])
def test_column_whose_minimum_is_its_mode_is_accepted(preparer, is_released):
    limits = np.repeat([100, 5000, 10_000], [700, 200, 100])
    preparer.prepare_inputs(build_table(limit=limits))
    if is_released:
        path = preparer.output / "distributions.json"
        fields = json.loads(path.read_text())
        path.write_text(json.dumps({name: fields[name] for name in ("dataset_hash", "columns")}))
    assert_accepted(preparer, build_table(limit=limits))
    with pytest.raises(InputError, match="column 'limit'"):
        preparer.encode_inputs(build_table(limit=limits / 100))


def test_periodic_table_is_accepted(preparer):
    rows = np.arange(24_000)
    table = build_table(score=pa.array(500 + rows % 347, mask=rows % 3 > 0))
    preparer.prepare_inputs(table)
    assert_accepted(preparer, table)


def test_value_that_the_quantile_sample_lacks_is_accepted(preparer, monkeypatch):
    monkeypatch.setattr("exactring.ingest.fit.quantiles.MAX_SAMPLE_SIZE", 100)
    rows = np.arange(60_000)
    table = build_table(score=np.where(rows % 5000 == 7, 0, 500 + rows % 347))
    assert preparer.prepare_inputs(table).manifest.preprocessing.numeric_columns[0].value_range[0]
    assert_accepted(preparer, table)


def test_range_that_was_allowed_in_training_is_accepted(preparer):
    rates = np.arange(3000) % 300 / 100
    preparer.prepare_inputs(build_table(rate=rates + 2))
    table = build_table(rate=rates + 1)
    preparer.prepare_inputs(table, preprocessing=preparer.output, allow_unknown=["rate"])
    assert_accepted(preparer, table)


def test_training_file_with_a_frequent_excluded_category_is_accepted(preparer):
    table = build_table(home=["RENT", "OWN", "MORTGAGE"] * 200)
    preparer.prepare_inputs(table, excluded_filters=[ColumnFilter(column="home", values=["OWN"])])
    assert len(preparer.encode_inputs(table).labels) == 600


def test_binary_labels_with_three_decimals_are_read_beside_decimal_commas(preparer):
    lines = ["rate;default\n", *(f"{n % 7},5;{n % 2}\n" for n in range(40))]
    expected = preparer.prepare_text("".join(lines)).dataset_hash
    path = preparer.write_file(lines[0] + "".join(lines[1:]).replace("\n", ".000\n"))
    assert preparer.prepare_inputs(path).dataset_hash == expected
    assert_accepted(preparer, path)
    lines[10] = "3,5;1.000\n"  # beside 0 and 1, it is a thousand
    with pytest.raises(InputError, match=r"line 11.*must be binary"):
        preparer.prepare_text("".join(lines))
