"""Datasets, bundles and outputs in a real S3 server, and the shard caches of the machines."""

import dataclasses
import json
import random
import subprocess
import sys
import time
from contextlib import ExitStack, suppress

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.run_settings import load_job_or_bundle, load_run_settings
from exactring.cli.run_options import parse_size
from exactring.cluster.control.roster import STALL_LIMIT
from exactring.cluster.coordinator.job_inputs import store_job_inputs
from exactring.cluster.network.chunk_transfer import receive_request
from exactring.cluster.protocol import Member
from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S, RunOptions
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.pages import page_windows
from exactring.cluster.worker.pages.page_exchange import Peers, assign_shards
from exactring.cluster.worker.pages.page_prefetch import PagePrefetcher
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.datasets.dataset import DatasetSource
from exactring.datasets.source import open_source
from exactring.errors import CorruptionError, InputError
from exactring.job.spec import SyntheticSpec
from exactring.numerics.sampling.schedule import Schedule
from exactring.object_store import (
    RequestRefusedError,
    S3Path,
    StoreUnavailableError,
    join_path,
    parse_path,
)
from exactring.storage.blob_store import open_run_blobs
from exactring.storage.directories.run_directory import read_event_log
from exactring.transport.endpoint import Endpoint
from tests.support.audit.signatures import create_key_pair
from tests.support.commands import (
    list_events,
    run_command,
    run_json_command,
    start_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
)
from tests.support.ingest.weekly_keys import build_key_table
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import assert_batches_equal, build_loan_columns
from tests.support.waiting import wait_until

DATASET_URL = f"s3://{BUCKET}/week 1/dataset"
MACHINE_COUNT = 4


def write_job(path, dataset, step_count):
    path.write_text(
        f'steps = {step_count}\nglobal_batch_size = 512\ndata.path = "{dataset}"\n'
        "model.hidden_sizes = [16]\n"
    )
    return path


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("object-store")
    spec = SyntheticSpec(record_count=200_000, categorical_cardinalities=(50,))
    write_synthetic_loans(directory / "loans.parquet", spec)
    api.prepare(directory / "loans.parquet", directory / "dataset", label="default")
    return directory


@pytest.fixture(scope="module")
def running_server(directory):
    with S3Server(directory / "s3") as server:
        for path in (directory / "dataset").iterdir():
            server.write_object(f"week 1/dataset/{path.name}", path.read_bytes())
        yield server


@pytest.fixture
def server(running_server, monkeypatch):
    return running_server.configure_clients(monkeypatch)


def list_shards(data_directory):
    return sorted((data_directory / "shards").glob("*.shard"))


def count_cached_bytes(directories):
    """Return None unless each of directories has a shard."""
    paths = [list_shards(data_directory) for data_directory in directories]
    with suppress(FileNotFoundError):
        if all(paths):
            return sum(path.stat().st_size for group in paths for path in group)
    return None


def start_cluster(stack, tmp_path, *worker_options, min_workers=MACHINE_COUNT):
    job = write_job(tmp_path / "job.toml", DATASET_URL, 1_000_000)
    options = "--min-workers", min_workers, "--save-interval", 0.2
    _, url = start_coordinator(stack, job, tmp_path / "coordinator", *options)
    directories = [tmp_path / f"machine-{index}" for index in range(MACHINE_COUNT)]
    return url, directories, [start_machine(stack, url, d, *worker_options) for d in directories]


def check_ledger(url, directory, tmp_path):
    ledger = run_command("ledger", url, "--json").stdout
    job = write_job(tmp_path / "local.toml", directory / "dataset", 1_000_000)
    last_step = json.loads(ledger.splitlines()[-1])["step"]
    run_command("train", job, "--run-dir", tmp_path / "local", "--until-step", last_step)
    assert run_command("ledger", tmp_path / "local", "--json").stdout == ledger


