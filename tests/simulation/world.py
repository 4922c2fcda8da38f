"""One simulated cluster, and the checks of the promises that run inside it."""

import functools
import itertools
import math
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from exactring.cluster.settings import Origin, RunOptions, RunSettings
from exactring.errors import OverflowRefusal
from exactring.job.layout import Layout
from tests.simulation.clock import Clock
from tests.simulation.coordinator import Backup, Coordinator, Store
from tests.simulation.disk import Disk, hash_chunk
from tests.simulation.ring import Ring
from tests.simulation.supervisor import Supervisor
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger

STEP_COUNT = 90
READ_INTERVAL_S = 0.07
ARCHIVE_INTERVAL = 25


class Scenario(NamedTuple):
    """What a history contains besides random faults."""

    min_machine_count: int = 2
    min_workers: int = 1
    origin_step: int = 0
    overflow_step: int | None = None
    until_step: int | None = None  # the job is resumed without it once it has stopped
    has_stop: bool = False  # likewise followed by a resume
    has_retirement: bool = False  # of a destroyed machine, while other faults go on
    has_revision: bool = False
    edit_count: int = 0  # each adds an excluded value; coordinators then have mixed job files
    has_joint_rollback: bool = False  # of the store and of one disk
    has_outdated_half: bool = False  # an old store meets only the machines that are as old
    has_lost_voters: bool = False  # all are destroyed at once, and later retired
    is_exclusive: bool | None = None  # None: drawn at random
    has_separate_stores: bool = False  # two coordinators, each with an exclusive store
    worker_count: int | None = None  # of each machine; None: drawn at random
    timeout_s: float = 1.0
    has_notices: bool = False  # some machines receive SIGTERM, and return with their disks
    zones: str = ""  # new machines take turns in these, one for each character; "-" is no zone
    stable_count: int | None = None  # all later machines are preemptible; None: no machine is
    replicas: int | None = None  # None: drawn at random
    spare_copies: int | None = None
    step_count: int = STEP_COUNT
    archive_interval: int = ARCHIVE_INTERVAL
    retire_after_s: float | None = None
    has_backup: bool = False  # a witness; it has no chunks
    has_output: bool = False  # the witness of a run without a backup


@functools.cache
def build_reference(step_count):
    job = build_job(steps=step_count)
    return job, build_ledger(job)


