"""One damaged or denied reply never changes which rows of an input are read."""

import itertools

import pyarrow.csv
import pytest
from deltalake import DeltaTable, write_deltalake

from exactring.ingest.sources.listing import list_sources
from exactring.object_store import StoreUnavailableError, parse_path
from exactring.object_store.operations import read_range
from tests.support.ingest.snapshots import build_loans, read_rows
from tests.support.s3_server import BUCKET, requires_s3

pytestmark = requires_s3


@pytest.fixture
def root(tmp_path):
    return tmp_path / tmp_path.name


def upload_files(server, root):
    for path in filter(lambda path: path.is_file(), root.rglob("*")):
        server.write_object(str(path.relative_to(root.parent)), path.read_bytes())
    return f"s3://{BUCKET}/{root.name}"


def upload_delta_table(server, root):
    write_deltalake(root, build_loans(0, 50))
    DeltaTable(root).delete("id < 10")
    return upload_files(server, root)


def assert_rows_after_each_damage(server, url, root, old, new):
    """Damage each listing that has old in turn. Without new, it becomes a gateway's page."""

    def read_after_damage(damaged_index):
        counter = itertools.count()

        def alter_body(content):
            if old not in content or next(counter) != damaged_index:
                return content
            return content.replace(old, new, 1) if new else page.ljust(len(content))

        server.inject_fault = lambda request: alter_body if request.kind == "LIST" else None
        assert read_rows(url) == read_rows(root), damaged_index
        return next(counter)

    page, listing_count = b"<html>Down for maintenance</html>", read_after_damage(None)
    assert listing_count > 0
    for damaged_index in range(listing_count):
        assert read_after_damage(damaged_index) > damaged_index


@pytest.mark.parametrize("field", ["directory", "name", "size"])
def test_damaged_listing_of_a_directory_drops_no_row(server, root, field):
    root.mkdir()
    for index in range(3):
        pyarrow.csv.write_csv(build_loans(50 * index, 50 * index + 50), root / f"{index}.csv")
    url, size = upload_files(server, root), (root / "1.csv").stat().st_size
    old, new = {
        "directory": (f"{root.name[-1]}/1.csv", "x/1.csv"),
        "name": ("/1.csv", "/..csv"),
        "size": (f">{size}<", f">{size - 1000}<"),
    }[field]
    assert_rows_after_each_damage(server, url, root, old.encode(), new.encode())


@pytest.mark.parametrize("new", [b"00001.jsoo", None], ids=["flipped_bit", "gateway_page"])
def test_damaged_listing_of_a_delta_log_gives_no_earlier_version(server, root, monkeypatch, new):
    if new is None:  # the last commit is then on the second page
        monkeypatch.setattr("exactring.object_store.operations._PAGE_SIZE", 1)
    assert_rows_after_each_damage(
        server, upload_delta_table(server, root), root, b"00001.json", new
    )


def test_listing_has_each_object_that_exists_while_another_keeps_changing(server, root):
    server.write_object(f"{root.name}/stable", b"1")
    counter = itertools.count()

    def replace_object(_):
        server.client.delete_object(
            Bucket=BUCKET, Key=f"{root.name}/step-{(step := next(counter))}"
        )
        server.write_object(f"{root.name}/step-{step + 1}", b"1")

    server.inject_fault = replace_object
    names = [path.name for path in parse_path(f"s3://{BUCKET}/{root.name}").iterdir()]
    assert names == ["stable", f"step-{next(counter)}"]


def test_range_of_an_object_with_a_wrong_size_is_refused(server, root):
    server.write_object(root.name, b"0123456789")
    version = parse_path(f"s3://{BUCKET}/{root.name}").stat()
    with pytest.raises(StoreUnavailableError, match="10 bytes in one response, but 4"):
        read_range(version._replace(st_size=4), 0, 4)


@pytest.mark.parametrize("fault", ["maintenance_page", (404, "")])
def test_outage_of_a_commit_file_is_no_defect_of_the_table(server, root, fault):
    url = upload_delta_table(server, root)
    server.inject_fault = lambda request: fault if request.key.endswith("1.json") else None
    with pytest.raises(StoreUnavailableError):
        list_sources(url, print)


def test_json_page_of_a_gateway_is_no_commit(server, root):
    url = upload_delta_table(server, root)
    page = b'{"message": "under maintenance"}\n'
    server.inject_fault = lambda x: page if x.key.endswith("1.json") else None
    with pytest.raises(StoreUnavailableError):
        list_sources(url, print)


def test_table_is_read_if_only_its_exact_prefix_may_be_listed(server, root):
    url = upload_delta_table(server, root)

    def apply_policy(request):
        is_denied = request.kind == "LIST" and request.key != f"{root.name}/"
        return (403, "AccessDenied") if is_denied else None

    server.inject_fault = apply_policy
    assert read_rows(url) == read_rows(root)
