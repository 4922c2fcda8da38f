"""Labels that resemble a --positive-label."""

import pyarrow as pa
import pytest

from exactring.audit.rebuild import rebuild_dataset
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from exactring.ingest.values import targets
from tests.support.audit.rebuild import build_bundle, write_rows


def build_table(*labels):
    return pa.table({"age": range(4 * len(labels)), "default": labels * 4})


@pytest.mark.parametrize(
    "labels",
    [
        ("true", "t"),
        ("Y", "Yes"),
        ("yes", "true"),
        ("0", "no"),
        ("1", "t"),
        ("1", "Y"),
        ("Y", "1"),
        ("0", "f"),
    ],
)
def test_other_spelling_of_a_positive_flag_is_refused(preparer, labels):
    with pytest.raises(InputError, match="another spelling of one of the positive labels"):
        preparer.prepare_inputs(build_table(*labels, "open"), positive_labels=labels[:1])


def test_letters_that_may_be_codes_are_other_labels(preparer):
    result = preparer.prepare_inputs(build_table("F", "N", "0"), positive_labels=["F"])
    assert result.manifest.positive_count == 4


@pytest.mark.parametrize("options", [{"format_version": 1}, {"dialect": Dialect(reader_version=3)}])
def test_released_model_keeps_a_negative_label_that_resembles_a_positive_one(preparer, options):
    table, allowed = build_table("03", "3", "1"), {"allow_unknown": ["default"]}
    preparer.prepare_inputs(table, positive_labels=["03"], **options)
    assert preparer.encode_inputs(table, **allowed).labels.tolist() == [1, 0, 0] * 4
    with pytest.raises(InputError, match="another spelling"):
        preparer.encode_inputs(
            build_table("003"), **({} if "format_version" in options else allowed)
        )
    result = preparer.prepare_inputs(table, preprocessing=preparer.output, **allowed)
    assert result.manifest.positive_count == 4


@pytest.mark.xfail(strict=True, raises=InputError, reason="format 1 stored no negative labels")
def test_model_of_format_1_scores_a_negative_label_that_resembles_a_positive_one(preparer):
    table = build_table("03", "3", "1")
    preparer.prepare_inputs(table, positive_labels=["03"], format_version=1)
    assert preparer.encode_inputs(table).labels.tolist() == [1, 0, 0] * 4


def test_rebuild_accepts_the_labels_that_prepare_accepted(tmp_path, monkeypatch):
    source = write_rows(
        tmp_path / "loans.csv", build_table("1", "0", "T").append_column("note", [["text"] * 12])
    )
    with monkeypatch.context() as patch:  # before T was a spelling of 1
        patch.setattr(targets, "_list_label_forms", lambda text, is_positive=False: {text})
        bundle = build_bundle(tmp_path, source, positive_labels=["1"])
    rebuild_dataset(bundle, source, tmp_path / "rebuilt")
    manifests = [tmp_path / name / "manifest.json" for name in ("dataset", "rebuilt")]
    assert manifests[0].read_bytes() == manifests[1].read_bytes()


def test_format_1_has_one_dataset_for_two_meanings_of_a_label(preparer):
    """After the second table, 3 can only be a respelled 03."""
    options = {"positive_labels": ["03"], "format_version": 1}
    files = []
    for negative_label in "3", "2":
        preparer.prepare_inputs(build_table("03", negative_label, "1"), **options)
        files.append({path.name: path.read_bytes() for path in preparer.output.iterdir()})
    assert files[0] == files[1]


@pytest.mark.parametrize(
    ("version", "given", "expected"),
    [
        (6, ["Default=Bad"], [0, 1, 0]),
        (6, ["default=Bad", "default=default=90"], [0, 1, 1]),
        (6, ["default=default=90", "Good"], [1, 0, 1]),
        (5, ["default=90"], [0, 0, 1]),
    ],
)
def test_positive_label_may_name_the_only_label(preparer, version, given, expected):
    table = build_table("Good", "Bad", "default=90")
    preparer.prepare_inputs(table, Dialect(reader_version=version), positive_labels=given)
    assert preparer.read_records().labels.tolist() == expected * 4
    for options in {"positive_labels": given}, {}:
        preparer.prepare_inputs(table, preprocessing=preparer.output, **options)
        assert preparer.read_records().labels.tolist() == expected * 4
