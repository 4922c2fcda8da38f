"""What `prepare --preprocessing` inherits: roles, exclusions by value and vocabularies."""

import json
import random
from datetime import date

import numpy as np
import pyarrow as pa
import pytest

from exactring.datasets.manifest import OTHER_CATEGORY
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from tests.support.tables import build_loan_columns


def build_table(seed, row_count=400):
    columns = build_loan_columns(row_count, seed)
    columns["loan"] = [f"L{index % 50}" for index in range(row_count)]
    columns["employer"] = [f"E{index % 50}" for index in range(row_count)]
    columns["number"] = [2**53 + index % 50 for index in range(row_count)]
    columns["tier"] = [index % 20 / 10 for index in range(row_count)]
    columns["opened"] = [date(2023, 1 + index % 12, 1 + index % 5) for index in range(row_count)]
    columns["weight"] = [1 + index % 3 for index in range(row_count)]
    return pa.table(columns)


def exclude_values(column, *values):
    return ColumnFilter(column=column, values=values)


def find_categories(preparer, table, name, keys):
    columns = preparer.result.manifest.preprocessing.categorical_columns
    rows = table[: len(keys)].drop_columns(name).append_column(name, pa.array(keys))
    categories = preparer.encode_inputs(rows, allow_unknown=None).categories
    return categories[:, [column.name for column in columns].index(name)].tolist()


def list_excluded(result):
    return [index for bounds in result.manifest.excluded_ranges for index in range(*bounds)]


@pytest.mark.parametrize("format_version", [1, 3, 4])
def test_same_rows_give_the_same_dataset_without_repeating_an_option(preparer, format_version):
    table = build_table(1)
    first = preparer.prepare_inputs(
        table,
        weight="Weight",
        keys=["loan", "opened"],
        ignore=["number"],
        categorical=["tier"],
        missing_values=["grade=C"],
        min_category_count=9,
        excluded_filters=[exclude_values("loan", "L7")] * (format_version > 1),
        format_version=format_version,
    )
    for _ in range(2):
        later = preparer.prepare_inputs(
            table, preprocessing=preparer.output, format_version=format_version
        )
        assert later.dataset_hash == first.dataset_hash


def test_absent_column_of_a_role_is_refused_unless_dropped(preparer):
    table, filters = build_table(1), [exclude_values("loan", "L7")]
    preparer.prepare_inputs(table, weight="weight", keys=["loan"], excluded_filters=filters)
    parent, table = preparer.output, table.drop_columns(["weight", "loan"])
    with pytest.raises(InputError, match="--ignore weight"):
        preparer.prepare_inputs(build_table(1).drop_columns("weight"), preprocessing=parent)
    with pytest.raises(InputError, match="--ignore loan --lift-exclusion loan"):
        preparer.prepare_inputs(build_table(1).drop_columns("loan"), preprocessing=parent)
    options = {"ignore": ["Weight", "loan"], "lifted_exclusions": ["loan"]}
    manifest = preparer.prepare_inputs(table, preprocessing=parent, **options).manifest
    assert (manifest.preprocessing.weight, manifest.key_columns) == (None, ())


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize(
    ("column_filter", "lifted"),
    [
        (exclude_values("Loan", " L7", "L8"), ["loan=L7", "LOAN=L8"]),
        (exclude_values("number", str(2**53 + 1)), [f"number={2**53 + 1}"]),
        (exclude_values("tier", "0.30", "1"), ["tier=0.3", "tier=1"]),
        (exclude_values("opened", "2023-03-02"), ["opened=2023-03-02"]),
        (exclude_values("opened", "2023-03-02 00:00"), ["opened"]),
        (exclude_values("grade", "", "A"), ["grade=", "grade=A"]),
        (ColumnFilter(column="opened", minimum="2023-03", maximum="2023-03"), ["opened"]),
        (ColumnFilter(column="opened", maximum="2023-02-03"), ["opened=..2023-02-03"]),
        (ColumnFilter(column="loan", minimum="L1", maximum="L2"), ["loan=L1..L2"]),
        (ColumnFilter(column="loan", minimum="L1", maximum="L1"), ["loan=L1..L1"]),
        (ColumnFilter(column="tier", minimum="1", maximum="1"), ["tier=1..1"]),
        (ColumnFilter(column="number", minimum=str(2**53 + 3), maximum=str(2**53 + 3)), ["number"]),
    ],
)
def test_exclusion_carries_over_until_it_is_lifted(preparer, column_filter, lifted):
    later = build_table(2)[13:]
    later = later.drop_columns("tier").append_column("tier", later["tier"].cast(pa.float32()))
    expected = list_excluded(preparer.prepare_inputs(later, excluded_filters=[column_filter]))
    assert 0 < len(expected) < len(later)
    preparer.prepare_inputs(build_table(1), excluded_filters=[column_filter])
    for _ in range(2):
        result = preparer.prepare_inputs(later, preprocessing=preparer.output)
        assert list_excluded(result) == expected
    for options in ({"lifted_exclusions": lifted}, {}):
        options["allow_unknown"] = [column_filter.column]
        result = preparer.prepare_inputs(later, preprocessing=preparer.output, **options)
        assert list_excluded(result) == []


