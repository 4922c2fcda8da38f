"""`rebuild` finds what a lineage omits or invents: exclusions, and the files of a snapshot."""

import gzip
import json
import random
import shutil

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
from tests.support.audit.rebuilt_exclusions import collect_claims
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


def remove_options(lineage, version):
    lineage["dataset"]["exactring_version"] = version
    lineage["dataset"]["options"] |= {"excluded_rows": [], "excluded_filters": []}


def edit_source(lineage, **fields):
    lineage["dataset"]["sources"][0] |= fields


def claim_erased_source(lineage):
    edit_source(lineage, sha256="0" * 64)
    for item in lineage["dataset"].get("exclusion_counts", ()):
        item["record_counts"] = [4]


EXCUSES = {
    "none": lambda _: None,
    "release 0.1.0": lambda lineage: remove_options(lineage, "0.1.0"),
    "release 0.2.0": lambda lineage: remove_options(lineage, "0.2.0"),
    "substitute": lambda lineage: edit_source(lineage, is_substitute=True),
    "erased source": claim_erased_source,
    "constant column": lambda lineage: lineage["dataset"]["options"]["excluded_filters"].append(
        {"column": "note", "value_count": 1}
    ),
}


@pytest.mark.parametrize("format_version", [2, 3, 4])
def test_no_claim_excuses_an_unrecorded_exclusion(tmp_path, format_version):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    options = HIDDEN_OPTIONS["rows"] | {"format_version": format_version}
    bundle = build_bundle(tmp_path, source, keys=["id"], **options)
    expected = rebuild_dataset(bundle, source, tmp_path / "true")
    assert expected.warnings == []
    edit_lineage(bundle, lambda lineage: lineage["dataset"]["options"].update(excluded_rows=[]))
    for name, add_excuse in EXCUSES.items():
        edit_lineage(forged := shutil.copytree(bundle, tmp_path / f"{name}.bundle"), add_excuse)
        with pytest.raises(MismatchError, match=r"excludes record 9 of .* no exclusion in"):
            rebuild_dataset(forged, source, tmp_path / name)
        # An earlier release's `rebuild` wrote such lineages, and their jobs must still replay.
        assert hash_file(tmp_path / name / "manifest.json") == expected.dataset_hash


@pytest.mark.parametrize("format_version", [3, 4])
def test_a_blanked_record_needs_no_exclusion_that_selects_it(tmp_path, format_version):
    source = write_rows(tmp_path / "loans.csv", rows := build_rows(0))
    options = HIDDEN_OPTIONS["values"] | {"format_version": format_version}
    bundle, text = build_bundle(tmp_path, source, keys=["id"], **options), source.read_text()
    for index, cell in enumerate(["", "NULL", "[Redacted]", "***"]):
        source.write_text(text.replace('"L5"', f'"{cell}"'))
        assert rebuild_dataset(bundle, source, tmp_path / str(index)).unmatched_sources
    source.write_text(
        text.replace(f'"L5",{rows["income"][5]},"none",{rows["default"][5]}', "0,0,0,")
    )
    assert rebuild_dataset(bundle, source, tmp_path / "unlabelled").unmatched_sources
    source.write_text(text.replace('"L5"', '"L500"'))
    with pytest.raises(MismatchError, match=r"record 5 of .* blank its cell"):
        rebuild_dataset(bundle, source, tmp_path / "renamed")


def test_only_equal_cells_refute_an_exclusion_without_stored_values(tmp_path):
    """Commit 38c67b3 stored only the column."""
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    options = HIDDEN_OPTIONS["values"] | {"dialect": api.Dialect(reader_version=1)}
    bundle = build_bundle(tmp_path, source, keys=["id"], **options)
    edit_lineage(bundle, lambda lineage: lineage.pop("exclusions"))
    [warning] = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    assert "column 'id' were not checked" in warning


@pytest.mark.parametrize("stored_rows", ["[[ 3  5]\n [ 9 12]]", ["[3 5]", "[ 9 12]"]])
def test_rows_that_were_stored_as_printed_arrays_count(tmp_path, stored_rows):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, format_version=2, excluded_rows=[(3, 5), (9, 12)])
    edit_lineage(bundle, lambda x: x["dataset"]["options"].update(excluded_rows=stored_rows))
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings == []


