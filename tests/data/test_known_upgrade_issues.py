"""Open regressions against earlier releases. Each test asserts the earlier behaviour."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from exactring.audit.verify import verify_bundle
from exactring.errors import InputError
from exactring.ingest.tables import notation_hashes
from tests.audit.test_rebuild import JOB, build_bundle, build_rows
from tests.data.test_exact_exclusions import format_table
from tests.data.test_known_data_issues import expect_failure
from tests.support.exclusions import exclude_values, list_excluded


@expect_failure("the chain hash cannot confirm an exclusion past the last step", InputError)
def test_chain_hash_verifies_a_finished_bundle_with_a_later_exclusion(tmp_path):
    job_text = f"{JOB}\n[[data.exclusions]]\nstart = 5\nstop = 9\nfrom_step = 1000\n"
    bundle = build_bundle(tmp_path, build_rows(0), job_text, keys=["id"])
    expected = verify_bundle(bundle)
    assert verify_bundle(bundle, expected.chain_hash) == expected


@expect_failure("with an excluded record, each ignored float is formatted and matched as text")
def test_ignored_floats_are_not_converted_to_text(preparer, monkeypatch, tmp_path):
    convert_to_strings, converted_names = notation_hashes.convert_to_strings, set()

    def record_conversion(column):
        converted_names.add(column.name)
        return convert_to_strings(column)

    monkeypatch.setattr(notation_hashes, "convert_to_strings", record_conversion)
    table = pa.table({"ratio": np.arange(40) / 7, "age": range(40), "default": [0, 1] * 20})
    pq.write_table(table, source := tmp_path / "ratios.parquet")
    preparer.prepare_inputs(source, ignore=["ratio"], excluded_rows=[(0, 1)])
    assert "ratio" not in converted_names


@expect_failure("the stored decimal comma makes 1,500 the key 1.5, which is no variant of 1 500")
def test_excluded_key_with_a_space_selects_its_comma_spelling(preparer):
    text = format_table(["1 500", "A", "B", "C"], ";", rate=["31,5", "32,5"] * 2)
    preparer.prepare_text(text, keys=["id"], excluded_filters=[exclude_values("id", "1 500")])
    text = format_table(["1,500", "A", "B", "C"], ",", rate=[31, 32] * 2)
    assert list_excluded(preparer.prepare_text(text, preprocessing=preparer.output)) == [0]