def test_paths_keep_their_scheme(tmp_path):
    path = parse_path("s3://bucket/a/b.toml")
    assert isinstance(path, S3Path)
    assert str(join_path(path.parent, "../c").resolve()) == "s3://bucket/c"
    assert join_path(tmp_path, "s3://bucket/a/b.toml") == path
    assert join_path(path.parent, str(tmp_path)) == tmp_path
    with pytest.raises(InputError, match=r"s3://bucket/a/b\.toml is in an object store"):
        path.mkdir()
    with pytest.raises(InputError, match="names no bucket"):
        parse_path("s3://")


@pytest.mark.parametrize(
    ("text", "expected"), [("0", 0), ("500", 500), ("2GiB", 2 << 30), ("1.5 mb", 1_500_000)]
)
def test_sizes_have_decimal_and_binary_units(text, expected):
    assert parse_size(text) == expected


def test_a_machine_that_leaves_moves_only_its_own_shards():
    machines = [f"machine-{index}" for index in range(16)]
    before, after = assign_shards(machines, 2048), assign_shards(machines[:-1], 2048)
    assert np.array_equal(before != after, before == 15)
    assert np.bincount(before).max() < 1.3 * 2048 / 16


@requires_s3
@pytest.mark.slow
def test_a_listing_of_several_pages_is_complete(server):
    names = [f"part-{index}" for index in range(1100)]  # a page has 1,000 keys
    for name in names:
        server.write_object(f"many/{name}", b"")
    script = (
        "from exactring.object_store import parse_path\n"
        f"print(*(path.name for path in parse_path('s3://{BUCKET}/many').iterdir()))"
    )
    assert sorted(subprocess.check_output([sys.executable, "-c", script], text=True).split()) == (
        sorted(names)
    )


