"""What a dataset discloses, and what it notices about its own rows and later ones."""

import hashlib
import json
import random

import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.options import ColumnFilter
from exactring.ingest.values.text import build_text_array
from tests.support.commands import run_command
from tests.support.tables import build_loan_columns, format_csv

TRAINING = build_loan_columns(400)
HOLDOUT = build_loan_columns(200, seed=2)


@pytest.mark.parametrize(
    ("name", "respell"),
    [
        ("grade", lambda key: key and key.lower()),
        ("city", lambda key: key.replace("New York", "NEW YORK").replace("ü", "ue")),
        ("amount", lambda amount: amount * 100),
        ("opened", lambda day: day.replace(year=1924)),
    ],
)
def test_broken_column_is_refused_unless_allowed(preparer, name, respell):
    preparer.prepare_inputs(pa.table(TRAINING))
    table, source = pa.table(HOLDOUT | {name: list(map(respell, HOLDOUT[name]))}), preparer.output
    message = rf"column '{name}': \d+ of \d+ values are"
    with pytest.raises(InputError, match=message + ".*--allow-unknown"):
        preparer.encode_inputs(table)
    for rows, options in ((table, {"allow_unknown": [name.upper()]}), (table[:5], {})):
        assert len(preparer.encode_inputs(rows, **options).labels) == len(rows)
        assert any(f"column '{name}': " in warning for warning in preparer.warnings)
    with pytest.raises(InputError, match=message):
        preparer.prepare_inputs(table, preprocessing=source)
    assert not preparer.output.exists()
    preparer.prepare_inputs(table, preprocessing=source, allow_unknown=[name])


def test_ordinary_new_rows_are_accepted(preparer):
    generator = random.Random(1)
    employers = [f"E{int(50_000 ** generator.random())}" for _ in range(600)]
    preparer.prepare_inputs(pa.table(TRAINING | {"employer": employers[:400]}))
    later = [day.replace(year=2025, day=1) for day in HOLDOUT["opened"]]
    preparer.encode_inputs(pa.table(HOLDOUT | {"employer": employers[400:], "opened": later}))
    assert preparer.warnings == []
    with pytest.raises(InputError, match="no column 'employee'"):
        preparer.encode_inputs(pa.table(HOLDOUT), allow_unknown=["employee"])


def test_label_that_prepare_never_saw_is_refused(preparer):
    preparer.prepare_text("x,default\n1,Bad\n2,Good\n", positive_labels=["Bad"])
    path, source = preparer.write_file("x,default\n1,Good\n2,1\n"), preparer.output
    with pytest.raises(InputError, match="line 3: column 'default' has '1', a label that"):
        preparer.encode_inputs(path)
    assert preparer.encode_inputs(path, allow_unknown=["default"]).labels.tolist() == [0, 0]
    with pytest.raises(InputError, match="never saw"):
        preparer.prepare_inputs(path, preprocessing=source)


@pytest.mark.parametrize("format_version", [1, 2])
def test_key_is_found_at_another_scale_or_time_unit(preparer, format_version):
    text = "tier,hour,default\n" + "2.50,09:30:00.000,0\n3.00,10:00:00.500,1\n" * 2
    preparer.prepare_text(text, categorical=["tier"], format_version=format_version)
    rows = pa.table({"tier": [2.5, 3, 4.5, None], "hour": ["09:30:00", "10:00:00.5", "x", None]})
    assert preparer.encode_inputs(rows, False).categories.tolist() == [
        [2, 2],
        [3, 3],
        [1, 1],
        [0, 0],
    ]


