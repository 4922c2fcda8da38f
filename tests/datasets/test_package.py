"""A dataset records the files that its hash does not cover."""

import random

from exactring import api
from exactring.datasets.package import hash_package, read_dataset_package
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from tests.support.audit.rebuild import build_rows, write_rows


def prepare_rows(directory, name="loans.csv"):
    options = api.PrepareOptions(
        label="default",
        keys=["id"],
        excluded_filters=[ColumnFilter(column="id", values=["L7"])],
    )
    source = write_rows(directory / name, build_rows(0))
    return api.prepare(source, directory / "dataset", label=options).package_hash


def test_hash_depends_on_no_path(tmp_path):
    expected = prepare_rows(tmp_path / "a")
    assert prepare_rows(tmp_path / "b", "renamed.csv") == expected
    assert hash_package(read_dataset_package(tmp_path / "b/dataset")) == expected


def test_lost_or_altered_file_is_refused_or_changes_nothing(tmp_path):
    expected, generator = prepare_rows(tmp_path), random.Random(1)
    for path in sorted((tmp_path / "dataset").glob("*.json")):
        original = path.read_bytes()
        for offset in (None, *generator.sample(range(len(original)), 30)):
            if offset is None:
                path.unlink()
            else:
                content = bytearray(original)
                content[offset] ^= 1 << generator.randrange(8)
                path.write_bytes(content)
            try:
                actual = hash_package(read_dataset_package(path.parent))
            except InputError:
                continue
            assert (path.name, actual) == ("checksums.json", expected)
        path.write_bytes(original)
