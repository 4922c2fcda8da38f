"""The first conversion of a dataset of reader 4 accepts the file that it was made from."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range
from tests.support.ingest.weekly_keys import prepare_week

RELEASED = Dialect(reader_version=4)


def test_range_of_keys_with_a_point_carries_over(preparer):
    keys = [[f"A.B{number}" for number in (12, 105, 110, 120, 140, 150)]]
    filters = [exclude_range("id", "A.B110", "A.B140")]
    expected = prepare_week(preparer, keys, excluded_filters=filters, dialect=RELEASED)
    for _ in range(2):
        assert prepare_week(preparer, keys) == expected == [0, 2, 3, 4]


def test_iso_date_in_a_categorical_column_is_one_value(preparer):
    keys, options = [f"{day}/05/1980" for day in range(13, 28)] * 2, {"categorical": ["id"]}
    assert prepare_week(preparer, [keys], "1980-05-25", dialect=RELEASED, **options) == [12, 27]
    with pytest.raises(InputError, match="--allow-unmatched id"):
        prepare_week(preparer, [[f"X{key}" for key in keys]], **options)
    assert prepare_week(preparer, [keys], **options) == [12, 27]
    assert "no record was found" not in str(preparer.result.warnings)
