"""`rebuild` of format 4 finds every difference, and names its columns and records."""

import json
import random
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.datasets.stored_exclusions import read_dataset_exclusions
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.errors import MismatchError
from exactring.ingest.encode.part_writer import pack_rows
from tests.support.audit.rebuild import (
    JOB,
    ROW_COUNT,
    build_bundle,
    build_options,
    build_rows,
    claim_exclusions,
    edit_lineage,
    erase_with_notes,
    write_rows,
)
from tests.support.exclusions import exclude_values

MAX_DELETED_COUNT_NAME = "exactring.ingest.rebuild.record_indices.MAX_DELETED_RECORD_COUNT"


def test_a_restated_label_is_located_without_any_exclusion(tmp_path):
    rows, source = pa.concat_tables(map(build_rows, range(200))), tmp_path / "loans.parquet"
    pq.write_table(rows, source)
    bundle = build_bundle(tmp_path, source, keys=["id"])
    labels = rows["default"].to_numpy() ^ (np.arange(len(rows)) == 5000)
    pq.write_table(rows.set_column(3, "default", [labels]), source)
    with pytest.raises(MismatchError, match=r"records 4096 to 5119, the columns \['default'\]"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.mark.parametrize(
    ("old", "new"), [("10:30", "11:30"), ("paid", ""), ("2020-03-04", "2020-04-03")]
)
def test_an_edit_of_an_ignored_cell_is_refused(tmp_path, old, new):
    with pytest.raises(MismatchError, match=r"columns \['note'\] differ"):
        erase_with_notes(tmp_path, [old, old], [old, new])


@pytest.mark.parametrize(("old", "new"), [("00123", "123"), ("$5", "€5"), ("3/4/20", "4/3/20")])
def test_a_possible_conversion_is_never_silent(tmp_path, old, new):
    (warning,) = erase_with_notes(tmp_path, [old, old], [old, new]).warnings
    assert "records 0 to 39, the columns ['note'] were edited, or converted" in warning


def test_a_wholly_excluded_file_of_a_later_week_may_be_deleted(tmp_path):
    sources = [write_rows(tmp_path / f"{index}.csv", build_rows(index)) for index in range(2)]
    api.prepare(sources, tmp_path / "first", label=build_options(keys=["id"], ignore=[]))
    fields = {"preprocessing": tmp_path / "first", "excluded_rows": [(30, 2 * ROW_COUNT)]}
    bundle = build_bundle(tmp_path, sources, ignore=[], **fields)
    assert len(rebuild_dataset(bundle, sources[0], tmp_path / "rebuilt").unmatched_sources) == 1


def test_deleted_records_are_encoded_in_bounded_chunks(tmp_path, monkeypatch):
    tables = [pa.concat_tables(map(build_rows, x)) for x in (range(30), [30], range(31, 60))]
    sources = [write_rows(tmp_path / f"{index}.csv", rows) for index, rows in enumerate(tables)]
    bundle = build_bundle(tmp_path, sources, keys=["id"], excluded_rows=[(0, 1205), (1235, 2400)])
    monkeypatch.setattr(MAX_DELETED_COUNT_NAME, 70)
    with mock.patch("exactring.ingest.encode.stage.pack_rows", wraps=pack_rows) as spy:
        rebuild_dataset(bundle, sources[1], tmp_path / "rebuilt")
    assert max(len(call.args[2]) for call in spy.call_args_list) == ROW_COUNT + 70


@pytest.mark.parametrize("seed", range(6))
def test_each_file_may_be_erased_in_its_own_way(tmp_path, use_small_buffers, seed):
    generator, tables = random.Random(seed), list(map(build_rows, range(36)))
    tables = [pa.concat_tables(tables[start : start + 6]) for start in range(0, 36, 6)]
    shares = generator.sample([0, 0.1, 0.5, 0.5, 1, 1], 6)
    masks = [np.array([generator.random() < share for _ in range(240)]) for share in shares]
    paths = [
        tmp_path / "loans" / f"{index}.{'csv' if seed % 2 else 'parquet'}" for index in range(6)
    ]
    paths[0].parent.mkdir()

    def write_file(path, table):
        write_rows(path, table) if seed % 2 else pq.write_table(table, path, row_group_size=50)

    list(map(write_file, paths, tables))
    keys = pa.concat_tables(tables)["id"].filter(np.concatenate(masks)).to_pylist()
    options = {"keys": ["id"], "excluded_filters": [exclude_values("id", *keys)]}
    with pytest.MonkeyPatch.context() as patch:  # the workers have the real page layout
        patch.setattr("exactring.datasets.pages.MAX_GROUP_COUNT", 1 << 20)
        patch.setattr("exactring.datasets.pages.MAX_PAGE_BYTES", 1024)
        bundle = build_bundle(tmp_path, paths, **options)
        for attempt in range(5):
            if attempt == 3:
                patch.setattr(MAX_DELETED_COUNT_NAME, 10)
            if attempt == 4:
                patch.setattr("exactring.ingest.scan.parsed_rows.MAX_CACHE_BYTES", 0)
            for path, table, mask in zip(paths, tables, masks, strict=True):
                blanked = table.take(pa.array(np.arange(240), mask=mask))
                write_file(path, generator.choice([table, blanked, table.filter(~mask)]))
                if mask.all() and generator.random() < 0.5:
                    path.unlink()
            result = rebuild_dataset(bundle, paths[0].parent, tmp_path / f"rebuilt-{attempt}")
            assert not any("edited" in warning for warning in result.warnings)


@pytest.mark.parametrize(
    "edit_dataset",
    [
        lambda dataset: dataset.pop("cell_hashes"),
        lambda dataset: dataset["cell_hashes"].update(range_stops=[20, 40]),
        lambda dataset: dataset["sources"][0].pop("records"),
        lambda dataset: dataset["sources"][0].update(records=[0, 41]),
        lambda dataset: dataset["sources"][0].update(included_count=38),
        lambda dataset: dataset["sources"][0].update(row_count=41),
        lambda dataset: dataset["options"].update(keys=[]),
    ],
)
def test_counts_that_do_not_fit_the_dataset_are_refused(tmp_path, edit_dataset):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], excluded_rows=[(0, 1)])
    edit_lineage(bundle, lambda lineage: edit_dataset(lineage["dataset"]))
    with pytest.raises(MismatchError):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


