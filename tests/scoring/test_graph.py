"""`predict` and `evaluate` as tasks give the results, warnings and errors of one pass."""

import json
import pickle
import shutil
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.object_store import parse_path
from exactring.scoring import graph, prediction_objects
from exactring.scoring.loaded_model import LoadedModel
from tests.support.audit.rebuild import build_bundle, write_rows
from tests.support.commands import run_command
from tests.support.dask_clusters import DaskCluster
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.scoring import FILE_ROW_COUNT, JOB, build_rows, use_small_tasks

FILE_COUNT = 6


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    return build_bundle(tmp_path_factory.mktemp("run"), build_rows(50, 900), JOB, keys=["id"])


@pytest.fixture(scope="module")
def inputs(tmp_path_factory):
    directory = tmp_path_factory.mktemp("inputs")
    for index in range(FILE_COUNT):
        pq.write_table(build_rows(index), directory / f"{index}.parquet", row_group_size=50)
    pq.write_table(build_rows(0)[:0], directory / "empty.parquet")
    return directory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with DaskCluster(tmp_path_factory.mktemp("dask"), 2) as running:
        yield running


def record_outcome(caplog, function, *arguments, **options):
    caplog.clear()
    try:
        return function(*arguments, **options).tolist(), sorted(caplog.messages)
    except InputError as error:
        return str(error)


@pytest.mark.parametrize("uses_dask", [False, True])
def test_tasks_give_the_results_of_one_pass(
    bundle, inputs, cluster, tmp_path, monkeypatch, uses_dask
):
    def collect_results(directory, **options):
        for name in "scores.parquet", "scores.csv":
            output = directory / name
            api.write_predictions(bundle, inputs, output, keys=["id"], reasons=2, **options)
        table = pq.read_table(directory / "scores.parquet")
        assert sorted(path.name for path in directory.iterdir()) == ["scores.csv", "scores.parquet"]
        return (
            (table, table.schema.metadata, (directory / "scores.csv").read_text()),
            api.predict(bundle, inputs, **options).tolist(),
            api.evaluate(bundle, inputs, by="region", against=bundle.with_name("run"), **options),
        )

    expected = collect_results(tmp_path)
    use_small_tasks(monkeypatch)
    monkeypatch.setattr("exactring.ingest.plan.splitting.PARQUET_SPLIT_BYTES", 1)
    for _ in range(2):  # each replaces the output
        assert (
            collect_results(tmp_path, scheduler=cluster.address if uses_dask else None) == expected
        )
    assert (tmp_path / "scores.parquet").is_dir() == uses_dask


@pytest.mark.parametrize("seed", range(40))
def test_notation_is_decided_by_all_files(bundle, tmp_path, monkeypatch, caplog, seed):
    generator = np.random.default_rng(seed)
    cells = ["1200", "1.250", "1,250", "980,5", "980.5", "€700", "$700", "", "x"]
    shares = np.array([6, 5, 2, 3, 1, 2, 1, 1, 0.2])
    for index in range(3):
        rows = (
            f"{x};north\n" for x in generator.choice(cells, 1 + index % 2, p=shares / shares.sum())
        )
        (tmp_path / f"{index}.csv").write_text("income;region\n" + "".join(rows))
    expected = record_outcome(caplog, api.predict, bundle, tmp_path)
    use_small_tasks(monkeypatch)
    actual = record_outcome(caplog, api.predict, bundle, tmp_path)
    if "another currency" in expected:  # one pass names the cell that its threads parse last
        assert isinstance(actual, str)
    else:
        assert actual == expected


@pytest.mark.parametrize("changed_count", [1, FILE_COUNT])
def test_drift_checks_see_the_whole_input(bundle, tmp_path, monkeypatch, caplog, changed_count):
    for index in range(FILE_COUNT):
        rows = build_rows(index)
        changed = rows.set_column(2, "region", pa.array(["N"] * len(rows)))
        write_rows(tmp_path / f"{index}.csv", changed if index < changed_count else rows)
    expected = record_outcome(caplog, api.predict, bundle, tmp_path)
    assert f"{changed_count * FILE_ROW_COUNT} of 720 values are unknown" in str(expected)
    assert isinstance(expected, str) == (changed_count == FILE_COUNT)
    use_small_tasks(monkeypatch)
    assert record_outcome(caplog, api.predict, bundle, tmp_path) == expected