def test_exclusions_accumulate_and_are_lifted_one_by_one(preparer):
    table = build_table(1)[:100]
    preparer.prepare_inputs(table, excluded_filters=[exclude_values("loan", "L7", "L8")])
    options = {"excluded_filters": [exclude_values("loan", "L9")], "lifted_exclusions": ["loan=L8"]}
    preparer.prepare_inputs(table, preprocessing=preparer.output, **options)
    result = preparer.prepare_inputs(table, preprocessing=preparer.output)
    assert list_excluded(result) == [7, 9, 57, 59]
    with pytest.raises(InputError, match="'loan=L8' matches no exclusion"):
        preparer.prepare_inputs(table, preprocessing=preparer.output, lifted_exclusions=["loan=L8"])


def test_carried_range_without_a_maximum_is_named(preparer):
    table, filters = build_table(1), [ColumnFilter(column="opened", minimum="2023-11")]
    preparer.prepare_inputs(table, excluded_filters=filters)
    warnings = preparer.prepare_inputs(table, preprocessing=preparer.output).warnings
    assert any("opened=2023-11-01.. of --preprocessing still applies" in text for text in warnings)


def test_exclusion_that_an_earlier_release_did_not_store_must_be_repeated(preparer):
    table, filters = build_table(1), [exclude_values("Loan", "L7")]
    first = preparer.prepare_inputs(table, excluded_filters=filters, format_version=3)
    parent = preparer.output
    for name in "exclusions.json", "checksums.json":
        (parent / name).unlink()
    with pytest.raises(InputError, match=r"did not store them.*--lift-exclusion Loan"):
        preparer.prepare_inputs(table, preprocessing=parent)
    assert not list_excluded(
        preparer.prepare_inputs(table, preprocessing=parent, lifted_exclusions=["loan"])
    )
    preparer.prepare_inputs(table, preprocessing=parent, excluded_filters=filters)
    last = preparer.prepare_inputs(table, preprocessing=preparer.output)
    assert last.manifest.preprocessing == first.manifest.preprocessing
    assert list_excluded(last) == list_excluded(first)


@pytest.mark.parametrize("label", ["", "NA"])
def test_empty_value_excludes_rows_without_a_label(preparer, label):
    text = f"x,default\n1,0\n2,{label}\n3,1\n4,{label}\n"
    result = preparer.prepare_text(text, excluded_filters=[exclude_values("default", "")])
    assert list_excluded(result) == [1, 3]
    assert not [warning for warning in result.warnings if "matches no record" in warning]


@pytest.mark.usefixtures("use_small_buffers")
@pytest.mark.parametrize("seed", range(6))
def test_vocabulary_loses_erased_keys_and_gains_frequent_ones(preparer, seed):
    generator, format_version = random.Random(seed), min(seed + 1, 4)
    preparer.prepare_inputs(build_table(1), keys=["loan"], format_version=format_version)
    keys = [f"E{generator.randrange(10, 70)}" for _ in range(300)]
    table = build_table(2, 300).drop_columns("employer").append_column("employer", pa.array(keys))
    rows = generator.sample(range(300), 170)
    options = {"excluded_rows": [(row, row + 1) for row in rows], "allow_unknown": ["employer"]}
    preparer.prepare_inputs(table, preprocessing=preparer.output, **options)
    included = np.delete(keys, rows).tolist()
    names = [f"E{index}" for index in range(70)]
    expected = {key for key in names[:50] if key in included or key not in keys}
    expected |= {key for key in names[50:] if included.count(key) >= 2}
    categories = dict(zip(names, find_categories(preparer, table, "employer", names), strict=True))
    assert {key for key in names if categories[key] != OTHER_CATEGORY} == expected != {*names[:50]}
    assert {categories[key] for key in expected} == set(range(2, 2 + len(expected)))


def test_key_that_an_exclusion_names_is_erased_even_without_records(preparer):
    preparer.prepare_inputs(table := build_table(1))
    parent, filters = preparer.output, [exclude_values("employer", "E49")]
    preparer.prepare_inputs(table[:49], preprocessing=parent, excluded_filters=filters)
    assert find_categories(preparer, table, "employer", ["E49"]) == [OTHER_CATEGORY]
    options = {"excluded_filters": filters, "keep_vocabularies": True}
    preparer.prepare_inputs(table, preprocessing=parent, **options)
    assert find_categories(preparer, table, "employer", ["E49"]) != [OTHER_CATEGORY]


def test_invalid_excluded_cell_does_not_keep_another_key(preparer):
    preparer.prepare_inputs(table := build_table(1, 100))
    cells = [b"\xff" if row == 3 else f"E{row % 50}".encode() for row in range(100)]
    later = table.drop_columns("employer").append_column("employer", pa.array(cells))
    preparer.prepare_inputs(later, preprocessing=preparer.output, excluded_rows=[(3, 5), (54, 55)])
    assert find_categories(preparer, table, "employer", ["E4"]) == [OTHER_CATEGORY]


def test_large_new_key_is_accepted_and_vocabulary_limits_carry_over(preparer):
    preparer.prepare_inputs(table := build_table(1), min_category_count=5)
    grades = ["D"] * 150 + ["E"] * 4 + table["grade"].to_pylist()[154:]
    later = table.drop_columns("grade").append_column("grade", pa.array(grades))
    for rows in (table, later):
        preparer.prepare_inputs(rows, preprocessing=preparer.output)
    assert find_categories(preparer, table, "grade", ["D", "E"]) == [5, OTHER_CATEGORY]
    lineage = json.loads((preparer.output / "lineage.json").read_text())
    assert lineage["options"]["min_category_count"] == 5
