import numpy as np
import pytest

from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.job_file import parse_job_file, resolve_job, summarize_synthetic
from exactring.job.layout import CHUNK_VALUE_COUNT, Layout
from exactring.job.revision import find_revision_problem
from exactring.job.spec import Exclusion
from tests.support.jobs import build_job

TEXT = """steps = 10
global_batch_size = 8
[data.synthetic]
record_count = 100
[model]
hidden_sizes = [4]
[optimizer]
learning_rate = 0.001
"""


def load_text(tmp_path, text, encoding="utf-8"):
    path = tmp_path / "job.toml"
    path.write_text(text, encoding=encoding)
    job_file, _ = parse_job_file(path)
    return resolve_job(job_file, summarize_synthetic(job_file.data.synthetic), ())


def test_spelling_does_not_change_the_hash(tmp_path):
    texts = [TEXT, TEXT.replace("0.001", "1.0e-3"), TEXT.replace("\n", "\r\n"), "seed = 0\n" + TEXT]
    hashes = {hash_job(load_text(tmp_path, text)) for text in texts}
    assert hashes == {hash_job(load_text(tmp_path, TEXT, "utf-8-sig"))}


def test_decimals_do_not_pass_through_a_float(tmp_path):
    job = load_text(tmp_path, TEXT.replace("0.001", "0.100000000000000001"))
    assert str(job.optimizer.learning_rate) == "0.100000000000000001"


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("steps", "stepz", "stepz"),
        ("= 10\n", "= 1.5\n", "steps"),
        ("[4]", "[0]", "hidden_sizes"),
        ("0.001", "nan", "learning_rate"),
        ("0.001", "-1", "learning_rate"),
        ("[model]", "[model]\nembedding_sizes = {zip = 4}", "zip"),
        ("[data.synthetic]\nrecord_count = 100", "[data]", "exactly one"),
    ],
)
def test_bad_job_names_the_cause(tmp_path, old, new, cause):
    with pytest.raises(InputError, match=cause):
        load_text(tmp_path, TEXT.replace(old, new))


def test_revision_accepts_only_exclusions_past_the_saved_step():
    stored = build_job(exclusions=[Exclusion(start=0, stop=1)])
    edited = build_job(exclusions=[*stored.exclusions, Exclusion(start=5, stop=9, from_step=11)])
    assert find_revision_problem(stored, edited, 10) is None
    assert "from_step = 11" in find_revision_problem(stored, edited, 11)
    assert "removed" in find_revision_problem(stored, build_job(), 0)
    assert "seed changed from 7 to 8" in find_revision_problem(build_job(), build_job(seed=8), 0)


@pytest.mark.parametrize("seed", range(5))
def test_chunks_cover_each_value_once(seed):
    random = np.random.default_rng(seed)
    job = build_job(
        hidden_sizes=random.integers(1, 700, 3).tolist(),
        categorical_cardinalities=random.integers(1, 20_000, 2).tolist(),
        embedding_size=int(random.integers(1, 40)),
    )
    layout = Layout(job)
    counts = [np.zeros((tensor.row_count, tensor.column_count)) for tensor in layout.tensors]
    for chunk in layout.chunks:
        counts[chunk.tensor_index][chunk.slices] += 1
    assert all((count == 1).all() for count in counts)
    assert layout.chunk_value_counts.sum() == layout.parameter_count
    assert layout.chunk_value_counts.max() <= CHUNK_VALUE_COUNT