def test_lineage_has_the_files_and_options_but_no_excluded_value(preparer):
    path = preparer.write_file(format_csv(TRAINING))
    filters = [ColumnFilter(column="city", values=["New York"])]
    result = preparer.prepare_inputs(
        [path, pa.table(HOLDOUT)], ignore=["rate"], excluded_filters=filters
    )
    lineage = json.loads(text := (preparer.output / "lineage.json").read_text())
    content = path.read_bytes()
    assert lineage["sources"] == [
        {
            "name": str(path),
            "byte_count": len(content),
            "sha256": hashlib.sha256(content).hexdigest(),
            "row_count": 400,
            "records": [0, 400],
            "included_count": 400 - TRAINING["city"].count("New York"),
        },
        {
            "name": "table 2",
            "row_count": 200,
            "records": [400, 600],
            "included_count": 200 - HOLDOUT["city"].count("New York"),
        },
    ]
    assert (lineage["dataset_hash"], lineage["options"]["ignore"]) == (
        result.dataset_hash,
        ["rate"],
    )
    assert "New York" not in text
    preparer.prepare_inputs(path, format_version=1)
    assert {item.stem for item in preparer.output.glob("*.json")} == {"manifest", "checksums"}


def test_key_hashes_equal_the_specification():
    generator = random.Random(1)
    keys = ["é" * generator.randrange(90) for _ in range(300)] + ["k"] * 2000
    expected = [key and hashlib.sha256(f"zip\n{key}".encode()).hexdigest()[:32] for key in keys]
    assert (
        hash_keys(pa.scalar("zip", pa.large_string()), build_text_array(keys)).to_pylist()
        == expected
    )


def test_leaking_and_personal_columns_get_a_warning(preparer):
    generator, labels = random.Random(1), TRAINING["default"]
    columns = {
        "outcome": [
            generator.choice(["late", "lost"] if label else ["paid", None]) for label in labels
        ],
        "recoveries": [generator.random() if label else None for label in labels],
        "days_late": [generator.randrange(90) + 90 * label for label in labels],
        "contact": [f"user{generator.randrange(50)}@example.com" for _ in labels],
    }
    warnings = preparer.prepare_inputs(pa.table(TRAINING | columns)).warnings
    assert [" ".join(warning.split()[1:4]) for warning in warnings] == [
        "'contact' looks like",
        *(f"'{name}' alone predicts" for name in ("days_late", "outcome", "recoveries")),
    ]


def test_weight_sums_are_stored_by_class(preparer):
    text = "x,w,default\n1,0.5,0\n2,2,1\n3,1,0\n4,9,1\n"
    assert preparer.prepare_text(text, weight="w", excluded_rows=[(3, 4)]).manifest.weight_sums == (
        384,
        512,
    )


def test_bundle_has_no_raw_key_and_reads_one_row_as_training_did(preparer):
    directory = preparer.directory
    columns = TRAINING | {
        "email": [f"user{index % 50}@example.com" for index in range(400)],
        "opened": ["03/04/2023", *(f"{day:%m/%d/%Y}" for day in TRAINING["opened"][1:])],
    }
    path = preparer.write_file(text := format_csv(columns))
    preparer.prepare_inputs(path, keys=["email"], categorical=["email"])
    (directory / "job.toml").write_text(
        "steps = 5\nglobal_batch_size = 32\nmodel.hidden_sizes = [8]\n"
        f'[data]\npath = "{preparer.output}"\n'
        'exclusions = [{column = "email", values = ["user7@example.com"]}]\n'
    )
    api.train(directory / "job.toml", directory / "run")
    api.export(directory / "run", bundle := directory / "bundle")
    for file in (*bundle.rglob("*"), *(directory / "run").rglob("*")):
        assert not file.is_file() or b"@example.com" not in file.read_bytes(), file
    one_row = preparer.write_file(text.split("\n")[1])
    dialect = api.Dialect(column_names=list(columns))
    assert (
        api.predict(bundle, one_row, dialect=dialect)[0] == api.predict(directory / "run", path)[0]
    )
    assert (
        preparer.prepare_inputs(path, lifted_exclusions=["email"], preprocessing=bundle)[0]
        == api.export(directory / "run", directory / "again").dataset_hash
    )
    broken = preparer.write_file(text.replace("@example.com", "@EXAMPLE.COM"))
    with pytest.raises(InputError, match="column 'email': 400 of 400 values are unknown keys"):
        api.evaluate(bundle, broken)
    result = run_command("evaluate", bundle, broken, "--allow-unknown", "email")
    assert (result.returncode, "column 'email': 400 of 400" in result.stderr) == (0, True)
