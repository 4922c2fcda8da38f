"""`rebuild` finds what a lineage omits or invents: exclusions, and the files of a snapshot."""

import gzip
import json
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import MismatchError
from exactring.ingest.options import ColumnFilter
from exactring.system.files import hash_file
from tests.support.audit.rebuild import (
    JOB,
    build_bundle,
    build_options,
    build_rows,
    claim_exclusions,
    delete_record,
    edit_lineage,
    write_rows,
)
from tests.support.bundles import edit_summary, train_and_export
from tests.support.exclusions import exclude_values

HIDDEN_OPTIONS = {
    "values": {"excluded_filters": [exclude_values("id", "L5", "L9")]},
    "range": {
        "excluded_filters": [
            exclude_values("id", "L5"),
            ColumnFilter(column="income", minimum="800"),
        ]
    },
    "rows": {"excluded_filters": [exclude_values("id", "L5")], "excluded_rows": [(9, 12)]},
}


def claim_dataset(bundle, dataset):
    """Give the bundle the options, counts and exclusions of another dataset of the same files."""
    claimed = json.loads((dataset / "lineage.json").read_text())
    for path in bundle.glob("preprocessing/exclusions-*.bin"):
        path.unlink()
    claim_exclusions(bundle, json.loads((dataset / "exclusions.json").read_text()), dataset)
    fields = {name: claimed[name] for name in ("options", "exclusion_counts")}
    edit_lineage(bundle, lambda lineage: lineage["dataset"].update(fields))


def train_dataset(directory):
    (directory / "job.toml").write_text(JOB)
    return train_and_export(directory / "job.toml", directory).bundle


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("kind", HIDDEN_OPTIONS)
def test_an_unrecorded_exclusion_is_a_mismatch(tmp_path, kind, is_edited):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], **HIDDEN_OPTIONS[kind])
    options = build_options(keys=["id"], excluded_filters=[exclude_values("id", "L5")])
    api.prepare(source, tmp_path / "claimed", label=options)
    if is_edited:
        source.write_text(source.read_text().replace('"L5"', '""'))
    rebuild_dataset(bundle, source, tmp_path / "true")
    claim_dataset(bundle, tmp_path / "claimed")
    with pytest.raises(MismatchError, match="account for 1" if is_edited else "no exclusion in"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.fixture
def forged_format_3(tmp_path):
    """The arguments of rebuild_dataset."""
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], format_version=3, **HIDDEN_OPTIONS["rows"])
    assert rebuild_dataset(bundle, source, tmp_path / "true").warnings == []
    edit_lineage(bundle, lambda lineage: lineage["dataset"]["options"].update(excluded_rows=[]))
    return bundle, source, tmp_path / "rebuilt"


def test_an_unrecorded_exclusion_of_format_3_is_named(forged_format_3):
    [warning] = rebuild_dataset(*forged_format_3).warnings
    assert "from record 9 on, that no recorded exclusion selects" in warning


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is only a warning")
def test_an_unrecorded_exclusion_of_format_3_is_a_mismatch(forged_format_3):
    with pytest.raises(MismatchError):
        rebuild_dataset(*forged_format_3)


@pytest.mark.parametrize("seed", range(4))
def test_a_true_lineage_passes_without_warnings(tmp_path, seed):
    generator = random.Random(seed)
    form = generator.choice(["{}", "{:06d}", "L-{}", "{}.5", "a{:x}Z", "2021-03-{:02d}"])
    keys = [form.format(1 + index % 28) for index in range(80)]
    sources = [
        write_rows(tmp_path / f"{i}.csv", build_rows(i).set_column(0, "id", pa.array(keys[i::2])))
        for i in range(2)
    ]
    filters = [
        exclude_values("id", *generator.sample(keys, 3)),
        ColumnFilter(column="income", minimum="850"),
    ]
    rows = [(generator.randrange(40), 45), (44, 47)]
    bundle = build_bundle(
        tmp_path, sources, keys=["id"], excluded_filters=filters, excluded_rows=rows
    )
    assert rebuild_dataset(bundle, sources, tmp_path / "rebuilt").warnings == []


@pytest.mark.parametrize("erasure", ["none", "blanked", "deleted"])
def test_the_bundle_of_a_rebuilt_dataset_passes(tmp_path, erasure):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], **HIDDEN_OPTIONS["rows"])
    if erasure == "blanked":
        source.write_text(source.read_text().replace('"L5"', '""'))
    for key in ("L5", "L9", "L10", "L11") if erasure == "deleted" else ():
        delete_record(source, key)
    rebuild_dataset(bundle, source, tmp_path / "second" / "dataset")
    bundle = train_dataset(tmp_path / "second")
    warnings = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    assert len(warnings) == (erasure != "none")


def test_a_dataset_that_an_earlier_release_rebuilt_gets_a_warning(tmp_path):
    def remove_options(lineage):
        lineage["dataset"]["exactring_version"] = "0.2.0"
        lineage["dataset"]["options"]["excluded_rows"] = []

    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    edit_lineage(bundle := build_bundle(tmp_path, source, excluded_rows=[(9, 12)]), remove_options)
    [warning] = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    assert "from record 9 on, that no recorded exclusion selects" in warning


