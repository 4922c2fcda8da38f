"""`prepare` and `rebuild` with --scheduler, on a shared file system and from store to store."""

import itertools
import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.parts import list_part_names
from exactring.engines import task_runner
from exactring.engines.dask_engine import DaskEngine
from exactring.errors import InputError
from exactring.object_store import parse_path
from tests.support.bundles import train_and_export
from tests.support.commands import run_json_command
from tests.support.dask_clusters import DaskCluster
from tests.support.exclusions import exclude_values
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import build_loan_columns

pytestmark = [requires_s3, pytest.mark.slow]
FILE_COUNT, FILE_ROW_COUNT = 3, 9000
INPUT_URL = f"s3://{BUCKET}/in"
OPTIONS = api.PrepareOptions(
    label="default", keys=["loan"], excluded_filters=[exclude_values("loan", "L3", "L17000")]
)


@pytest.fixture(scope="module")
def inputs(tmp_path_factory):
    directory, row_count = tmp_path_factory.mktemp("in"), FILE_COUNT * FILE_ROW_COUNT
    columns = build_loan_columns(row_count) | {
        "loan": [f"L{index}" for index in range(row_count)],
        "employer": [f"E{key}" for key in np.random.default_rng(0).zipf(1.3, row_count)],
    }
    for index in range(FILE_COUNT):
        rows = pa.table(columns).slice(index * FILE_ROW_COUNT, FILE_ROW_COUNT)
        pq.write_table(rows, directory / f"{index}.parquet")
    return directory


@pytest.fixture(scope="module")
def expected(inputs):
    return api.prepare(inputs, inputs.with_suffix(".dataset"), label=OPTIONS)


@pytest.fixture(scope="module")
def services(tmp_path_factory, inputs):
    directory = tmp_path_factory.mktemp("services")
    with S3Server(directory / "s3") as server:
        for path in inputs.iterdir():
            server.write_object(f"in/{path.name}", path.read_bytes())
        with DaskCluster(directory / "dask", 2, server.environment) as cluster:
            yield server, cluster


@pytest.fixture
def server(services, monkeypatch):
    return services[0].configure_clients(monkeypatch)


@pytest.fixture
def cluster(services, server, monkeypatch):
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 1)
    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 0)
    monkeypatch.setattr(task_runner, "MAX_READ_FILE_COUNT", 2)
    return services[1]


def read_objects(directory):
    return {x.name: (x.stat().etag, x.read_bytes()) for x in directory.iterdir() if x.is_file()}


def test_shared_file_system_with_relative_paths(cluster, inputs, expected, tmp_path, monkeypatch):
    monkeypatch.chdir(inputs.parent)
    output = tmp_path.relative_to(inputs.parent) / "out"
    actual = api.prepare(inputs.name, output, label=OPTIONS, scheduler=cluster.address)
    assert actual[:3] == expected[:3]
    assert actual.package_hash == expected.package_hash


def test_two_weeks_and_a_rebuild_from_store_to_store(cluster, inputs, expected, tmp_path):
    first, second = (parse_path(f"s3://{BUCKET}/{name}") for name in ("first", "second"))
    actual = api.prepare(INPUT_URL, first, label=OPTIONS, scheduler=cluster.address)
    assert actual.package_hash == expected.package_hash
    assert len(list_part_names(first)) > FILE_COUNT
    assert {path.parent for path in first.rglob("*") if path.is_file()} == {first}

    def prepare_next_week(parent, output, **engine):
        filters = [exclude_values("employer", "E2")]
        options = api.PrepareOptions(
            label="default", preprocessing=parent, excluded_filters=filters
        )
        return api.prepare(INPUT_URL, output, label=options, **engine).dataset_hash

    dataset_hash = prepare_next_week(inputs.with_suffix(".dataset"), tmp_path / "second")
    assert prepare_next_week(first, second, scheduler=cluster.address) == dataset_hash
    (job := tmp_path / "job.toml").write_text(
        f'steps = 7\nglobal_batch_size = 4096\ndata.path = "{second}"\nmodel.hidden_sizes = [8]\n'
        '[[data.exclusions]]\ncolumn = "loan"\nvalues = ["L9"]\n'
    )
    bundle = train_and_export(job, tmp_path, worker_count=2).bundle
    options = "--output", f"s3://{BUCKET}/rebuilt", "--scheduler", cluster.address
    summary = run_json_command("rebuild", bundle, INPUT_URL, *options)
    assert summary["dataset_hash"] == dataset_hash
    (tasks,) = next(phase["tasks"] for phase in summary["phases"] if phase["name"] == "encode")
    assert tasks["total_s"] >= tasks["longest_s"] > 0
    parted = parse_path(f"s3://{BUCKET}/parted")  # the job's exclusion is checked in stored parts
    result = rebuild_dataset(bundle, INPUT_URL, parted, scheduler=cluster.address)
    assert result.dataset_hash == dataset_hash