@requires_s3
@pytest.mark.slow
def test_a_throttled_read_of_a_few_bytes_is_retried(server):
    server.throttle_interval = 2
    script = (
        "from exactring.object_store import parse_path\n"
        f"print([parse_path('s3://{BUCKET}/ready').read_text() for _ in range(3)])"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "['1', '1', '1']\n"
    # Each of the 3 texts is downloaded twice and compared, and each download is throttled once.
    assert [item.kind for item in server.requests].count("GET") == 3 * 2 * 2


@requires_s3
@pytest.mark.slow
def test_every_command_works_on_objects_under_throttling(server, directory, tmp_path):
    server.throttle_interval = 20
    job, bundle = write_job(tmp_path / "job.toml", DATASET_URL, 30), f"s3://{BUCKET}/bundle"
    status = run_json_command("train", job, "--run-dir", tmp_path / "run", "--workers", 3)
    local_job = write_job(tmp_path / "local.toml", directory / "dataset", 30)
    local_status = run_json_command("train", local_job, "--run-dir", tmp_path / "local")
    assert status["chain_hash"] == local_status["chain_hash"]

    arguments = "export", tmp_path / "run", "--output", bundle
    assert run_json_command(*arguments) == run_json_command(*arguments)
    signed_arguments = *arguments, "--signing-key", create_key_pair(tmp_path, "release")[0]
    assert "not an empty directory" in run_command(*signed_arguments, exit_code=2).stderr
    run_command("verify", bundle)
    assert run_json_command("status", bundle)["chain_hash"] == status["chain_hash"]
    replay = run_json_command("replay", bundle, "--run-dir", tmp_path / "replay", "--workers", 2)
    assert (replay["verdict"], replay["weights_hash"]) == ("complete", status["weights_hash"])

    rows = tmp_path / "rows.parquet"
    pq.write_table(pq.read_table(directory / "loans.parquet").slice(0, 1000), rows)
    run_command("predict", bundle, rows, "--output", f"s3://{BUCKET}/scores.csv")
    run_command("predict", tmp_path / "local", rows, "--output", tmp_path / "scores.csv")
    assert server.read_object("scores.csv") == (tmp_path / "scores.csv").read_bytes()
    run_command("report", bundle, "--output", f"s3://{BUCKET}/report.html")
    assert status["weights_hash"].encode() in server.read_object("report.html")

    job.write_text(job.read_text() + f'model.warm_start = "{bundle}"\n')
    model_bytes = len(server.read_object("bundle/model.safetensors"))
    server.reset_faults()
    run_command("plan", job)
    assert model_bytes <= server.count_read_bytes("model.safetensors") / 2 < 1.1 * model_bytes
    assert not [item for item in server.requests if "/checkpoints/" in item.key]
    server.throttle_interval = 20
    run_command("train", job, "--run-dir", tmp_path / "warm", "--until-step", 1)
    first_entry = run_command("ledger", tmp_path / "warm", "--json").stdout.splitlines()[0]
    assert json.loads(first_entry)["weights_hash"] == status["weights_hash"]
    message = run_command("train", job, "--run-dir", f"s3://{BUCKET}/run", exit_code=2).stderr
    assert "a local path is needed" in message


@requires_s3
@pytest.mark.slow
def test_machines_cache_their_share_and_survive_damage_and_outages(server, directory, tmp_path):
    record_bytes = (directory / "dataset" / "records.bin").stat().st_size
    with ExitStack() as stack:
        url, directories, machines = start_cluster(stack, tmp_path)

        def list_cached_bytes():
            return [sum(path.stat().st_size for path in list_shards(d)) for d in directories]

        wait_until(lambda: sum(list_cached_bytes()) == 2 * record_bytes)
        wait_for_progress(url)
        assert max(list_cached_bytes()) < sum(list_cached_bytes()) / 2
        assert server.count_read_bytes("records.bin") == record_bytes

        server.is_down = True  # full caches need no store, also after a restart
        machines[1].kill()
        machines[1].wait()
        wait_for_status(url, lambda status: status.state == "paused")
        start_machine(stack, url, directories[1])
        wait_for_progress(url)

        damaged_path = list_shards(directories[0])[0]
        lost_path = next(p for p in list_shards(directories[2]) if p.name != damaged_path.name)
        content = damaged_path.read_bytes()
        damaged_path.write_bytes(bytes(len(content)))
        lost_path.unlink()

        def is_repaired():
            with suppress(FileNotFoundError):
                return lost_path.exists() and damaged_path.read_bytes() == content

        wait_until(is_repaired)
        wait_for_progress(url)

        # Only the store can repair a shard of which both copies are damaged.
        copies = [p for d in directories for p in list_shards(d) if p.name == damaged_path.name]
        for path in copies:
            path.write_bytes(bytes(len(content)))
        wait_until(lambda: not all(path.exists() for path in copies))
        assert wait_for_status(url, lambda _: True).state != "failed"
        server.is_down = False
        wait_until(is_repaired)
        wait_for_progress(url)
        run_command("stop", url)
        check_ledger(url, directory, tmp_path)


def list_quarantined(tmp_path):
    events = map(json.loads, read_event_log(tmp_path / "coordinator").splitlines())
    return {event["machine"] for event in events if event["event"] == "quarantined"}


@requires_s3
@pytest.mark.slow
def test_machines_restart_and_join_during_an_outage(server, directory, tmp_path):
    record_bytes = (directory / "dataset" / "records.bin").stat().st_size
    with ExitStack() as stack:
        url, directories, machines = start_cluster(stack, tmp_path, min_workers=2)
        wait_for_status(url, lambda status: status.worker_count == MACHINE_COUNT)

        def has_each_shard_twice():
            return count_cached_bytes(directories) == 2 * record_bytes

        wait_until(has_each_shard_twice)
        server.is_down = True
        names = [path.name for path in directories]
        holders = [assign_shards(names, 1, copy_index)[0] for copy_index in range(2)]
        for index in holders:
            machines[index].kill()
        wait_for_status(url, lambda status: "dataset pages" in (status.reason or ""))
        for index in holders:
            machines[index].wait()
            start_machine(stack, url, directories[index])
        wait_for_progress(url)
        directories.append(tmp_path / "machine-new")
        start_machine(stack, url, directories[-1])
        wait_until(has_each_shard_twice)
        assert wait_for_progress(url).worker_count == MACHINE_COUNT + 1
        run_command("stop", url)
        assert not list_quarantined(tmp_path)
        check_ledger(url, directory, tmp_path)


@requires_s3
@pytest.mark.slow
def test_a_lost_machine_does_not_stall_training_during_an_outage(server, directory, tmp_path):
    record_bytes = (directory / "dataset" / "records.bin").stat().st_size
    with ExitStack() as stack:
        url, directories, machines = start_cluster(stack, tmp_path, min_workers=2)
        wait_for_status(url, lambda status: status.worker_count == MACHINE_COUNT)
        for _ in range(2):
            wait_until(lambda: count_cached_bytes(directories) == 2 * record_bytes)
            server.is_down = True
            machines.pop().kill()
            directories.pop()
            wait_for_status(url, lambda status: status.worker_count == len(machines))
            wait_for_progress(url)


@requires_s3
@pytest.mark.slow
def test_a_coordinator_restarts_during_an_outage(server, directory, tmp_path):
    job = write_job(tmp_path / "job.toml", DATASET_URL, 1_000_000)
    run_directory, options = tmp_path / "coordinator", ("--min-workers", 2, "--save-interval", 0.2)
    record_bytes = (directory / "dataset" / "records.bin").stat().st_size
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, run_directory, *options)
        directories = [tmp_path / f"machine-{index}" for index in range(2)]
        for data_directory in directories:
            start_machine(stack, url, data_directory)
        wait_for_progress(url)
        wait_until(lambda: count_cached_bytes(directories) == 2 * record_bytes)
        server.is_down = True
        coordinator.kill()
        coordinator.wait()
        arguments = job, "--run-dir", run_directory, "--listen", url.partition("://")[2]
        stack.enter_context(start_command("coordinator", *arguments, *options))
        wait_for_progress(url)
        run_command("stop", url)
        run_command("export", url, "--output", tmp_path / "bundle")
        check_ledger(url, directory, tmp_path)


