"""Which key shows a full snapshot for an exclusion on an ignored column."""

import pyarrow as pa
import pytest

from tests.support.exclusions import exclude_values


def build_loans(borrowers):
    """Each borrower has four loans, and only borrower 7 has the employer Sole Trader."""
    rows = [(borrower, index) for borrower in borrowers for index in range(4)]
    return pa.table(
        {
            "borrower": [f"B{x}" for x, _ in rows],
            "loan": [f"L{x}-{index}" for x, index in rows],
            "state": [f"S{x % 50}" for x, _ in rows],
            "broker": [f"K{x % 60}" for x, _ in rows],
            "employer": ["Sole Trader" if x == 7 else f"E{x % 20}" for x, _ in rows],
            "default": [x % 2 for x, _ in rows],
        }
    )


@pytest.mark.parametrize(
    ("borrowers", "column_filter", "erased_count"),
    [
        (range(2000, 4000), exclude_values("broker", "K77"), 0),
        ([*range(7), *range(8, 2000)], exclude_values("loan", "L7-0"), 1),
    ],
    ids=["new loans repeat each state", "snapshot has fewer borrowers than loans"],
)
def test_borrower_decides_beside_a_state(preparer, borrowers, column_filter, erased_count):
    roles = {"keys": ["borrower", "state"], "ignore": ["loan", "broker"]}
    first = preparer.prepare_inputs(build_loans(range(2000)), **roles)
    second = preparer.prepare_inputs(
        build_loans(borrowers), preprocessing=preparer.output, excluded_filters=[column_filter]
    )
    before, after = (x.manifest.preprocessing.categorical_columns[0] for x in (first, second))
    assert before.cardinality - after.cardinality == erased_count
