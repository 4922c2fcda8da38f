"""An excluded key stays excluded when an export spells it differently."""

import pytest

from exactring.compat.job_loading import load_job
from exactring.compat.readers.exclusions.carried_exclusions import digest_tokens
from exactring.datasets.manifest import OTHER_CATEGORY
from exactring.errors import InputError
from exactring.ingest.keys.key_folding import fold_keys
from exactring.ingest.options import Dialect
from exactring.ingest.values.text import build_text_array
from tests.support.ingest.key_variants import build_table, list_excluded

SPELLINGS = [
    ["7", "00007", "007", "'007", '="00007"', " 7.0"],
    ["L17", "l17", "L0017", "L-17", "l_017", "L 17"],
    ["1234567", "1,234,567", "1 234 567", "01234567"],
    ["123-45-6789", "123456789", "123 45 6789"],
    ["3f2504e0-4f89-11d3", "3F2504E0-4F89-11D3", "3f2504e04f8911d3"],
    ["true", "1", "Y", "Yes", "1.0"],
    ["Müller GmbH", "MÜLLER  GMBH"],
]


def test_folded_forms_are_those_of_the_stored_digests():
    keys = build_text_array(["", "000", "l-007", "'a b", "1,234", "é01", "-07", "A-", "1.05"])
    expected = ["", "0", "L7", "AB", "1234", "É1", "-7", "A-", "1.05"]
    assert fold_keys(keys).to_pylist() == expected
    assert fold_keys(keys[2:4]).to_pylist() == expected[2:4]


@pytest.mark.parametrize("spellings", SPELLINGS, ids=lambda item: item[0])
def test_exclusion_carries_over_to_every_spelling(preparer, spellings):
    for excluded in spellings[:3]:
        assert list_excluded(preparer, build_table(["8", excluded, "9"]), [excluded]) == [1, 4]
        for key in spellings:
            table = build_table(["8", key, "9"])
            assert list_excluded(preparer, table, preprocessing=preparer.output) == [1, 4]


@pytest.mark.usefixtures("use_small_buffers")
def test_new_exclusion_finds_padded_keys_and_erases_their_rows(preparer):
    preparer.prepare_inputs(old := build_table(list(map(str, range(200)))), keys=["loan"])
    new, parent = build_table([f"{index:05}" for index in range(200)]), preparer.output
    excluded = list_excluded(preparer, [old, new], ["7", "1000"], preprocessing=parent)
    assert excluded == [7, 207, 407, 607]
    assert preparer.encode_inputs(old[7:8]).categories.tolist() == [[OTHER_CATEGORY]]
    assert list_excluded(preparer, new, ["7", "1000"]) == [7, 207]
    variants, misses = preparer.result.warnings
    assert "'00007'; those records are excluded too" in variants
    assert misses.endswith("for 1 of its 2 values: '1000'")
    assert not list_excluded(preparer, new, ["7"], dialect=Dialect(reader_version=2))


@pytest.mark.usefixtures("use_small_buffers")
def test_key_beside_the_excluded_spelling_stays_in_later_weeks(preparer):
    table = build_table(["007", *map(str, range(100, 300)), "7"])
    assert list_excluded(preparer, [build_table(["007"]), table], ["7"]) == [203, 405]
    assert "'007'. The excluded spelling occurs beside them" in preparer.result.warnings[0]
    later = build_table(["007", "07", "108"])
    for values in (["7"], ()):
        assert list_excluded(preparer, later, values, preprocessing=preparer.output) == [1, 4]


def test_repeated_exclusion_does_not_take_a_new_spelling_for_another_key(preparer):
    list_excluded(preparer, build_table(["7", "8"]), ["7"])
    mixed = build_table(["7", "8", "007"])
    for values in (["7"], ()):
        assert list_excluded(preparer, mixed, values, preprocessing=preparer.output) == [0, 2, 3, 5]


@pytest.mark.parametrize(
    ("lifted", "expected"), [("007", [3]), ("7", [0, 2, 3]), ("07", [0, 1, 3])]
)
def test_lifting_a_variant_keeps_the_exclusion_and_lifting_the_key_ends_it(
    preparer, lifted, expected
):
    list_excluded(preparer, build_table(["007", "8", "10", "9"]), ["007", "9"])
    table = build_table(["007", "7", "07", "09", "10"])
    for options in ({"lifted_exclusions": [f"loan={lifted}"]}, {}):
        excluded = list_excluded(preparer, table, preprocessing=preparer.output, **options)
        assert excluded[: len(excluded) // 2] == expected


def test_job_is_refused_if_its_value_occurs_only_in_another_spelling(preparer):
    list_excluded(preparer, build_table(["007", "7", "008", "9"]))
    path, distinct = preparer.directory / "job.toml", []
    start = f'steps = 1\nglobal_batch_size = 2\ndata.path = "{preparer.output.name}"\n'
    start += 'model.hidden_sizes = [8]\n[[data.exclusions]]\ncolumn = "loan"\n'
    path.write_text(f"{start}values = [8, 9]")
    with pytest.raises(InputError, match=r"'008'\. The job's spelling matches no record"):
        load_job(path)
    path.write_text(f"{start}values = [7]")
    job, _ = load_job(path, keep_distinct=distinct.append)
    assert [item.start for item in job.exclusions] == [1, 5]
    assert [item for item in distinct if item.kind == "distinct"] == [
        digest_tokens("loan", "distinct", build_text_array(["007"]))
    ]


@pytest.mark.parametrize("flags", [("true", "false"), ("1", "0"), ("Y", "N")])
@pytest.mark.parametrize("letters", ["tf", "TF"])
def test_excluded_flag_carries_over_to_and_from_t_and_f(preparer, flags, letters):
    for first, second in ((flags, letters), (letters, flags)):
        assert list_excluded(preparer, build_table(second), [first[0]]) == [0, 2]
        assert not any("matches no record" in text for text in preparer.result.warnings)
        list_excluded(preparer, build_table(first), [first[0]])
        assert list_excluded(preparer, build_table(second), preprocessing=preparer.output) == [0, 2]


def test_distinct_key_stays_although_another_exclusion_selected_its_rows(preparer):
    table = build_table(["7", "007", "8"])
    assert list_excluded(preparer, table, ["7"], excluded_rows=[(1, 2), (4, 5)]) == [0, 1, 3, 4]
    assert list_excluded(preparer, table, preprocessing=preparer.output) == [0, 3]


def test_flag_beside_an_excluded_letter_is_another_key(preparer):
    table = build_table("01T")
    assert list_excluded(preparer, table, ["T"]) == [2, 5]
    assert list_excluded(preparer, table, preprocessing=preparer.output) == [2, 5]


@pytest.mark.parametrize(
    ("cells", "values"), [(["01", "T", "02"], ["1", "T"]), (["f", "0", "X"], ["F", "0"])]
)
def test_excluded_flag_does_not_keep_the_variant_of_another_excluded_key(preparer, cells, values):
    table = build_table(cells)
    assert list_excluded(preparer, table, values) == [0, 1, 3, 4]
    assert list_excluded(preparer, table, preprocessing=preparer.output) == [0, 1, 3, 4]
