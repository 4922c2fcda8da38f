"""A dataset's keys do not depend on the installed time zone database."""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.manifest import read_manifest
from tests.support.exclusions import write_job_file
from tests.support.ingest.weekly_keys import build_key_table, prepare_week

DAYS = [f"2020-03-{day}" for day in range(10, 20)] * 9


def test_local_midnights_rebuild_after_a_revision_of_their_zone(preparer, tmp_path, monkeypatch):
    prepare_week(preparer, [DAYS], "2020-03-15")
    midnights = pc.assume_timezone(pa.array(DAYS).cast(pa.timestamp("ms")), "Europe/Berlin")
    pq.write_table(build_key_table(midnights), source := tmp_path / "loans.parquet")
    preparer.prepare_inputs(source, keys=["id"], preprocessing=preparer.output)
    job = write_job_file(preparer.output, 'column = "id"\nvalues = [2020-03-16]')
    api.train(job, tmp_path / "run")
    api.export(tmp_path / "run", tmp_path / "bundle")

    convert_to_local_time = pc.local_timestamp
    revised_type = pa.timestamp("ms", "+00:30")
    monkeypatch.setattr(
        pc, "local_timestamp", lambda x: convert_to_local_time(x.cast(revised_type))
    )
    rebuild_dataset(tmp_path / "bundle", source, tmp_path / "rebuilt")
    assert read_manifest(tmp_path / "rebuilt") == read_manifest(preparer.output)
