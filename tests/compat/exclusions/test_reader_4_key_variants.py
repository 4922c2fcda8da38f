"""Where the frozen reader 4 differs from reader 5: key variants."""

import pytest

from exactring.datasets.stored_exclusions import read_dataset_exclusions
from tests.support.ingest.key_variants import build_table, list_excluded


@pytest.mark.parametrize(
    "keys",
    [("1-23", "12-3"), ("7", "-7"), ("7", "70"), ("A", "A-"), ("<5", "<=5"), ("L1.5", "L1.05")],
)
def test_another_key_is_no_variant(preparer, keys):
    list_excluded(preparer, build_table(["8", keys[0]]), keys[:1])
    assert not list_excluded(preparer, build_table(["8", keys[1]]), preprocessing=preparer.output)


def test_key_that_is_its_folded_form_has_one_digest(preparer):
    list_excluded(preparer, build_table(["L7", "L8"]), ["L7"])
    assert [item.kind for item in read_dataset_exclusions(preparer.output).items] == ["text"]


@pytest.mark.parametrize(
    ("files", "key", "expected_keys"),
    [
        ([["7", "8"], ["007", "008"], ["5", "6"]], "7", {"7", "007"}),
        ([["98", "99", "100"], ["099", "101"]], "99", {"99", "099"}),
        ([["Acme", "HSBC", "Beta"], ["ACME", "HSBC", "Beta"]], "Acme", {"Acme", "ACME"}),
        ([["AA", "AAA", "BBB", "Aa", "Aaa", "Baa"]], "Aaa", {"Aaa"}),
    ],
)
def test_variant_is_excluded_unless_one_file_has_both(preparer, files, key, expected_keys):
    tables = [build_table(keys)[: len(keys)] for keys in files]
    rows = [item for keys in files for item in keys]
    expected = [index for index, item in enumerate(rows) if item in expected_keys]
    assert list_excluded(preparer, tables, [key]) == expected
    assert list_excluded(preparer, tables, preprocessing=preparer.output) == expected


@pytest.mark.parametrize(
    ("key", "later"), [("1.2", ["1,2", "A", "B"]), ("1500.5", ["1.500,5", "A", "B"]), ("F", "011")]
)
def test_variant_with_another_decimal_mark_or_flag_is_lifted(preparer, key, later):
    list_excluded(preparer, build_table([key, "A", "B"]), [key])
    table, options = build_table(later), {"preprocessing": preparer.output}
    assert list_excluded(preparer, table, **options) == [0, 3]
    assert not list_excluded(preparer, table, lifted_exclusions=[f"loan={later[0]}"], **options)


@pytest.mark.parametrize(("value", "letters"), [("N", "FM"), ("N", "F"), ("F", "MN"), ("0", "AF")])
def test_letter_code_is_no_flag(preparer, value, letters):
    list_excluded(preparer, build_table([value, "X"]), [value])
    assert not list_excluded(preparer, build_table(letters), preprocessing=preparer.output)
