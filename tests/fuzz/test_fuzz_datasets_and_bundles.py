"""Edited datasets and bundles, with and without hashes that are consistent with the edit."""

import base64
import hashlib
import json
import shutil
import tomllib
import zlib
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.audit.verify import verify_bundle
from exactring.compat.job_loading import load_job
from exactring.data.encoding import encode_inputs
from exactring.datasets.dataset import DatasetSource
from exactring.datasets.source import open_source
from exactring.errors import InputError, MismatchError, OverflowRefusal
from exactring.job.hashes import hash_job
from exactring.job.record_sets import pack_ranges
from exactring.job.spec import Exclusion, Job
from exactring.kernels.threads import ThreadPool
from exactring.saved_state.checksums import write_checksums
from exactring.step.local_trainer import LocalTrainer
from exactring.system.decoding import DECODE_ERRORS
from tests.compat.archives import extract_archive
from tests.fuzz.cases import mutate_bytes, mutate_document, mutate_json, restore_files
from tests.support.bundles import edit_summary, forge_ledger
from tests.support.jobs import build_job
from tests.support.tables import Preparer, assert_batches_equal, build_loan_columns, format_csv

GOLDEN = Path(__file__).parents[1] / "audit" / "golden"
COLUMNS = build_loan_columns()
JOB_TEXT = 'steps = 2\nglobal_batch_size = 90\nmodel.hidden_sizes = [8]\ndata.path = "{}"\n'


@pytest.fixture
def preparer(tmp_path):
    preparer = Preparer(tmp_path)
    preparer.prepare_inputs(pa.table(COLUMNS))
    return preparer


def test_a_damaged_dataset_never_yields_other_records(fuzzer, preparer):
    expected = preparer.read_records()
    paths = [preparer.output / name for name in ("manifest.json", "index.bin", "records.bin")]

    def run_case(random):
        with restore_files(preparer.output):
            path = random.choice(paths)
            path.write_bytes(mutate_bytes(random, path.read_bytes()))
            try:
                source = DatasetSource(preparer.output, preparer.result.dataset_hash)
                assert_batches_equal(source.read_batch(np.arange(len(expected.labels))), expected)
            except InputError:
                return "refused"
            return "intact"

    assert fuzzer.run_cases(300, run_case)["refused"] > 250


def test_an_edited_manifest_is_refused_or_usable(fuzzer, preparer, tmp_path):
    path, job_path = preparer.output / "manifest.json", tmp_path / "job.toml"
    content, pool, table = path.read_bytes(), ThreadPool(1), pa.table(COLUMNS)
    job_path.write_text(JOB_TEXT.format(preparer.output.name))

    def run_case(random):
        path.write_bytes(mutate_json(random, content))
        try:
            job, paths = load_job(job_path)
            assert 0 <= job.data.positive_count <= job.data.record_count
            assert all(0 <= a < b <= job.data.record_count for a, b in job.data.excluded_ranges)
            source = open_source(job, paths.dataset)
            list(encode_inputs(paths.dataset, table, dataset_hash=None, with_labels=True))
            LocalTrainer(job, source, pool).run_step()
        except InputError:
            return "refused"
        return "trained"

    assert fuzzer.run_cases(200, run_case).keys() == {"refused", "trained"}


def test_a_damaged_job_file_is_refused_or_loaded(fuzzer, tmp_path):
    path, content = tmp_path / "job.toml", (GOLDEN / "synthetic" / "job.toml").read_bytes()

    def run_case(random):
        lines = content.splitlines()
        index = random.randrange(len(lines))
        value = random.choice([b"[" * 5000, b"9" * 5000, b"nan", b'"sNaN"', b"1e" + b"9" * 30])
        lines[index] = lines[index].partition(b"=")[0] + b"= " + value
        path.write_bytes(random.choice([b"\n".join(lines), mutate_bytes(random, content)]))
        try:
            load_job(path)
        except InputError:
            return "refused"
        return "loaded"

    assert fuzzer.run_cases(400, run_case).keys() == {"refused", "loaded"}


def format_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f'"{key}" = {format_toml(v)}' for key, v in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return '""' if value is None else json.dumps(value)