class World:
    def __init__(self, random, scenario):
        self.clock, self.timeout_s, self.trace = Clock(random), scenario.timeout_s, []
        job, self.ledger = build_reference(scenario.step_count)
        self.chunk_count = Layout(job).chunk_count
        self.scenario, self._ledgers = scenario, {job.exclusions: self.ledger}
        self.run = self._build_run_settings(job, random.choice([2, 3]))
        self.proposals, self.published, self.stopped_status = [], None, None
        self.store, self.mirrors, self.is_exclusive = Store(), {}, random.random() < 0.3
        self.separate_stores = {}  # by host, of coordinators that do not use store
        if scenario.is_exclusive is not None:
            self.is_exclusive = scenario.is_exclusive
        if scenario.has_separate_stores:
            self.is_exclusive, self.separate_stores = True, {"coordinator-1": Store()}
        self.earlier_runs, self.has_outdated_followers = [], False
        self.lineages = {}  # by the hash of the job file's excluded values
        has_witness = scenario.has_backup or scenario.has_output
        self.backup = Backup(is_output=not scenario.has_backup) if has_witness else None
        self.last_stop_at_s = -math.inf  # when a leader last received a stop
        self.stop_generations = set()  # the numbers of those that were started during a stop
        self.meter = None  # a LeaderMeter
        self.cut_links, self.full_disks, self.stalls = set(), set(), {}
        self.has_reserved_space = False  # on full disks, for records in which they do not vote
        self.create_heartbeat = None  # from a machine name; replaces the workers' own heartbeats
        self.is_store_down = False  # no chunk of a bundle or backup can be read
        self.is_ring_stalled = False  # no step is made, although all links work
        self.link_delays_s = {}  # by (sender's host, receiver's host)
        self.wrong_holders = set()  # the names of machines that report a wrong hash for each chunk
        self.copy_delays_s = {}  # of a repair's copies, by machine name
        self.write_delays_s = {}  # of chunk writes, by machine name
        self.corrupted_steps = []  # each entry fails that step's checksum once, on all workers
        self.disks, self.workers, self.ports, self.coordinators = {}, {}, {}, {}
        self.supervisors = {}  # by machine name
        self.refusals, self.final_status = {}, None
        self.zones, self.free_byte_counts = {}, {}  # by machine name
        self.preemptible_names = set()
        self._ids, self._rings = itertools.count(), set()
        self._written_disks = defaultdict(set)  # by (step, chunk)
        self._written_zones = defaultdict(set)  # likewise
        self._one_zone_steps = set()  # saved by a generation with only one zone
        self._highest_read_step, self._last_shown = -1, None
        for index in range(1 + len(self.separate_stores) if self.is_exclusive else 3):
            self.start_coordinator(f"coordinator-{index}")
        for _ in range(max(scenario.min_machine_count, random.choice([2, 3, 3, 4, 5, 6]))):
            self.add_machine()
        self._read_statuses()

    def _build_run_settings(self, job, replicas):
        scenario = self.scenario
        options = RunOptions(
            min_workers=scenario.min_workers,
            until_step=scenario.until_step,
            replicas=scenario.replicas or replicas,
            spare_copies=scenario.spare_copies,
            failure_timeout_s=self.timeout_s,
            archive_interval=scenario.archive_interval,
            retire_after_s=scenario.retire_after_s,
        )
        if not scenario.origin_step:
            return RunSettings(job=job, options=options)
        manifest = self.hash_chunks(scenario.origin_step, range(self.chunk_count))
        origin = Origin(scenario.origin_step, manifest, Path("bundle"))
        expected_ledger = tuple(self.ledger[: 2 * scenario.origin_step])
        return RunSettings(job=job, options=options, origin=origin, expected_ledger=expected_ledger)

    def get_ledger(self, job):
        if job.exclusions not in self._ledgers:
            self._ledgers[job.exclusions] = build_ledger(job)
        return self._ledgers[job.exclusions]

    def create_id(self, prefix):
        return f"{prefix}-{next(self._ids)}"

    def create_port(self, worker):
        self.ports[len(self.ports)] = worker
        return len(self.ports) - 1

    def log(self, *fields):
        self.trace.append(" ".join(map(str, (f"{self.clock.now_s:8.3f}", *fields))))

    def start_coordinator(self, host):
        if host not in self.coordinators or not self.coordinators[host].is_alive:
            self.coordinators[host] = Coordinator(self, host)

    def add_machine(self, zone=None, is_stable=False):
        name, zones = self.create_id("machine"), zone or self.scenario.zones or "-"
        self.zones[name] = zones[len(self.zones) % len(zones)].strip("-") or None
        stable_count = self.scenario.stable_count
        if not is_stable and stable_count is not None and len(self.zones) > stable_count:
            self.preemptible_names.add(name)
        self.disks[name] = Disk(self.create_id("disk"))
        self.workers[name] = [None] * (
            self.scenario.worker_count or self.clock.random.randint(1, 2)
        )
        self.start_workers(name)
        return name

    def start_workers(self, name):
        if name in self.supervisors and self.supervisors[name].is_alive:
            self.supervisors[name].start_postponed_processes()
        elif name in self.workers:
            self.supervisors[name] = Supervisor(self, name)

    def find_worker(self, port):
        """Return the worker at port, or its successor on the same disk, which keeps the port."""
        worker = self.ports[port]
        is_replaced = self.disks.get(worker.host) is not worker.disk
        return worker if is_replaced else self.workers[worker.host][worker.id.index]

    def join_ring(self, worker):
        key = worker.start.generation, worker.start.plan
        is_stopping = worker.start.generation in self.stop_generations
        is_stop_save = is_stopping and worker.plan.last_step == worker.plan.step
        assert len(worker.plan.members) >= self.scenario.min_workers or is_stop_save
        if key not in self._rings:
            self._rings.add(key)
            Ring(self, worker.start.generation, worker.plan)

    def is_reachable(self, left, right):
        is_running = all(worker.is_alive and not worker.is_paused for worker in (left, right))
        return is_running and not self.is_route_cut(left.host, right.host, left.plan)

    def is_route_cut(self, left, right, plan):
        """Return whether the link between two hosts is cut, or a hop of its detour in plan."""
        route = [left, right]
        for detour in plan.detours if plan else ():
            if {left, right} == set(detour.machines):
                route.insert(1, plan.members[detour.relay_rank].machine)
        return any({hop, hop[::-1]} & self.cut_links for hop in itertools.pairwise(route))

    def measure_stall_s(self, name):
        start_s, stop_s = self.stalls.get(name, (0, 0))
        return self.clock.now_s - start_s if self.clock.now_s < stop_s else 0.0

    def hash_chunks(self, step, chunks):
        return b"".join(hash_chunk(step, chunk) for chunk in chunks)

    def record_write(self, worker, step, chunks):
        for chunk in chunks:
            self._written_disks[step, chunk].add(worker.disk.disk_id)
            self._written_zones[step, chunk].add(self.zones[worker.host] or worker.host)

    def record_deletion(self, disk, step):
        """No later publication may count the copies of an abandoned save."""
        for chunk in disk.chunks[step]:
            self._written_disks[step, chunk].discard(disk.disk_id)

    def record_save(self, plan, step):
        if not self.scenario.zones:
            return
        staying = [member for member in plan.members if not self.ports[member.port].is_leaving]
        if 1 in (len({member.zone for member in members}) for members in (plan.members, staying)):
            self._one_zone_steps.add(step)

    def replace_disk(self, name, keeps_chunks=False):
        """Restart the machine with a new disk id and no history."""
        for worker in self.workers[name]:
            worker.kill()
        chunks = self.disks[name].chunks if keeps_chunks else {}
        self.disks[name] = Disk(self.create_id("disk"))
        self.disks[name].chunks = chunks
        self.clock.call_later(0.1, self.start_workers, name)

    def record_refusal(self, name, reason):
        self.refusals[name] = reason

    def check_publication(self, history):
        """Promises 1 and 2."""
        step = history.record.step
        assert history.entries == self.ledger[: step + 1]
        assert (
            self.scenario.origin_step <= step <= (self.run.options.until_step or self.run.job.steps)
        )
        archive_steps = {item.step for item in history.record.archives}
        interval = self.scenario.archive_interval
        for archive_step in range(interval, step + 1, interval):
            assert archive_step in archive_steps or archive_step < self.scenario.origin_step
        if self.published is None or not self.published.record.unconfirmed:
            self._last_shown = self.published
        if self._last_shown and not history.record.unconfirmed:  # no reader sees a withheld record
            earlier = self._last_shown.record
            assert history.record.head_step >= earlier.head_step, f"the head went back to {step}"
            assert step >= earlier.step or self._are_all_lost(earlier.members, history.record), (
                f"the ledger went back to {step}"
            )
            assert set(history.record.job_hashes) >= set(earlier.job_hashes), "a revision is lost"
        self.published = history
        for chunk in range(self.chunk_count):
            assert len(self._written_disks[step, chunk]) >= 2, f"{step=} {chunk=} has one copy"
            zones = self._written_zones[step, chunk]
            assert len(zones) >= 2 or step in self._one_zone_steps, f"{step=} {chunk=} has one zone"

    def check_revision_files(self, history, files):
        record = history.record
        assert files.get(record.lineage_hash) == self.lineages.get(record.values_hash)

    def _are_all_lost(self, members, record):
        """Return whether each of members has a new disk, or is retired according to record."""
        disk_ids = {disk.disk_id for disk in self.disks.values()} - set(record.retired_disk_ids)
        return disk_ids.isdisjoint(member.disk_id for member in members)

    def list_unrepaired_chunks(self):
        """Return the retained (step, chunk) pairs that have a copy, but too few."""
        replica_count = min(self.run.options.replicas, len(self.disks))
        steps = [item.step for item in self.published.record.checkpoints]
        zone_count = min(2, len({self.zones[name] or name for name in self.disks}))
        return [
            (step, chunk)
            for step, chunk in itertools.product(steps, range(self.chunk_count))
            if (names := self.list_copies(step, chunk))
            and (
                len(names) < replica_count or len({self.zones[n] or n for n in names}) < zone_count
            )
        ]

    def list_copies(self, step, chunk):
        return [name for name, disk in self.disks.items() if chunk in disk.chunks.get(step, ())]

    def _read_statuses(self):
        self.clock.call_later(READ_INTERVAL_S, self._read_statuses)
        for coordinator in self.coordinators.values():
            answer = functools.partial(
                self._check_status, coordinator.host, self._highest_read_step
            )
            coordinator.run(coordinator.read_status, answer)

    def _check_status(self, host, highest_earlier_step, status):
        """Promise 3: no answer is behind one that was complete before it was requested."""
        if status.state == "failed":
            assert self.scenario.overflow_step, status.reason
            assert status.exit_code == OverflowRefusal.exit_code, status.reason
        if status.saved_step is not None:
            assert status.saved_step >= highest_earlier_step, (
                f"{host} went back to {status.saved_step}"
            )
            assert status.chain_hash == self.ledger[status.saved_step].chain_hash
            self._highest_read_step = max(self._highest_read_step, status.saved_step)
        if status.state in ("finished", "failed"):
            self.final_status = status
        elif status.state == "stopped" and status.saved_step is not None:
            self.stopped_status = status


def run_for(world, duration_s):
    world.clock.run_until(world.clock.now_s + duration_s)
