"""Three weeks of retraining: erased keys, new keys, `init --warm-start` and `rebuild`."""

import json
import shutil
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.run_settings import load_job_or_bundle
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import ColumnFilter
from exactring.job.layout import Layout
from exactring.storage.checkpoints.model_file import ModelFile
from exactring.storage.checkpoints.model_stream import ModelStream
from exactring.storage.checkpoints.parent_model import NEW_ROW, ParentModel, build_row_map
from tests.support.bundles import train_and_export
from tests.support.commands import run_command, run_json_command
from tests.support.jobs import build_job
from tests.support.model_files import write_model_file
from tests.support.tables import format_csv

JOB = """steps = 60
global_batch_size = 128
data.path = "dataset"
data.exclusions = [{column = "loan", values = ["borrower 2"], from_step = 30}]
model = {hidden_sizes = [16], embedding_sizes = {employer = 3}, dropout = 0.05}
optimizer = {learning_rate = 0.02, embedding_learning_rate = 0.5}
"""


def build_columns(servicers, row_count=1200):
    """Borrower 0 and servicer "risky" always default."""
    generator, loans = np.random.default_rng(0), np.arange(row_count) % 60
    servicer = generator.choice(servicers, row_count)
    return {
        "loan": [f"borrower {loan}" for loan in loans],
        "employer": [f"trader {loan}" for loan in loans],
        "servicer": servicer.tolist(),
        "score": generator.integers(600, 800, row_count).tolist(),
        "default": ((generator.random(row_count) < 0.1) | (loans == 0) | (servicer == "risky")) * 1,
    }


def predict_rows(bundle, employers, servicers, step=None):
    rows = pa.table({"employer": employers, "servicer": servicers, "score": [700] * len(employers)})
    return api.predict(bundle, rows, step=step).tolist()


@pytest.fixture(scope="module")
def weeks(tmp_path_factory):
    """Week 2 erases borrower 0 and adds a servicer. Read-only."""
    first, second = (tmp_path_factory.mktemp(name) for name in ("first", "second"))
    options = api.PrepareOptions(label="default", keys=["loan"])
    api.prepare(pa.table(build_columns(["a", "b"])), first / "dataset", label=options)
    (first / "job.toml").write_text(JOB)
    parent = train_and_export(first / "job.toml", first).bundle
    (second / "loans.csv").write_text(format_csv(build_columns(["a", "b", "risky"])))
    arguments = "--preprocessing", parent, "--exclude-value", "loan=borrower 0"
    run_command("prepare", second / "loans.csv", *arguments, "--output", second / "dataset")
    arguments = "--warm-start", parent, "--output", second / "job.toml"
    result = run_json_command("init", second / "dataset", *arguments)
    bundle = train_and_export(second / "job.toml", second, worker_count=2).bundle
    assert result["job_hash"] == verify_bundle(bundle).job_hash
    return first, second


def test_erased_keys_score_as_unknown_and_a_new_key_has_its_own_row(weeks):
    parent, bundle = (week / "bundle" for week in weeks)
    employers = ["trader 0", "trader 2", "never seen", "trader 5", "trader 5"]
    rows = employers, ["a", "a", "a", "risky", "never seen"]
    before, initial, after = (
        predict_rows(*arguments)
        for arguments in ((parent, *rows), (bundle, *rows, 0), (bundle, *rows))
    )
    assert before[0] > 2 * before[2]
    assert initial == [before[2], before[2], *before[2:]]
    assert after[0] == after[1] == after[2]
    assert after[3] > 0.8 > after[4]


def test_next_job_keeps_the_settings_and_epochs_and_lowers_the_rates_once(weeks, tmp_path):
    old, new = (load_job_or_bundle(week / "bundle")[0] for week in weeks)
    rates = {"learning_rate": Decimal("0.005"), "embedding_learning_rate": Decimal("0.125")}
    for prefix, rate in ("input", "0.005"), ("hidden", "0.005"), ("level", "0.01"):
        rates[f"{prefix}_learning_rate"] = Decimal(rate)
    new_keys = {"algorithm": "adamw", "beta1": Decimal("0.875"), "forward_sampling": False}
    assert (old.numerics_version, new.numerics_version) == (2, 3)
    assert new.optimizer == replace(old.optimizer, **rates, **new_keys)
    assert (new.global_batch_size, new.steps) == (128, 58)
    api.init(weeks[1] / "dataset", tmp_path / "job.toml", warm_start=weeks[1] / "bundle")
    assert load_job_or_bundle(tmp_path / "job.toml")[0].optimizer == new.optimizer
    assert (new.model.embedding_sizes, new.model.dropout) == ((3, 16), old.model.dropout)
    assert new.model.parent_weights_hash == verify_bundle(weeks[0] / "bundle").weights_hash


