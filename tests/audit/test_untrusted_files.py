"""Names, file types and sizes of bundles and datasets are checked before anything is read."""

import errno
import hashlib
import json
import os
import shutil
import tracemalloc

import msgspec
import numpy as np
import pytest

from exactring.audit import verify
from exactring.audit.export import export_bundle
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.job import record_sets
from exactring.job.hashes import hash_job
from exactring.job.record_sets import hash_step_exclusions, pack_ranges
from exactring.job.spec import Exclusion, RecordSet, hash_json
from exactring.object_store import parse_path
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.checksums import write_checksums
from tests.support.bundles import forge_job, forge_ledger
from tests.support.commands import run_command
from tests.support.s3_server import BUCKET, S3Server, requires_s3

CHUNKS_NAME = "checkpoints/step-000000012/all.chunks"


@pytest.mark.parametrize("name", ["../escaped", "preprocessing/../../escaped", "/escaped", "x.sh"])
def test_only_the_names_of_the_format_are_accepted(bundle, name):
    lines = (bundle / "SHA256SUMS").read_text().splitlines(keepends=True)
    lines.append(f"{hashlib.sha256().hexdigest()}  {name}\n")
    (bundle / "SHA256SUMS").write_text("".join(sorted(lines, key=lambda line: line[66:])))
    with pytest.raises(MismatchError, match="not a file name of a bundle"):
        Bundle(bundle)


@requires_s3
def test_a_listed_object_of_another_name_is_not_copied(bundle, tmp_path, monkeypatch):
    (bundle / ".profile").write_text("text from the bundle")
    write_checksums(bundle)
    with S3Server(tmp_path / "store") as server:
        server.configure_clients(monkeypatch)
        url = f"s3://{BUCKET}/bundle"
        for path in (path for path in bundle.rglob("*") if path.is_file()):
            (parse_path(url) / path.relative_to(bundle)).upload_file(path)
        with pytest.raises(MismatchError, match=r"\.profile"):
            export_bundle(url, tmp_path / "output")
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("name", [CHUNKS_NAME, "preprocessing/vocabulary-0.txt", "SHA256SUMS"])
@pytest.mark.parametrize("create_entry", [os.mkfifo, lambda path: path.symlink_to("/dev/zero")])
def test_opening_a_bundle_refuses_other_file_types(bundle, name, create_entry):
    (bundle / name).unlink()
    create_entry(bundle / name)
    with pytest.raises(MismatchError, match="not a regular file"):
        Bundle(bundle)


def test_no_command_reads_through_a_linked_directory(bundle, holdout, tmp_path):
    (bundle / "preprocessing").rename(tmp_path / "outside")
    (bundle / "preprocessing").symlink_to(tmp_path / "outside")
    reuse = "--label", "default", "--preprocessing", bundle, "--output", tmp_path / "data"
    for arguments in (("evaluate", bundle, holdout), ("prepare", holdout, *reuse)):
        assert "symbolic link" in run_command(*arguments, exit_code=4).stderr


def test_each_oversized_file_is_refused_without_reading_it(bundle):
    for path in [path for path in bundle.rglob("*") if path.is_file()]:
        byte_count = path.stat().st_size
        os.truncate(path, 1 << 40)
        try:
            with pytest.raises(MismatchError):
                verify_bundle(bundle)
        finally:
            os.truncate(path, byte_count)
    assert verify_bundle(bundle).step == 12


@pytest.mark.parametrize(
    ("set_count", "reason"), [(40, ""), (1, "x" * 100_000)], ids=["sets", "reason"]
)
def test_packed_ranges_that_expand_too_far_are_refused(bundle, set_count, reason):
    records = pack_ranges(np.arange(2_000_000).reshape(-1, 2))
    exclusion = Exclusion(start=0, stop=2_000_000, reason=reason, records=records)
    job = json.loads((bundle / "job.json").read_text()) | {"exclusions": [exclusion] * set_count}
    (bundle / "job.json").write_bytes(msgspec.json.encode(job))
    write_checksums(bundle)
    with pytest.raises(MismatchError, match="too many ranges"):
        verify_bundle(bundle)


