"""A bad sector in the coordinator's copy of the history does not prevent its start."""

from contextlib import ExitStack

import pytest

from tests.support.cluster.job_endings import build_read_fault, use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    start_coordinator,
    start_machine,
    write_job_file,
)


@pytest.mark.slow
@pytest.mark.parametrize(("pattern", "has_store"), [("state.json", False), ("ledger-*", True)])
def test_the_history_is_replaced_from_a_machine(tmp_path, monkeypatch, pattern, has_store):
    job, run = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    options = ("--exit-when-done", *("--store", f"sqlite://{tmp_path}/store.sqlite") * has_store)
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, run, *options, "--until-step", 5)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0
        use_prelude(monkeypatch, build_read_fault(next((run / "history").glob(pattern))))
        options += "--listen", url.removeprefix("http://")
        assert start_coordinator(stack, job, run, *options)[0].wait(COMMAND_TIMEOUT_S) == 0
