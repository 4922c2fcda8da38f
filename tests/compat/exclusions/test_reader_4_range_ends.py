"""Where the frozen reader 4 differs from reader 5: range ends."""

import numpy as np
import pytest

from exactring.compat.readers.exclusions.key_columns import find_matching_records
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from tests.support.ingest.range_ends import build_table


def build_range(minimum, maximum):
    return ColumnFilter(column="k", minimum=str(minimum), maximum=str(maximum))


@pytest.mark.parametrize("ends", [(100_000_000, 100_000_020), (1e12, 2e12)])
def test_job_selects_a_float32_key_by_its_shortest_digits_and_refuses_others(preparer, ends):
    keys = np.float32([99_999_992, *ends, 4e12])
    preparer.prepare_inputs(build_table(keys), keys=["k"])
    texts = [str(int(end)) for end in ends]
    for column_filter in (build_range(*texts), ColumnFilter(column="k", values=texts)):
        selected = find_matching_records(preparer.output, column_filter, print)
        assert selected.list_ranges().tolist() == [[1, 3]]
    exact = [str(int(key)) for key in keys[1:3]]
    for column_filter in (build_range(*exact), ColumnFilter(column="k", values=exact)):
        with pytest.raises(InputError, match="the same float32"):
            find_matching_records(preparer.output, column_filter, print)
