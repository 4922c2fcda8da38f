import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from exactring.ingest.options import PrepareOptions
from exactring.ingest.prepare import prepare_dataset
from tests.support.bundles import train_and_export

LOAN_JOB = """
seed = 3
steps = 12
global_batch_size = 256

[data]
path = "loans.dataset"

[[data.exclusions]]
start = 10
stop = 60
from_step = 5
reason = "<script>alert('duplicate')</script>"

[model]
hidden_sizes = [300, 24, 24]
residual = true
embedding_size = 5

[optimizer]
learning_rate = 0.01
"""


def build_loans(row_count, seed):
    generator = np.random.default_rng(seed)
    income, debt = generator.normal(size=(2, row_count))
    region = generator.integers(0, 7, row_count)
    risk = 1 / (1 + np.exp(1.5 + income - debt - (region == 3)))
    return pa.table(
        {
            "income": pa.array(income, mask=generator.random(row_count) < 0.1),
            "debt": debt,
            "<b>region</b>": [f"region {index}" for index in region],
            "default": (generator.random(row_count) < risk).astype(np.int8),
        }
    )


@pytest.fixture(scope="session")
def loan_run(tmp_path_factory):
    """A finished run on a prepared dataset, with archives at steps 4 and 8. Read-only."""
    directory = tmp_path_factory.mktemp("loans")
    for seed, name in enumerate(("loans", "holdout")):
        pyarrow.parquet.write_table(build_loans(3000, seed), directory / f"{name}.parquet")
    prepare_dataset(
        directory / "loans.parquet", directory / "loans.dataset", PrepareOptions(label="default")
    )
    (directory / "job.toml").write_text(LOAN_JOB)
    return train_and_export(directory / "job.toml", directory, worker_count=2, archive_interval=4)


@pytest.fixture
def holdout(loan_run):
    return loan_run.job_path.with_name("holdout.parquet")


@pytest.fixture
def dataset(loan_run):
    return loan_run.job_path.with_name("loans.dataset")


@pytest.fixture
def bundle(loan_run, tmp_path):
    """A copy of the run's bundle that a test may alter."""
    return shutil.copytree(loan_run.bundle, tmp_path / "copy")
