"""`prepare --preprocessing` converts a dataset or bundle of every release to format 4."""

from pathlib import Path

import numpy as np
import pytest

from exactring.audit.run_settings import load_run_settings
from exactring.cluster.settings import RunOptions
from exactring.datasets.dataset import DatasetSource
from exactring.datasets.manifest import hash_manifest, read_manifest
from exactring.saved_state.bundle import Bundle
from tests.support.tables import assert_batches_equal

RELEASES = "release-1", "release-2", "release-3", "release-4", "release-5"


@pytest.mark.usefixtures("expected")
@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("parent", ["week-2.dataset", "warm-bundle"])
def test_converted_preprocessing_keeps_the_records_and_the_embedding_rows(preparer, parent):
    old = read_manifest(directory := Path("week-2.dataset"))
    # Those releases stored no sample of the keys, and week 2 lacks an excluded one.
    options = {"preprocessing": parent, "allow_unmatched": ["loan_id"], "keep_vocabularies": True}
    new = preparer.prepare_inputs(
        "week-2.parquet", label=old.preprocessing.label, **options
    ).manifest
    assert (new.format_version, new.excluded_ranges) == (4, old.excluded_ranges)
    records = DatasetSource(directory, hash_manifest(old)).read_batch(np.arange(old.record_count))
    assert_batches_equal(preparer.read_records(), records)
    text = Path("warm.toml").read_text().replace('"bundle"', '"warm-bundle"')
    Path("next.toml").write_text(text.replace(str(directory), str(preparer.output)))
    job = load_run_settings(Path("next.toml"), RunOptions(), Path("next")).job
    assert job.model.warm_start_hash == Bundle(Path("warm-bundle")).summary.weights_hash


def test_keys_of_format_1_that_differ_in_scale_become_one_category(preparer):
    text = "tier,default\n" + "2.50,0\n2.50,1\n2.5,1\nA,0\n" * 5
    old = preparer.prepare_text(text, categorical=["tier"], format_version=1).manifest
    new = preparer.prepare_text(text, preprocessing=preparer.output).manifest
    assert [x.preprocessing.categorical_columns[0].cardinality for x in (old, new)] == [5, 4]
    assert preparer.read_records().categories[:4, 0].tolist() == [2, 2, 2, 3]
