"""Two weeks and their audit take the code paths of a full-size job, with a small table.

Every process has lowered size thresholds. One host with the usual ones must get the same results.
"""

import json
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from benchmarks.wide_loans import build_storage_options
from exactring.object_store import parse_path
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    kill_processes,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.dask_clusters import DaskCluster
from tests.support.loan_runs import build_loans
from tests.support.s3_server import requires_s3

# Hashes or stored formats depend on these, so the reference has them too. Kernels must use no
# constant of either table, because all tests share the compiled ones.
FORMAT_THRESHOLDS = {
    "job.spec.MAX_LISTED_RANGE_COUNT": 3,
    "job.spec.MAX_PACKED_RANGE_COUNT": 200,
    "datasets.pages.MAX_GROUP_COUNT": 5,
    "datasets.key_files.BLOCK_RECORD_COUNT": 512,
    "scoring.comparison.MAX_EXACT_ROW_COUNT": 500,
}
SIZE_THRESHOLDS = {
    "audit.checkpoint_export._MAX_QUEUED_CHUNK_COUNT": 1,
    "audit.verify._BITMAP_BLOCK_BYTES": 64,
    "cluster.control.roster.LONG_LEDGER_STEP_COUNT": 4,
    "cluster.coordinator.ledger_check.PAGE_ENTRY_COUNT": 3,
    "cluster.machine.handover.sender.MAX_OFFER_BYTES": 1000,
    "cluster.network.fragments.FRAGMENT_BYTES": 700,
    "cluster.protocol.base.ENTRIES_PER_PAGE": 5,
    "cluster.worker.pages.page_windows.MAX_WINDOW_BYTES": 1,
    "cluster.worker.state.backup_upload.MAX_SHARD_BYTES": 1000,
    "datasets.bitmaps.MIN_COMPRESSED_BYTES": 1,
    "datasets.bitmaps._BLOCK_BYTES": 64,
    "datasets.bundle_files._BLOCK_BYTES": 500,
    "datasets.remote_dataset.MAX_REQUEST_BYTES": 8000,
    "datasets.remote_dataset._MAX_GAP_BYTES": 100,
    "datasets.shard_cache.MAX_SHARD_COUNT": 12,
    "datasets.shard_cache.MIN_SHARD_BYTES": 1,
    "engines.dask_engine._MAX_METADATA_BYTES": 1,
    "engines.task_runner.MAX_READ_FILE_COUNT": 2,
    "ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES": 1,
    "ingest.fit.vocabularies.key_counts.MAX_PENDING_KEY_COUNT": 150,
    "ingest.fit.vocabularies.key_counts._MAX_WHOLE_READ_BYTES": 1,
    "ingest.fit.vocabularies.shuffle.MIN_SUMMED_KEY_COUNT": 100,
    "ingest.keys.digest_tables.BLOCK_ROW_COUNT": 100,
    "ingest.keys.job_keys._PART_RECORD_COUNT": 1000,
    "ingest.keys.selected_records._CONVERTED_RECORD_COUNT": 1024,
    "ingest.plan.splitting.PARQUET_SPLIT_BYTES": 4000,
    "ingest.scan.stage.MIN_PROCESS_CELL_COUNT": 1,
    "ingest.scan.stage.MIN_TASK_CELL_COUNT": 5000,
    "ingest.sources.arrow_reader.CHUNK_ROW_COUNT": 397,
    "job.record_sets._ROWS_PER_PART": 7,
    "numerics.sampling.excluded_records._WINDOW_SIZE": 1024,
    "object_store.block_downloads.BLOCK_BYTES": 4096,
    "object_store.block_downloads.MAX_CACHE_BYTES": 8192,
    "object_store.operations._PAGE_SIZE": 7,
    "object_store.whole_downloads.MAX_OBJECT_BYTES": 1000,
    "saved_state.bundle_writer.MIN_STREAMED_BYTES": 1,
    "saved_state.bundle_writer._SYNC_INTERVAL_BYTES": 1000,
    "scoring.graph.MIN_GRAPH_BYTES": 1,
    "scoring.graph.MIN_TASK_ROW_COUNT": 500,
    "scoring.validation.CHECKED_ROW_COUNT": 1,
    "storage.blob_store.PART_BYTES": 2000,
    "storage.checkpoints.chunk_file._SYNC_INTERVAL_BYTES": 1000,
    "storage.directories.blobs.BLOCK_BYTES": 1000,
    "storage.directories.ledger_spool.MAX_MEMORY_BYTES": 1,
}
JOB = """
seed = 3
steps = 60
global_batch_size = 256
[data]
path = "{dataset}"
[[data.exclusions]]
column = "loan_id"
values = {values}
from_step = 5
reason = "disputed"
[model]
hidden_sizes = [300, 24]
embedding_size = 5
"""
ROW_COUNT, FILE_ROW_COUNT = 6000, 2000


def lower_thresholds(monkeypatch, thresholds):
    directory = Path(__file__).parents[1] / "support/thresholds"
    monkeypatch.setenv("LOWERED_THRESHOLDS", json.dumps(thresholds))
    monkeypatch.setenv("PYTHONPATH", str(directory))
    return {"PYTHONPATH": str(directory)}


def build_rows(start, seed):
    indices = np.arange(start, start + FILE_ROW_COUNT)
    table = build_loans(FILE_ROW_COUNT, seed)
    table = table.append_column("loan_id", pa.array([f"L{index:06}" for index in indices]))
    return table.append_column("branch", pa.array([f"B{index**2 % 701}" for index in indices]))


def append_rows(location, start):
    options = build_storage_options(parse_path(location))
    write_deltalake(location, build_rows(start, start), mode="append", storage_options=options)