def test_bundle_alone_carries_exclusions_without_their_values_and_replays(weeks, tmp_path):
    bundle = shutil.copytree(weeks[1] / "bundle", tmp_path / "bundle")
    assert not [p for p in bundle.rglob("*") if p.is_file() and b"borrower" in p.read_bytes()]
    options = api.PrepareOptions(label="default", preprocessing=bundle)
    result = api.prepare(pa.table(build_columns(["a", "b"], 64)), tmp_path / "next", label=options)
    assert result.manifest.excluded_ranges == ((0, 1), (2, 3), (60, 61), (62, 63))
    assert api.replay(bundle, tmp_path / "replay").verdict == "complete"


def test_job_may_repeat_exclusions_that_its_dataset_has_inherited(weeks, tmp_path, caplog):
    text, path = JOB.replace('"dataset"', json.dumps(f"{weeks[1]}/dataset")), tmp_path / "job.toml"
    path.write_text(text)
    assert load_job_or_bundle(path)[0].exclusions == ()
    path.write_text(text.replace('"borrower 2"', '"borrower 2", "borrower 3"'))
    assert [item.start for item in load_job_or_bundle(path)[0].exclusions] == [*range(3, 1200, 60)]
    assert not caplog.records


def test_plan_and_init_refuse_what_train_refuses(weeks, tmp_path):
    first, second = weeks
    text = (second / "job.toml").read_text().replace('"dataset"', json.dumps(f"{second}/dataset"))
    text = text.replace('"../', f'"{second.parent}/')
    (tmp_path / "job.toml").write_text(text.replace("hidden_sizes = [16]", "hidden_sizes = [17]"))
    assert "model.hidden_sizes" in run_command("plan", tmp_path / "job.toml", exit_code=2).stderr
    options = api.PrepareOptions(label="default", preprocessing=first / "dataset")
    api.prepare(second / "loans.csv", tmp_path / "forgetful", label=options)
    api.prepare(second / "loans.csv", tmp_path / "cold", label="default")
    for name, message in (("forgetful", "excludes values of column 'loan'"), ("cold", "encoded")):
        with pytest.raises(InputError, match=message):
            api.init(tmp_path / name, tmp_path / "next.toml", warm_start=first / "bundle")
    assert not (tmp_path / "next.toml").exists()


@pytest.mark.parametrize(
    "replacements",
    [
        {0: "borrower 0,,,,\n", 2: "erased,x,x,x,x\n"},
        {0: ",,,,\n"},
        {0: ",,,,\n", 2: "\n"},
        {0: "", 2: ""},
    ],
)
def test_rebuild_accepts_blanked_or_deleted_excluded_records(weeks, tmp_path, replacements):
    header, *lines = (weeks[1] / "loans.csv").read_text().splitlines(keepends=True)
    lines = [replacements.get(index % 60, line) for index, line in enumerate(lines)]
    bundle, source = weeks[1] / "bundle", tmp_path / "blanked.csv"
    source.write_text("".join([header, *lines]))
    result = rebuild_dataset(bundle, source, tmp_path / "dataset")
    assert result.dataset_hash == verify_bundle(bundle).dataset_hash
    source.write_text("".join([header, *lines]).replace("trader 7,a", "trader 7,b", 1))
    with pytest.raises(MismatchError, match="differ in more than the excluded records"):
        rebuild_dataset(bundle, source, tmp_path / "altered")
    assert not (tmp_path / "altered").exists()


@pytest.mark.slow
def test_rebuild_pairs_blanked_parquet_files_with_their_originals(tmp_path):
    table, sources = pa.table(build_columns(["a", "b"], 180)), tmp_path / "sources"
    sources.mkdir()
    for index in range(3):
        pyarrow.parquet.write_table(table.slice(60 * index, 60), sources / f"{index}.parquet")
    filters = [ColumnFilter(column="loan", values=["borrower 59"])]
    options = api.PrepareOptions(label="default", keys=["loan"], excluded_filters=filters)
    expected = api.prepare(sources, tmp_path / "dataset", label=options).dataset_hash
    (tmp_path / "job.toml").write_text(JOB)
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    for index in (0, 2):
        rows = pa.array([*range(60 * index, 60 * index + 59), None])
        pyarrow.parquet.write_table(table.take(rows), sources / f"{index}.parquet")
    paths = sorted(sources.iterdir(), reverse=True)
    assert rebuild_dataset(bundle, paths, tmp_path / "rebuilt").dataset_hash == expected


def test_refused_older_bundle_asks_for_the_exclusions_of_later_weeks(weeks, tmp_path):
    """The employer that week 2 erased has a new borrower, so it has another row than in week 1."""
    columns, (older, later) = build_columns(["a", "b"]), (week / "bundle" for week in weeks)
    columns["loan"][60] = columns["loan"][120] = "borrower 60"

    def start_from_older_bundle(name, **fields):
        options = api.PrepareOptions(label="default", **fields)
        result = api.prepare(pa.table(columns), tmp_path / name, label=options)
        api.init(tmp_path / name, tmp_path / f"{name}.toml", warm_start=older)
        return result.manifest.included_count

    with pytest.raises(InputError, match=r"'employer' differ.*later datasets and jobs again"):
        start_from_older_bundle("later", preprocessing=later)
    filters = [ColumnFilter(column="loan", values=["borrower 0"])]
    count = start_from_older_bundle("older", preprocessing=older, excluded_filters=filters)
    assert count == 1200 - 20 - 18  # without borrowers 2 and 0


