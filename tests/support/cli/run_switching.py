"""Helpers that cli/test_run_switching.py shares with other tests."""

import contextlib

import pyarrow as pa
import pytest
from msgspec.structs import replace

from exactring import api
from exactring.cluster.protocol import Commit
from exactring.cluster.replica import Replica
from exactring.storage.directories.run_switch import finish_switch, request_switch
from tests.support.cluster.history_store import JOB, LEDGER, MANIFEST, commit_entries
from tests.support.commands import (
    start_command,
    start_machine,
)
from tests.support.ports import find_free_ports
from tests.support.tables import build_loan_columns

TIMEOUT_S = 120


def store_exported_run(directory):
    store = Replica(directory)
    disk_id = store.open_for_writing()
    store.store_promise(1, "leader")
    assert commit_entries(store, 1, LEDGER[:3])
    record = replace(store.read_stored_record(), sequence=2, exported_step=2, stopped_at_unix_s=1.0)
    store.store_commit(Commit(record, "leader", JOB, [MANIFEST]), [])
    store.mark_published(record.order)
    assert store.read_published_record() == record
    return store, disk_id


def switch_twice(directory):
    for _ in range(2):
        request_switch(directory, Replica(directory).open_for_writing(), None)
        finish_switch(directory)


class Weeks:
    """Two machines that serve successive coordinators at one URL."""

    def __init__(self, directory, stack):
        self._directory, self._stack, [self._port] = directory, stack, find_free_ports(1)
        self.url = f"http://127.0.0.1:{self._port}"

    def start_machines(self, *options, names="ab"):
        return [start_machine(self._stack, self.url, self._directory / n, *options) for n in names]

    def start_week(self, job, name, *options):
        arguments = "--run-dir", self._directory / name, "--listen", f"127.0.0.1:{self._port}"
        default = () if "--min-workers" in options else ("--min-workers", 2)
        return start_command("coordinator", job, *arguments, *default, *options)

    def run_week(self, job, name, *options, exit_code=0):
        with self.start_week(job, name, "--exit-when-done", *options) as process:
            assert process.wait(TIMEOUT_S) == exit_code


@pytest.fixture
def weeks(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Weeks(tmp_path, stack)


def format_exclusion(from_step):
    return f"[[data.exclusions]]\nstart = 0\nstop = 500\nfrom_step = {from_step}\n"


def write_dataset_job(directory, week):
    table = pa.table(build_loan_columns(seed=week))
    api.prepare(table, directory / f"data-{week}", label="default")
    (path := directory / f"{week}.toml").write_text(
        f'steps = 9\nglobal_batch_size = 32\ndata.path = "data-{week}"\nmodel.hidden_sizes = [8]\n'
    )
    return path