def test_a_job_file_with_other_values_is_refused_or_trains(fuzzer, tmp_path):
    """It has constraints, selected columns, an input rate and exclusions of every kind."""
    extract_archive("release-3", tmp_path)
    path, pool = tmp_path / "job.toml", ThreadPool(1)
    document = tomllib.loads(path.read_text()) | {"global_batch_size": 64}
    document["data"]["exclusions"] = [
        {"column": "loan_id", "values": ["L3", 4], "from_step": 2},
        {"column": "opened", "minimum": "2020-06", "maximum": "2020Q3"},
        {"start": 30, "stop": 40, "reason": "test"},
    ]

    def run_case(random):
        name = random.choice(["model", "optimizer", "data"])
        edited = document | {name: mutate_document(random, document[name])}
        path.write_text("\n".join(f"{key} = {format_toml(item)}" for key, item in edited.items()))
        try:
            job, paths = load_job(path)
            if max(job.model.hidden_sizes) > 1024:
                return "too large for a test"
            LocalTrainer(job, open_source(job, paths.dataset), pool).run_step()
        except (InputError, OverflowRefusal):
            return "refused"
        assert msgspec.json.decode(msgspec.json.encode(job), type=Job) == job
        return "trained"

    assert fuzzer.run_cases(150, run_case).keys() >= {"refused", "trained"}


def test_edited_packed_ranges_are_refused_or_change_the_job_hash(fuzzer):
    pairs = np.arange(4, 4000).reshape(-1, 2)
    exclusion = Exclusion(start=4, stop=3999, records=pack_ranges(pairs))
    job = msgspec.structs.replace(build_job(), exclusions=(exclusion,))
    planes, document = zlib.decompress(exclusion.records.packed_ranges), msgspec.to_builtins(job)

    def run_case(random):
        edited = mutate_bytes(random, planes) if random.random() < 0.97 else planes * 600
        packed = base64.b64encode(zlib.compress(edited, 1)).decode()
        document["exclusions"][0]["records"]["packed_ranges"] = packed
        try:
            decoded = msgspec.json.decode(json.dumps(document), type=Job)
        except DECODE_ERRORS:
            return "refused"
        assert (hash_job(decoded) == hash_job(job)) == (edited == planes)
        return "decoded"

    assert fuzzer.run_cases(100, run_case).keys() == {"refused", "decoded"}


@pytest.mark.parametrize("name", ["rows.csv", "rows.parquet"])
def test_a_damaged_table_is_refused_or_encoded(fuzzer, preparer, tmp_path, name):
    path = tmp_path / name
    if path.suffix == ".csv":
        path.write_bytes(format_csv(COLUMNS).encode())
    else:
        pq.write_table(pa.table(COLUMNS), path)
    content = path.read_bytes()

    def run_case(random):
        path.write_bytes(mutate_bytes(random, content))
        try:
            options = {"dataset_hash": None, "with_labels": True, "worker_count": 1}
            list(encode_inputs(preparer.output, path, **options))
        except InputError:
            return "refused"
        return "encoded"

    assert fuzzer.run_cases(100, run_case).keys() == {"refused", "encoded"}


def forge_file(random, bundle, path):
    """Edit path, and make the hashes that lead to it consistent."""
    mutate = mutate_json if path.suffix == ".json" else mutate_bytes
    path.write_bytes(mutate(random, path.read_bytes()))
    write_checksums(bundle)
    if path.name in ("job.json", "manifest.json"):
        try:
            job = msgspec.json.decode((bundle / "job.json").read_bytes(), type=Job)
        except DECODE_ERRORS:
            return
        if path.name == "manifest.json":
            dataset_hash = hashlib.sha256(path.read_bytes()).hexdigest()
            data = msgspec.structs.replace(job.data, dataset_hash=dataset_hash)
            job = msgspec.structs.replace(job, data=data)
            (bundle / "job.json").write_bytes(msgspec.json.encode(job))
        edit_summary(bundle, job_hash=hash_job(job), total_steps=job.steps)
        forge_ledger(bundle)


@pytest.mark.parametrize(
    "name",
    [
        "loans",
        "synthetic",
        "version-2",
        "warm-bundle",
        "bitmap-bundle",
        pytest.param("bundle", marks=pytest.mark.slow),
    ],
)
def test_an_edited_bundle_fails_with_a_message(fuzzer, tmp_path, name, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    if name.endswith("bundle"):
        extract_archive("release-3", tmp_path)
    else:
        shutil.copytree(GOLDEN / name / "bundle", tmp_path / name)
    bundle = tmp_path / name
    original = verify_bundle(bundle)
    paths = sorted(path for path in bundle.rglob("*") if path.is_file())
    documents = [path for path in paths if path.suffix == ".json"]

    def run_case(random):
        with restore_files(bundle):
            path = random.choice(random.choice([paths, documents]))
            if is_forged := random.random() < 0.8:
                forge_file(random, bundle, path)
            else:
                path.write_bytes(mutate_bytes(random, path.read_bytes()))
            try:
                verification = verify_bundle(bundle)
            except (InputError, MismatchError):
                return "refused"
            assert verification == original or is_forged
            assert verification.weights_hash == original.weights_hash
            return "verified"

    assert fuzzer.run_cases(80, run_case)["refused"] > 40
