"""The categories of a borrower who was deleted upstream, without a sample of the earlier keys."""

import pyarrow as pa
import pytest

from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values

SNAPSHOT = [borrower for borrower in range(300) if borrower != 7]
HISTORIES = {
    "restated": (
        {"keys": ["id"], "excluded_filters": [exclude_values("id", "L3")]},
        {"lifted_exclusions": ["id"]},
    ),
    "ignored": ({"ignore": ["id"]}, {"ignore": ["id"]}),
    "released": ({"keys": ["id"], "dialect": Dialect(reader_version=4)}, {}),
}


def build_loans(borrowers):
    rows = [*borrowers] * 2
    employers = ["Sole Trader" if item == 7 else f"E{item % 20}" for item in rows]
    labels = [item % 2 for item in rows]
    return pa.table({"id": [f"L{x}" for x in rows], "employer": employers, "default": labels})


@pytest.mark.parametrize("history", HISTORIES)
@pytest.mark.parametrize(
    ("borrowers", "erased_count", "warning"),
    [
        (SNAPSHOT, 1, "1 keys of column 'employer' that no record has are erased"),
        (range(300, 340), 0, None),
        ([item for item in SNAPSHOT if item % 20 < 15], 0, "6 of the 21 keys of column 'employer'"),
    ],
    ids=["snapshot", "increment", "segment"],
)
def test_only_a_full_snapshot_erases_absent_keys(
    preparer, history, borrowers, erased_count, warning
):
    first_options, options = HISTORIES[history]
    first = preparer.prepare_inputs(build_loans(range(300)), **first_options)
    second = preparer.prepare_inputs(
        build_loans(borrowers),
        preprocessing=preparer.output,
        excluded_filters=[exclude_values("id", "L3", "L7")],
        **options,
    )
    before, after = (x.manifest.preprocessing.categorical_columns[0] for x in (first, second))
    assert before.cardinality - after.cardinality == erased_count
    messages = [text for text in second.warnings if "selects no record" in text]
    assert [warning in text for text in messages] == [True] * bool(warning)