@pytest.mark.parametrize(
    ("key", "later_keys"), [("4100-5678", ["41005678", "7"]), ("10000000", ["1e+07", "9999999"])]
)
def test_a_carried_variant_of_format_3_is_no_omission(tmp_path, key, later_keys):
    def write_source(name, keys):
        cells = pa.array([*keys, *map(str, range(100, 140 - len(keys)))])
        return write_rows(tmp_path / name, build_rows(0).set_column(0, "id", cells))

    options = build_options(keys=["id"], excluded_filters=[exclude_values("id", key)])
    dialect = api.Dialect(reader_version=3 if "-" in key else 4)
    api.prepare(write_source("1.csv", [key]), tmp_path / "first", label=options, dialect=dialect)
    source = write_source("2.csv", later_keys)
    fields = {"preprocessing": tmp_path / "first", "ignore": [], "format_version": 3}
    result = rebuild_dataset(build_bundle(tmp_path, source, **fields), source, tmp_path / "rebuilt")
    assert (list(result.manifest.excluded_ranges), result.warnings) == ([(0, 1)], [])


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


@pytest.mark.parametrize("format_version", [3, 4])
@pytest.mark.parametrize("erasure", ["none", "blanked", "deleted"])
def test_the_bundle_of_a_rebuilt_dataset_passes(tmp_path, erasure, format_version):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    options = HIDDEN_OPTIONS["rows"] | {"format_version": format_version}
    bundle = build_bundle(tmp_path, source, keys=["id"], **options)
    if erasure == "blanked":
        source.write_text(source.read_text().replace('"L5"', '""'))
    for key in ("L5", "L9", "L10", "L11") if erasure == "deleted" else ():
        delete_record(source, key)
    rebuild_dataset(bundle, source, tmp_path / "second" / "dataset")
    bundle = train_dataset(tmp_path / "second")
    warnings = rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings
    assert len(warnings) == (erasure == "blanked" or (erasure, format_version) == ("deleted", 4))


def test_a_dataset_that_an_earlier_release_rebuilt_passes_with_its_exclusions_by_value(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], **HIDDEN_OPTIONS["range"])
    edit_lineage(bundle, lambda lineage: remove_options(lineage, "0.2.0"))
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings == []


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="a forged lineage has the same bytes")
def test_a_dataset_that_an_earlier_release_rebuilt_passes_with_its_excluded_rows(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], **HIDDEN_OPTIONS["rows"])
    edit_lineage(bundle, lambda lineage: remove_options(lineage, "0.2.0"))
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")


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


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
def test_an_unlisted_file_of_the_recorded_snapshot_is_a_mismatch(delta_bundle, tmp_path, version):
    edit_lineage(delta_bundle, lambda lineage: remove_options(lineage, version))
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