@requires_s3
def test_only_an_unchanged_job_file_is_restored_and_only_during_an_outage(
    server, tmp_path, monkeypatch
):
    job = write_job(tmp_path / "job.toml", DATASET_URL, 100)
    with job.open("a") as file:
        file.write("data.exclusions = [{start = 5, stop = 9}]\n")

    def load_settings():
        return load_run_settings(job, RunOptions(), tmp_path / "run")

    store_job_inputs(expected := load_settings(), open_run_blobs(tmp_path / "run"))
    assert not load_settings().is_restored
    server.inject_fault = lambda request: (403, "AccessDenied")
    with pytest.raises(RequestRefusedError):
        load_settings()
    server.inject_fault = lambda request: (503, "SlowDown")
    monkeypatch.setattr("exactring.object_store.operations._FIRST_BACKOFF_S", 0)
    assert load_settings() == dataclasses.replace(expected, job_file_hash=None, is_restored=True)
    job.write_text(job.read_text().replace("stop = 9", "stop = 10"))
    with pytest.raises(StoreUnavailableError):
        load_settings()


@requires_s3
@pytest.mark.slow
@pytest.mark.parametrize("is_joiner", [False, True])
def test_a_machine_that_alone_cannot_read_the_store_is_blamed(
    server, directory, tmp_path, monkeypatch, is_joiner
):
    job = write_job(tmp_path / "job.toml", DATASET_URL, 1_000_000)
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "coordinator", "--min-workers", 3)
        for index in range(2 + is_joiner):
            start_machine(stack, url, tmp_path / f"machine-{index}")
        if is_joiner:
            wait_for_progress(url)
        with monkeypatch.context() as patch:
            patch.setenv("AWS_SECRET_ACCESS_KEY", "expired")
            start_machine(stack, url, tmp_path / "sick")
        wait_until(lambda: list_quarantined(tmp_path))
        assert b"cannot read the object store" in read_event_log(tmp_path / "coordinator")
        start_machine(stack, url, tmp_path / "machine-3")
        wait_for_progress(url)
        run_command("stop", url)
        assert list_quarantined(tmp_path) == {"sick"}
        check_ledger(url, directory, tmp_path)


