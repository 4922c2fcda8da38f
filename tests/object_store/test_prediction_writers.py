"""Parquet readers see one complete output of `predict --scheduler`, or refuse the directory."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier, BrokenBarrierError, Event

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import ExactringError, InputError
from exactring.object_store import parse_path
from exactring.object_store.operations import copy_object
from exactring.scoring import prediction_objects, prediction_parts
from tests.support.audit.rebuild import build_bundle
from tests.support.object_store.remote_tasks import SCHEDULER, deny_deletions, use_thread_cluster
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.scoring import FILE_ROW_COUNT, JOB, build_rows, use_small_tasks

pytestmark = requires_s3
FILE_COUNT = 2


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    return build_bundle(tmp_path_factory.mktemp("run"), build_rows(50, 900), JOB, keys=["id"])


@pytest.fixture
def server(running_server, monkeypatch, use_separate_hosts):
    use_small_tasks(monkeypatch)
    use_thread_cluster(monkeypatch)
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
    return running_server.configure_clients(monkeypatch)


@pytest.fixture
def root(tmp_path):
    return parse_path(f"s3://{BUCKET}/{tmp_path.name}")


@pytest.fixture
def write_scores(bundle, tmp_path):
    """Each number has its own rows. Returns their keys."""

    def write_output(output, number, scheduler=SCHEDULER):
        tables = [build_rows(FILE_COUNT * number + index) for index in range(FILE_COUNT)]
        paths = [tmp_path / f"{number}-{index}.parquet" for index in range(FILE_COUNT)]
        for table, path in zip(tables, paths, strict=True):
            if not path.exists():
                pq.write_table(table, path)
        api.write_predictions(bundle, paths, output, keys=["id"], scheduler=scheduler)
        return pa.concat_tables(tables)["id"].to_pylist()

    return write_output


def read_keys(server, output):
    """Return None if a reader refuses the directory. The requests bypass the proxy."""
    prefix = f"{output.object_name.key}/"
    objects = server.client.list_objects_v2(Bucket=BUCKET, Prefix=prefix).get("Contents", ())
    try:
        tables = [pq.read_table(pa.py_buffer(server.read_object(x["Key"]))) for x in objects]
    except pa.ArrowInvalid:
        return None
    return [key for table in tables for key in table["id"].to_pylist()]


def is_output_change(request):
    return request.kind in ("PUT", "DELETE") and "/scores.parquet/" in request.key


@pytest.mark.parametrize("delayed_index", range(10))
@pytest.mark.parametrize("stops_second", [False, True])
def test_delayed_request_leaves_a_complete_or_refused_output(
    server, root, write_scores, delayed_index, stops_second
):
    """With stops_second, the first command ends while the second has copied only one part."""
    expected = [write_scores(output := root / "scores.parquet", 0)]
    counter, has_paused, may_continue = itertools.count(), Event(), Event()

    def delay_request(request):
        if not has_paused.is_set():
            if is_output_change(request) and next(counter) == delayed_index:
                has_paused.set()
                may_continue.wait(50)
        elif stops_second and request.kind == "PUT" and "part-00001" in request.key:
            if not may_continue.is_set() and request.key not in first_keys:
                may_continue.set()
                first.exception(50)
                observed.append(read_keys(server, output))
            return
        if not has_paused.is_set():
            first_keys.add(request.key.replace("part-00000", "part-00001"))

    observed, first_keys, server.inject_fault = [], set(), delay_request
    with ThreadPoolExecutor() as executor:
        first = executor.submit(write_scores, output, 1)
        first.add_done_callback(lambda _: has_paused.set())
        assert has_paused.wait(120)
        (second := executor.submit(write_scores, output, 2)).exception()
        may_continue.set()
    server.reset_faults()
    assert all(isinstance(item.exception(), InputError | None) for item in (first, second))
    results = [item.result() for item in (first, second) if item.exception() is None]
    assert read_keys(server, output) in (results or expected)
    assert all(keys in (None, *expected, *results) for keys in observed)


@pytest.mark.parametrize("failed_index", range(9))
def test_repetition_completes_an_interrupted_replacement(server, root, write_scores, failed_index):
    earlier, counter = write_scores(output := root / "scores.parquet", 0), itertools.count()
    server.inject_fault = lambda request: (
        (500, "InternalError")
        if is_output_change(request) and next(counter) >= failed_index
        else None
    )
    with pytest.raises(ExactringError):
        write_scores(output, 1)
    assert read_keys(server, output) in (None, earlier)
    server.reset_faults()
    assert write_scores(output, 1) == read_keys(server, output)
    assert {path.parent for path in root.rglob("*") if path.is_file()} == {output}


def interrupt_at_copy(server, write_output, copies_rows):
    """The command loses the store at a copy, which is deferred. Returns its source's key and bytes.

    That is the first copy of a part's rows, or without copies_rows, the first to a part's name.
    """
    send_copy, sources = prediction_objects.copy_object, []

    def defer_copy(source, target, *arguments):
        is_skipped = copies_rows and source.name.key.endswith("/.placeholder")
        if not (sources or is_skipped) and "/part-" in target.key:
            sources.append((source.name.key, server.read_object(source.name.key)))
            faults = iter(["defer_request"])
            server.inject_fault = lambda _: next(faults, "drop_request")
        return send_copy(source, target, *arguments)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(ExactringError):
        patch.setattr(prediction_objects, "_REQUEST_THREAD_COUNT", 1)
        patch.setattr(prediction_objects, "copy_object", defer_copy)
        write_output()
    server.reset_faults()
    return sources[0]


def ignore_copy_conditions(monkeypatch):
    """As some stores do."""
    monkeypatch.setattr(prediction_objects, "copy_object", lambda a, b, _: copy_object(a, b, {}))


UNCONDITIONAL_COPY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a condition stops a copy that has its source"
)


@pytest.mark.parametrize(
    ("allows_deletions", "has_conditions"),
    [(True, True), (False, True), pytest.param(True, False, marks=UNCONDITIONAL_COPY)],
)
def test_copy_that_outlasts_the_next_command_adds_no_rows(
    server, root, write_scores, monkeypatch, allows_deletions, has_conditions
):
    """The store has read the source before its deletion, and writes the target only now."""
    output = root / "scores.parquet"
    if not has_conditions:
        ignore_copy_conditions(monkeypatch)
    server.inject_fault = (lambda _: None) if allows_deletions else deny_deletions
    source = interrupt_at_copy(server, lambda: write_scores(output, 0), copies_rows=True)
    expected = write_scores(output, 1)
    server.write_object(*source)
    assert server.send_deferred_requests() == 1
    assert read_keys(server, output) == expected


@pytest.mark.parametrize("has_conditions", [True, False])
@pytest.mark.parametrize("copies_rows", [True, False])
def test_copy_that_arrives_at_the_end_of_a_resumed_commit_changes_nothing(
    server, root, write_scores, tmp_path, monkeypatch, copies_rows, has_conditions
):
    """A resumed command has the sources of the interrupted one."""

    def send_copy(request):
        if request.kind == "DELETE" and request.key.endswith("incomplete.parquet"):
            counts.append(server.send_deferred_requests())

    monkeypatch.setattr("tempfile.gettempdir", lambda: str(tmp_path))
    monkeypatch.setattr("exactring.engines.task_runner.is_checkpoint_due", lambda *_: True)
    if not has_conditions:
        ignore_copy_conditions(monkeypatch)
    output, counts = root / "scores.parquet", []
    interrupt_at_copy(server, lambda: write_scores(output, 0), copies_rows)
    server.inject_fault = send_copy
    assert write_scores(output, 0) == read_keys(server, output)
    assert sum(counts) == 1


@pytest.mark.parametrize("has_conditions", [True, False])
def test_first_attempt_of_a_copy_may_arrive_after_the_last_check(
    server, root, write_scores, monkeypatch, has_conditions
):
    def defer_first_copy(request):
        if request.kind == "DELETE" and request.key.endswith("incomplete.parquet"):
            counts.append(server.send_deferred_requests())
        is_copy = request.kind == "PUT" and "/part-00001" in request.key
        return "defer_request" if is_copy and server.requests.count(request) == 1 else None

    if not has_conditions:
        ignore_copy_conditions(monkeypatch)
    output, counts, server.inject_fault = root / "scores.parquet", [], defer_first_copy
    assert write_scores(output, 0) == read_keys(server, output)
    assert counts == [1]


@pytest.mark.parametrize("fault", [(400, "InvalidArgument"), (501, "NotImplemented")])
def test_store_that_rejects_conditions_gets_one_copy_for_each_part(
    server, root, write_scores, fault
):
    server.inject_fault = lambda x: fault if x.kind == "PUT" and "/.probe" in x.key else None
    assert write_scores(output := root / "scores.parquet", 0) == read_keys(server, output)
    assert sum(x.kind == "PUT" and "/part-" in x.key for x in server.requests) == FILE_COUNT


@pytest.mark.parametrize("fault", ["drop_response", (501, "NotImplemented")])
@pytest.mark.parametrize("copy_index", range(2))
def test_conditional_copy_may_lose_its_response_or_be_unsupported(
    server, root, write_scores, fault, copy_index
):
    output, counter = root / "scores.parquet", itertools.count()
    server.inject_fault = lambda x: (
        fault
        if x.kind == "PUT" and "/part-00001" in x.key and next(counter) == copy_index
        else None
    )
    assert write_scores(output, 0) == read_keys(server, output)
    assert next(counter) > copy_index


def test_repetition_changes_no_object(server, root, write_scores):
    write_scores(output := root / "scores.parquet", 0)
    server.reset_faults()
    assert write_scores(output, 0) == read_keys(server, output)
    assert not any(map(is_output_change, server.requests))


def test_new_output_needs_no_deletion(server, root, write_scores):
    output, observed = root / "scores.parquet", []

    def apply_policy(request):
        if request.kind == "PUT" and is_output_change(request):
            observed.append(read_keys(server, output))
        return deny_deletions(request)

    server.inject_fault = apply_policy
    expected = write_scores(output, 0)
    assert observed == [[], *[None] * (2 * FILE_COUNT + 1)]
    assert write_scores(output, 0) == expected
    with pytest.raises(InputError, match="needs s3:DeleteObject"):
        write_scores(output, 1)
    assert read_keys(server, output) == expected
    assert len(expected) == FILE_COUNT * FILE_ROW_COUNT
    staged = (path for path in (root / ".scores.parquet.partial").rglob("*") if path.is_file())
    assert {path.stat().st_size for path in staged} == {0}


@pytest.mark.parametrize("is_local", [False, True])
def test_command_without_a_scheduler_replaces_a_directory(
    server, root, write_scores, tmp_path, monkeypatch, is_local
):
    output = (tmp_path / "outputs" if is_local else root) / "scores.parquet"
    write_scores(output, 0)
    monkeypatch.setattr("exactring.scoring.graph.MIN_GRAPH_BYTES", 1 << 30)
    expected = write_scores(output, 1, scheduler=None)
    (path,) = (path for path in output.parent.rglob("*") if path.is_file())
    assert output == (path if is_local else path.parent)
    assert pq.read_table(pa.py_buffer(path.read_bytes()))["id"].to_pylist() == expected


@pytest.mark.parametrize("refused_name", [".partial/", "/part-"])
def test_refused_upload_without_a_scheduler_keeps_the_directory(
    server, root, write_scores, monkeypatch, refused_name
):
    def enforce_quota(request):
        is_refused = refused_name in request.key or request.key.endswith("scores.parquet")
        return (403, "QuotaExceeded") if request.kind == "PUT" and is_refused else None

    expected = write_scores(output := root / "scores.parquet", 0)
    monkeypatch.setattr("exactring.scoring.graph.MIN_GRAPH_BYTES", 1 << 30)
    server.inject_fault = enforce_quota
    with pytest.raises(ExactringError, match="QuotaExceeded"):
        write_scores(output, 1, scheduler=None)
    assert read_keys(server, output) == expected


def test_command_without_a_scheduler_during_a_commit_leaves_its_output(
    server, root, write_scores, monkeypatch
):
    def check_and_run_other(*arguments):
        monkeypatch.setattr(prediction_objects, "_check_targets", check_targets)
        listed = check_targets(*arguments)
        results.append(write_scores(output, 1, scheduler=None))
        return listed

    output, results = root / "scores.parquet", []
    check_targets = prediction_objects._check_targets
    monkeypatch.setattr("exactring.scoring.graph.MIN_GRAPH_BYTES", 1 << 30)
    monkeypatch.setattr(prediction_objects, "_check_targets", check_and_run_other)
    write_scores(output, 0)
    assert [read_keys(server, output)] == results


def test_part_above_the_limit_of_one_copy_is_copied_in_parts(
    server, root, write_scores, monkeypatch
):
    def limit_copy(request):
        """The first request for a part copies its placeholder."""
        is_copy = request.kind == "PUT" and "/part-" in request.key
        return (400, "InvalidRequest") if is_copy and server.requests.count(request) > 1 else None

    monkeypatch.setattr("exactring.object_store.operations.MAX_COPY_BYTES", 800, raising=False)
    output, server.inject_fault = root / "scores.parquet", limit_copy
    assert write_scores(output, 0) == read_keys(server, output)


def test_marker_stays_after_a_refused_copy_whose_first_attempt_may_still_end(
    server, root, write_scores
):
    write_scores(output := root / "scores.parquet", 0)
    faults = itertools.chain(["drop_request"], itertools.repeat((403, "QuotaExceeded")))
    server.inject_fault = lambda x: next(faults) if x.kind == "PUT" and "/part-" in x.key else None
    with pytest.raises(ExactringError, match="QuotaExceeded"):
        write_scores(output, 1)
    assert read_keys(server, output) is None


@pytest.mark.parametrize("paused_index", range(8))
def test_commit_with_an_unanswered_copy_leaves_no_marker_in_the_output_of_an_earlier_one(
    server, root, write_scores, monkeypatch, paused_index
):
    """The second commit begins at one of the first one's requests after its copies."""
    write_scores(output := root / "scores.parquet", 0)
    commit_objects, check_targets = (
        prediction_objects.commit_objects,
        prediction_objects._check_targets,
    )
    is_staged, has_copied, may_commit, has_started = Event(), Event(), Event(), Event()
    counter, futures = itertools.count(), {}

    def commit_in_turn(*arguments):
        if not is_staged.is_set():
            is_staged.set()
            may_commit.wait(120)
        commit_objects(*arguments)

    def check_and_notify(*arguments):
        listed = check_targets(*arguments)
        has_copied.set()
        return listed

    def delay_request(request):
        if has_copied.is_set() and next(counter) == paused_index:
            may_commit.set()
            has_started.wait(120)
        is_copy = request.kind == "PUT" and "/scores.parquet/part-" in request.key
        if is_copy and may_commit.is_set() and not futures["first"].done():
            has_started.set()
            futures["first"].exception(120)
            return "drop_request"
        return None

    monkeypatch.setattr(prediction_objects, "commit_objects", commit_in_turn)
    monkeypatch.setattr(prediction_objects, "_check_targets", check_and_notify)
    server.inject_fault = delay_request
    with ThreadPoolExecutor() as executor:
        futures["second"] = executor.submit(write_scores, output, 2)
        futures["second"].add_done_callback(lambda _: has_started.set())
        assert is_staged.wait(120)
        futures["first"] = executor.submit(write_scores, output, 1)
        futures["first"].add_done_callback(lambda _: may_commit.set())
    second_error = futures["second"].exception()
    assert isinstance(second_error, InputError | None)
    assert futures["first"].exception() is None
    assert read_keys(server, output) == futures["first" if second_error else "second"].result()


