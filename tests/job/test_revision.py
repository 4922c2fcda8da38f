"""An edit is judged by the records that it excludes, however their ranges merge."""

import numpy as np
import pytest

from exactring.job.record_sets import pack_ranges
from exactring.job.revision import find_revision_problem
from exactring.job.spec import Exclusion
from exactring.numerics.sampling.ranges import merge_ranges
from tests.support.jobs import build_job


def build_range_job(*ranges):
    return build_job(exclusions=[Exclusion(start=a, stop=b, from_step=7) for a, b in ranges])


def build_index_job(indices, is_packed):
    ranges = merge_ranges([(index, index + 1) for index in indices])
    if not is_packed:
        return build_range_job(*ranges.tolist())
    records = pack_ranges(ranges)
    return build_job(exclusions=[Exclusion(start=0, stop=12, from_step=7, records=records)])


@pytest.mark.parametrize("seed", range(40))
def test_edit_may_only_add_records_after_the_saved_step(seed):
    generator = np.random.default_rng(seed)
    old, added = (set(generator.integers(12, size=size).tolist()) for size in (8, 3))
    new = old - {int(generator.integers(24))} | added
    stored, edited = (build_index_job(item, generator.random() < 0.5) for item in (old, new))
    before, after = (find_revision_problem(stored, edited, step) for step in (6, 7))
    if old <= new:
        assert before is None
        assert after is None if old == new else "not past the saved step 7" in after
    else:
        assert "was removed" in before and "was removed" in after


def test_other_ranges_of_the_same_records_are_refused():
    """The ledger hashes the ranges, and of two revisions only one may replace the other."""
    split, joined = build_range_job((0, 2), (2, 4)), build_range_job((0, 4))
    assert find_revision_problem(split, joined, 6) and find_revision_problem(joined, split, 6)
    assert "was removed" in find_revision_problem(build_range_job((0, 4), (1, 2)), joined, 7)
