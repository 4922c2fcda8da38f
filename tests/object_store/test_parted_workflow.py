"""The commands on a dataset whose records and keys are in several parts."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.datasets.parts import read_part_table
from exactring.job.spec import SyntheticSpec
from exactring.object_store import parse_path
from tests.support.bundles import train_and_export
from tests.support.commands import run_command
from tests.support.s3_server import BUCKET, S3Server, requires_s3


@requires_s3
@pytest.mark.slow
def test_parts_train_and_replay_like_one_file_locally_and_from_a_store(tmp_path, monkeypatch):
    spec, sources = (
        SyntheticSpec(record_count=30_003, categorical_cardinalities=(50,)),
        tmp_path / "in",
    )
    sources.mkdir()
    for start in range(0, spec.record_count, 10_001):
        write_synthetic_loans(path := sources / f"{start:05}.parquet", spec, start, start + 10_001)
        keys = pa.array(range(start, start + 10_001))
        pq.write_table(pq.read_table(path).append_column("id", keys), path)
    options = api.PrepareOptions(label="default", keys=["id"], excluded_rows=[(9990, 10_010)])
    dataset_hash = api.prepare(sources, tmp_path / "whole", label=options).dataset_hash
    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 0)
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 0)

    def train_on(dataset, directory):
        directory.mkdir()
        run_command("init", dataset, "--output", directory / "initial.toml", "--trials", 0)
        (job_path := directory / "job.toml").write_text(
            f'steps = 8\nglobal_batch_size = 4096\ndata.path = "{dataset}"\n'
            'model.hidden_sizes = [8]\n[[data.exclusions]]\ncolumn = "id"\nvalues = [7, 15000]\n'
        )
        bundle = train_and_export(job_path, directory, worker_count=2).bundle
        samples = run_command("samples", job_path, "--step", 2).stdout
        return bundle, (json.loads((bundle / "bundle.json").read_text())["chain_hash"], samples)

    bundle, expected = train_on(tmp_path / "whole", tmp_path / "whole-run")
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        remote, local = parse_path(f"s3://{BUCKET}/remote"), tmp_path / "local"
        for path in sources.iterdir():
            server.write_object(f"in/{path.name}", path.read_bytes())
        assert api.prepare(f"s3://{BUCKET}/in", remote, label=options).dataset_hash == dataset_hash
        rebuild_dataset(bundle, sources, local)
        for dataset in (local, remote):
            assert all(len(extents) > 3 for extents in read_part_table(dataset).values())
            assert not (dataset / "records.bin").exists()
            assert train_on(dataset, tmp_path / f"{dataset.name}-run")[1] == expected
            run_command(
                "replay",
                bundle,
                "--data",
                dataset,
                "--run-dir",
                tmp_path / f"{dataset.name}-replay",
            )