def test_interrupted_client_resumes_and_late_tasks_change_nothing(
    cluster, server, expected, monkeypatch
):
    output, map_tasks, calls = parse_path(f"s3://{BUCKET}/resumed"), DaskEngine.map_tasks, []
    monkeypatch.setattr(task_runner, "is_checkpoint_due", lambda *_: True)

    def map_until_interrupt(engine, function, arguments):
        calls.append((function, items := list(arguments)))
        is_encoding = items and getattr(items[0][0], "__name__", "") == "_encode_scan"
        if is_encoding and len(items) == FILE_COUNT:
            yield from map_tasks(engine, function, items[:1])
            raise KeyboardInterrupt
        yield from map_tasks(engine, function, items)

    def repeat_tasks_and_close(engine, close=DaskEngine.close):
        committed = read_objects(output)
        for function, items in calls:
            list(map_tasks(engine, function, items))
        assert read_objects(output) == committed
        close(engine)

    monkeypatch.setattr(DaskEngine, "map_tasks", map_until_interrupt)
    with pytest.raises(KeyboardInterrupt):
        api.prepare(INPUT_URL, output, label=OPTIONS, scheduler=cluster.address)
    assert not (output / "manifest.json").exists()
    calls.clear()
    monkeypatch.setattr(DaskEngine, "close", repeat_tasks_and_close)
    monkeypatch.setattr("exactring.ingest.dataset_output._delete_task_objects", lambda _: None)
    monkeypatch.setattr(task_runner.TaskRunner, "delete_files", lambda *_: None)
    actual = api.prepare(INPUT_URL, output, label=OPTIONS, scheduler=cluster.address)
    assert actual.resumed_at == f"row {FILE_ROW_COUNT} of the last pass"
    assert actual.package_hash == expected.package_hash


def test_killed_worker_and_damaged_task_objects_change_nothing(cluster, server, expected):
    cluster.add_workers(1)
    counter = itertools.count()

    def inject_fault(request):
        if request.kind == "PUT" and "/part-" in request.key:
            cluster.workers[-1].kill()
        if request.kind == "GET" and "tasks/" in request.key and next(counter) % 7 == 0:
            return lambda content: content[:20] + bytes([content[20] ^ 1]) + content[21:]
        return None

    server.inject_fault = inject_fault
    output = parse_path(f"s3://{BUCKET}/faults")
    actual = api.prepare(INPUT_URL, output, label=OPTIONS, scheduler=cluster.address)
    assert actual.package_hash == expected.package_hash
    assert cluster.workers[-1].wait() < 0 < next(counter)
    assert json.loads((output / "lineage.json").read_text())["dataset_hash"] == actual.dataset_hash


def test_input_that_workers_cannot_read_is_refused(cluster, inputs, tmp_path, monkeypatch):
    with pytest.raises(InputError, match="in this process's memory"):
        api.prepare(pq.read_table(inputs), tmp_path / "a", label=OPTIONS, scheduler=cluster.address)
    monkeypatch.chdir(inputs)
    private = Path("/proc/self/cwd/0.parquet")  # each process resolves it differently
    with pytest.raises(InputError, match=f"worker tcp://127.0.0.1:.* cannot see {private}"):
        api.prepare(private, tmp_path / "b", label=OPTIONS, scheduler=cluster.address)