def test_rows_of_a_job_that_lack_their_job_items_are_checked(tmp_path):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"])
    claims = collect_claims(tmp_path / "dataset", 'values = ["L2"]')
    del claims["job_items"]
    edit_lineage(bundle, lambda lineage: lineage.update(exclusions=claims))
    with pytest.raises(MismatchError, match="selects record 2,"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_another_partition_value_with_the_same_level_is_a_mismatch(tmp_path):
    for index, rate in enumerate([1, 5]):
        write_rows(tmp_path / f"in/rate={rate}/a.csv", build_rows(index))
    api.prepare(tmp_path / "in", tmp_path / "first", label=build_options(keys=["id"]))
    bundle = build_bundle(tmp_path, tmp_path / "in", ignore=[], preprocessing=tmp_path / "first")
    (tmp_path / "in/rate=5").rename(tmp_path / "in/rate=6")
    with pytest.raises(MismatchError, match=r"columns \['rate'\]"):
        rebuild_dataset(bundle, tmp_path / "in", tmp_path / "rebuilt")


def test_a_data_file_of_the_recorded_snapshot_with_another_size_is_a_mismatch(
    delta_bundle, tmp_path
):
    for path in (tmp_path / "table").glob("*.parquet"):
        pq.write_table(pq.read_table(path)[1:], path)
    with pytest.raises(MismatchError, match="a source file is altered"):
        rebuild_dataset(delta_bundle, tmp_path / "table", tmp_path / "rebuilt")


@pytest.mark.parametrize("format_version", [3, 4])
@pytest.mark.parametrize("claim", ["abbreviated rows", "positive label", "literal value"])
def test_neither_an_ellipsis_nor_a_declared_value_is_an_erasure(tmp_path, claim, format_version):
    def hide_rows(lineage):
        printed = "[[9 10]\n ...\n [9 10]]"
        lineage["dataset"]["options"]["excluded_rows"] = printed * ("rows" in claim) or []
        edit_source(lineage, is_substitute=True)

    labels = ["+", "no"] if claim == "positive label" else ["yes", "no"]
    rows = build_rows(0).set_column(3, "default", [labels * 20])
    notes = ["NA" if claim == "literal value" else "a", "b"] * 20
    source = write_rows(tmp_path / "loans.csv", rows.set_column(2, "note", [notes]))
    options = {"positive_labels": labels[:1], "literal_values": ["NA"], "keys": ["id"]}
    options |= {
        "excluded_filters": [exclude_values(x, "c") for x in ("note", "default")],
        "excluded_rows": [(10, 11)],
    }
    if "rows" in claim:
        options["excluded_rows"] = [(9, 11)]
    bundle = build_bundle(tmp_path, source, format_version=format_version, **options)
    edit_lineage(bundle, hide_rows)
    with pytest.raises(MismatchError, match="excludes record 10 of"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.mark.parametrize("format_version", [3, 4])
def test_a_record_that_was_excluded_by_its_label_may_be_redacted(tmp_path, format_version):
    rows = build_rows(0).set_column(3, "default", [[None, *[0, 1, 1] * 13]])
    source, filters = write_rows(tmp_path / "loans.csv", rows), [exclude_values("default", "")]
    options = {"keys": ["id"], "excluded_filters": filters, "format_version": format_version}
    bundle, lines = build_bundle(tmp_path, source, **options), source.read_text().splitlines()
    source.write_text("\n".join([lines[0], ",".join(["REDACTED"] * 4), *lines[2:], ""]))
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").unmatched_sources


@pytest.mark.parametrize("format_version", [3, 4])
@pytest.mark.parametrize("option", ["positive_labels", "label"])
def test_a_positive_label_is_no_placeholder_whatever_the_options_say(
    tmp_path, format_version, option
):
    """With --preprocessing, the options may omit the label and its positive values."""
    rows = build_rows(0).set_column(3, "default", [["removed", "paid"] * 20])
    source, filters = write_rows(tmp_path / "loans.csv", rows), [exclude_values("default", "")]
    fields = {"positive_labels": ["removed"], "format_version": format_version}
    options = build_options(keys=["id"], excluded_filters=filters, **fields)
    api.prepare(source, parent := tmp_path / "parent", label=options)
    fields |= {"preprocessing": parent, "ignore": [], "excluded_rows": [(0, 1)]}

    def hide_exclusion(lineage):
        lineage["dataset"]["options"] |= {"excluded_rows": [], option: []}
        lineage["dataset"]["sources"][0]["is_substitute"] = True

    edit_lineage(bundle := build_bundle(tmp_path, source, **fields), hide_exclusion)
    with pytest.raises(MismatchError, match="excludes record 0 of"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.mark.parametrize(
    "options", [{"format_version": 3}, {"format_version": 4}, {"label": ["default", "prepaid"]}]
)
def test_a_negative_label_is_no_placeholder(tmp_path, options):
    rows = build_rows(0).set_column(3, "default", [["+", "late"] * 20])
    source = write_rows(tmp_path / "loans.csv", rows.append_column("prepaid", rows["default"]))
    options = options | {"excluded_filters": [exclude_values("default", "")], "keys": ["id"]}
    bundle = build_bundle(
        tmp_path, source, positive_labels=["late"], excluded_rows=[(0, 1)], **options
    )

    def hide_exclusion(lineage):
        lineage["dataset"]["options"]["excluded_rows"] = []
        lineage["dataset"]["sources"][0]["is_substitute"] = True

    edit_lineage(bundle, hide_exclusion)
    with pytest.raises(MismatchError, match="excludes record 0 of"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_a_row_without_any_of_several_targets_is_blank(tmp_path):
    rows = build_rows(0).append_column("prepaid", [[0, 1] * 20])
    source, filters = write_rows(tmp_path / "loans.csv", rows), [exclude_values("id", "L0")]
    options = {"label": ["default", "prepaid"], "keys": ["id"], "excluded_filters": filters}
    bundle, lines = build_bundle(tmp_path, source, **options), source.read_text().splitlines()
    source.write_text("\n".join([lines[0], "ANON00001,,,,", *lines[2:], ""]))
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").unmatched_sources
    source.write_text(source.read_text().replace("ANON00001,,,,", "ANON00001,,,,1"))
    with pytest.raises(MismatchError, match="excludes record 0 of"):
        rebuild_dataset(bundle, source, tmp_path / "labelled")


@pytest.mark.parametrize("format_version", [3, 4])
@pytest.mark.parametrize("positive_label", ["+", "no"])
def test_punctuation_in_a_label_without_an_exclusion_is_no_erasure(
    tmp_path, positive_label, format_version
):
    def hide_rows(lineage):
        lineage["dataset"]["options"]["excluded_rows"] = []
        edit_source(lineage, is_substitute=True)

    rows = build_rows(0).set_column(3, "default", [["+", "no"] * 20])
    source = write_rows(tmp_path / "loans.csv", rows.set_column(2, "note", [["a", "b"] * 20]))
    options = {"positive_labels": [positive_label], "keys": ["id"], "excluded_rows": [(10, 11)]}
    options["excluded_filters"] = [exclude_values("note", "c")]
    bundle = build_bundle(tmp_path, source, format_version=format_version, **options)
    edit_lineage(bundle, hide_rows)
    with pytest.raises(MismatchError, match="excludes record 10 of"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")
