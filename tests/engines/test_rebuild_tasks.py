"""`rebuild --scheduler` accepts what `rebuild` on one host accepts."""

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.manifest import MANIFEST_NAME
from exactring.system.files import hash_file
from tests.support.audit.rebuild import build_bundle
from tests.support.dask_clusters import DaskCluster
from tests.support.exclusions import exclude_values
from tests.support.ingest.snapshots import create_iceberg_table
from tests.support.scoring import JOB, build_rows

pytestmark = pytest.mark.slow


def test_rebuild_of_a_file_that_was_saved_again(tmp_path):
    pq.write_table(rows := build_rows(0, 900), path := tmp_path / "loans.parquet")
    filters = [exclude_values("id", "17")]
    bundle = build_bundle(tmp_path, path, JOB, keys=["id"], excluded_filters=filters)
    pq.write_table(rows.filter(pc.not_equal(rows["id"], 17)), path)
    with DaskCluster(tmp_path / "dask", 1) as cluster:
        result = rebuild_dataset(bundle, path, tmp_path / "rebuilt", scheduler=cluster.address)
    assert result.dataset_hash == hash_file(tmp_path / "dataset" / MANIFEST_NAME)


def test_rebuild_finds_the_iceberg_snapshot_beside_a_stale_delta_log(tmp_path):
    rows = build_rows(0, 900)
    rows = rows.set_column(4, "default", rows["default"].cast("int64"))
    write_deltalake(root := tmp_path / "loans", rows)
    table = create_iceberg_table(root, rows.schema)
    table.add_files(DeltaTable(root).file_uris())
    table.delete("id < 20")
    path = root / "metadata" / table.metadata_location.rpartition("/")[2]
    bundle = build_bundle(tmp_path, path, JOB, keys=["id"])
    result = rebuild_dataset(bundle, root, tmp_path / "rebuilt")
    assert result.dataset_hash == hash_file(tmp_path / "dataset" / MANIFEST_NAME)
