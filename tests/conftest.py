import os
import shutil

import pyarrow.parquet
import pytest

from exactring.compat.dispatch import prepare_dataset
from exactring.ingest.options import PrepareOptions
from tests.support.bundles import train_and_export
from tests.support.loan_runs import LOAN_JOB, build_loans
from tests.support.s3_server import S3Server
from tests.support.tables import Preparer

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"  # also for a thread that outlives its test

LONGEST_TEST_PREFIXES = "test_wheel_runs_both_guides", "test_40000_steps", "test_two_weeks_and"


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Start each test of several minutes early, in another process's share of the list."""
    process_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    longest = [item for item in items if item.name.startswith(LONGEST_TEST_PREFIXES)]
    share_size = len(items) // process_count
    items[:] = [item for item in items if item not in longest]
    for index, item in enumerate(longest):
        items.insert(index * (share_size + 1), item)


@pytest.fixture
def preparer(tmp_path):
    return Preparer(tmp_path)


@pytest.fixture
def use_small_buffers(monkeypatch):
    """Make small tables take the paths of large ones: many chunks, thinning, spills, deep trees."""
    for name, value in {
        "ingest.sources.csv.blocks.BLOCK_BYTES": 3000,
        "ingest.sources.csv.reader.HEAD_BYTES": 500,
        "ingest.sources.csv.reader._SAMPLE_BYTES": 800,
        "ingest.sources.csv.reader._MIN_SPLIT_FACTOR": 3,
        "ingest.sources.arrow_reader.CHUNK_ROW_COUNT": 97,
        "ingest.fit.quantiles.MAX_SAMPLE_SIZE": 100,
        "ingest.fit.vocabularies.key_counts.MAX_PENDING_KEY_COUNT": 150,
        "compat.readers.fitting.records_file._MIN_SEALED_BYTES": 2000,
        "compat.readers.fitting.schema.INFERENCE_ROW_COUNT": 120,
        "ingest.plan.sampling.INFERENCE_ROW_COUNT": 120,
        "ingest.plan.splitting.PARQUET_SPLIT_BYTES": 4000,
        "ingest.plan.splitting.CSV_SPLIT_BYTES": 7000,
        "ingest.scan.stage.MIN_TASK_CELL_COUNT": 500,
        "ingest.fit.vocabularies.shuffle.MIN_SUMMED_KEY_COUNT": 100,
        "datasets.pages.MAX_GROUP_COUNT": 3,
        "datasets.pages.FORMAT_3_MAX_GROUP_COUNT": 3,
        "datasets.pages._MIN_PAGE_TO_PATH_RATIO": 0,
        "datasets.pages.MAX_PAGE_BYTES": 64,
    }.items():
        monkeypatch.setattr(f"exactring.{name}", value)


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


@pytest.fixture(scope="module")
def running_server(tmp_path_factory):
    """An object store for the tests of one module."""
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server
