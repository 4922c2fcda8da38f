"""Only a missing file is absent. A failed listing, lookup or read of an input is an error."""

import errno
import itertools
import os

import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from exactring.errors import InputError
from exactring.ingest.plan.duplicate_files import check_duplicate_files
from exactring.ingest.sources.file_versions import read_file_version
from exactring.ingest.sources.listing import list_sources
from exactring.ingest.sources.source import Source
from tests.support.ingest.snapshots import build_loans, create_iceberg_table


def fail_calls(monkeypatch, function_names, path, error_number):
    for name in function_names:

        def call(target=".", *arguments, function=getattr(os, name), **options):  # noqa: B008
            if str(target) == str(path):
                raise OSError(error_number, os.strerror(error_number), str(path))
            return function(target, *arguments, **options)

        monkeypatch.setattr(os, name, call)


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
@pytest.mark.parametrize(
    "name", ["_delta_log", ".hoodie", "_temporary", "_spark_metadata", "metadata"]
)
@pytest.mark.parametrize("names_file", [False, True])
def test_table_whose_log_cannot_be_listed_is_refused(
    tmp_path, monkeypatch, name, error_number, names_file
):
    root, rows = tmp_path / "loans", build_loans(0, 20)
    if name == "_delta_log":
        write_deltalake(root, rows)
        DeltaTable(root).delete("id < 5")
    elif name == "metadata":
        create_iceberg_table(root, rows.schema).append(rows)
    else:
        (root / name / "0").mkdir(parents=True)
        pq.write_table(rows, root / "part-00000-c000.parquet")
    path = next(root.rglob("*.parquet")) if names_file else root
    fail_calls(monkeypatch, ["listdir", "scandir"], root / name, error_number)
    with pytest.raises(InputError, match=name):
        list_sources(path, print)


def test_unlistable_directory_with_a_common_name_beside_an_input_is_no_table(tmp_path, monkeypatch):
    (tmp_path / "metadata").mkdir()
    pq.write_table(build_loans(0, 20), path := tmp_path / "loans.parquet")
    fail_calls(monkeypatch, ["listdir", "scandir"], tmp_path / "metadata", errno.EACCES)
    assert len(list_sources(path, print)) == 1


def test_failed_lookup_is_no_version_of_a_file(tmp_path, monkeypatch):
    (path := tmp_path / "loans.csv").touch()
    fail_calls(monkeypatch, ["stat"], path, errno.EIO)
    with pytest.raises(InputError, match="Input/output error"):
        read_file_version(path)


@pytest.mark.parametrize("failed_index", range(8))
def test_failed_read_does_not_skip_the_check_for_duplicates(
    preparer, tmp_path, monkeypatch, failed_index
):
    (root := tmp_path / "loans").mkdir()
    pq.write_table(rows := build_loans(0, 100), root / "a.parquet")
    pyarrow.csv.write_csv(rows, root / "a.csv")
    counter, get_path = itertools.count(), Source.path.fget

    def get_path_or_fail(source):
        if source.name.endswith(".csv") and is_listed and next(counter) == failed_index:
            raise OSError(errno.EIO, "Input/output error")
        return get_path(source)

    def check_files(*arguments):
        nonlocal is_listed
        is_listed = True
        check_duplicate_files(*arguments)

    is_listed = False
    monkeypatch.setattr(Source, "path", property(get_path_or_fail))
    monkeypatch.setattr("exactring.ingest.prepare.check_duplicate_files", check_files)
    with pytest.raises(InputError, match=r"has the same content|Input/output error"):
        preparer.prepare_inputs(root, keys=["id"])
