"""Which run a leader without a store chooses, if the machines have several."""

import itertools

import pytest
from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.control.commit.discovery import Discovery
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import Resign, Send, Term
from exactring.cluster.control.roster import Roster
from exactring.cluster.replica import Replica
from exactring.cluster.settings import RunOptions, RunSettings
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.job.spec import Exclusion
from exactring.storage.commit_record import DeletedRun, LostHead, MachineId
from exactring.storage.directories import run_deletion, run_switch, stored_runs
from exactring.system.version import VERSION
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

JOB = build_job(steps=10)
EDITED_JOB = replace(JOB, exclusions=(Exclusion(start=0, stop=1, from_step=9),))
OTHER_JOB = build_job(steps=11)
FIRST_ID, SECOND_ID = "a" * 16, "b" * 16


class Cluster:
    """A Discovery with a failure timeout of 1 s, and one data directory for each machine name."""

    def __init__(self, directory, job=JOB):
        run = RunSettings(job=job, options=RunOptions(failure_timeout_s=1.0))
        term = Term(
            leader_id="leader",
            stored_record=None,
            stored_epoch=0,
            mirror=None,
            is_exclusive=True,
            process_started_at_unix_s=0.0,
        )
        self.context = Context(run, Layout(job), term, 0.0, 0.0)
        self.directory, self.roster = directory, Roster(self.context)
        self.discovery = Discovery(self.context, self.roster)
        self._connection_ids = itertools.count()

    def connect_machine(self, name):
        hello = protocol.Hello(
            version=VERSION,
            machine=MachineId(name, Replica(self.directory / name).open_for_writing()),
            worker_index=0,
            machine_worker_count=1,
            host=name,
            port=1,
            thread_count=1,
            computes=True,
            ring_size=0,
        )
        self.roster.admit(next(self._connection_ids), hello)
        return self.roster.machines[name]

    def report_state(self, name):
        """Connect the machine, answer its Probe, and perform a requested switch."""
        machine, path = self.connect_machine(name), self.directory / name
        state = Replica(path).read_machine_state()
        self.roster.receive_state(machine, state)
        self.context.actions.clear()
        self.discovery.check_state(machine, replace(state, runs=stored_runs.describe_runs(path)))
        for action in self.context.actions:
            if isinstance(action, Send) and isinstance(action.message, protocol.SwitchRun):
                run_switch.request_switch(path, machine.id.disk_id, action.message.name)
                run_switch.finish_switch(path)

    def discover_run(self, names, duration_s=0.5):
        """Return the id of the head's run at duration_s after the reports of names, or None."""
        for name in names:
            self.report_state(name)
        self.context.now_s += duration_s
        if self.context.epoch == 0:
            self.discovery.advance_discovery()
            self.discovery.finish_recording_epoch()
        for machine in self.roster.machines.values():
            if machine.state and self.context.epoch:
                promise = {"promised_epoch": self.context.epoch, "promised_leader_id": "leader"}
                self.roster.receive_state(machine, replace(machine.state, **promise))
        self.discovery.advance_discovery()
        return self.discovery.run_id if self.discovery.head else None


def store_run(directory, run_id, job=JOB, step=10, is_current=False, **fields):
    path = directory if is_current else directory / f"runs/{run_id}-00000000"
    store, history = Replica(path), build_history(job, build_ledger(job)[: step + 1])
    members = (MachineId(directory.name, store.open_for_writing()),)
    record = replace(history.record, run_id=run_id, members=members, stopped_at_unix_s=1.0)
    store.store_published(replace(history, record=replace(record, **fields)))
    return path


@pytest.mark.parametrize("current_job", [None, OTHER_JOB])
def test_no_new_run_begins_while_a_machine_switches_back(tmp_path, current_job):
    store_run(tmp_path / "a", FIRST_ID)
    if current_job:
        store_run(tmp_path / "a", SECOND_ID, current_job, is_current=True)
    cluster = Cluster(tmp_path)
    assert cluster.discover_run("abc", 1000) is None
    assert f"waiting for a, which has run {FIRST_ID}" in cluster.discovery.reason
    cluster.discover_run("a")
    assert cluster.discovery.newest.run_id == FIRST_ID


