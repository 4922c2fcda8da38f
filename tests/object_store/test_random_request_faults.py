"""With a fault at a random request, a command gives its right output or an error.

A repetition then succeeds. The input is a Delta table with deleted rows, in an object store.
"""

import itertools
import random
import threading
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.package import hash_package, read_dataset_package
from exactring.engines import dask_stage
from exactring.errors import ExactringError
from exactring.object_store import parse_path
from tests.support.audit.rebuild import build_bundle
from tests.support.dask_clusters import DaskCluster
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.scoring import JOB, build_rows, use_small_tasks

pytestmark = [requires_s3, pytest.mark.slow]
TABLE_URL = f"s3://{BUCKET}/loans"
OPTIONS = api.PrepareOptions(label="default", keys=["id"])
FAULTS = "denied", "failed", "damaged", "late"
SEED_COUNT = 2


@pytest.fixture(scope="module")
def bundle(running_server, tmp_path_factory):
    root = (directory := tmp_path_factory.mktemp("run")) / "loans"
    for index in range(3):
        write_deltalake(root, build_rows(index, 300), mode="append")
    DeltaTable(root).delete("id < 50")
    for path in filter(lambda path: path.is_file(), root.rglob("*")):
        running_server.write_object(str(path.relative_to(directory)), path.read_bytes())
    return build_bundle(directory, root, JOB, keys=["id"])


@pytest.fixture(scope="module")
def cluster(running_server, tmp_path_factory):
    with DaskCluster(tmp_path_factory.mktemp("dask"), 2, running_server.environment) as running:
        yield running


def read_dataset(output):
    paths = [path for path in output.rglob("*") if path.is_file()]
    names = "manifest.json", "index.bin", "records.bin", "keys-0.txt", "vocabulary-0.txt"
    contents = [path.read_bytes() for path in paths if path.name in names]
    return hash_package(read_dataset_package(output)), contents


def run_prepare(bundle, output, scheduler):
    api.prepare(TABLE_URL, output, label=OPTIONS, scheduler=scheduler)
    return lambda: read_dataset(output)


def run_rebuild(bundle, output, scheduler):
    rebuild_dataset(bundle, TABLE_URL, output, scheduler=scheduler)
    return lambda: read_dataset(output)


def run_evaluate(bundle, output, scheduler):
    evaluation = api.evaluate(bundle, TABLE_URL, by="region", scheduler=scheduler)
    return lambda: evaluation


def run_predict(bundle, output, scheduler):
    def read_rows():
        paths = sorted(path.iterdir()) if scheduler else [path]
        return pa.concat_tables(pq.read_table(pa.py_buffer(x.read_bytes())) for x in paths)

    path = output.with_suffix(".parquet")
    api.write_predictions(bundle, TABLE_URL, path, keys=["id"], scheduler=scheduler)
    return read_rows


class FaultInjector:
    def __init__(self, fault, request_index, generator, timeout_s):
        self._fault, self._remaining = fault, itertools.count(request_index, -1)
        self._generator, self._timeout_s, self._failed_request = generator, timeout_s, None
        self.has_ended = threading.Event()

    def choose_fault(self, request):
        if request == self._failed_request:  # also the repetitions of the client
            return 404, ""
        is_candidate = self._fault != "damaged" or request.kind in ("GET", "LIST")
        if next(self._remaining) > 0 or not is_candidate:
            return None
        self._remaining = itertools.repeat(1)
        if self._fault == "late":
            self.has_ended.wait(self._timeout_s)
        elif self._fault == "failed":
            self._failed_request = request
            return "drop_response"
        return {"denied": (403, "AccessDenied"), "damaged": self._flip_bit}.get(self._fault)

    def _flip_bit(self, content):
        damaged = bytearray(content)
        if damaged:
            damaged[self._generator.randrange(len(damaged))] ^= 1 << self._generator.randrange(8)
        return bytes(damaged)


@pytest.mark.parametrize("uses_dask", [False, True])
@pytest.mark.parametrize("run_command", [run_prepare, run_rebuild, run_evaluate, run_predict])
def test_command_gives_its_output_or_an_error(
    server, bundle, cluster, tmp_path, monkeypatch, run_command, uses_dask
):
    root, scheduler = parse_path(f"s3://{BUCKET}/{tmp_path.name}"), uses_dask and cluster.address
    expected = run_command(bundle, root / "expected", None)()
    use_small_tasks(monkeypatch)
    monkeypatch.setattr("exactring.ingest.scan.stage.MIN_TASK_CELL_COUNT", 1)
    server.reset_faults()
    read_output = run_command(bundle, root / "counted", scheduler or None)
    request_count = len(server.requests)
    assert read_output() == expected
    monkeypatch.setattr(dask_stage, "MIN_STRAGGLER_TIMEOUT_S", 1)
    for fault, seed in itertools.product(FAULTS, range(SEED_COUNT)):
        generator = random.Random(f"{run_command.__name__} {uses_dask} {fault} {seed}")
        request_index = generator.randrange(request_count)
        injector = FaultInjector(fault, request_index, generator, 4 if uses_dask else 0.2)
        output, read_output = root / f"{fault}-{seed}", None
        server.inject_fault = injector.choose_fault
        with suppress(ExactringError):
            read_output = run_command(bundle, output, scheduler or None)
        injector.has_ended.set()
        server.reset_faults()
        assert read_output is None or read_output() == expected, (fault, seed)
        assert run_command(bundle, output, scheduler or None)() == expected, (fault, seed)
