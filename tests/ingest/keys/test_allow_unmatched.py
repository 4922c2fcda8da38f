"""--allow-unmatched accepts one dataset. Only restated exclusions end the refusal."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, exclude_values, write_bundle_preprocessing
from tests.support.ingest.weekly_keys import prepare_week

KEYS = range(4100, 4600)
RENUMBERED = [f"MG{number}" for number in range(1, 101)]  # MG8 may be 4107
REFUSAL = r"column 'id' has keys like '.*--lift-exclusion id .*--allow-unmatched id"


@pytest.mark.parametrize(
    "keys",
    [
        [*map("LN{}".format, KEYS[:100]), *KEYS[100:]],
        [*RENUMBERED, *KEYS[100:]],
        RENUMBERED,
        [*KEYS, "LN4107"],
    ],
    ids=["prefix", "renumbering", "increment", "further row"],
)
@pytest.mark.parametrize("has_bundle", [False, True])
def test_later_week_is_refused_again(preparer, keys, has_bundle):
    prepare_week(preparer, [KEYS], 4107)
    for _ in range(2):
        parent = preparer.week_output
        parent = write_bundle_preprocessing(parent) if has_bundle else parent
        with pytest.raises(InputError, match=REFUSAL):
            prepare_week(preparer, [keys], preprocessing=parent)
        prepare_week(preparer, [keys], preprocessing=parent, allow_unmatched=["id"])
        assert "for this dataset only" in str(preparer.result.warnings)
    assert prepare_week(preparer, [KEYS]) == [7]


@pytest.mark.parametrize(("value", "expected"), [("MG8", [7]), (4107, [])])
def test_restated_exclusions_end_the_refusal(preparer, value, expected):
    """With 4107, the borrower was deleted upstream, and MG is a new series."""
    prepare_week(preparer, [KEYS], 4107)
    keys = [*RENUMBERED, *KEYS[100:]]
    assert prepare_week(preparer, [keys], value, lifted_exclusions=["id"]) == expected
    assert prepare_week(preparer, [[*keys, "MG101", 4600]]) == expected
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [[*map("{}-01".format, keys)]])


@pytest.mark.parametrize(
    ("filters", "sections"),
    [
        ([exclude_values("id", "41085")], []),
        ([exclude_range("id", "41085", "41095")], []),
        ([], ['column = "id"\nvalues = ["41085"]']),
        ([], ['column = "id"\nminimum = "41085"\nmaximum = "41095"']),
    ],
)
def test_exclusion_in_the_accepted_form_refuses_the_earlier_form(preparer, filters, sections):
    prepare_week(preparer, [KEYS], 4107)
    changed = [*map("{}5".format, KEYS)]
    prepare_week(preparer, [changed], excluded_filters=filters, allow_unmatched=["id"])
    preparer.week_output = write_bundle_preprocessing(preparer.output, *sections)
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [KEYS])
    assert prepare_week(preparer, [KEYS], 4107, 4108, lifted_exclusions=["id"]) == [7, 8]
    assert prepare_week(preparer, [KEYS[9:]]) == []


def test_exclusion_in_the_earlier_form_leaves_later_weeks_ordinary(preparer):
    prepare_week(preparer, [KEYS], 4107)
    assert prepare_week(preparer, [[*KEYS[8:], "TMP"]], 4108, allow_unmatched=["id"]) == [0]
    assert prepare_week(preparer, [KEYS[9:]]) == []


def test_converted_exclusions_are_refused_again_beside_a_match(preparer):
    prepare_week(preparer, [KEYS], 4107, 4500, dialect=Dialect(reader_version=4))
    bundle, keys = write_bundle_preprocessing(preparer.output), [*RENUMBERED, *KEYS[100:]]
    assert prepare_week(preparer, [keys], preprocessing=bundle, allow_unmatched=["id"]) == [400]
    with pytest.raises(InputError, match=REFUSAL):
        prepare_week(preparer, [keys])
