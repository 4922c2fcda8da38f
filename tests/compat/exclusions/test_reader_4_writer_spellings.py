"""Where the frozen reader 4 differs from reader 5: writer spellings."""

import pytest

from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values, list_job_excluded
from tests.support.ingest.exact_exclusions import select_rows


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize("options", [{"keys": ["id"]}, {"keys": ["id"], "categorical": ["id"]}])
def test_exclusion_of_a_fraction_without_a_leading_zero(preparer, options, reader_version):
    cells, dialect = ["A", ".5", "B", ".25", "C", "D"], Dialect(reader_version=reader_version)
    select_rows(preparer, cells, dialect=dialect, **options)
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = [".5"]') == [1]
    assert select_rows(preparer, cells, exclude_values("id", ".5"), dialect=dialect, **options) == [
        1
    ]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]
