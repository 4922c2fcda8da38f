"""Where the frozen reader 4 differs from reader 5: exact exclusions."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_values,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import LONG_KEYS, select_rows


def test_released_dataset_keeps_the_records_of_a_job_but_does_not_pass_them_on(preparer, caplog):
    select_rows(preparer, [*LONG_KEYS, "7"], keys=["id"], dialect=Dialect(reader_version=3))
    section = f'column = "id"\nvalues = ["{LONG_KEYS[5]}"]'
    assert list_job_excluded(preparer.output, section) == list(range(8))
    assert "run `prepare` again" in caplog.text
    bundle = write_bundle_preprocessing(preparer.output, section)
    with pytest.raises(InputError, match="neighbouring key"):
        select_rows(preparer, LONG_KEYS, preprocessing=bundle)
    options = {"preprocessing": bundle, "lifted_exclusions": [f"id={LONG_KEYS[5]}"]}
    assert select_rows(preparer, LONG_KEYS, exclude_values("id", LONG_KEYS[5]), **options) == [5]


def test_another_value_does_not_stand_for_an_unrecorded_exclusion(preparer):
    select_rows(preparer, cells := ["L7", "L8", "L9"], exclude_values("id", "L7"))
    (preparer.output / "exclusions.json").unlink()
    with pytest.raises(InputError, match="did not store them"):
        select_rows(preparer, cells, exclude_values("id", "L9"), preprocessing=preparer.output)


@pytest.mark.parametrize(
    ("cells", "value"),
    [
        (["1980-05-11", "1980-05-12", "1980-05-13"], "1980-05-11"),
        (["25/05/1980", "26/05/1980", "27/05/1980"], "1980-05-25"),
        (["2020Q1", "2020Q2", "2020Q3"], "2020Q1"),
        (["2020-01", "2020-02", "2020-03-15"], "2020-01"),
    ],
)
def test_date_that_a_job_names_loses_its_embedding_row(preparer, cells, value):
    select_rows(preparer, cells * 2, categorical=["id"], keys=["id"])
    bundle = write_bundle_preprocessing(preparer.output, f'column = "id"\nvalues = ["{value}"]')
    select_rows(preparer, cells[2:] * 2, preprocessing=bundle)
    assert preparer.result.manifest.preprocessing.categorical_columns[0].cardinality == 4