@requires_s3
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("max_margin", [0, 4096], ids=["bulk", "margins"])
def test_windows_follow_any_slices_and_steps(
    server, directory, tmp_path, monkeypatch, seed, max_margin
):
    monkeypatch.setattr(page_windows, "MAX_MARGIN_RECORD_COUNT", max_margin)
    job = load_job_or_bundle(write_job(tmp_path / "job.toml", directory / "dataset", 300))[0]
    schedule, source = Schedule(job), open_source(job, directory / "dataset")
    generator, endpoints, prefetchers = random.Random(seed), [], []
    for index in range(3):
        arguments = job, schedule, parse_path(DATASET_URL), tmp_path / str(index), None
        prefetchers.append(prefetcher := PagePrefetcher(*arguments))
        endpoints.append(
            Endpoint(
                "127.0.0.1", 0, None, lambda c, p=prefetcher: p.serve_request(c, receive_request(c))
            )
        )
    step, start = 1, 200
    for _ in range(4):
        indices, cancellation = (
            [0, *generator.sample([1, 2], generator.randint(0, 2))],
            Cancellation(),
        )
        members = [Member(f"m{i}", "127.0.0.1", endpoints[i].port, 1, True) for i in indices]
        for rank, index in enumerate(indices):
            prefetchers[index].begin_generation(Peers(members, rank, None, cancellation))
        for _ in range(60):
            step = generator.randint(1, 300) if generator.random() < 0.05 else step % 300 + 1
            start = min(400, max(0, start + round(generator.gauss(0, 10))))
            positions, cursor = range(start, start + 100), schedule.find_cursor(step - 1)
            records = schedule.select_samples(step, cursor).get_indices(start, positions.stop)
            window = prefetchers[0].wait_for_slice(step, cursor, positions)
            assert_batches_equal(window.read_batch(records), source.read_batch(records))
            if step % 3:
                prefetchers[0].notify_idle_network()
        cancellation.cancel()
    for endpoint in endpoints:
        endpoint.close()


def test_flipped_bit_in_the_page_hashes_is_a_memory_error(directory):
    source = DatasetSource(directory / "dataset", None)
    source.reader._roots[0, 0] ^= 1
    with pytest.raises(CorruptionError):
        source.read_batch(np.arange(4))


@requires_s3
@pytest.mark.parametrize(("array_name", "bit"), [("pages", 0), ("page_numbers", 62), ("roots", 0)])
def test_flipped_bit_in_a_window_is_a_memory_error(server, directory, tmp_path, array_name, bit):
    job = load_job_or_bundle(write_job(tmp_path / "job.toml", directory / "dataset", 300))[0]
    schedule, source = Schedule(job), open_source(job, directory / "dataset")
    prefetcher = PagePrefetcher(job, schedule, parse_path(DATASET_URL), tmp_path / "shards", None)
    cancellation, positions = Cancellation(), range(512)
    peers = Peers([Member("m0", "127.0.0.1", 0, 1, True)], 0, None, cancellation)
    records = schedule.select_samples(1, 0).get_indices(0, positions.stop)
    prefetcher.begin_generation(peers)
    window = prefetcher.wait_for_slice(1, 0, positions)
    roots = window.cache.reader._roots[window.table.page_numbers[0] :]
    (window.table._asdict() | {"roots": roots})[array_name][0] ^= 1 << bit
    with pytest.raises(CorruptionError):
        window.read_batch(records)
    prefetcher.discard_memory()
    prefetcher.begin_generation(peers)
    window = prefetcher.wait_for_slice(1, 0, positions)
    assert_batches_equal(window.read_batch(records), source.read_batch(records))
    cancellation.cancel()