def write_job(path, dataset, week, bundle=None):
    values = json.dumps([f"L{index:06}" for index in range(week, ROW_COUNT, 10)])
    warm_start = f'warm_start = "{bundle}"\n' if bundle else ""
    path.write_text(JOB.format(dataset=dataset, values=values) + warm_start)
    return path


def run_cluster(source, run_directory, machine_count, *options, replaces_machines=False):
    """With replaces_machines, the coordinator and one machine are killed and replaced."""
    options = "--min-workers", 2, "--exit-when-done", *options
    with ExitStack() as stack:

        def start_next_machine():
            directory = run_directory.with_name(f"{run_directory.name}-{len(machines)}")
            machines.append(start_machine(stack, url, directory, "--exit-when-done"))

        coordinator, url = start_coordinator(stack, source, run_directory, *options)
        machines = []
        for _ in range(machine_count):
            start_next_machine()
        if replaces_machines:
            wait_for_status(url, lambda status: (status.saved_step or 0) >= 10)
            kill_processes([coordinator, machines[0]])
            start_next_machine()
            address = url.removeprefix("http://")
            coordinator, _ = start_coordinator(
                stack, source, run_directory, "--listen", address, *options
            )
        output, _ = coordinator.communicate(timeout=COMMAND_TIMEOUT_S)
        assert coordinator.returncode == 0
        return json.loads(output)


def test_each_threshold_is_lowered(monkeypatch):
    thresholds = FORMAT_THRESHOLDS | SIZE_THRESHOLDS
    lower_thresholds(monkeypatch, thresholds)
    code = "import pkgutil, sys; print([pkgutil.resolve_name(name) for name in sys.argv[1:]])"
    names = [f"exactring.{name}" for name in thresholds]
    output = subprocess.check_output([sys.executable, "-c", code, *names])
    assert json.loads(output) == list(thresholds.values())


@pytest.mark.slow
@requires_s3
def test_two_weeks_and_their_audit_with_lowered_thresholds(tmp_path, running_server, monkeypatch):
    running_server.configure_clients(monkeypatch)
    table, key, public_key = "s3://loans/table", tmp_path / "key", tmp_path / "key.pub"
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", key], check=True)
    subprocess.run(["openssl", "pkey", "-in", key, "-pubout", "-out", public_key], check=True)
    for start in range(0, ROW_COUNT, FILE_ROW_COUNT):
        append_rows(table, start)
    holdout = tmp_path / "holdout.parquet"
    pq.write_table(build_rows(10 * ROW_COUNT, 1), holdout, row_group_size=500)
    erasures = tmp_path / "erasures.txt"

    def prepare_and_write_job(prefix, week, *options):
        dataset, parent = f"{prefix}/{week}.dataset", f"{prefix}/1.bundle" if week > 1 else None
        options += ("--preprocessing", parent) if parent else ("--label", "default")
        options += "--key", "loan_id", "--exclude-file", f"loan_id={erasures}"
        run_command("prepare", table, *options, "--output", dataset)
        return write_job(tmp_path / f"{week}.toml", dataset, week, parent)

    def score_holdout(bundle, output, *options):
        run_command("predict", bundle, holdout, "--key", "loan_id", "--output", output, *options)
        metrics = run_json_command("evaluate", bundle, holdout, *options)
        return pq.read_table(output).to_pydict(), metrics["auc"], metrics["row_count"]

    environment = lower_thresholds(monkeypatch, FORMAT_THRESHOLDS | SIZE_THRESHOLDS)
    with DaskCluster(tmp_path / "dask", 2, environment) as dask:
        scheduler = "--scheduler", dask.address
        for week in 1, 2:
            indices = range(4 + week, ROW_COUNT, 10)
            erasures.write_text("".join(f"L{index:06}\n" for index in indices))
            if week > 1:
                append_rows(table, ROW_COUNT)

            lower_thresholds(monkeypatch, FORMAT_THRESHOLDS)
            job_path, run = prepare_and_write_job(tmp_path, week), tmp_path / f"{week}.reference"
            expected = run_json_command("train", job_path, "--run-dir", run, "--workers", 1)
            run_command("export", run, "--output", reference := tmp_path / f"{week}.bundle")
            expected_scores = score_holdout(reference, tmp_path / f"{week}.expected.parquet")

            lower_thresholds(monkeypatch, FORMAT_THRESHOLDS | SIZE_THRESHOLDS)
            job_path = prepare_and_write_job("s3://loans", week, *scheduler)
            bundle, backup = f"s3://loans/{week}.bundle", f"s3://loans/{week}.backup"
            options = "--output", bundle, "--signing-key", key, "--backup", backup
            options += "--archive-interval", 10, "--validate", holdout
            run = tmp_path / f"{week}.run"
            status = run_cluster(job_path, run, 4, *options, replaces_machines=True)
            assert status["saved_step"] == 60
            assert status["weights_hash"] == expected["weights_hash"]
            scores = score_holdout(bundle, tmp_path / f"{week}.scores.parquet", *scheduler)
            assert scores == expected_scores

            rebuilt, second_bundle = f"s3://loans/{week}.rebuilt", f"s3://loans/{week}.exported"
            run_command("export", backup, "--output", second_bundle)
            run_command("verify", second_bundle, "--expect", status["chain_hash"])
            run_command("verify", bundle, "--public-key", public_key)
            run_command("rebuild", bundle, table, "--output", rebuilt, *scheduler)
            replay = tmp_path / f"{week}.replay"
            options = "--data", rebuilt, "--parallel-intervals", week
            assert run_cluster(bundle, replay, 2, *options)["verdict"] == "complete"
            options = "--data", rebuilt, "--replay", replay, "--public-key", public_key
            run_command("report", bundle, holdout, *options, "--output", tmp_path / "report.html")