@pytest.mark.parametrize(("version", "other_version"), [(3, 4), (4, 3)])
def test_exclusions_of_another_format_are_refused(tmp_path, version, other_version):
    source = write_rows(tmp_path / "loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source, keys=["id"], format_version=version)
    filters = [exclude_values("id", "L5")]
    options = build_options(keys=["id"], excluded_filters=filters, format_version=other_version)
    api.prepare(source, other := tmp_path / "other", label=options)
    claim_exclusions(bundle, json.loads((other / "exclusions.json").read_text()), other)
    with pytest.raises(MismatchError, match=f"do not fit format_version={version}"):
        rebuild_dataset(bundle, source, tmp_path / "rebuilt")


def test_the_lineage_has_the_counts_and_allow_unmatched_also_after_a_rebuild(tmp_path):
    sources = [write_rows(tmp_path / f"{index}.csv", build_rows(index)) for index in range(2)]
    filters = [exclude_values("id", "L5", "L45", "L46")]
    api.prepare(
        sources, tmp_path / "first", label=build_options(keys=["id"], excluded_filters=filters)
    )
    bundle = build_bundle(
        tmp_path, sources, preprocessing=tmp_path / "first", allow_unmatched=["id"]
    )
    rebuild_dataset(bundle, sources, tmp_path / "rebuilt")
    for lineage in map(read_dataset_lineage, (tmp_path / "dataset", tmp_path / "rebuilt")):
        assert lineage.options["allow_unmatched"] == ["id"]
        assert [(x.column, x.record_counts) for x in lineage.exclusion_counts] == [("id", (1, 2))]
        counts = [(item.records, item.included_count) for item in lineage.sources]
        assert counts == [((0, ROW_COUNT), 39), ((ROW_COUNT, 2 * ROW_COUNT), 38)]


@pytest.mark.parametrize(
    "key_formats",
    [
        ("00{}", "{}"),
        ("{}", "00{}"),
        ("{}.0", "{}"),
        ("{}-03-01", "{}-03-01T00:00:00+01:00"),
        ("{}-03-01T00:00:00+01:00", "{}-03-01 00:00:00+01:00"),
    ],
)
def test_keys_of_each_type_rebuild_in_the_first_week_and_the_next(tmp_path, key_formats):
    filters = [exclude_values("id", key_formats[0].format(1975))]
    fields = {"keys": ["id"], "excluded_filters": filters}
    for week, key_format in enumerate(key_formats):
        keys = [key_format.format(1970 + index) for index in range(ROW_COUNT)]
        directory = tmp_path / str(week)
        source = write_rows(directory / "loans.csv", build_rows(0).set_column(0, "id", [keys]))
        fields = {"preprocessing": build_bundle(directory, source, **fields)}
        result = rebuild_dataset(fields["preprocessing"], source, directory / "rebuilt")
        assert (result.manifest.excluded_ranges, result.warnings) == (((5, 6),), [])
        for path in (directory / "dataset").iterdir():
            if path.name not in ("lineage.json", "checksums.json"):
                assert (directory / "rebuilt" / path.name).read_bytes() == path.read_bytes(), path


@pytest.mark.parametrize("has_parent", [False, True])
@pytest.mark.parametrize(
    "key_formats",
    [("{}-03-01", "{}-03-01T00:00:00+01:00"), ("{}", "00{}"), ("00{}", "X{}")],
)
def test_files_with_different_spellings_of_a_key_rebuild(tmp_path, key_formats, has_parent):
    sources, values = [], []
    for number, key_format in enumerate(key_formats):
        keys = [key_format.format(1900 + 100 * number + index) for index in range(ROW_COUNT)]
        rows = build_rows(number).set_column(0, "id", [keys])
        sources.append(write_rows(tmp_path / f"{number}.csv", rows))
        values.append(keys[5])
    fields = {"keys": ["id"]}
    if has_parent:
        api.prepare(sources[0], tmp_path / "first", label=build_options(**fields))
        fields = {"preprocessing": tmp_path / "first"}
    filters = [exclude_values("id", *values)]
    bundle = build_bundle(tmp_path, sources, excluded_filters=filters, **fields)
    result = rebuild_dataset(bundle, sources, tmp_path / "rebuilt")
    assert (result.manifest.excluded_ranges, result.warnings) == (((5, 6), (45, 46)), [])


@pytest.mark.slow
@pytest.mark.parametrize(
    ("key_format", "selection"),
    [
        ("L{}", 'minimum = "L20"\nmaximum = "L22"'),
        ("+{}", 'values = ["17", "+18"]'),
        ("9000000{}", "values = [900000016]"),
        ("19{}-03-01", "values = [1917-03-01]"),
        ("{}0", 'minimum = 450\nmaximum = "inf"'),
    ],
)
def test_job_exclusions_of_each_key_type_rebuild(tmp_path, key_format, selection):
    keys = [key_format.format(10 + index) for index in range(ROW_COUNT)]
    source = write_rows(tmp_path / "loans.csv", build_rows(0).set_column(0, "id", [keys]))
    job_text = f'{JOB}[[data.exclusions]]\ncolumn = "id"\n{selection}'
    filters = [exclude_values("id", keys[5])]
    bundle = build_bundle(tmp_path, source, job_text, keys=["id"], excluded_filters=filters)
    assert rebuild_dataset(bundle, source, tmp_path / "rebuilt").warnings == []
    expected = read_dataset_exclusions(tmp_path / "dataset")
    assert read_dataset_exclusions(tmp_path / "rebuilt") == expected


def test_files_are_hashed_in_advance_only_if_their_sizes_mislead(tmp_path):
    source = write_rows(tmp_path / "in/loans.csv", build_rows(0))
    bundle = build_bundle(tmp_path, source)
    with mock.patch("exactring.audit.rebuild.SourceMatcher", side_effect=AssertionError):
        assert not rebuild_dataset(bundle, source.parent, tmp_path / "first").unmatched_sources
    content = source.read_bytes()
    source.write_bytes(content.replace(b"none", b"some", 1))  # an ignored cell; the size is equal
    with pytest.raises(MismatchError, match=r"no input has SHA-256 .* \(records 0 to 39\)"):
        rebuild_dataset(bundle, source.parent, tmp_path / "second")
    source.with_name("copy.csv").write_bytes(content)
    assert not rebuild_dataset(bundle, source.parent, tmp_path / "third").unmatched_sources
