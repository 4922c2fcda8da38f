"""Expected failures for the leads that were reproduced and not fixed (journal/leads.md)."""

import errno
import os
from types import SimpleNamespace

import pyarrow as pa
import pytest
from typer.testing import CliRunner

from exactring import api
from exactring.cli.main import app
from exactring.cluster.control.copies.lost_archives import LostArchives
from exactring.errors import InputError
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history
from tests.support.tables import build_loan_columns, format_csv

ARCHIVE_COUNT, CHUNK_COUNT = 185, 16_000


@pytest.mark.xfail(strict=True, raises=InputError, reason="an output is replaced by a rename")
def test_predict_writes_to_a_bind_mounted_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "loans.csv").write_text(format_csv(columns := build_loan_columns(500)))
    (tmp_path / "job.toml").write_text(
        'steps = 2\nglobal_batch_size = 64\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'
    )
    api.prepare(pa.table(columns), "dataset", label="default")
    api.train("job.toml", "run")
    (output := tmp_path / "scores.csv").touch()

    def replace_mount_point(source, target, replace=os.replace):
        if os.path.basename(target) == output.name:
            raise OSError(errno.EBUSY, os.strerror(errno.EBUSY))
        replace(source, target)

    monkeypatch.setattr(os, "replace", replace_mount_point)
    arguments = ["predict", "run", "loans.csv", "--output", output.name]
    CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert len(output.read_text().splitlines()) == 501


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one event reads every listing")
def test_no_event_of_the_leader_visits_every_chunk_of_every_archive():
    job, visited_steps = build_job(steps=ARCHIVE_COUNT + 1), set()
    history = build_history(job, build_ledger(job), archive_steps=range(1, ARCHIVE_COUNT + 1))

    def list_chunks(archive, _):
        visited_steps.add(archive.step)
        return range(CHUNK_COUNT)

    machine = SimpleNamespace(is_current=True, listing=SimpleNamespace(list_chunks=list_chunks))
    roster = SimpleNamespace(machines={"a": machine}, list_usable=lambda: [machine])
    context = SimpleNamespace(now_s=0.0, layout=SimpleNamespace(chunk_count=CHUNK_COUNT))
    LostArchives(context, roster).choose_target(history, is_settled=True)
    assert len(visited_steps) < ARCHIVE_COUNT