def test_no_new_run_begins_while_the_machine_with_the_run_restarts(tmp_path):
    store_run(tmp_path / "a", FIRST_ID, is_current=True)
    cluster = Cluster(tmp_path)
    cluster.report_state("a")
    cluster.roster.disconnect(cluster.roster.machines["a"].choose_worker())
    assert cluster.discover_run("bc", 1000) is None
    (tmp_path / "a").rename(tmp_path / "replaced")
    assert cluster.discover_run("a") is None  # its name is no proof that the run is lost
    cluster.discovery.accepts_unknown_saves = True
    cluster.context.retired_disk_ids.add(cluster.discovery.newest.members[0].disk_id)
    assert [cluster.discover_run("", 2) for _ in range(3)][-1] == "leader"


def test_new_run_waits_for_a_slow_probe_until_the_stall_limit(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.connect_machine("a")
    assert cluster.discover_run("bc", 2) is None
    assert cluster.discover_run("", 2) == "leader"


def test_unpublished_new_run_is_abandoned_before_a_switch_back(tmp_path):
    path = store_run(tmp_path / "a", FIRST_ID)
    cluster = Cluster(tmp_path)
    assert cluster.discover_run("bc") == "leader"
    cluster.report_state("a")
    assert cluster.context.actions == [Resign("a knows a run of this job")] and path.exists()


@pytest.mark.parametrize("names", ["ab", "ba"])
@pytest.mark.parametrize("is_current", [False, True])
@pytest.mark.parametrize(("job", "next_job"), [(JOB, EDITED_JOB), (EDITED_JOB, JOB)])
def test_finished_run_is_preferred_to_an_edit_of_the_next_job(
    tmp_path, job, next_job, is_current, names
):
    store_run(tmp_path / "a", SECOND_ID, job)
    for name in names:
        store_run(tmp_path / name, FIRST_ID, next_job, 5, is_current)
    cluster = Cluster(tmp_path, job)
    for name in names * 3:
        cluster.discover_run(name, 0.1)
        assert cluster.context.epoch == 0 or cluster.discovery.run_id == SECOND_ID
    assert cluster.discovery.newest.run_id == SECOND_ID
    assert cluster.roster.machines.keys() == {"a", "b"}


@pytest.mark.parametrize(("finished_job", "current_job"), [(JOB, JOB), (OTHER_JOB, EDITED_JOB)])
def test_current_run_stays_unless_only_a_finished_run_has_the_revision(
    tmp_path, finished_job, current_job
):
    store_run(tmp_path / "a", FIRST_ID, finished_job, finished_job.steps)
    store_run(tmp_path / "a", SECOND_ID, current_job, 5, is_current=True)
    cluster = Cluster(tmp_path)
    cluster.discover_run("a")
    assert cluster.context.epoch and cluster.discovery.newest.run_id == SECOND_ID


@pytest.mark.parametrize(
    ("fields", "write_mark", "expected"),
    [
        ({"step": 3}, None, SECOND_ID),
        ({"step": 5}, None, SECOND_ID),
        ({"step": 6}, None, FIRST_ID),
        ({"step": 3, "resumed_run_id": "resumed"}, None, FIRST_ID),
        ({"step": 5}, stored_runs.mark_run_ended, FIRST_ID),
        ({"step": 5}, stored_runs.mark_run_resumed, FIRST_ID),
    ],
)
def test_received_copy_of_a_deleted_run_yields_unless_it_was_continued(
    tmp_path, fields, write_mark, expected
):
    store_run(directory := tmp_path / "a", FIRST_ID, step=5, exported_step=5)
    run_deletion.free_exported_runs(directory, None)
    store_run(directory, SECOND_ID, step=8)
    path = store_run(directory, FIRST_ID, **fields)
    if write_mark:
        write_mark(path)
    Cluster(tmp_path).report_state("a")
    assert stored_runs.describe_runs(directory).current.run_id == expected


def test_return_to_a_deleted_run_does_not_edit_the_next_job(tmp_path):
    for name in "ab":
        store_run(tmp_path / name, FIRST_ID, EDITED_JOB, exported_step=10)
        run_deletion.free_exported_runs(tmp_path / name, None)
        store_run(tmp_path / name, SECOND_ID, JOB, 5, is_current=True)
    assert Cluster(tmp_path, EDITED_JOB).discover_run("abab") == "leader"


def test_copy_from_before_an_edit_is_not_the_next_job_of_its_deleted_run(tmp_path):
    store_run(directory := tmp_path / "a", FIRST_ID, EDITED_JOB, exported_step=10)
    run_deletion.free_exported_runs(directory, None)
    store_run(directory, FIRST_ID, JOB, 5)
    cluster = Cluster(tmp_path, EDITED_JOB)
    cluster.discover_run("aa")
    assert cluster.discovery.run_id == FIRST_ID


def list_run(path, **fields):
    """Return the retained_runs of a later run whose leader has heard the machine of path."""
    [run] = stored_runs.describe_runs(path.parent.parent).votes.runs
    return (replace(run, **fields),)


def test_next_job_is_not_edited_while_all_machines_of_the_finished_run_are_down(tmp_path):
    runs = list_run(store_run(tmp_path / "a", FIRST_ID, EDITED_JOB))
    for name in "bc":
        store_run(tmp_path / name, SECOND_ID, JOB, 5, is_current=True, retained_runs=runs)
    cluster = Cluster(tmp_path, EDITED_JOB)
    assert cluster.discover_run("bcbc", 1000) is None
    assert (cluster.context.epoch, cluster.discovery.missing_machines) == (0, ["a"])
    cluster.discover_run("aa")
    assert cluster.context.epoch and cluster.discovery.newest.run_id == FIRST_ID


@pytest.mark.parametrize("job", [JOB, EDITED_JOB])
def test_listed_tombstone_prevents_the_resumption_of_a_stale_copy(tmp_path, job):
    """The machines that deleted the run, after an edit that the copy lacks, are all gone."""
    deletion = DeletedRun(9, build_ledger(EDITED_JOB)[9].chain_hash, hash_job(EDITED_JOB))
    runs = list_run(store_run(tmp_path / "a", FIRST_ID, step=3), deletion=deletion)
    store_run(tmp_path / "b", SECOND_ID, OTHER_JOB, is_current=True, retained_runs=runs)
    cluster = Cluster(tmp_path, job)
    assert cluster.discover_run("abab", 2) is None
    history = Replica(tmp_path / "a").read_history(is_published=True)
    worker = cluster.roster.machines["a"].choose_worker()
    worker.add_page(history.entries)
    reply = protocol.HistoryReply(history.record, history.job, history.manifests)
    cluster.discovery.receive_history(worker, reply)
    if job is EDITED_JOB:
        assert cluster.discover_run("") == FIRST_ID
        assert cluster.discovery.head.history.record.lost_head == LostHead(9, deletion.chain_hash)
    else:
        assert cluster.discover_run("") is None
        assert cluster.discover_run("aa") == "leader" and cluster.discovery.head.history is None


def test_leader_resigns_if_a_machine_has_promised_its_epoch_in_another_run(tmp_path):
    store_run(tmp_path / "a", FIRST_ID, OTHER_JOB, epoch=1)
    cluster = Cluster(tmp_path)
    assert (cluster.discover_run("bc"), cluster.context.epoch) == ("leader", 1)
    cluster.report_state("a")
    assert cluster.context.actions == [Resign("a follows a newer leader")]


@pytest.mark.parametrize("is_current", [False, True])
@pytest.mark.parametrize(("job", "other_job"), [(JOB, EDITED_JOB), (EDITED_JOB, JOB)])
def test_unfinished_run_is_preferred_to_an_edit_of_another(tmp_path, job, other_job, is_current):
    store_run(tmp_path / "a", SECOND_ID, job, 7)
    store_run(tmp_path / "a", FIRST_ID, other_job, 5, is_current)
    cluster = Cluster(tmp_path, job)
    cluster.discover_run("aa")
    assert cluster.discovery.newest.run_id == SECOND_ID


@pytest.mark.parametrize(
    ("step", "end_epoch", "is_switched"), [(5, 1, False), (5, 2, True), (5, 3, True), (10, 1, True)]
)
def test_stop_on_one_machine_does_not_end_a_later_term_on_another(
    tmp_path, step, end_epoch, is_switched
):
    store_run(tmp_path / "a", FIRST_ID, step=step, is_current=True, epoch=end_epoch)
    store_run(tmp_path / "b", FIRST_ID, step=5, is_current=True, epoch=2, stopped_at_unix_s=None)
    Cluster(tmp_path, OTHER_JOB).discover_run("ab")
    assert (stored_runs.describe_runs(tmp_path / "b").current is None) == is_switched
