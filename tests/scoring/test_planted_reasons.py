"""Reason codes of trained models name the cause that was planted, for every kind of column."""

import shutil
from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from tests.support.bundles import convert_to_format_1, train_and_export

pytestmark = pytest.mark.slow

FIRST_DAY = date(2020, 1, 1)
# For each column: the share of adverse rows, and an adverse and a benign value from u in [0, 1).
CAUSES = {
    "bankruptcy": (0.06, lambda u: "Y", lambda u: None),
    "collections": (0.06, lambda u: "Open", lambda u: "Paid" if u < 0.1 else "None"),
    "judgment_amount": (0.06, lambda u: 100 + 900 * u, lambda u: None),
    "late_count": (0.05, lambda u: 1 + int(3 * u), lambda u: 0),
    "bureau_score": (0.06, lambda u: None, lambda u: 600 + 200 * u),
    "employer": (0.06, lambda u: None, lambda u: "ABC"[int(3 * u)]),
    "utilization": (0.1, lambda u: 90 + 10 * u, lambda u: 80 * u),
    "opened": (
        0.1,
        lambda u: FIRST_DAY + timedelta(1000 + int(99 * u)),
        lambda u: FIRST_DAY + timedelta(int(900 * u)),
    ),
    "is_unverified": (0.08, lambda u: True, lambda u: False),
    "dealer": (0.08, lambda u: f"X{int(12 * u)}", lambda u: f"D{int(60 * u)}"),
    "home": (0.55, lambda u: "RENT", lambda u: "OWN" if u < 0.4 else "MORTGAGE"),
    "is_unsecured": (0.6, lambda u: 1, lambda u: 0),
}
COMMON_CAUSES = "home", "is_unsecured"  # their adverse value is the typical one
MODELS = {
    "exact-1": (list(CAUSES)[:6], 1),
    "exact-2": (list(CAUSES)[6:], 1),
    "sampled": (list(CAUSES), 18),
}


def build_rows(generator, is_adverse, noise_count):
    """is_adverse has one mask for each column."""
    row_count = len(next(iter(is_adverse.values())))
    columns = {f"noise_{index}": generator.normal(size=row_count) for index in range(noise_count)}
    for name, mask in is_adverse.items():
        _, draw_adverse, draw_benign = CAUSES[name]
        pairs = zip(mask, generator.random(row_count).tolist(), strict=True)
        columns[name] = [(draw_adverse if flag else draw_benign)(u) for flag, u in pairs]
    return columns


@pytest.fixture(scope="module", params=MODELS)
def planted(request, tmp_path_factory):
    (names, noise_count), row_count = MODELS[request.param], 30_000
    generator, directory = np.random.default_rng(0), tmp_path_factory.mktemp("planted")
    is_adverse = {name: generator.random(row_count) < CAUSES[name][0] for name in names}
    logits = sum(2.0 * (mask - mask.mean()) for mask in is_adverse.values()) - 1.5
    columns = build_rows(generator, is_adverse, noise_count)
    columns["default"] = generator.random(row_count) < 1 / (1 + np.exp(-logits))
    api.prepare(pa.table(columns), directory / "dataset", label="default")
    (directory / "job.toml").write_text(
        'steps = 500\nglobal_batch_size = 256\ndata.path = "dataset"\n'
        "model.hidden_sizes = [32, 16]\noptimizer.learning_rate = 0.005\n"
    )
    return train_and_export(directory / "job.toml", directory).bundle, names, noise_count


def list_first_reasons(model, names, noise_count, adverse_names):
    is_adverse = {name: np.full(200, name in adverse_names) for name in names}
    rows = pa.table(build_rows(np.random.default_rng(1), is_adverse, noise_count))
    table = model.predict_reasons(rows, len(adverse_names), allow_unknown=names)
    return [set(row.values()) for row in table.drop_columns("probability").to_pylist()]


def test_each_planted_cause_is_the_first_reason(planted):
    bundle, names, noise_count = planted
    with api.load_model(bundle) as model:
        for name in names:
            reasons = list_first_reasons(model, names, noise_count, [name])
            assert reasons.count({name}) >= 190, name


def test_three_causes_are_the_first_three_reasons(planted):
    bundle, names, noise_count = planted
    with api.load_model(bundle) as model:
        for start in range(0, len(names), 3):
            causes = names[start : start + 3]
            reasons = list_first_reasons(model, names, noise_count, causes)
            assert reasons.count(set(causes)) >= 190, causes


def test_absent_event_is_never_a_reason(planted):
    bundle, names, noise_count = planted
    with api.load_model(bundle) as model:
        is_adverse = {name: np.zeros(200, bool) for name in names}
        rows = pa.table(build_rows(np.random.default_rng(2), is_adverse, noise_count))
        table = model.predict_reasons(rows, rows.num_columns, allow_unknown=names)
    reasons = {reason for column in table.columns[1:] for reason in column.to_pylist()}
    events = {"bankruptcy", "judgment_amount", "late_count", "is_unverified", *COMMON_CAUSES}
    assert not reasons & events


def test_bundle_without_histograms_names_the_uncommon_causes(planted, tmp_path):
    bundle, names, noise_count = planted
    released = shutil.copytree(bundle, tmp_path / "released")
    (released / "preprocessing" / "distributions.json").unlink()
    convert_to_format_1(released)
    with api.load_model(released) as model:
        for name in set(names) - set(COMMON_CAUSES):
            reasons = list_first_reasons(model, names, noise_count, [name])
            assert reasons.count({name}) >= 190, name
