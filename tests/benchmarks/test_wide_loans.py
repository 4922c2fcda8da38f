"""The generated table has the same rows for any files, store and executor."""

import subprocess
import sys

import pyarrow.parquet as pq
from distributed import LocalCluster

from tests.support.commands import run_json_command
from tests.support.s3_server import BUCKET, S3Server, requires_s3


def generate_and_prepare(output, dataset, *options):
    command = [sys.executable, "-m", "benchmarks.wide_loans", output, "6000", *options]
    subprocess.run([*command, "--held-out-rows=10"], check=True, timeout=300)
    arguments = ["--label=default", "--key=loan_id", "--key=opened", "--output", dataset]
    arguments.append(f"--exclude-file=loan_id={output}/erasures.txt")
    return run_json_command("prepare", f"{output}/table", *arguments)


@requires_s3
def test_dask_and_a_local_pool_write_the_same_rows(tmp_path, monkeypatch):
    expected = generate_and_prepare(tmp_path, tmp_path / "local", "--workers=1")
    assert (expected["record_count"], expected["excluded_count"]) == (6000, 6)
    assert pq.read_table(tmp_path / "held-out.parquet")["loan_id"][0].as_py() == "L000000006000"
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        with LocalCluster(n_workers=1, host="127.0.0.1", dashboard_address=None) as cluster:
            options = "--file-rows=2500", f"--scheduler={cluster.scheduler_address}"
            actual = generate_and_prepare(f"s3://{BUCKET}/week", tmp_path / "remote", *options)
    assert actual["dataset_hash"] == expected["dataset_hash"]
