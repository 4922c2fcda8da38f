"""Two commands that write one prefix never both succeed with different content."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from exactring.errors import ExactringError, InputError
from exactring.object_store import operations, parse_path
from exactring.saved_state import bundle_writer
from exactring.saved_state.outputs import write_bundle_directory, write_output_file
from tests.support.object_store.object_store_writers import (
    read_objects,
    write_bundle,
    write_dataset,
    write_files,
)
from tests.support.s3_server import BUCKET, requires_s3

pytestmark = requires_s3
PART_BYTES = 5 << 20


@pytest.fixture
def server(running_server, monkeypatch, use_separate_hosts):
    monkeypatch.setattr(operations, "_PART_BYTES", PART_BYTES)
    return running_server.configure_clients(monkeypatch)


def run_interleaved(server, is_delayed, write_first, write_second):
    """Run write_second while one request of write_first is delayed; return the successes."""
    has_paused, may_continue = Event(), Event()

    def delay_request(request):
        if not has_paused.is_set() and is_delayed(request):
            has_paused.set()
            may_continue.wait(120)

    server.inject_fault = delay_request
    with ThreadPoolExecutor() as executor:
        (first := executor.submit(write_first)).add_done_callback(lambda _: has_paused.set())
        assert has_paused.wait(120)
        (second := executor.submit(write_second)).exception()
        may_continue.set()
    server.reset_faults()
    assert all(isinstance(item.exception(), ExactringError | None) for item in (first, second))
    return [item.result() for item in (first, second) if item.exception() is None]


@pytest.mark.parametrize("write_output", [write_dataset, write_bundle])
@pytest.mark.parametrize("kind", ["PUT", "HEAD", "LIST"])
def test_exactly_one_of_two_writers_succeeds(server, write_output, kind):
    root = parse_path(f"s3://{BUCKET}/{write_output.__name__}/{kind}")
    write_output(root / "alone", 1)
    for index in range(sum(request.kind == kind for request in server.requests)):
        output, remaining = root / f"{index}-delayed", itertools.count(index, -1)
        results = run_interleaved(
            server,
            lambda request, remaining=remaining: request.kind == kind and next(remaining) == 0,
            lambda output=output: write_output(output, 1),
            lambda output=output: write_output(output, 2),
        )
        assert results == [read_objects(output)], index


def test_delayed_multipart_upload_replaces_nothing(server):
    output = parse_path(f"s3://{BUCKET}/multipart")
    results = run_interleaved(
        server,
        lambda request: request.kind == "COMPLETE",
        lambda: write_dataset(output, 1, PART_BYTES + 1),
        lambda: write_dataset(output, 2),
    )
    assert [len(item["records.bin"]) for item in (*results, read_objects(output))] == [1, 1]


@pytest.mark.parametrize(
    "fault",
    [
        "drop_response",
        (501, "NotImplemented"),
        (400, "NotImplemented"),
        (412, "PreconditionFailed"),
    ],
)
def test_single_writer_outlasts_lost_responses_and_unsupported_conditions(
    server, monkeypatch, fault
):
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
    output = parse_path(f"s3://{BUCKET}/retried-{fault[0]}")
    server.inject_fault = lambda request: (
        fault
        if request.kind in ("PUT", "COMPLETE") and server.requests.count(request) == 1
        else None
    )
    assert write_dataset(output, 1, PART_BYTES + 1) == read_objects(output)


def test_exclusive_file_is_written_once(server):
    path = parse_path(f"s3://{BUCKET}/job.toml")

    def write_content(content):
        with write_output_file(path, is_exclusive=True) as file:
            file.write(content)
        return content

    results = run_interleaved(
        server, lambda r: r.kind == "PUT", lambda: write_content(b"1"), lambda: write_content(b"2")
    )
    assert results == [path.read_bytes()]
    with pytest.raises(InputError, match="exists"):
        write_content(b"3")


def test_exclusive_upload_keeps_its_condition_after_a_conflict(server):
    path = parse_path(f"s3://{BUCKET}/conflict.toml")

    def commit_other_write(request):
        if request.kind == "PUT" and server.requests.count(request) == 1:
            return 409, "ConditionalRequestConflict"
        if request.kind == "PUT":
            server.write_object(request.key, b"other")
        return None

    server.inject_fault = commit_other_write
    with (
        pytest.raises(InputError, match="exists"),
        write_output_file(path, is_exclusive=True) as file,
    ):
        file.write(b"own")
    assert path.read_bytes() == b"other"


def write_without_manifest(server, output, number):
    """Leave what an interrupted command leaves."""
    inject_fault = server.inject_fault
    server.inject_fault = lambda request: (
        (403, "AccessDenied") if request.kind == "PUT" and "manifest" in request.key else None
    )
    with pytest.raises(ExactringError):
        write_dataset(output, number)
    server.inject_fault = inject_fault


@pytest.mark.parametrize(("kind", "name"), [("PUT", "records.bin"), ("DELETE", "vocabulary-2.txt")])
def test_delayed_request_spares_a_leftover_with_the_bytes_of_the_winner(server, kind, name):
    write_without_manifest(server, output := parse_path(f"s3://{BUCKET}/three-{kind}"), 2)
    results = run_interleaved(
        server,
        lambda request: request.kind == kind and request.key.endswith(name),
        lambda: write_dataset(output, 1),
        lambda: write_dataset(output, 2),
    )
    assert results == [read_objects(output)]


def write_streamed_bundle(output, number):
    with write_bundle_directory(output) as writer:
        files = {"model.safetensors": bytes([number]) * bundle_writer.PART_BYTES}
        writer.write_file(*files, files.values())
        return files | write_files(writer.directory, ["bundle.json", "SHA256SUMS"], bytes([number]))


@pytest.mark.parametrize("interruption_count", [1, 2])
def test_delayed_upload_spares_a_streamed_file_with_the_bytes_of_a_leftover(
    server, interruption_count
):
    def write_incomplete_bundle(number):
        inject_fault = server.inject_fault
        server.inject_fault = lambda request: (
            (403, "AccessDenied") if request.kind == "PUT" and "SHA256SUMS" in request.key else None
        )
        with pytest.raises(ExactringError):
            write_streamed_bundle(output, number)
        server.inject_fault = inject_fault

    def write_winner():
        if interruption_count == 2:
            write_incomplete_bundle(3)
        return write_streamed_bundle(output, 2)

    output = parse_path(f"s3://{BUCKET}/streamed-{interruption_count}")
    write_incomplete_bundle(2)
    results = run_interleaved(
        server,
        lambda request: request.kind == "COMPLETE" and request.key.endswith("safetensors"),
        lambda: write_streamed_bundle(output, 1),
        write_winner,
    )
    is_intact = results == [read_objects(output)]  # pytest would print a diff of 16 MiB
    assert is_intact


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an ETag names content, so a fourth command can restore the one that a request names",
)
def test_delayed_upload_spares_the_winner_after_two_interrupted_commands(server):
    def write_after_interruption():
        write_without_manifest(server, output, 3)
        return write_dataset(output, 2)

    write_without_manifest(server, output := parse_path(f"s3://{BUCKET}/four"), 2)
    results = run_interleaved(
        server,
        lambda request: request.kind == "PUT" and request.key.endswith("records.bin"),
        lambda: write_dataset(output, 1),
        write_after_interruption,
    )
    assert results == [read_objects(output)]
