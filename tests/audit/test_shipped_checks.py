"""An intact bundle passes each check that the project ships, and each difference gives code 4."""

import dataclasses
import errno
import fnmatch
import io
import itertools
import json
import os
import random
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.report.page import write_report
from exactring.audit.report.replay_evidence import read_replay_evidence
from exactring.audit.run_settings import load_run_settings
from exactring.audit.verify import verify_bundle
from exactring.cluster.run_checks import check_run_settings
from exactring.cluster.settings import RunOptions
from exactring.datasets import bundle_files
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.job.record_sets import pack_ranges
from exactring.job.spec import Exclusion
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.checksums import write_checksums
from exactring.storage import blob_store
from tests.support.audit.rebuild import build_options, build_rows
from tests.support.bundles import train_and_export
from tests.support.commands import write_job_file

CHECKER = Path(__file__).parents[2] / "scripts" / "check_model.py"


@pytest.mark.parametrize(
    ("numerics_version", "labels", "is_sampled"),
    [(1, "a", False), (2, "a", False), (3, "a", True), (3, "ab", False), (3, "abc", True)],
)
def test_check_model_accepts_tensors_of_several_chunks(
    tmp_path, numerics_version, labels, is_sampled
):
    generator, row_count = np.random.default_rng(numerics_version), 4000
    columns = {name: generator.integers(0, 2, row_count) for name in labels}
    columns |= {"x": generator.random(row_count), "key": [f"K{x % 1000}" for x in range(row_count)]}
    options = api.PrepareOptions(label=list(labels) if len(labels) > 1 else labels)
    api.prepare(pa.table(columns), tmp_path / "dataset", label=options)
    sizes = random.Random(labels).sample(range(257, 400), 2)
    (tmp_path / "job.toml").write_text(
        f"numerics_version = {numerics_version}\nsteps = 2\nglobal_batch_size = 64\n"
        f'data.path = "dataset"\nmodel.hidden_sizes = {sizes}\nmodel.embedding_sizes.key = 96\n'
        + f"optimizer.forward_sampling = {json.dumps(is_sampled)}\n"
        * (numerics_version == 3)
    )
    bundle = train_and_export(tmp_path / "job.toml", tmp_path).bundle
    arguments = bundle / "model.safetensors", bundle / "ledger.jsonl"
    command = [sys.executable, CHECKER, *arguments, Bundle(bundle).summary.chain_hash]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_report_of_another_dataset_is_a_mismatch(bundle, tmp_path):
    api.prepare(build_rows(0), tmp_path / "other", label=build_options(keys=["id"]))
    with pytest.raises(MismatchError, match="the data differs"):
        write_report(bundle, tmp_path / "page.html", dataset=tmp_path / "other")


def test_an_unlistable_directory_fails_the_verification(bundle, monkeypatch):
    def deny_listing(list_names):
        def list_or_raise(path="."):
            if str(path).endswith("hidden"):
                raise PermissionError(errno.EACCES, "Permission denied")
            return list_names(path)

        return list_or_raise

    (bundle / "hidden").mkdir()
    (bundle / "hidden" / "extra").touch()
    for name in ("listdir", "scandir"):
        monkeypatch.setattr(os, name, deny_listing(getattr(os, name)))
    with pytest.raises(InputError, match="Permission denied"):
        verify_bundle(bundle)


def test_an_excluded_index_out_of_range_is_a_mismatch(bundle):
    job = json.loads((bundle / "job.json").read_text())
    exclusion = Exclusion(start=0, stop=5, records=pack_ranges([(0, 1), (4, 5)]))
    job["exclusions"] = [msgspec.to_builtins(exclusion)]
    job["data"]["excluded_ranges"] = [[0, 2**70]]
    (bundle / "job.json").write_text(json.dumps(job))
    write_checksums(bundle)
    with pytest.raises(MismatchError, match=r"job\.json"):
        verify_bundle(bundle)


@pytest.mark.slow
def test_a_job_may_exceed_the_limit_of_other_documents(bundle):
    path = bundle / "job.json"
    try:
        path.write_bytes(path.read_bytes() + b" " * bundle_files.MAX_DOCUMENT_BYTES)
        write_checksums(bundle)
        assert verify_bundle(bundle).step == 12
    finally:
        path.unlink()  # pytest retains its temporary directories


@pytest.mark.parametrize("name", ["job", "lineage"])
def test_a_run_that_no_bundle_can_hold_is_refused(tmp_path, monkeypatch, name):
    run = load_run_settings(write_job_file(tmp_path / "job.toml"), RunOptions(), tmp_path / "run")
    check_run_settings(run)
    monkeypatch.setattr(blob_store, "MAX_LOADED_BYTES", 10_000)
    job = msgspec.structs.replace(run.job, exclusions=(Exclusion(start=0, stop=1),) * 1000)
    fields = {"job": job} if name == "job" else {"lineage": bytes(10_001)}
    with pytest.raises(InputError, match=f"the {name} has"):
        check_run_settings(dataclasses.replace(run, **fields))


@pytest.mark.parametrize("pattern", ["{bundle}/*", "*/replay/*.chunks"])
def test_no_failed_read_is_a_mismatch(bundle, tmp_path, monkeypatch, pattern):
    """Each opening of such a file fails in turn, at its first read."""
    api.replay(bundle, replay := tmp_path / "replay", parallel_intervals=2, threads=1)
    open_file = io.open

    class FailingFile(io.FileIO):
        def read(self, *_):
            raise OSError(errno.EIO, "Input/output error")

        readinto = readall = readline = read

    def open_or_fail(path, mode="r", *arguments, **options):
        if (
            mode == "rb"
            and fnmatch.fnmatch(str(path), pattern.format(bundle=bundle))
            and next(counter) == index
        ):
            return FailingFile(path)
        return open_file(path, mode, *arguments, **options)

    monkeypatch.setattr("builtins.open", open_or_fail)
    monkeypatch.setattr(io, "open", open_or_fail)
    for index in itertools.count():
        counter = itertools.count()
        try:
            if "replay" in pattern:
                opened = Bundle(bundle)
                read_replay_evidence(replay, opened.job, list(opened.read_entries()), opened)
            else:
                verify_bundle(bundle)
        except ExactringError as error:
            assert error.exit_code != MismatchError.exit_code, error
        if next(counter) <= index:
            break
    assert index > 2