def test_hashing_many_sets_does_not_copy_all_ranges(monkeypatch):
    monkeypatch.setattr(record_sets, "_SAMPLES_PER_WINDOW", 16, raising=False)
    monkeypatch.setattr(record_sets, "_split_rows", lambda rows: [])
    ranges = np.arange(200_000).reshape(-1, 2)
    exclusions = [
        Exclusion(start=0, stop=10**6, records=pack_ranges(ranges + i)) for i in range(30)
    ]
    tracemalloc.start()
    try:
        hash_step_exclusions(exclusions)
        assert tracemalloc.get_traced_memory()[1] < 1.5 * ranges.nbytes * len(exclusions)
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("seed", range(5))
def test_packed_sets_hash_as_their_listed_ranges(loan_run, monkeypatch, seed):
    monkeypatch.setattr(record_sets, "_SAMPLE_STRIDE", 3)
    monkeypatch.setattr(record_sets, "_SAMPLES_PER_WINDOW", 2)
    generator, packed, rows = np.random.default_rng(seed), [], set()
    for reason in generator.choice(["", "a", "b"], 6).tolist():
        ranges = np.sort(generator.choice(300, 200, replace=False)).reshape(-1, 2)
        packed.append(Exclusion(start=0, stop=300, reason=reason, records=pack_ranges(ranges)))
        rows |= {(start, stop, reason) for start, stop in ranges.tolist()}
    listed = [Exclusion(start=start, stop=stop, reason=text) for start, stop, text in sorted(rows)]
    job = Bundle(loan_run.bundle).job
    actual, expected = (msgspec.structs.replace(job, exclusions=x) for x in (packed, listed))
    assert hash_job(actual) == hash_json(expected)
    assert hash_step_exclusions(packed) == hash_json(sorted({row[:2] for row in rows}))


@pytest.mark.parametrize(
    ("count", "start", "stop"), [(3, 0, 3000), (1500, 9, 3000), (1500, 0, 2000)]
)
def test_the_count_and_bounds_of_a_bitmap_are_checked(bundle, count, start, stop):
    bitmap_hash = hashlib.sha256(bitmap := b"\x55" * 375).hexdigest()
    (bundle / "preprocessing" / f"excluded-{bitmap_hash}.bin").write_bytes(bitmap)

    def set_exclusion(count, start, stop):
        records = RecordSet(count=count, bitmap_hash=bitmap_hash)
        forge_job(bundle, exclusions=(Exclusion(start=start, stop=stop, records=records),))

    set_exclusion(1500, 0, 3000)
    forge_ledger(bundle)
    chain_hash = verify_bundle(bundle).chain_hash
    set_exclusion(count, start, stop)
    with pytest.raises(MismatchError, match="has 1500 records"):
        verify_bundle(bundle, chain_hash)


def test_the_checked_model_is_the_one_that_the_bundle_hash_names(bundle, monkeypatch):
    path = bundle / "model.safetensors"
    original, decode_lineage = path.read_bytes(), verify.decode_lineage
    path.write_bytes(altered := original[:-1] + bytes([original[-1] ^ 1]))
    write_checksums(bundle)
    path.write_bytes(original)

    def replace_model(*arguments):  # runs after the weights were compared with the ledger
        path.write_bytes(altered)
        return decode_lineage(*arguments)

    monkeypatch.setattr(verify, "decode_lineage", replace_model)
    with pytest.raises(MismatchError, match=r"model\.safetensors was altered"):
        verify_bundle(bundle)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_a_denied_read_is_not_an_alteration(bundle, monkeypatch):
    monkeypatch.chdir(bundle)
    directory = parse_path(".")
    verify_bundle(directory)  # imports all modules as root
    for path in (directory, *directory.rglob("*")):
        path.chmod(0o755)
    for path in list(directory.rglob("*")):
        path.chmod(0o700)
        os.seteuid(54_321)
        try:
            with pytest.raises(InputError, match=os.strerror(errno.EACCES)):
                verify_bundle(directory)
        finally:
            os.seteuid(0)
        path.chmod(0o755)


@pytest.mark.parametrize(
    "name", ["manifest.json", "index.bin", "records.bin", "exclusions.json", "vocabulary-0.txt"]
)
def test_a_dataset_file_that_is_a_pipe_is_refused(loan_run, dataset, tmp_path, name):
    path = shutil.copytree(dataset, tmp_path / dataset.name) / name
    path.unlink(missing_ok=True)
    os.mkfifo(path)
    job_path = shutil.copy(loan_run.job_path, tmp_path)
    result = run_command("train", job_path, "--run-dir", tmp_path / "run", exit_code=2)
    assert f"{name} is not a regular file" in result.stderr
