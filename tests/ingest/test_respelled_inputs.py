"""Keys and labels that another writer spells differently are read alike, or refused."""

import numpy as np
import pytest

from exactring import api
from exactring.errors import InputError
from tests.support.exclusions import exclude_range, exclude_values
from tests.support.ingest.exact_exclusions import select_rows


def format_java_float(key):
    return np.format_float_scientific(np.float32(key)).replace("e+0", "E")


def format_shortest_digits(key):
    return np.format_float_positional(key, trim="0")


@pytest.mark.parametrize(
    ("start", "pattern"),
    [
        *((123456789012, pattern) for pattern in ("%.5E", "%.2E", "%.1e", "%.0e")),
        *((4234567890123457, "%.15g"), (12345678, "%g"), (1234567890123456789012, "%.5E")),
    ],
)
def test_rounded_exponent_key_is_refused(preparer, start, pattern):
    numbers = [start + 7919317 * index for index in range(4)]
    keys = list(map(str, numbers))
    assert select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"]) == [0]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, [pattern % n for n in numbers], preprocessing=preparer.output)


@pytest.mark.parametrize(
    "later_keys",
    [
        ["1.23457e11", "1.23465e11"],
        ["1.23457e+11", "1.23465e+11", "123472627646", "123480546963"],
    ],
)
def test_rounded_key_without_a_plus_sign_or_beside_intact_keys_is_refused(preparer, later_keys):
    keys = ["123456789012", "123464708329", "123472627646", "123480546963"]
    assert select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"]) == [0]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, later_keys, preprocessing=preparer.output)


def test_excluded_exact_exponent_key_does_not_allow_rounded_keys(preparer):
    exclusion = exclude_values("id", "123457000000", "223456789012")
    assert select_rows(preparer, ["1.23457e+11", "123457000001"], exclusion, keys=["id"]) == [0]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, ["2.23457e+11", "3.23457e+11"], preprocessing=preparer.output)


@pytest.mark.parametrize(("label", "variant"), [("03", "3"), ("1", "True"), ("true", "1")])
def test_respelled_positive_label_is_not_negative(tmp_path, label, variant):
    paths = [tmp_path / "first.csv", tmp_path / "second.csv"]
    for offset, (path, text) in enumerate(zip(paths, (label, variant), strict=True)):
        rows = (f"{index + offset}.5,{text if index % 2 else 0}\n" for index in range(40))
        path.write_text("income,status\n" + "".join(rows))
    options = api.PrepareOptions(label="status", positive_labels=[label])
    with pytest.raises(InputError, match="another spelling of one of the positive labels"):
        api.prepare(paths, tmp_path / "refused", label=options, workers=1)
    options = api.PrepareOptions(label="status", positive_labels=[label, variant])
    result = api.prepare(paths, tmp_path / "dataset", label=options, workers=1)
    assert result.manifest.positive_count == 40


@pytest.mark.parametrize("role", ["keys", "ignore"])
@pytest.mark.parametrize(
    ("start", "format_key"),
    [
        (123456789000, "{:.5E}".format),
        (123456789012345600, lambda key: repr(float(key))),
        (123456000, format_java_float),
    ],
)
def test_key_that_rounds_across_the_end_of_a_range_is_refused(preparer, role, start, format_key):
    keys, bounds = range(start, start + 800), exclude_range("id", f"{start + 7}", f"{start + 9}")
    assert select_rows(preparer, [*map(str, keys)], bounds, **{role: ["id"]}) == [7, 8, 9]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, [*map(format_key, keys)], preprocessing=preparer.output)


@pytest.mark.parametrize("format_key", [format_java_float, format_shortest_digits, "{:.1f}".format])
def test_text_of_a_float32_key_is_refused(preparer, format_key):
    keys, exclusion = range(123456000, 123456800), exclude_values("id", "123456007")
    assert select_rows(preparer, [*map(str, keys)], exclusion, keys=["id"]) == [7]
    with pytest.raises(InputError, match=r"stands for several integers|are all round"):
        select_rows(preparer, [*map(format_key, np.float32(keys))], preprocessing=preparer.output)


@pytest.mark.parametrize("step", [1, 10, 1000, 1024])
def test_exact_keys_with_a_zero_fraction_stay_excluded(preparer, step):
    cells = [f"{123456000 + step * index}.0" for index in range(200)]
    assert select_rows(preparer, cells, exclude_values("id", cells[7]), ignore=["id"]) == [7]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [7]


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize(
    "cells",
    [["2.5E7", "500000.0", "1.25E8"], ["2.5E7", "1.25E9"], ["2.5e+07", "750000", "1.25e+08"]],
)
def test_exact_round_amounts_are_accepted(preparer, reader_version, cells):
    options = {"categorical": ["id"], "dialect": api.Dialect(reader_version=reader_version)}
    assert select_rows(preparer, cells, exclude_values("id", "25000000"), **options) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]


def test_many_short_mantissas_beside_an_intact_key_are_refused(preparer):
    keys, exclusion = range(123456789, 900000000, 19191919), exclude_values("id", "123456789")
    assert select_rows(preparer, [*map(str, keys)], exclusion, keys=["id"]) == [0]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, [*map("{:.2E}".format, keys), "99999"], preprocessing=preparer.output)


@pytest.mark.parametrize(
    ("ends", "rows"), [(("1", "1000"), [(2, 3)]), (("300000000000", "400000000000"), [])]
)
def test_excluded_rounded_cell_beside_a_range_allows_no_rounded_keys(preparer, ends, rows):
    cells = ["123456789012", "223456789012", "3.23457E+11"]
    filters = exclude_values("id", cells[0]), exclude_range("id", *ends)
    assert select_rows(preparer, cells, *filters, keys=["id"], excluded_rows=rows) == [0, 2]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, ["1.23457E+11", "2.23457E+11"], preprocessing=preparer.output)