def test_an_added_exclusion_that_never_happened_is_a_mismatch(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"])
    options = build_options(keys=["id"], excluded_filters=[exclude_values("id", "L7")])
    api.prepare(source, erased := tmp_path / "erased", label=options)
    columns = json.loads((erased / "exclusions.json").read_text())["columns"]
    claim_exclusions(bundle, {"added_columns": columns}, erased)
    with pytest.raises(MismatchError, match="selects record 7"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.fixture
def delta_bundle(tmp_path):
    """The bundle has version 0 of a table, and version 1 appends a file."""
    deltalake = pytest.importorskip("deltalake")
    deltalake.write_deltalake(tmp_path / "table", build_rows(0))
    bundle = build_bundle(tmp_path, tmp_path / "table", keys=["id"])
    deltalake.write_deltalake(tmp_path / "table", build_rows(1), mode="append")
    return bundle


def test_an_unlisted_file_of_the_recorded_snapshot_is_a_mismatch(delta_bundle, tmp_path):
    assert rebuild_dataset(delta_bundle, tmp_path / "table", tmp_path / "true").warnings == []
    edit_lineage(delta_bundle, lambda x: x["dataset"]["snapshots"][0].update(snapshot_id="1"))
    with pytest.raises(MismatchError, match="has 2 files"):
        rebuild_dataset(delta_bundle, tmp_path / "table", tmp_path / "rebuilt")


def test_an_unread_file_of_another_snapshot_is_recorded(delta_bundle, tmp_path):
    table, directory = tmp_path / "table", tmp_path / "second"
    first = rebuild_dataset(delta_bundle, table, directory / "dataset", snapshot=1)
    second = rebuild_dataset(train_dataset(directory), table, tmp_path / "rebuilt")
    assert first.warnings == second.warnings
    assert "1 files of this snapshot" in first.warnings[0]


@pytest.mark.parametrize("name", ["loans.csv.gz", "loans.parquet"])
def test_an_undecodable_source_is_a_mismatch(tmp_path, name):
    if (path := tmp_path / name).suffix == ".gz":
        path.write_bytes(gzip.compress(write_rows(tmp_path / "a.csv", build_rows(0)).read_bytes()))
    else:
        pq.write_table(build_rows(0), path)
    bundle, content = build_bundle(tmp_path, path, keys=["id"]), bytearray(path.read_bytes())
    footer_offset = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    content[-6 if path.suffix == ".gz" else footer_offset] ^= 1
    path.write_bytes(content)
    with pytest.raises(MismatchError, match="absent or altered"):
        rebuild_dataset(bundle, path, tmp_path / "rebuilt")


@pytest.mark.parametrize("name", ["schema.json", "distributions.json"])
def test_a_sidecar_of_other_files_is_a_mismatch(tmp_path, name):
    def write_source(path, date_format, offset):
        dates = [date_format.format(day=1 + x % 28, month=1 + x % 12) for x in range(40)]
        rows = build_rows(offset).append_column("opened", pa.array(dates))
        return write_rows(path, rows)

    source = write_source(tmp_path / "loans.csv", "{day:02}/{month:02}/2023", 0)
    other = write_source(tmp_path / "other.csv", "{month:02}/{day:02}/2023", 1)
    bundle = build_bundle(tmp_path, source, keys=["id"])
    api.prepare(other, tmp_path / "other", label=build_options(keys=["id"]))
    path, package = (bundle / "preprocessing" / x for x in (name, "package.json"))
    old_hash = hash_file(path)
    hashes = (hash_file(tmp_path / x / "manifest.json") for x in ("other", "dataset"))
    path.write_text((tmp_path / "other" / name).read_text().replace(*hashes))
    package.write_text(package.read_text().replace(old_hash, hash_file(path)))
    edit_summary(bundle, package_hash=hash_file(package))
    with pytest.raises(MismatchError, match=f"another {name}"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.mark.parametrize("has_gap", [False, True])
def test_excluded_records_without_rows_are_a_mismatch(tmp_path, has_gap):
    sources = [write_rows(tmp_path / f"{x}.csv", build_rows(x)) for x in range(2)]
    bundle = build_bundle(tmp_path, sources, keys=["id"], excluded_rows=[(40, 80)])

    def hide_second_file(lineage):
        dataset = lineage["dataset"]
        dataset["options"]["excluded_rows"] = []
        dataset["sources"] = [dataset["sources"][0] | {"records": [0, 40 if has_gap else 80]}]

    edit_lineage(bundle, hide_second_file)
    with pytest.raises(MismatchError, match="no exclusion in"):
        rebuild_dataset(bundle, sources[0], tmp_path / "rebuilt")


@pytest.mark.parametrize(
    ("cells", "fields"),
    [
        (["t", "f", "f"], {"values": ["true"]}),
        (["31/12/2099", "01/02/2020", "01/03/2020"], {"values": ["2099-12-31"]}),
        (["31/12/2020", "01/07/2020", "01/03/2020"], {"minimum": "2020-06-01"}),
        (["31/12/2020", "01/07/2020"], {"values": []}),
    ],
)
def test_what_only_an_ignored_column_shows_is_no_mismatch(tmp_path, cells, fields):
    rows = build_rows(0).set_column(2, "note", pa.array((cells * 20)[:40]))
    source, filters = write_rows(tmp_path / "a.csv", rows), [ColumnFilter(column="note", **fields)]
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_filters=filters)
    assert not rebuild_dataset(bundle, source, tmp_path / "rebuilt").unmatched_sources


def test_a_package_without_its_distributions_is_a_mismatch(tmp_path):
    bundle = build_bundle(tmp_path, source := write_rows(tmp_path / "a.csv", build_rows(0)))
    package = json.loads((path := bundle / "preprocessing/package.json").read_text())
    del package["files"]["distributions.json"]
    path.with_name("distributions.json").unlink()
    path.write_text(json.dumps(package, separators=(",", ":")) + "\n")
    edit_summary(bundle, package_hash=hash_file(path))
    with pytest.raises(MismatchError, match="another distributions"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")
