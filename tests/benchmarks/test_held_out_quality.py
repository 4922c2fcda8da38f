"""The benchmark that decides whether two jobs have equal quality."""

import json
import sys

from benchmarks import held_out_quality
from tests.support.bundles import train_and_export
from tests.support.commands import write_job_file


def test_two_checkpoints_are_compared_on_the_same_records(tmp_path, monkeypatch, capsys):
    run = train_and_export(write_job_file(tmp_path / "job.toml"), tmp_path, archive_interval=2)

    def run_benchmark(*options):
        arguments = run.bundle, "--records", 5000, "--threads", 1, *options
        monkeypatch.setattr(sys, "argv", ["", *map(str, arguments)])
        held_out_quality.main()
        return json.loads(capsys.readouterr().out)

    last = run_benchmark("--save", tmp_path / "last.npz")
    early = run_benchmark("--step", 2, "--against", tmp_path / "last.npz")
    expected_percent = 100 * (early["log_loss"] / last["log_loss"] - 1)
    assert abs(early["excess_percent"] - expected_percent) < 1e-6 < early["standard_error_percent"]
    assert 0 < last["auc"] < 1 and len(last["active_shares"]) == 2
