"""Keys and labels that another writer spells differently are read alike, or refused."""

import pytest

from exactring import api
from exactring.errors import InputError
from tests.data.test_exact_exclusions import select_rows
from tests.support.exclusions import exclude_values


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


@pytest.mark.parametrize(
    "later_keys",
    [
        ["1e+05", "99999"],
        ["1e+07", "9999999"],
        ["1.23457e+11", "123457000001"],
        ["1.2345678901e+11", "1.23456789012e+11"],
        ["1.234567E7", "1.234568E7"],
        ["1e+09", "2e+09", "12345678"],
        ["1.01e+08", "101000001", "1.02e+08", "1.03e+08"],
    ],
)
def test_exact_exponent_key_stays_excluded(preparer, later_keys):
    keys = [str(int(float(key))) for key in later_keys]
    assert select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"]) == [0]
    assert select_rows(preparer, later_keys, preprocessing=preparer.output) == [0]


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
