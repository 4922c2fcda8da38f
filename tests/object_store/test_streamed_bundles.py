"""A bundle's large files are uploaded without a local copy, and downloaded once."""

import collections

import pytest

from exactring import api
from exactring.audit import export
from exactring.audit.export import export_bundle
from exactring.audit.verify import verify_bundle
from exactring.errors import MismatchError
from exactring.object_store import parse_path
from exactring.object_store.client import WRITE_LIMITS, open_client
from exactring.saved_state.bundle_writer import BundleWriter
from exactring.saved_state.sources import open_saved_run
from exactring.scoring.prediction import Model
from tests.support.audit.rebuild import JOB, build_bundle, build_rows
from tests.support.s3_server import BUCKET, requires_s3

pytestmark = requires_s3
PART_BYTES = 5 << 20


@pytest.fixture
def server(running_server, monkeypatch):
    monkeypatch.setattr("exactring.saved_state.bundle_writer.PART_BYTES", PART_BYTES)
    return running_server.configure_clients(monkeypatch)


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    job_text = JOB.replace("[4]", "[1280, 1280]")
    return build_bundle(tmp_path_factory.mktemp("run"), build_rows(0), job_text, keys=["id"])


def test_large_files_are_neither_staged_nor_read_back(server, bundle, monkeypatch):
    staged_sizes, seal_bundle = [], export._seal_bundle

    def record_staged_sizes(writer, signing_key):
        staged_sizes.extend(path.stat().st_size for path in writer.directory.rglob("*"))
        seal_bundle(writer, signing_key)

    monkeypatch.setattr(export, "_seal_bundle", record_staged_sizes)
    output = parse_path(f"s3://{BUCKET}/streamed")
    result = export_bundle(bundle.with_name("run"), output)
    assert 0 < sum(staged_sizes) < PART_BYTES / 10
    assert sum(request.byte_count for request in server.requests) < PART_BYTES / 10
    assert result == verify_bundle(output) == verify_bundle(bundle)


@pytest.mark.parametrize("read_bundle", [verify_bundle, lambda path: Model(open_saved_run(path))])
def test_large_files_are_downloaded_once(server, bundle, read_bundle):
    export_bundle(bundle, output := parse_path(f"s3://{BUCKET}/once-{id(read_bundle)}"))
    server.reset_faults()
    read_bundle(output)
    byte_counts = collections.Counter()
    for request in server.requests:
        byte_counts[request.key.partition("/")[2]] += request.byte_count
    large_counts = {name: count for name, count in byte_counts.items() if count > PART_BYTES}
    assert "model.safetensors" in large_counts
    assert large_counts == {name: (bundle / name).stat().st_size for name in large_counts}


@pytest.mark.parametrize("is_digest_checked", [True, False])
def test_damaged_part_is_uploaded_again(server, bundle, monkeypatch, is_digest_checked):
    with open_client("", WRITE_LIMITS) as client:
        upload_part, damaged_parts = client.upload_part, set()

    def upload_damaged_part(**fields):
        if (part := (fields["Key"], fields["PartNumber"])) not in damaged_parts:
            damaged_parts.add(part)
            fields["Body"] = bytes([fields["Body"][0] ^ 1]) + fields["Body"][1:]
            if not is_digest_checked:
                del fields["ContentMD5"]
        return upload_part(**fields)

    monkeypatch.setattr(client, "upload_part", upload_damaged_part)
    output = parse_path(f"s3://{BUCKET}/damaged-{is_digest_checked}")
    assert export_bundle(bundle.with_name("run"), output) == verify_bundle(output)
    assert len(damaged_parts) == 5


def test_failed_export_aborts_its_uploads(server, bundle, monkeypatch):
    def refuse_bundle(*_, **__):
        raise MismatchError("refused")

    monkeypatch.setattr(export, "check_bundle", refuse_bundle)
    with pytest.raises(MismatchError, match="refused"):
        export_bundle(bundle.with_name("run"), output := parse_path(f"s3://{BUCKET}/failed"))
    counts = collections.Counter(request.kind for request in server.requests)
    assert counts["CREATE"] == counts["ABORT"] == 2
    assert not output.exists()


def test_bitmap_larger_than_a_part_is_exported(server, tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.ingest.keys.selected_records.MAX_PACKED_RANGE_COUNT", 1)
    erasures = api.ColumnFilter(column="id", values=["L1", "L3", "L5"])
    local = build_bundle(tmp_path, build_rows(0), keys=["id"], excluded_filters=[erasures])
    (bitmap,) = local.glob("preprocessing/excluded-*.bin")
    # The store accepts a part under 5 MiB only as the last one of its file.
    write_file = BundleWriter.write_file

    def write_one_piece(writer, name, contents, **options):
        write_file(writer, name, [b"".join(contents)], **options)

    monkeypatch.setattr(BundleWriter, "write_file", write_one_piece)
    monkeypatch.setattr("exactring.saved_state.bundle_writer.PART_BYTES", bitmap.stat().st_size)
    output = parse_path(f"s3://{BUCKET}/bitmap")
    assert export_bundle(local.with_name("run"), output) == verify_bundle(output)
    assert verify_bundle(output) == verify_bundle(local)
