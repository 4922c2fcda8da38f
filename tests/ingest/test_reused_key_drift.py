"""The comparison of categories whose vocabulary `prepare --preprocessing` has changed."""

import json

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values
from tests.support.ingest.reused_key_drift import SMALL_KEYS, WEEK_2, build_rows

FILLED = SMALL_KEYS | {"ACME": 3250, "ZENITH": 250}


def prepare_week(preparer, key_counts, **options):
    return preparer.prepare_inputs(build_rows(key_counts), preprocessing=preparer.output, **options)


@pytest.fixture(params=["cold", "warm"])
def trained(request, preparer):
    """ACME is the first key of the vocabulary, or follows all of SMALL_KEYS."""
    first_week = WEEK_2 if request.param == "cold" else SMALL_KEYS | {None: 400}
    preparer.prepare_inputs(build_rows(first_week))
    prepare_week(preparer, WEEK_2)
    return preparer


def test_same_distribution_has_no_findings(trained):
    trained.encode_inputs(build_rows(WEEK_2)[:2000])
    assert not trained.warnings
    assert not prepare_week(trained, WEEK_2).warnings


def test_prepare_warns_of_other_shares(trained):
    (warning,) = prepare_week(trained, WEEK_2 | {"ACME": 250, "ZENITH": 2250}).warnings
    assert "stability index 1." in warning


def test_respelled_frequent_key_is_refused(trained):
    with pytest.raises(InputError, match="a frequent key of training no longer occurs"):
        prepare_week(trained, WEEK_2 | {"ACME": 0, "Acme": 2250})


def test_scoring_refuses_a_filled_category(trained):
    with pytest.raises(InputError, match="instead of filling them"):
        trained.encode_inputs(build_rows(FILLED))


@pytest.mark.parametrize("filters", [[], [exclude_values("servicer", "S1")]])
@pytest.mark.parametrize(
    "key_counts",
    [
        FILLED,
        WEEK_2 | {None: 0, "Not given": 1000},
    ],
)
def test_prepare_refuses_a_filled_category(trained, key_counts, filters):
    with pytest.raises(InputError, match="instead of filling them"):
        prepare_week(trained, key_counts, excluded_filters=filters)


@pytest.mark.parametrize(
    ("key_counts", "options"),
    [
        (FILLED, {"allow_unknown": ["servicer"]}),
        (WEEK_2 | {None: 0, "BIRCH": 700}, {"allow_unknown": ["servicer"]}),
        (WEEK_2 | {"NEW": 1000}, {}),
        (WEEK_2 | {None: 0}, {}),
        (WEEK_2 | {None: 0, "FY21-Q4": 1000}, {}),
        (WEEK_2 | {"NEW": 1000}, {"excluded_filters": [exclude_values("servicer", "")]}),
        (WEEK_2, {"excluded_filters": [exclude_values("servicer", "", "S1", "ZENITH")]}),
    ],
)
def test_prepare_accepts_other_changes(trained, key_counts, options):
    prepare_week(trained, key_counts, **options)


@pytest.mark.xfail(strict=True, raises=InputError, reason="its counts equal those of a fill value")
def test_prepare_accepts_a_new_category_in_a_week_without_missing_values(preparer):
    preparer.prepare_inputs(build_rows(WEEK_2))
    key_counts = WEEK_2 | {None: 0, "BIRCH": 700}
    assert prepare_week(preparer, key_counts).manifest.record_count == sum(key_counts.values())


def test_fill_value_has_the_bytes_of_a_new_category():
    filled = build_rows(WEEK_2 | {None: 700})
    filled = filled.set_column(0, "servicer", filled["servicer"].fill_null("BIRCH"))
    assert filled.equals(build_rows(WEEK_2 | {None: 0, "BIRCH": 700}))


def test_prepare_accepts_a_growing_key_beside_excluded_missing_values(preparer):
    preparer.prepare_inputs(build_rows({"ACME": 30_000, "ZENITH": 67_000, None: 3000}))
    key_counts = {"ACME": 32_000, "ZENITH": 65_000, None: 3000}
    result = prepare_week(preparer, key_counts, excluded_filters=[exclude_values("servicer", "")])
    assert result.manifest.included_count == 97_000


def test_released_model_refuses_an_added_key_as_a_fill_value(preparer):
    preparer.prepare_inputs(build_rows(SMALL_KEYS | {None: 400}), format_version=2)
    prepare_week(preparer, WEEK_2, format_version=2)
    fields = json.loads((path := preparer.output / "distributions.json").read_text())
    path.write_text(json.dumps({name: fields[name] for name in ("dataset_hash", "columns")}))
    with pytest.raises(InputError, match="instead of filling them"):
        preparer.encode_inputs(build_rows(FILLED))
    preparer.encode_inputs(build_rows(WEEK_2 | {None: 0}))


def test_small_filled_share_of_an_added_key_is_refused(preparer):
    preparer.prepare_inputs(build_rows(SMALL_KEYS | {None: 150}))
    key_counts = dict.fromkeys(SMALL_KEYS, 1000) | {"ACME": 25_000}
    prepare_week(preparer, key_counts | {None: 4000})
    with pytest.raises(InputError, match="instead of filling them"):
        preparer.encode_inputs(build_rows(key_counts | {"ACME": 29_000}))


def test_prepare_refuses_a_filled_category_beside_many_excluded_records(trained):
    with pytest.raises(InputError, match="instead of filling them"):
        prepare_week(
            trained, FILLED | {"TEST": 500}, excluded_filters=[exclude_values("servicer", "TEST")]
        )


def test_reader_3_accepts_a_filled_category(preparer):
    preparer.prepare_inputs(build_rows(WEEK_2), format_version=3)
    assert prepare_week(preparer, FILLED, dialect=Dialect(reader_version=3)).manifest.record_count
