"""A model scores its own training files, whatever `prepare` excluded from them."""

import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from tests.support.audit.rebuild import build_bundle, build_rows, edit_lineage, write_rows
from tests.support.bundles import convert_to_format_1


def build_homes(number, *homes):
    return build_rows(number).append_column("home", pa.array(homes * (40 // len(homes))))


@pytest.mark.parametrize("has_histograms", [True, False])
def test_training_files_are_scored_and_other_files_refused(tmp_path, caplog, has_histograms):
    tables = [build_homes(0, "RENT", "OWN", "MORTGAGE", "OWN"), build_homes(1, "OWN")]
    sources = [write_rows(tmp_path / f"{index}.csv", item) for index, item in enumerate(tables)]
    filters = [ColumnFilter(column="home", values=["OWN"])]
    bundle = build_bundle(tmp_path, sources, keys=["id"], excluded_filters=filters)
    if not has_histograms:
        (bundle / "preprocessing/distributions.json").unlink()
        convert_to_format_1(bundle)
    with api.load_model(bundle) as model:
        expected = model.predict(pa.concat_tables(tables), allow_unknown=["home"]).tolist()
        caplog.clear()
        assert model.predict(sources).tolist() == expected
        assert model.predict(sources[1]).tolist() == expected[40:]
        assert caplog.text.count("unknown keys") == 2
        renamed = [build_homes(0, "Rent", "OWN", "MORTGAGE", "OWN"), tables[1]]
        for inputs in renamed, [write_rows(sources[0], renamed[0]), sources[1]]:
            with pytest.raises(InputError, match="unknown keys"):
                model.predict(inputs)


@pytest.mark.parametrize(
    ("column", "values"),
    [
        ("servicer", ["Acme", "Cedar", "Birch", "ACME"]),
        ("cohort", ["q1", "q2", "q3", "q4"]),
    ],
)
def test_training_file_under_another_partition_value_is_refused(tmp_path, column, values):
    paths = [tmp_path / "in" / f"{column}={value}" / "a.csv" for value in values]
    for index in range(3):
        write_rows(paths[index], build_rows(index))
    options = {"excluded_filters": [ColumnFilter(column=column, values=[values[2]])]}
    options = {"excluded_rows": [(80, 120)]} if column == "cohort" else options
    with api.load_model(build_bundle(tmp_path, tmp_path / "in", keys=["id"], **options)) as model:
        paths[1].unlink()
        assert len(model.predict(tmp_path / "in")) == 80
        paths[0].parent.rename(paths[3].parent)
        with pytest.raises(InputError, match="unknown keys"):
            model.predict(tmp_path / "in")


def test_partition_that_was_excluded_by_index_is_scored_alone(tmp_path):
    for index, name in enumerate(["Acme", "Birch", "Cedar"]):
        write_rows(tmp_path / "in" / f"servicer={name}" / "a.csv", build_rows(index))
    bundle = build_bundle(tmp_path, tmp_path / "in", keys=["id"], excluded_rows=[(80, 120)])
    assert len(api.predict(bundle, tmp_path / "in" / "servicer=Cedar")) == 40
    (tmp_path / "in/servicer=Acme").rename(tmp_path / "in/servicer=ACME")
    with pytest.raises(InputError, match="unknown keys"):
        api.predict(bundle, tmp_path / "in")


@pytest.mark.parametrize(
    "index",
    [
        0,
        2,
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=InputError, reason="no file has a range")
        ),
    ],
)
def test_excluded_partition_of_a_released_bundle_is_scored_alone(tmp_path, index):
    paths = [tmp_path / "in" / f"servicer={name}" for name in ("Acme", "Birch", "Cedar")]
    for number, path in enumerate(paths):
        write_rows(path / "a.csv", build_rows(number))
    excluded_rows = [(40 * index, 40 * index + 40)]
    bundle = build_bundle(
        tmp_path, tmp_path / "in", keys=["id"], excluded_rows=excluded_rows, format_version=3
    )
    convert_to_format_1(bundle)
    edit_lineage(bundle, lambda item: [x.pop("cell_hashes") for x in item["dataset"]["sources"]])
    with pytest.raises(InputError, match="unknown keys"):
        api.predict(bundle, paths[index - 1].rename(tmp_path / "in/servicer=Other"))
    assert len(api.predict(bundle, paths[index])) == 40


@pytest.mark.parametrize(
    ("values", "fields"),
    [
        (["Acme", "Birch", "Cedar"], {"values": ["Birch"]}),
        (["Acme", "Birch%20Co", "Cedar"], {"values": ["birch co"]}),
        (["Acme", "Birch", "Cedar"], {"minimum": "Ba", "maximum": "Bz"}),
        (["1", "2.0", "Cedar"], {"values": ["2", "Dune"]}),
        (["Acme", "__HIVE_DEFAULT_PARTITION__", "cedar"], {"values": [""]}),
    ],
)
def test_partition_that_a_released_bundle_excludes_by_value_is_scored_alone(
    tmp_path, values, fields
):
    paths = [tmp_path / "in" / f"servicer={name}" for name in values]
    for number, path in enumerate(paths):
        write_rows(path / "a.csv", build_rows(number))
    filters, dialect = [ColumnFilter(column="servicer", **fields)], api.Dialect(reader_version=3)
    bundle = build_bundle(tmp_path, paths, dialect=dialect, keys=["id"], excluded_filters=filters)
    assert len(api.predict(bundle, paths[1])) == 40
    with pytest.raises(InputError, match="unknown keys"):
        api.predict(bundle, paths[0].rename(tmp_path / "in/servicer=Other"))


def test_partly_excluded_partition_of_a_released_bundle_is_refused_under_another_value(tmp_path):
    for index, name in enumerate(["Acme", "Birch"]):
        write_rows(tmp_path / "in" / f"servicer={name}" / "a.csv", build_rows(index))
    options = {"keys": ["id"], "excluded_rows": [(50, 80)], "format_version": 3}
    bundle = build_bundle(tmp_path, tmp_path / "in", **options)
    with pytest.raises(InputError, match="unknown keys"):
        api.predict(bundle, (tmp_path / "in/servicer=Birch").rename(tmp_path / "in/servicer=B"))
