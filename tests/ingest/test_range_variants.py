"""A text range selects its keys in every spelling, unless its first input had several."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import format_table, select_rows

RANGE = exclude_range("id", "L10", "L19")


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize(
    ("ends", "selected", "kept"),
    [
        (("L10", "L19"), ["l12", "L012", "l-0019", "L 10"], ["l20", "L009", "L05", "k12", ""]),
        (("L001", "L020"), ["L3", "L20", "l00007"], ["L100", "L21", "L0"]),
        (("ab_10", "ab_19"), ["AB10", "Ab-015"], ["AB20", "AC_12"]),
        (("LN/2020/4100", "LN/2020/4149"), ["LN20204100", "LN20204149"], ["LN20204150"]),
        (("LN20204100", "LN20204149"), ["LN/2020/4100", "LN-2020-4149"], ["LN/2020/4150"]),
        (("L4100-5678", "L4149-5678"), ["L41005678", "L41495678"], ["L41495679"]),
        (("D", "F"), ["d", "f"], ["c", "g"]),
        (("É10", "É19"), ["é012"], ["e12"]),
        ((None, "L019"), ["l5", "L19"], ["l20", "L100"]),
        (("A1-20", "A1-29"), ["a01-23", "A-1_23"], ["A12-3", "A123"]),
        (("LN-2020-0010", "LN-2020-0019"), ["ln20200012"], ["LN20200020", "ln-2021-0012"]),
    ],
)
def test_carried_range_selects_other_spellings(preparer, reader_version, ends, selected, kept):
    options = {"keys": ["id"], "dialect": Dialect(reader_version=reader_version)}
    assert select_rows(preparer, [ends[1], "X", "Y"], exclude_range("id", *ends), **options) == [0]
    for _ in range(2):
        actual = select_rows(preparer, [*selected, *kept, "X"], preprocessing=preparer.output)
        assert actual == list(range(len(selected)))
        assert "those records are excluded too" in str(preparer.result.warnings)


@pytest.mark.parametrize("is_of_job", [False, True])
@pytest.mark.parametrize(("other_key", "expected"), [("X", [0, 1, 2]), ("l13", [0, 2])])
def test_first_input_decides_which_spellings_are_other_keys(
    preparer, is_of_job, other_key, expected
):
    select_rows(preparer, ["L12", other_key, "Y"], *[RANGE] * (not is_of_job), keys=["id"])
    sections = ['column = "id"\nminimum = "L10"\nmaximum = "L19"'] * is_of_job
    bundle = write_bundle_preprocessing(preparer.output, *sections)
    for filters in [], [RANGE]:
        cells = ["L12", "l15", "L015", "X", "Y"]
        assert select_rows(preparer, cells, *filters, preprocessing=bundle) == expected


def test_split_into_files_does_not_change_the_records_of_a_range(preparer):
    paths = [preparer.write_file(format_table(cells)) for cells in (["L12", "X"], ["l13", "Y"])]
    result = preparer.prepare_inputs(paths, keys=["id"], excluded_filters=[RANGE])
    assert list_excluded(result) == [0]
    assert "other keys and stay" in str(result.warnings)


def test_range_with_only_variants_is_not_reported_as_unmatched(preparer):
    assert select_rows(preparer, ["l12", "X", "Y"], RANGE, keys=["id"]) == [0]
    assert "matches no record" not in str(preparer.result.warnings)


def test_variant_and_range_can_be_lifted(preparer):
    cells = ["l12", "l13", "X", "Y"]
    assert select_rows(preparer, cells, RANGE, keys=["id"]) == [0, 1]
    with pytest.raises(InputError, match="matches no exclusion"):
        options = {"preprocessing": (parent := preparer.output)}
        select_rows(preparer, cells, lifted_exclusions=["id=l10..l19"], **options)
    for lifted, expected in (["id=l12"], [1]), ([], [1]), (["id=L10..L19"], []):
        actual = select_rows(preparer, cells, preprocessing=parent, lifted_exclusions=lifted)
        assert actual == expected
        parent = preparer.output
    assert select_rows(preparer, ["L11", *cells], RANGE, preprocessing=parent) == [0]


@pytest.mark.parametrize("is_of_job", [False, True])
@pytest.mark.parametrize(
    ("ends", "key"),
    [(("L10", None), "l05"), (("L100", "L199"), "L15"), (("L001", "L020"), "L0100")],
)
def test_key_that_is_in_a_range_only_by_its_new_spelling_is_refused(preparer, is_of_job, ends, key):
    bounds = exclude_range("id", *ends)
    section = f'column = "id"\nminimum = "{ends[0]}"\n' + f'maximum = "{ends[1]}"' * bool(ends[1])

    def prepare_first_input(cells):
        select_rows(preparer, cells, *[bounds] * (not is_of_job), keys=["id"])
        return write_bundle_preprocessing(preparer.output, *[section] * is_of_job)

    cells, bundle = [ends[0], key, "A", "B"], prepare_first_input([ends[0], "A", "B"])
    for filters in [], [bounds]:
        with pytest.raises(InputError, match="only by its spelling"):
            select_rows(preparer, cells, *filters, preprocessing=bundle)
    assert select_rows(preparer, cells, exclude_values("id", key), preprocessing=bundle) == [0, 1]
    lifted = [f"id={ends[0]}..{ends[1] or ''}"]
    select_rows(preparer, cells, bounds, preprocessing=bundle, lifted_exclusions=lifted)
    for parent in preparer.output, prepare_first_input(cells):
        assert select_rows(preparer, cells, preprocessing=parent) == [0, 1]
