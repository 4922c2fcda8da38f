"""`rebuild` of formats 2 and 3 accepts what their readers made of variants, and nothing more."""

import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import MismatchError
from exactring.ingest.options import ColumnFilter
from tests.support.audit.rebuild import (
    build_bundle,
    build_options,
    build_rows,
    edit_lineage,
    write_rows,
)
from tests.support.audit.rebuilt_exclusions import collect_claims
from tests.support.exclusions import exclude_values

READER_3 = api.Dialect(reader_version=3)


def write_keys(path, keys):
    return write_rows(path, build_rows(0)[: len(keys)].set_column(0, "id", pa.array(keys)))


def test_a_key_column_keeps_the_kind_that_a_distinct_variant_did_not_change(tmp_path):
    cells = "false false false NA false true false 0 true false", "1 0 0 0 f 0 1 0 0 1 1"
    sources = [write_keys(tmp_path / f"{i}.csv", text.split()) for i, text in enumerate(cells)]
    options = {"keys": ["id"], "excluded_filters": [exclude_values("id", "false", "")]}
    bundle = build_bundle(tmp_path, sources, format_version=3, **options)
    assert rebuild_dataset(bundle, sources, tmp_path / "rebuilt").warnings == []


def test_a_range_of_one_key_selects_no_variant_beside_a_carried_range(tmp_path):
    source = write_keys(tmp_path / "loans.csv", ["AB", "ab", *(f"L{x}" for x in range(30))])
    filters = [
        ColumnFilter(column="id", minimum=x, maximum=y) for x, y in (("L1", "L2"), ("AB", "AB"))
    ]
    options = build_options(keys=["id"], excluded_filters=filters[:1])
    api.prepare(source, tmp_path / "first", label=options, dialect=READER_3)
    fields = {"preprocessing": tmp_path / "first", "ignore": [], "excluded_filters": filters[1:]}
    bundle = build_bundle(tmp_path, source, dialect=READER_3, **fields)
    [warning] = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    assert "selects record 1, but may have been given as a range" in warning


def test_a_claimed_range_does_not_excuse_an_erasure_that_never_happened(tmp_path):
    def claim_erasure(lineage):
        lineage["exclusions"] = collect_claims(tmp_path / "erased")
        lineage["dataset"]["options"]["excluded_filters"] = [{"column": "id"}]

    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, dialect=READER_3, keys=["id"])
    options = build_options(keys=["id"], excluded_filters=[exclude_values("id", "L5")])
    api.prepare(source, tmp_path / "erased", label=options, dialect=READER_3)
    edit_lineage(bundle, claim_erasure)
    with pytest.raises(MismatchError, match="selects record 5,"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")
