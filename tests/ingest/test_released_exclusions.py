"""What reader version 3 stored of an exclusion keeps its meaning in later weeks."""

import json

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from exactring.saved_state.checksums import write_checksums
from tests.support.exclusions import (
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import format_table, select_rows


@pytest.mark.parametrize("is_of_job", [False, True])
def test_format_1_exclusions_without_values_need_one_confirmation(preparer, is_of_job):
    cells, erased = ["L7", "L8", "L9"], exclude_values("id", "L7")
    select_rows(preparer, cells, *[erased] * (not is_of_job), keys=["id"], format_version=1)
    sections = ['column = "id"\nvalues = ["L7"]'] * is_of_job
    bundle = write_bundle_preprocessing(preparer.output, *sections)
    (bundle / "lineage.json").unlink()
    write_checksums(bundle)
    with pytest.raises(InputError, match=r"did not store them.* --lift-exclusion '\*'"):
        select_rows(preparer, cells, preprocessing=bundle)
    options = {"preprocessing": bundle, "lifted_exclusions": ["*"]}
    assert select_rows(preparer, cells, erased, **options) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]
    assert select_rows(preparer, cells, excluded_rows=[(1, 2)], **options) == [1]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == []


def test_fraction_stays_excluded_unless_its_own_released_key_shares_its_file(preparer):
    options = {"categorical": ["id"], "dialect": Dialect(reader_version=3)}
    select_rows(preparer, ["1,2", "3,4", "A", "B"], exclude_values("id", "1,2", "3,4"), **options)
    files = ["1,2", "3.4", "A", "01,2"], ["1.2", "B"]
    paths = [preparer.write_file(format_table(cells)) for cells in files]
    result = preparer.prepare_inputs(paths, preprocessing=preparer.output)
    assert list_excluded(result) == [0, 1, 3, 4]


def test_fraction_beside_a_carried_key_of_reader_version_4_is_excluded(preparer):
    select_rows(preparer, ["1,2", "A", "B"], exclude_values("id", "1,2"), categorical=["id"])
    assert select_rows(preparer, ["1,2", "1.2", "A", "B"], preprocessing=preparer.output) == [0, 1]


@pytest.mark.parametrize("has_job_items", [False, True])
@pytest.mark.parametrize("has_prepare_exclusion", [False, True])
def test_job_exclusion_does_not_hide_those_of_format_1(
    preparer, has_job_items, has_prepare_exclusion
):
    cells, filters = ["L6", "L7", "L8", "L9"], [exclude_values("id", "L7")] * has_prepare_exclusion
    expected = [*select_rows(preparer, cells, *filters, keys=["id"], format_version=1), 2]
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = ["L8"]')
    if not has_job_items:  # as in the bundles of earlier releases
        lineage = json.loads((path := bundle / "lineage.json").read_text())
        del lineage["exclusions"]["job_items"]
        path.write_text(json.dumps(lineage))
        write_checksums(bundle)
    if has_prepare_exclusion:
        with pytest.raises(InputError, match="did not store them"):
            select_rows(preparer, cells, preprocessing=bundle)
    options = {"preprocessing": bundle, "lifted_exclusions": ["*"] * has_prepare_exclusion}
    assert select_rows(preparer, cells, *filters, **options) == expected
    bundle = write_bundle_preprocessing(preparer.output)
    assert select_rows(preparer, cells, preprocessing=bundle) == expected


@pytest.mark.parametrize("zone", ["Z", "+02:00", "-05:30"])
def test_released_job_file_loads_a_range_end_with_a_zone_suffix(preparer, zone):
    cells = [f"2024-01-{day}" for day in range(10, 18)]
    select_rows(preparer, cells, keys=["id"], dialect=Dialect(reader_version=3))
    section = f'column = "id"\nminimum = "2024-01-13{zone}"'
    assert list_job_excluded(preparer.output, section) == [4, 5, 6, 7]  # compared as text
