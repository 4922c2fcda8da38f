"""The API takes the numbers and sequences of NumPy and data frames, or raises InputError."""

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError
from tests.support.audit.rebuild import JOB, build_bundle, build_rows

ROWS = build_rows(0).select(["income", "note", "default"])


@pytest.mark.parametrize(
    ("name", "value", "plain_value"),
    [
        ("positive_labels", [1], ["1"]),
        ("missing_values", [np.int64(-999), np.float32(0.1)], ["-999", "0.1"]),
        ("earliest_year", np.int64(1950), 1950),
        ("format_version", np.int64(2), 2),
    ],
)
def test_number_gives_the_dataset_of_the_plain_option(tmp_path, name, value, plain_value):
    actual, expected = (
        api.prepare(ROWS, tmp_path / path, label=api.PrepareOptions(label="default", **{name: x}))
        for path, x in (("actual", value), ("expected", plain_value))
    )
    assert actual == expected


@pytest.mark.parametrize("fields", [{"label": 3}, {"ignore": [0]}, {"missing_values": [None]}])
def test_option_of_another_type_is_refused(fields):
    with pytest.raises(InputError, match="not a string"):
        api.PrepareOptions(**{"label": "default"} | fields)


def test_column_names_may_be_any_iterable_and_a_path_a_string(tmp_path):
    bundle = build_bundle(tmp_path, ROWS)
    options = api.PrepareOptions(label="default", preprocessing=str(bundle))
    assert api.prepare(ROWS, tmp_path / "next", label=options).manifest.record_count == len(ROWS)
    rows, names = ROWS.set_column(0, "income", pa.array([10**6] * 40)), ["income", "default"]
    with api.load_model(bundle) as model:
        expected = model.evaluate(rows, allow_unknown=names, by=names, against=model).metrics
        for convert in (np.array, iter):
            arguments = {"allow_unknown": convert(names), "by": convert(names), "against": model}
            assert model.evaluate(rows, **arguments).metrics == expected
            assert len(model.predict(rows, allow_unknown=convert(names))) == len(rows)


def test_counts_and_steps_may_be_numpy_integers(tmp_path):
    count, dataset, job = np.int64(1), tmp_path / "dataset", tmp_path / "job.toml"
    api.prepare(ROWS, dataset, label="default", workers=count)
    job.write_text(JOB)
    api.train(job, tmp_path / "run", workers=count, threads=count, machines=count + 1)
    step = api.export(tmp_path / "run", tmp_path / "bundle").step
    expected = api.predict(tmp_path / "bundle", ROWS)
    assert (api.predict(tmp_path / "bundle", ROWS, step=np.int64(step)) == expected).all()
