"""Delta Lake and Iceberg tables in an object store."""

import itertools

import pytest
from deltalake import write_deltalake

from exactring.errors import InputError
from exactring.ingest.sources.listing import list_sources
from exactring.object_store import StoreUnavailableError, parse_path
from tests.support.ingest.snapshots import (
    add_deletion_vector,
    add_position_deletes,
    build_loans,
    create_iceberg_table,
    list_delta_actions,
    list_iceberg_files,
    read_rows,
)
from tests.support.s3_server import BUCKET, requires_s3

pytestmark = requires_s3


def write_delta_table(root):
    configuration = {"delta.enableDeletionVectors": "true"}
    write_deltalake(root, build_loans(0, 200), partition_by=["city"], configuration=configuration)
    add_deletion_vector(root, list_delta_actions(root, "add")[0], [1, 2])


def write_iceberg_table(root):
    table = create_iceberg_table(root, build_loans(0, 200).schema)
    table.update_spec().add_identity("city").commit()
    table.append(build_loans(0, 200))
    add_position_deletes(table, {list_iceberg_files(table)[0]: [1, 2]})


def upload_table(server, root):
    for path in filter(lambda path: path.is_file(), root.rglob("*")):
        server.write_object(str(path.relative_to(root.parent)), path.read_bytes())
    return f"s3://{BUCKET}/{root.name}"


@pytest.mark.parametrize("write_table", [write_delta_table, write_iceberg_table])
def test_uploaded_table_gives_the_local_dataset(preparer, tmp_path, server, write_table):
    write_table(root := tmp_path / "loans")
    root = root.rename(tmp_path / f"{write_table.__name__} #1%20")
    expected, url = preparer.prepare_inputs(root, keys=["id"]), upload_table(server, root)
    sources = list_sources(url, print)
    assert not any(request.key.endswith(".parquet") for request in server.requests)
    server.reset_faults()
    actual = preparer.prepare_inputs(sources, keys=["id"])
    assert (actual.dataset_hash, actual.manifest.record_count) == (expected.dataset_hash, 198)
    assert not any(request.key.endswith((".json", ".avro")) for request in server.requests)

    server.inject_fault = lambda request: (403, "AccessDenied") if ".json" in request.key else None
    with pytest.raises(StoreUnavailableError):
        list_sources(url, print)
    server.reset_faults()
    parse_path(sources[0].name).unlink()
    with pytest.raises(InputError, match="was vacuumed"):
        list_sources(url, print)


@pytest.mark.parametrize("replacement", [b'"Old York"', b'{New York"'])
@pytest.mark.parametrize("index", range(4))  # each read of the log downloads a commit twice
def test_log_that_is_damaged_in_transit_is_read_again(tmp_path, server, replacement, index):
    write_delta_table(root := tmp_path / tmp_path.name)
    url, counter = upload_table(server, root), itertools.count()

    def alter_body(content):
        return content.replace(b'"New York"', replacement) if next(counter) == index else content

    server.inject_fault = lambda request: alter_body if request.key.endswith("0.json") else None
    assert read_rows(url) == read_rows(root)
