"""Where the frozen reader 4 differs from reader 5: known data issues."""

from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_values,
)
from tests.support.ingest.exact_exclusions import select_rows

RELEASED = Dialect(reader_version=3)


def test_released_exclusion_of_a_comma_key_keeps_the_fraction_beside_it(preparer):
    cells, options = ["1,2", "1.2", "A"], {"categorical": ["id"], "dialect": RELEASED}
    assert select_rows(preparer, cells, exclude_values("id", "1,2"), **options) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]