@requires_s3
@pytest.mark.slow
def test_an_outage_pauses_the_job_blames_nobody_and_allows_a_stop(server, directory, tmp_path):
    with ExitStack() as stack:
        url, _, _ = start_cluster(stack, tmp_path, "--cache-size", "1MiB")
        wait_for_progress(url)
        server.is_down = True
        status = wait_for_status(url, lambda status: status.state == "paused")
        assert "dataset pages" in status.reason and status.samples_per_second == 0
        change_count = len(list_events(tmp_path / "coordinator", "state_changed"))
        run_command("export", url, "--output", tmp_path / "bundle")  # serving it is no progress
        time.sleep((STALL_LIMIT + 1) * DEFAULT_FAILURE_TIMEOUT_S)
        changes = list_events(tmp_path / "coordinator", "state_changed")[change_count:]
        assert {event["state"] for event in changes} <= {"paused"}
        run_command("stop", url)
        assert b'"quarantined"' not in read_event_log(tmp_path / "coordinator")
        check_ledger(url, directory, tmp_path)


@requires_s3
@pytest.mark.slow
def test_a_cache_that_is_too_small_costs_only_time(server, directory, tmp_path):
    with ExitStack() as stack:
        url, directories, _ = start_cluster(stack, tmp_path, "--cache-size", "1MiB")
        wait_for_progress(url)
        for data_directory in directories:
            assert 0 < sum(path.stat().st_size for path in list_shards(data_directory)) <= 1 << 20
        run_command("stop", url)
        check_ledger(url, directory, tmp_path)