def mark_failure(error_type, reason):
    return pytest.mark.xfail(strict=True, raises=error_type, reason=reason)


@pytest.mark.parametrize(
    "index",
    [
        pytest.param(0, marks=mark_failure(InputError, "the key has moved to the end")),
        pytest.param(9, marks=mark_failure(AssertionError, "the last key's erasure has no trace")),
    ],
    ids=["first key", "last key"],
)
def test_erased_key_returns_as_a_new_key_in_a_start_from_an_older_bundle(weeks, tmp_path, index):
    columns, older = build_columns(["a", "b"]), weeks[0] / "bundle"
    filters = [ColumnFilter(column="loan", values=[f"borrower {index}"])]
    options = api.PrepareOptions(label="default", preprocessing=older, excluded_filters=filters)
    api.prepare(pa.table(columns), tmp_path / "erased", label=options)
    columns["loan"][60 + index] = columns["loan"][120 + index] = "borrower 60"
    options = api.PrepareOptions(label="default", preprocessing=tmp_path / "erased")
    api.prepare(pa.table(columns), tmp_path / "dataset", label=options)
    api.init(tmp_path / "dataset", tmp_path / "job.toml", warm_start=older)
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    erased, unknown = predict_rows(bundle, [f"trader {index}", "unknown"], ["a", "a"], step=0)
    assert erased == unknown


@pytest.fixture(params=["same vocabularies", "other vocabularies"])
def copied_parent(request, weeks, tmp_path):
    """A copy of the first bundle without its checkpoints, and a job file that starts from it."""
    bundle = shutil.copytree(weeks[0] / "bundle", tmp_path / "bundle")
    dataset = weeks[1] / "dataset"
    if request.param == "same vocabularies":
        dataset = weeks[0] / "dataset"
    text = JOB.replace('"dataset"', json.dumps(str(dataset)))
    text = text.replace("dropout = 0.05", 'warm_start = "bundle"')
    text = text.replace("from_step = 30", "from_step = 1")  # the parent's erasure applies at once
    (tmp_path / "job.toml").write_text(text)
    shutil.rmtree(bundle / "checkpoints")
    return bundle, tmp_path / "job.toml"


def test_warm_start_reads_the_model_once_and_no_checkpoint(copied_parent, monkeypatch):
    bundle, job_path = copied_parent
    value_counts, read_rows = [], ModelFile.read_rows

    def count_rows(*arguments):
        rows = read_rows(*arguments)
        value_counts.append(rows.size)
        return rows

    monkeypatch.setattr(ModelFile, "read_rows", count_rows)
    load_job_or_bundle(job_path)
    assert sum(value_counts) == sum(Layout(load_job_or_bundle(bundle)[0]).chunk_value_counts)


@pytest.mark.parametrize("name", ["model.safetensors", "ledger.jsonl", "lineage.json"])
def test_warm_start_refuses_an_altered_file_that_it_uses(copied_parent, name):
    bundle, job_path = copied_parent
    content = bytearray((bundle / name).read_bytes())
    content[-4] ^= 1
    (bundle / name).write_bytes(content)
    with pytest.raises(MismatchError, match=name):
        load_job_or_bundle(job_path)


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_parent_model_moves_each_row_to_its_new_chunk(tmp_path, seed, is_streamed):
    generator = np.random.default_rng(seed)
    kept = np.flatnonzero(
        (generator.random(700) < (0.1, 0.5, 0.99, 1)[seed]) | (np.arange(700) < 2)
    )
    parent_rows = np.insert(kept, generator.integers(2, len(kept) + 1, 150 * seed), NEW_ROW)
    parent_job, job = (
        build_job(categorical_cardinalities=[count], embedding_size=1000)
        for count in (700, len(parent_rows))
    )
    parent_layout, layout = Layout(parent_job), Layout(job)
    masters = [generator.integers(99, size=n, dtype="i4") for n in parent_layout.chunk_value_counts]
    write_model_file(tmp_path, parent_layout, masters)
    source = ModelStream(parent_layout, iter(masters)) if is_streamed else tmp_path
    model = ParentModel(source, job, layout, [build_row_map(parent_rows, 700)])
    table = np.concatenate(masters[layout.dense_chunk_count :]).reshape(700, -1)
    expected = table[np.where(parent_rows == NEW_ROW, 1, parent_rows)].ravel()
    np.testing.assert_array_equal(
        np.concatenate(list(model.read_chunks(range(layout.chunk_count)))),
        np.concatenate([*masters[: layout.dense_chunk_count], expected]),
    )
