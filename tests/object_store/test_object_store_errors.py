"""Failed requests of every kind, replaced objects, and a policy that is limited to one prefix."""

import io
import itertools
import random
import tracemalloc

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.verify import verify_bundle
from exactring.errors import ExactringError, InputError
from exactring.job.layout import Layout
from exactring.object_store import StoreUnavailableError, operations, parse_path
from exactring.object_store.client import MAX_ATTEMPT_COUNT
from exactring.saved_state.bundle import Bundle
from exactring.storage.backups.shards import read_file
from exactring.storage.checkpoints.model_file import MODEL_FILE_NAME, ModelFile
from tests.support.commands import run_command, run_json_command
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.tables import build_loan_columns

pytestmark = requires_s3

URL = f"s3://{BUCKET}"
TABLE = pa.table(build_loan_columns(300))
EXPIRED = 400, "ExpiredToken"
PART_BYTES = 5 << 20  # the smallest that S3 accepts


def encode_parquet(table=TABLE):
    buffer = io.BytesIO()
    pq.write_table(table, buffer)
    return buffer.getvalue()


def fail_requests(server, is_affected, fault, count=None):
    numbers = itertools.count(1)
    server.inject_fault = lambda request: (
        fault if is_affected(request) and next(numbers) <= (count or float("inf")) else None
    )


@pytest.fixture
def server(running_server, monkeypatch):
    monkeypatch.setattr(operations, "_PART_BYTES", PART_BYTES)
    return running_server.configure_clients(monkeypatch)


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    api.prepare(TABLE, directory / "dataset", label="default")
    (directory / "job.toml").write_text(
        'steps = 4\nglobal_batch_size = 32\ndata.path = "dataset"\nmodel.hidden_sizes = [600, 600]'
    )
    options = "--run-dir", directory / "run", "--threads", 1, "--archive-interval", 2
    run_command("train", directory / "job.toml", *options)
    return directory / "run"


def copy_through_store(path, source):
    """Send every kind of request but ABORT, and return the content that comes back."""
    (path / "large").upload_file(source)
    (path / "small").write_bytes(b"small")
    (path / "small").unlink()
    assert [child.name for child in path.iterdir()] == ["large"]
    return (path / "large").read_bytes()


@pytest.fixture
def large_file(tmp_path):
    (tmp_path / "large").write_bytes(random.Random(1).randbytes(PART_BYTES + 1000))
    return tmp_path / "large"


KINDS = "HEAD", "GET", "LIST", "PUT", "CREATE", "PART", "COMPLETE", "DELETE"


@pytest.mark.parametrize("kind", KINDS)
def test_a_refused_request_is_reported_and_leaves_no_upload(server, large_file, kind):
    fail_requests(server, lambda request: request.kind == kind, EXPIRED)
    with pytest.raises(StoreUnavailableError, match=r"ExpiredToken|\(400\)"):
        copy_through_store(parse_path(f"{URL}/refused/{kind}"), large_file)
    uploads = server.client.list_multipart_uploads(Bucket=BUCKET, Prefix=f"refused/{kind}")
    assert not uploads.get("Uploads")


@pytest.mark.slow
@pytest.mark.parametrize("fault", [(500, "InternalError"), "drop_response", "truncate_body"])
def test_one_failure_of_each_kind_of_request_is_retried(server, large_file, fault):
    kinds = set(KINDS)

    def inject_fault(request):
        if request.kind not in kinds:
            return None
        kinds.remove(request.kind)
        return fault

    server.inject_fault = inject_fault
    assert copy_through_store(parse_path(f"{URL}/retried"), large_file) == large_file.read_bytes()
    assert not kinds


def test_an_error_in_a_successful_response_and_a_failed_abort_are_reported(server, large_file):
    faults = {"COMPLETE": (200, "InvalidPart"), "ABORT": EXPIRED}
    server.inject_fault = lambda request: faults.get(request.kind)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
        with pytest.raises(StoreUnavailableError, match="InvalidPart"):
            parse_path(f"{URL}/incomplete").upload_file(large_file)
    assert not parse_path(f"{URL}/incomplete").exists()


def test_a_listing_without_its_result_is_not_an_empty_directory(server):
    fail_requests(server, lambda request: request.kind == "LIST", (200, "InternalError"), 1)
    server.write_object("listed/a", b"1")
    assert [path.name for path in parse_path(f"{URL}/listed").iterdir()] == ["a"]


def test_a_backup_reader_tolerates_a_deletion_and_a_replacement_after_its_listing(server):
    for name in "ab":
        server.write_object(f"changing/{name}", b"old")
    deleted, replaced = parse_path(f"{URL}/changing").iterdir()
    deleted.unlink()
    replaced.write_bytes(b"longer")
    with pytest.raises(FileNotFoundError):
        deleted.read_bytes()
    assert (read_file(deleted), read_file(replaced)) == (b"", b"longer")


