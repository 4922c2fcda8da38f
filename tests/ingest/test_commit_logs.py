"""Inputs that their writer never committed, or that change while they are read."""

import json
import shutil
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.ingest.sources.listing import list_sources
from tests.support.tables import build_loan_columns

TABLE = pa.table(build_loan_columns(40))


def write_files(root, *names):
    for name in names:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(TABLE, root / name)


def write_batch(root, batch_name, *names, action="add"):
    entries = [{"path": f"s3a://old/sink/{quote(name)}", "action": action} for name in names]
    (root / "_spark_metadata").mkdir(exist_ok=True)
    (root / "_spark_metadata" / batch_name).write_text("\n".join(["v1", *map(json.dumps, entries)]))


def list_names(root, inputs):
    sources = list_sources(inputs, lambda _: None)
    return [source.path.relative_to(root).as_posix() for source in sources]


def test_a_streaming_sink_has_only_the_files_of_its_log(tmp_path):
    committed = ["day=1 a/part-0.parquet", "day=2/part-1.parquet"]
    others = ["day=2/part-0.parquet", "day=2/expired.parquet", "day=2/deleted.parquet"]
    write_files(tmp_path, *committed, *others)
    write_batch(tmp_path, "8", others[1])
    write_batch(tmp_path, "9.compact", committed[0], others[2])
    write_batch(tmp_path, "10", committed[1])
    write_batch(tmp_path, "11", others[2], action="delete")
    write_batch(tmp_path, ".12.tmp", others[0])
    for inputs in (tmp_path, sorted(tmp_path.glob("day*")), sorted(tmp_path.glob("*/*.parquet"))):
        assert list_names(tmp_path, inputs) == committed
    with pytest.raises(InputError, match="none of the input files was committed"):
        list_names(tmp_path, tmp_path / others[0])
    (tmp_path / "_spark_metadata/10").write_text("v1\n{")
    with pytest.raises(InputError, match="10 is malformed"):
        list_names(tmp_path, tmp_path)
    (tmp_path / "_spark_metadata/10").unlink()
    with pytest.raises(InputError, match="lacks a batch"):
        list_names(tmp_path, tmp_path)


def test_only_the_files_of_committed_transactions_are_read(tmp_path):
    names = [f"part-{index}-tid-{tid}-a.parquet" for index, tid in enumerate([1, 2, 2, 3, 4])]
    write_files(tmp_path, *names)
    (tmp_path / "_committed_1").write_text(json.dumps({"added": names[:1], "removed": []}))
    (tmp_path / "_committed_2").write_text(json.dumps({"added": names[1:2], "removed": names[:1]}))
    (tmp_path / "_started_3").touch()
    assert list_names(tmp_path, tmp_path) == [names[1], names[4]]  # VACUUM deletes old markers


@pytest.mark.parametrize("pattern", [".", "day=1", "day=1/*.parquet"])
def test_the_output_of_an_unfinished_batch_job_is_refused(tmp_path, pattern):
    name = "day=1/part-00000-a-c000.snappy.parquet"
    write_files(tmp_path, name, "_temporary/0/_temporary/attempt_1/day=1/part-00001-a.parquet")
    inputs = tmp_path if pattern == "." else list(tmp_path.glob(pattern))
    with pytest.raises(InputError, match="_temporary shows that a Spark or Hadoop job"):
        list_names(tmp_path, inputs)
    (tmp_path / "_SUCCESS").touch()
    for paths in (inputs, list(tmp_path.glob("_temporary/**/*.parquet"))):
        with pytest.raises(InputError, match="_temporary shows that a Spark or Hadoop job"):
            list_names(tmp_path, paths)
    (tmp_path / "_SUCCESS").unlink()  # a job can be configured to write none
    shutil.rmtree(tmp_path / "_temporary/0")
    assert list_names(tmp_path, inputs) == [name]


@pytest.mark.parametrize("suffix", [".tmp", "._COPYING_", ".inprogress.ab-12", ".pending"])
def test_a_file_with_a_temporary_name_is_skipped(tmp_path, suffix):
    write_files(tmp_path, "a.parquet", f"b.parquet{suffix}")
    assert list_names(tmp_path, tmp_path) == ["a.parquet"]


@pytest.mark.parametrize(
    "name", ["b.tmp.parquet", "b.temp.snappy.parquet", "b.inprogress.parquet", "b.tmp/c.parquet"]
)
def test_a_temporary_part_of_a_path_is_skipped_unless_it_is_named(tmp_path, name):
    kept_names = ["city=a.tmp/a.parquet", "loans.pending.parquet", "tmp/temp.parquet"]
    write_files(tmp_path, *kept_names, name)
    assert list_names(tmp_path, tmp_path) == kept_names
    assert list_names(tmp_path, tmp_path / name.split("/")[0]) == [name]


@pytest.mark.parametrize("suffix", [".bak", "~", ".part", ".crdownload", ".6eF5b5da"])
def test_a_backup_or_download_is_skipped_unless_it_is_named(tmp_path, suffix):
    kept_names = ["a.parquet", "b.parquet.gzip", "c.parquet.20240131"]
    write_files(tmp_path, *kept_names, f"a.parquet{suffix}")
    assert list_names(tmp_path, tmp_path) == kept_names
    assert list_names(tmp_path, tmp_path / f"a.parquet{suffix}") == [f"a.parquet{suffix}"]


def test_a_file_that_is_replaced_after_it_was_listed_is_refused(tmp_path):
    write_files(tmp_path, "a.parquet", "b.parquet")
    sources = list_sources(tmp_path / "a.parquet", lambda _: None)
    shutil.move(tmp_path / "b.parquet", tmp_path / "a.parquet")
    with pytest.raises(InputError, match=r"a\.parquet was changed"):
        api.prepare(sources, tmp_path / "dataset", label="default")


@pytest.mark.parametrize("directory", ["_temporary/0/task_1", ".spark-staging-1f3a/day=1"])
def test_a_named_file_of_an_unfinished_task_is_refused(tmp_path, directory):
    write_files(tmp_path, f"{directory}/part-00000-a.parquet")
    with pytest.raises(InputError, match="shows that a Spark or Hadoop job"):
        list_names(tmp_path, list(tmp_path.rglob("*.parquet")))


def test_a_table_file_that_an_underscore_hides_is_named(tmp_path):
    write_files(tmp_path, "a.parquet", "_b.parquet", "_metadata")
    assert len(list_sources(tmp_path, (warnings := []).append)) == 1
    assert len(warnings) == 1 and "_b.parquet is skipped" in warnings[0]
