import json

import msgspec
import pyarrow as pa
import pytest

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.spec import WarmStart, decode_job
from tests.support.jobs import build_job

SYNTHETIC = "data.synthetic.record_count = 100"
VERSION_2_KEYS = (
    "model.level_table_width = 2",
    "model.column_dropout = 0.1",
    "optimizer.backward_sampling = true",
    "optimizer.embedding_learning_rate = 0.1",
    "optimizer.input_epsilon = 1",
    "optimizer.input_learning_rate = 0.1",
)


def load_lines(directory, *lines, bundle_version=None):
    required = "steps = 5", "global_batch_size = 8", "model.hidden_sizes = [4]"
    (directory / "job.toml").write_text("\n".join([*required, *lines]))
    return load_job(directory / "job.toml", lambda _: WarmStart("", bundle_version))[0]


@pytest.mark.parametrize(("version", "other_version"), [(1, 2), (2, 1)])
def test_the_default_is_that_of_the_bundle_or_the_dataset(tmp_path, version, other_version):
    options = api.PrepareOptions(label="y", format_version=version)
    api.prepare(pa.table({"x": [1, 2], "y": [0, 1]}), tmp_path / "dataset", label=options)
    data = 'data.path = "dataset"'
    jobs = (
        load_lines(tmp_path, SYNTHETIC),
        load_lines(tmp_path, data),
        load_lines(tmp_path, data, f"numerics_version = {other_version}"),
        load_lines(tmp_path, data, 'model.warm_start = "b"', bundle_version=other_version),
    )
    assert [job.numerics_version for job in jobs] == [1, version, other_version, other_version]


@pytest.mark.parametrize("line", VERSION_2_KEYS)
def test_version_1_omits_and_refuses_the_keys_of_version_2(tmp_path, line):
    name = line.split()[0].split(".")[1].encode()
    assert name not in msgspec.json.encode(load_lines(tmp_path, SYNTHETIC))
    with pytest.raises(InputError, match=f"{line} needs numerics_version = 2"):
        load_lines(tmp_path, SYNTHETIC, line)
    job = load_lines(tmp_path, SYNTHETIC, line, "numerics_version = 2")
    assert name in msgspec.json.encode(job) and decode_job(msgspec.json.encode(job), "") == job


def test_an_unknown_version_is_refused_by_name_even_with_unknown_keys(tmp_path):
    with pytest.raises(InputError, match="numerics_version 4; this release implements 1 to 3"):
        load_lines(tmp_path, SYNTHETIC, "numerics_version = 4")
    table = msgspec.to_builtins(build_job()) | {"a_new_key": 1, "numerics_version": 4}
    with pytest.raises(InputError, match="run has numerics_version 4"):
        decode_job(json.dumps(table, sort_keys=True).encode(), "run")


def test_a_decay_that_would_reverse_the_weights_is_refused(tmp_path):
    lines = "optimizer.learning_rate = 0.1", "optimizer.weight_decay = 10.5"
    with pytest.raises(InputError, match="must be at most 1"):
        load_lines(tmp_path, SYNTHETIC, "numerics_version = 2", *lines)


def test_the_input_rate_is_checked_and_left_out_of_the_hash_at_its_default(tmp_path):
    lines = SYNTHETIC, "numerics_version = 2", "optimizer = {learning_rate = 0.01, weight_decay = 8"

    def load_input_rate(text):
        return load_lines(tmp_path, *lines[:2], f"{lines[2]}, input_learning_rate = {text}}}")

    default_job = load_lines(tmp_path, *lines[:2], lines[2] + "}")
    assert b"input_learning_rate" not in msgspec.json.encode(default_job)
    assert hash_job(load_input_rate("0.0100")) == hash_job(default_job)
    assert hash_job(load_input_rate("0.02")) != hash_job(default_job)
    for text, cause in (("0", "must be between"), ("0.2", "must be at most 1")):
        with pytest.raises(InputError, match=f"input_learning_rate = {text} .*{cause}"):
            load_input_rate(text)
