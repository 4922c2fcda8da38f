"""A cell that is a --missing-value is selected alike by `prepare`, by a job and in later weeks."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect
from tests.support.exclusions import list_job_excluded, write_bundle_preprocessing
from tests.support.ingest.exact_exclusions import select_rows

NUMBERS, CODES = ["5", "7", "8"], ["L5", "L7", "L8"]
DAYS = ["2020-01-01", "2020-01-02", "2020-01-03"]


@pytest.mark.parametrize(
    ("keys", "code", "cell", "selection", "expected"),
    [
        (NUMBERS, "UNK", "UNK", {"values": ["5", "UNK"]}, [0, 3]),
        (NUMBERS, "-1", "-1.0", {"values": ["-1"]}, [3]),
        (NUMBERS, "-1", "-1", {"values": ["5", ""]}, [0, 3, 4, 5]),
        (NUMBERS, "999", "999", {"values": [""]}, [3, 4, 5]),
        (NUMBERS, "id=999", "999", {"values": ["999"]}, [3]),
        (NUMBERS, "-1", "-1", {"maximum": "5"}, [0]),
        (NUMBERS, "-1", "-1", {"minimum": "-1", "maximum": "-1"}, [3]),
        (CODES, "UNK", "UNK", {"values": ["UNK"]}, [3]),
        (CODES, "UNK", "UNK", {"minimum": "L8"}, [2]),
        (DAYS, "9999-12-31", "9999-12-31", {"values": ["9999-12-31"]}, [3]),
        (DAYS, "9999-12-31", "31.12.9999", {"values": ["9999-12-31", DAYS[0]]}, [0, 3]),
        (DAYS, "9999-12-31", "9999-12-31", {"minimum": DAYS[2]}, [2]),
        (DAYS, "1900-01-01", "1900-01-01", {"minimum": "1900-01-01", "maximum": "1900-01-01"}, [3]),
        (DAYS, "UNK", "UNK", {"values": ["UNK", DAYS[0]]}, [0, 3]),
        (DAYS, "0000-00-00", "0000-00-00", {"values": ["0000-00-00"]}, [3]),
        (DAYS, "9999-12-31", "9999-12-31", {"values": [""]}, [3, 4, 5]),
    ],
)
def test_every_route_selects_the_same_records(preparer, keys, code, cell, selection, expected):
    cells, options = [*keys, cell, "", "TBD"], {"keys": ["id"], "missing_values": [code, "TBD"]}
    column_filter = ColumnFilter(column="id", **selection)
    assert select_rows(preparer, cells, column_filter, **options) == expected
    assert select_rows(preparer, cells, preprocessing=preparer.output) == expected
    select_rows(preparer, cells, **options)
    section = "\n".join(f"{k} = {v!r}" for k, v in {"column": "id", **selection}.items())
    assert list_job_excluded(preparer.output, section) == expected
    bundle = write_bundle_preprocessing(preparer.output, section)
    assert select_rows(preparer, cells, preprocessing=bundle) == expected
    assert list_job_excluded(preparer.output, section) == []


@pytest.mark.parametrize(("reader_version", "cell"), [(3, ""), (4, "L9")])
def test_empty_value_selects_no_excluded_record_and_no_released_one(preparer, reader_version, cell):
    options = {"excluded_rows": [(0, 1)], "dialect": Dialect(reader_version=reader_version)}
    select_rows(preparer, [*CODES, cell], keys=["id"], **options)
    with pytest.raises(InputError, match="matches no record"):
        list_job_excluded(preparer.output, 'column = "id"\nvalues = [""]')
