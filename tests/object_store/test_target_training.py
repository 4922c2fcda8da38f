"""A dataset with a target matrix trains from an object store."""

import pytest

from exactring import api
from tests.support.commands import run_json_command
from tests.support.loan_books import TARGET_OPTIONS, build_loan_book
from tests.support.s3_server import BUCKET, S3Server, requires_s3


@requires_s3
@pytest.mark.slow
def test_holder_without_shards_checks_a_worker_with_several_targets(tmp_path, monkeypatch):
    """With one worker, the second machine receives the records that it recomputes."""
    options, chain_hashes = api.PrepareOptions(**TARGET_OPTIONS), []
    with S3Server(tmp_path / "store") as server:
        server.configure_clients(monkeypatch)
        for index, dataset in enumerate([tmp_path / "dataset", f"s3://{BUCKET}/dataset"]):
            api.prepare(build_loan_book(2000), dataset, label=options)
            (job_path := tmp_path / f"{index}.toml").write_text(
                "numerics_version = 3\nsteps = 8\nglobal_batch_size = 256\n"
                f'data.path = "{dataset}"\nmodel.hidden_sizes = [8]\n'
            )
            status = run_json_command(
                "train", job_path, "--run-dir", tmp_path / f"run-{index}", "--workers", 1
            )
            chain_hashes.append(status["chain_hash"])
    assert chain_hashes[0] == chain_hashes[1]