@pytest.mark.parametrize("has_output", [False, True])
def test_interrupted_command_resumes(bundle, inputs, tmp_path, monkeypatch, has_output):
    def run_scoring():
        if not has_output:
            return api.evaluate(bundle, inputs)
        api.write_predictions(bundle, inputs, tmp_path / "scores.csv")
        return (tmp_path / "scores.csv").read_text()

    def interrupt_command(*_):
        raise KeyboardInterrupt

    expected = run_scoring()
    (tmp_path / "scores.csv").unlink(missing_ok=True)
    use_small_tasks(monkeypatch)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(graph.ScoringGraph, "_report_findings", interrupt_command)
        run_scoring()
    assert [path.suffix for path in tmp_path.iterdir()] == [".partial"]
    monkeypatch.setattr(LoadedModel, "score_encoded_rows", lambda *_: pytest.fail("scored again"))
    assert run_scoring() == expected
    assert [path.name for path in tmp_path.iterdir()] == ["scores.csv"] * has_output


def test_command_line_scores_on_dask(bundle, inputs, cluster, tmp_path):
    options = "--scheduler", cluster.address, "--json"
    bundle = shutil.copytree(bundle, tmp_path / "model", ignore=lambda *_: ["checkpoints"])
    metrics = json.loads(run_command("evaluate", bundle, inputs, *options).stdout)
    assert metrics["auc"] == api.evaluate(bundle, inputs).auc
    output = tmp_path / "scores.parquet"
    run_command("predict", bundle, inputs / "empty.parquet", "--output", output, *options)
    assert pq.read_table(output).to_pydict() == {"probability": []}


def test_directory_with_other_files_is_not_replaced(bundle, inputs, cluster, tmp_path):
    shutil.copytree(inputs, output := tmp_path / "scores.parquet")
    with pytest.raises(InputError, match="is not a regular file"):
        api.write_predictions(bundle, inputs, output, scheduler=cluster.address)


@requires_s3
def test_store_to_store_with_a_killed_worker_and_client(bundle, inputs, tmp_path, monkeypatch):
    def read_output():
        paths = sorted(output.iterdir())
        return pa.concat_tables(pq.read_table(pa.py_buffer(x.read_bytes())) for x in paths)

    def kill_worker(*arguments):
        running.workers[0].kill()
        return unpack_arrays(*arguments)

    def interrupt_commit(*_):
        raise KeyboardInterrupt

    api.write_predictions(bundle, inputs, tmp_path / "expected.parquet", keys=["id"])
    use_small_tasks(monkeypatch)
    unpack_arrays = graph.unpack_arrays
    (tmp_path / "s3").mkdir()
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        root = parse_path(f"s3://{BUCKET}/week")
        api.export(bundle, root / "bundle")
        for path in inputs.iterdir():
            (root / "inputs" / path.name).upload_file(path)
        server.reset_faults()
        arguments = root / "bundle", root / "inputs", (output := root / "scores.parquet")
        with DaskCluster(tmp_path / "dask", 2) as running:
            with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
                patch.setattr(graph, "unpack_arrays", kill_worker)
                patch.setattr(prediction_objects, "_check_targets", interrupt_commit)
                api.write_predictions(*arguments, keys=["id"], scheduler=running.address)
            with pytest.raises(pa.ArrowInvalid):
                read_output()
            api.write_predictions(*arguments, keys=["id"], scheduler=running.address)
        counts = [x.byte_count for x in server.requests if x.key.endswith("model.safetensors")]
        assert sum(counts) == (bundle / "model.safetensors").stat().st_size
        assert read_output() == pq.read_table(tmp_path / "expected.parquet")
        assert not list(root.rglob("[0-9a-f]" * 64))


def test_pickled_model_scores_in_another_process(bundle, inputs):
    program = "import pickle, sys; model = pickle.load(sys.stdin.buffer)\n"
    program += "sys.stdout.buffer.write(pickle.dumps(model.predict_reasons(sys.argv[1], 2)))"
    with api.load_model(bundle) as model:
        expected, content = model.predict_reasons(inputs, 2), pickle.dumps(model)
    output = subprocess.check_output([sys.executable, "-c", program, inputs], input=content)
    assert pickle.loads(output) == expected
    row = build_rows(0)[:1].to_pydict()
    assert pickle.loads(content).predict(row).tolist() == expected["probability"][:1].to_pylist()