def test_a_file_of_terabytes_has_at_most_10_000_parts_and_is_streamed(server, tmp_path):
    with (tmp_path / "sparse").open("wb") as file:
        file.truncate(4 << 40)
    part_sizes = []

    def refuse_part(request, **_):
        part_sizes.append(len(request.body))
        raise InputError("refused")

    with operations.open_client(URL, operations.WRITE_LIMITS) as client:
        client.meta.events.register_first("request-created.s3.UploadPart", refuse_part)
        tracemalloc.start()
        try:
            with pytest.raises(InputError, match="refused"):
                parse_path(f"{URL}/terabytes").upload_file(tmp_path / "sparse")
            peak_bytes = tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
            client.meta.events.unregister("request-created.s3.UploadPart", refuse_part)
    assert (4 << 40) / 10_000 <= min(part_sizes) <= 5 << 30
    assert peak_bytes < 100 << 20


@pytest.mark.parametrize("buffering", [0, -1])
def test_random_reads_equal_those_of_a_file(server, buffering):
    generator = random.Random(2)
    content = generator.randbytes(300_000)
    server.write_object("random", content)
    with parse_path(f"{URL}/random").open("rb", buffering) as file:
        reference = io.BytesIO(content)
        for _ in range(150):
            method, argument = generator.choice(
                [
                    ("seek", generator.randrange(310_000)),
                    ("read", generator.randrange(100_000)),
                    ("read", generator.randrange(10)),
                    ("readline", -1),
                ]
            )
            assert getattr(file, method)(argument) == getattr(reference, method)(argument)


@pytest.mark.parametrize("name", ["loans.parquet", "loans.csv"])
def test_a_source_that_is_replaced_during_prepare_is_refused(server, tmp_path, name):
    def write_source(table):
        buffer = io.BytesIO()
        (pyarrow.csv.write_csv if "csv" in name else pq.write_table)(table, buffer)
        server.write_object(f"replaced/{name}", buffer.getvalue())

    def replace_source(request):
        if request.kind == "GET" and next(read_numbers) == 1:
            write_source(TABLE.take(list(range(299, -1, -1))))

    write_source(TABLE)
    read_numbers, server.inject_fault = itertools.count(), replace_source
    with pytest.raises(InputError, match=f"{name} was replaced"):
        api.prepare(f"{URL}/replaced/{name}", tmp_path / "dataset", label="default")
    assert not (tmp_path / "dataset").exists()


def test_directory_markers_are_not_inputs(server, tmp_path):
    for key in ("marked/x.parquet/", "marked/empty/", "marked/year=2020/"):
        server.write_object(key, b"")
    server.write_object("marked/year=2020/part-0.parquet", encode_parquet())
    result = api.prepare(f"{URL}/marked", tmp_path / "dataset", label="default")
    assert result.manifest.record_count == TABLE.num_rows


def test_an_empty_object_with_a_directory_name_is_not_a_file(server, monkeypatch):
    sizes = {"a": 0, "a/b": 0, "a/b/c": 1, "a/d": 2, "a/d/e": 3, "a//f": 4}  # no server has these
    versions = [
        operations.ObjectVersion(operations.ObjectName(BUCKET, key), "", size, 0)
        for key, size in sizes.items()
    ]
    monkeypatch.setattr(operations, "read_version", lambda name: versions[0])
    monkeypatch.setattr(operations, "_request_listing", lambda *_, **__: iter(versions[1:]))
    path = parse_path(f"{URL}/a")
    assert path.is_dir() and not path.is_file()
    keys = [child.object_name.key for child in path.rglob("*") if child.is_file()]
    assert keys == ["a/b/c", "a/d", "a/d/e", "a//f"]


@pytest.mark.slow
def test_the_workflow_needs_only_its_own_prefix(server, run_directory, tmp_path):
    server.write_object("team/raw/year=2024/part-00000-a.parquet", encode_parquet())
    server.allowed_prefix = "team/"
    api.prepare(f"{URL}/team/raw", f"{URL}/team/dataset", label="default")
    run_command("init", f"{URL}/team/dataset", "--output", f"{URL}/team/job.toml")
    run_command("export", run_directory, "--output", f"{URL}/team/bundle")
    run_command("verify", f"{URL}/team/bundle")
    run_command("predict", f"{URL}/team/bundle", f"{URL}/team/raw", "--output", f"{URL}/team/a.csv")
    assert server.read_object("team/a.csv").count(b"\n") == TABLE.num_rows + 1
    assert {request.bucket for request in server.requests} == {BUCKET}
    server.allowed_prefix = "other/"
    run_command("export", run_directory, "--output", f"{URL}/other")
    run_command("verify", f"{URL}/other")
    assert "AccessDenied" in run_command("verify", f"{URL}/team/bundle", exit_code=1).stderr


