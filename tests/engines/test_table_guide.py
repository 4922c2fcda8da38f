"""The guide from a Delta table to a dataset on a Dask cluster works as it is written."""

import sys
from pathlib import Path

import pytest

from exactring.datasets.stored_lineage import read_dataset_lineage
from tests.support.guides import run_guide
from tests.support.ports import find_free_ports


@pytest.mark.slow
def test_guide_gives_one_dataset_on_both_engines(tmp_path, monkeypatch):
    monkeypatch.setenv("DASK_PORT", str(find_free_ports(1)[0]))
    run_guide("tables.md", tmp_path, Path(sys.executable).parent)
    local, remote = (read_dataset_lineage(tmp_path / f"{x}.dataset") for x in ("local", "cluster"))
    assert local == remote
    assert (local.snapshots[0].snapshot_id, local.sources[-1].records[1]) == ("1", 4900)