def test_marker_is_removed_after_a_refused_copy_whose_first_attempt_was_throttled(
    server, root, write_scores
):
    expected = write_scores(output := root / "scores.parquet", 0)
    faults = itertools.chain([(503, "SlowDown")], itertools.repeat((403, "QuotaExceeded")))
    server.inject_fault = lambda x: next(faults) if x.kind == "PUT" and "/part-" in x.key else None
    with pytest.raises(ExactringError, match="QuotaExceeded"):
        write_scores(output, 1)
    assert read_keys(server, output) == expected


@pytest.mark.parametrize("seed", range(6))
def test_one_of_two_simultaneous_commits_succeeds(server, root, write_scores, monkeypatch, seed):
    """Both have checked their sources before either discards an object."""
    write_scores(output := root / "scores.parquet", 0)
    start, check, generator = Barrier(2), Barrier(2), random.Random(seed)
    replace_objects, has_sources = (
        prediction_objects._replace_objects,
        prediction_objects._has_sources,
    )

    def replace_together(*arguments):
        start.wait(120)
        replace_objects(*arguments)

    def check_together(sources):
        result = has_sources(sources)
        with suppress(BrokenBarrierError):
            check.wait(2)
        return result

    monkeypatch.setattr(prediction_objects, "_replace_objects", replace_together)
    monkeypatch.setattr(prediction_objects, "_has_sources", check_together)
    server.inject_fault = lambda _: time.sleep(generator.random() * 0.02 * (seed % 3))
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(write_scores, output, number) for number in (1, 2)]
    assert all(isinstance(item.exception(), InputError | None) for item in futures)
    assert read_keys(server, output) in [x.result() for x in futures if x.exception() is None]


def test_parts_that_appear_during_the_upload_of_one_file_are_replaced(
    server, root, write_scores, monkeypatch
):
    def upload_and_add_part(*arguments, **options):
        upload_output_file(*arguments, **options)
        (output / f"part-00000-{'a' * 16}.parquet").write_bytes(output.read_bytes())

    output, upload_output_file = root / "scores.parquet", prediction_parts.upload_output_file
    monkeypatch.setattr("exactring.scoring.graph.MIN_GRAPH_BYTES", 1 << 30)
    monkeypatch.setattr(prediction_parts, "upload_output_file", upload_and_add_part)
    assert write_scores(output, 0, scheduler=None) == read_keys(server, output)
    assert not output.is_nonempty_object()


def test_directory_replaces_a_single_file(server, root, write_scores, monkeypatch):
    monkeypatch.setattr("exactring.scoring.graph.MIN_GRAPH_BYTES", 1 << 30)
    write_scores(output := root / "scores.parquet", 0, scheduler=None)
    assert write_scores(output, 1) == read_keys(server, output)
    assert not output.is_nonempty_object()