@pytest.mark.parametrize(
    ("key", "has_field_ids", "table_format"),
    [
        ("a/data/00000-0-a.parquet", False, "Iceberg"),
        ("b/data/20240101_a.parquet", True, "Iceberg"),
        ("c/year=2024/part-00000-a.parquet", False, "Delta Lake|streaming writer"),
        ("d/2024/a-0_0-1-1_20240101000000.parquet", False, "Hudi"),
        ("e/data/part-0.parquet", False, None),
    ],
)
def test_a_table_whose_metadata_is_denied_is_refused(
    server, tmp_path, key, has_field_ids, table_format
):
    fields = [
        field.with_metadata({"PARQUET:field_id": str(index + 1)} if has_field_ids else {})
        for index, field in enumerate(TABLE.schema)
    ]
    server.write_object(key, encode_parquet(TABLE.cast(pa.schema(fields))))
    directory = key.rpartition("/")[0]
    server.allowed_prefix = f"{directory}/"
    if table_format is None:
        result = api.prepare(f"{URL}/{directory}", tmp_path / "dataset", label="default")
        assert result.manifest.record_count == TABLE.num_rows
    else:
        with pytest.raises(InputError, match=f"({table_format}).*allow s3:ListBucket"):
            api.prepare(f"{URL}/{directory}", tmp_path / "dataset", label="default")


@pytest.mark.slow
@pytest.mark.parametrize("failed_name", ["bundle.json", "all.chunks", "job.json", "SHA256SUMS"])
def test_an_interrupted_export_fails_and_can_be_written_again(server, run_directory, failed_name):
    url = f"{URL}/interrupted/{failed_name}/bundle"
    fail_requests(server, lambda r: r.kind == "PUT" and r.key.endswith(failed_name), EXPIRED)
    result = run_command("export", run_directory, "--output", url, exit_code=1)
    assert "ExpiredToken" in result.stderr and not result.stdout
    server.reset_faults()
    with pytest.raises(ExactringError):
        verify_bundle(parse_path(url))
    written = run_json_command("export", run_directory, "--step", 2, "--output", url)
    assert verify_bundle(parse_path(url)).bundle_hash == written["bundle_hash"]


def test_an_export_does_not_replace_other_objects(server, run_directory):
    server.write_object(f"models/{MODEL_FILE_NAME}", b"another model")
    with pytest.raises(InputError, match="not an empty directory"):
        api.export(run_directory, f"{URL}/models")


def test_an_interrupted_dataset_can_be_replaced_by_another(server):
    fail_requests(server, lambda r: r.kind == "PUT" and r.key.endswith("manifest.json"), EXPIRED)
    with pytest.raises(StoreUnavailableError, match="ExpiredToken"):
        api.prepare(TABLE, f"{URL}/partial", label="default")
    server.reset_faults()
    api.prepare(TABLE.drop_columns("grade"), f"{URL}/partial", label="default")
    api.prepare(TABLE.drop_columns("grade"), f"{URL}/clean", label="default")
    names = [[p.name for p in parse_path(f"{URL}/{d}").iterdir()] for d in ("partial", "clean")]
    assert names[0] == names[1]


def test_a_model_is_downloaded_and_confirmed_once(server, run_directory):
    api.export(run_directory, f"{URL}/model")
    bundle = Bundle(parse_path(f"{URL}/model"))
    layout = Layout(bundle.job)
    server.reset_faults()
    list(ModelFile(bundle.directory, layout).read_chunks(range(layout.chunk_count)))
    confirmation_count = sum(request.kind == "GET" for request in server.requests) // 2
    assert len(server.requests) - confirmation_count < layout.chunk_count
    assert server.count_read_bytes(MODEL_FILE_NAME) == 2 * len(
        server.read_object(f"model/{MODEL_FILE_NAME}")
    )


def test_the_ca_bundle_variable_is_used(server, monkeypatch, tmp_path):
    monkeypatch.setenv(
        "AWS_ENDPOINT_URL", server.environment["AWS_ENDPOINT_URL"].replace(":", "s:", 1)
    )
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "absent.pem"))
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
    with pytest.raises(StoreUnavailableError, match="No such file"):
        parse_path(f"{URL}/ready").read_bytes()


@pytest.mark.parametrize("fault", [(500, "InternalError"), (503, "SlowDown")])
def test_every_request_gets_all_its_attempts(server, monkeypatch, fault):
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)
    server.write_object("attempts", b"content")
    version = operations.read_version(operations.ObjectName(BUCKET, "attempts"))
    server.reset_faults()
    server.inject_fault = lambda item: (
        fault if server.requests.count(item) % MAX_ATTEMPT_COUNT else None
    )
    assert [operations.read_range(version, 0, 7) for _ in range(40)] == [b"content"] * 40
    server.reset_faults()
    server.inject_fault = lambda _: fault
    with pytest.raises(StoreUnavailableError):
        operations.read_range(version, 0, 7)
    assert [item.key for item in server.requests].count("attempts") == MAX_ATTEMPT_COUNT