@requires_s3
@pytest.mark.slow
def test_an_altered_object_is_refused(server, directory, tmp_path):
    for path in (directory / "dataset").iterdir():
        content = bytearray(path.read_bytes())
        if path.name == "records.bin":
            content[len(content) // 2] ^= 1
        server.write_object(f"altered/{path.name}", content)
    job = write_job(tmp_path / "job.toml", f"s3://{BUCKET}/altered", 400)  # one epoch
    result = run_command("train", job, "--run-dir", tmp_path / "run", "--workers", 2, exit_code=2)
    assert f"s3://{BUCKET}/altered/records.bin was altered" in result.stderr


@requires_s3
def test_prepare_reads_and_writes_objects(server, tmp_path):
    table = pa.table(build_loan_columns(300))
    for month, name in enumerate(["a.parquet", "000000_0", "b.csv.gz", "c.csv"]):
        path = tmp_path / "raw" / f"month={month + 8}" / name
        path.parent.mkdir(parents=True)
        with pa.output_stream(path) as stream:
            if ".csv" in name:
                pyarrow.csv.write_csv(table, stream)
            else:
                pq.write_table(table, stream, row_group_size=70)
        server.write_object(path.relative_to(tmp_path).as_posix(), path.read_bytes())
    server.write_object("raw/_SUCCESS", b"")
    server.write_object("grades.txt", b"A\n")
    server.write_object("prepared/records.bin", b"of an interrupted upload")
    url = f"s3://{BUCKET}"

    def prepare(inputs, output, *options):
        arguments = "--label", "default", "--output", output, *options
        return run_json_command("prepare", inputs, *arguments)["dataset_hash"]

    expected = prepare(tmp_path / "raw", tmp_path / "local", "--exclude-value", "grade=A")
    exclusion = "--exclude-file", f"grade={url}/grades.txt"
    assert prepare(f"{url}/raw", f"{url}/prepared", *exclusion) == expected
    assert (
        server.read_object("prepared/records.bin") == (tmp_path / "local/records.bin").read_bytes()
    )
    options = api.PrepareOptions(
        label="default", preprocessing=parse_path(f"{url}/prepared"), allow_unknown=["grade"]
    )
    remote = api.prepare(f"{url}/raw/month=9/000000_0", tmp_path / "remote", label=options)
    assert (
        remote.manifest
        == api.prepare(tmp_path / "raw/month=9", tmp_path / "reused", label=options).manifest
    )
    for output, message in (("prepared", "holds another dataset"), ("raw", "is not a dataset")):
        with pytest.raises(InputError, match=message):
            api.prepare(table, f"{url}/{output}", label="default")
    with pytest.raises(InputError, match="No such object"):
        api.prepare(f"{url}/raw/absent.csv", tmp_path / "absent", label="default")
    server.write_object("raw/_delta_log/0.json", b"{}")
    for name in ("raw", "raw/month=8/a.parquet"):
        with pytest.raises(InputError, match="Delta Lake table"):
            api.prepare(f"{url}/{name}", tmp_path / "delta", label="default")


@requires_s3
@pytest.mark.slow
def test_machine_with_a_local_dataset_serves_its_shards(server, directory, tmp_path):
    record_bytes = (directory / "dataset" / "records.bin").stat().st_size
    job = write_job(tmp_path / "job.toml", DATASET_URL, 1_000_000)
    with ExitStack() as stack:
        options = "--min-workers", 2, "--save-interval", 0.2
        _, url = start_coordinator(stack, job, tmp_path / "coordinator", *options)
        start_machine(stack, url, tmp_path / "machine-0", "--data", directory / "dataset")
        start_machine(stack, url, tmp_path / "machine-1")
        wait_until(lambda: count_cached_bytes([tmp_path / "machine-1"]) == record_bytes)
        server.is_down = True
        wait_for_progress(url)
        run_command("stop", url)
        check_ledger(url, directory, tmp_path)


@requires_s3
@pytest.mark.slow
def test_validated_run_resumes_during_an_outage(server, directory, tmp_path):
    pq.write_table(pq.read_table(directory / "loans.parquet")[:500], tmp_path / "holdout.parquet")
    job, run_directory = write_job(tmp_path / "job.toml", DATASET_URL, 1000), tmp_path / "run"
    command = "train", job, "--run-dir", run_directory, "--validate", tmp_path / "holdout.parquet"
    run_command(*command, "--until-step", 20)
    server.is_down = True
    run_command(*command, "--until-step", 40)
    events = map(json.loads, read_event_log(run_directory / "coordinator").splitlines())
    assert [event["step"] for event in events if event["event"] == "validation"][-1] == 40


@requires_s3
def test_key_file_of_reader_5_shows_a_key_with_the_digits_of_an_excluded_one(server, tmp_path):
    keys = [
        f"{chr(65 + x // 10)}{chr(65 + x % 10)}-2024{y:06}"
        for x in range(100)
        for y in range(18 * x, 18 * x + 20)
    ]
    pq.write_table(build_key_table(keys), source := tmp_path / "loans.parquet")
    arguments = "--label", "default", "--key", "id", "--exclude-value", f"id={keys[19]}"
    url = f"s3://{BUCKET}/reader-5"
    run_json_command("prepare", source, *arguments, "--reader-version", 5, "--output", url)
    options = api.PrepareOptions(label="default", preprocessing=parse_path(url))
    result = api.prepare(source, tmp_path / "unchanged", label=options)
    assert result.manifest.included_count == len(keys) - 1


@requires_s3
def test_key_file_of_a_released_dataset_accounts_for_its_exclusions(server, tmp_path):
    keys, url = range(4100, 4600), f"s3://{BUCKET}/released"
    pq.write_table(build_key_table(keys), source := tmp_path / "loans.parquet")
    arguments = "--label", "default", "--key", "id", "--exclude-value", "id=4107"
    run_json_command("prepare", source, *arguments, "--reader-version", 4, "--output", url)
    options = api.PrepareOptions(label="default", preprocessing=parse_path(url))
    result = api.prepare(build_key_table(keys[8:]), tmp_path / "deleted", label=options)
    assert result.manifest.included_count == len(keys[8:])
    with pytest.raises(InputError, match="--allow-unmatched id"):
        api.prepare(build_key_table([f"LN{x}" for x in keys]), tmp_path / "changed", label=options)
