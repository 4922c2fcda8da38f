"""What every scenario has: processes, failpoints, a record of readers, and the final check."""

import sys
import time

from tests.faults.backup_audit import inspect_backup
from tests.faults.disks import inspect_disk
from tests.faults.processes import PRODUCT, TIMEOUT_S, ProcessGroup, run_command
from tests.faults.report import format_report, format_timeline
from tests.faults.traffic import append_event, read_events, summarize_response
from tests.faults.validate import (
    find_last_step,
    get_step,
    list_published_reads,
    split_into_runs,
    validate_record,
)
from tests.support.waiting import wait_until

FAILURE_TIMEOUT_S = 2.0
RUN_OPTIONS = ("--failure-timeout", FAILURE_TIMEOUT_S, "--save-interval", 0.2)
LOG_TAIL_LINES = 15


def override_options(command, options):
    """Append options, and drop each "--name value" of command whose name they repeat."""
    command = list(command)
    for name in options:
        if str(name).startswith("--") and name in command:
            index = command.index(name)
            del command[index : index + 2]
    return [*command, *options]


class Scenario:
    def __init__(self, directory, references, workload, network, min_workers=1):
        self.directory = directory
        self.network = network
        self.min_workers = min_workers
        self.job_path = directory / "job.toml"
        self.processes = {}
        self.credential_options = []
        self.recompute_options = ()
        self.product_command = PRODUCT
        self._references, self._backup = references, None
        self._record_path = directory / "record.jsonl"
        self._failpoint_directory = directory / "failpoints"
        self._events, self._record_offset = [], 0
        self._failpoint_directory.mkdir(parents=True)
        self._record_path.touch()
        self.write_job(workload)

    def write_job(self, workload):
        self.workload = workload
        self.job_path.write_text(workload.format_job_file())

    def start_process(self, name, host, command, environment=None):
        assert name not in self.processes, f"{name} is already running"
        environment = {"EXACTRING_FAILPOINTS": str(self._failpoint_directory)} | (environment or {})
        command = self.network.wrap_command(host, command)
        self.processes[name] = ProcessGroup(command, self.directory / f"{name}.log", environment)

    def start_readers(self, urls):
        command = [sys.executable, "-m", "tests.faults", "record", urls]
        options = ["--output", self._record_path, *self.credential_options]
        self.start_process("readers", "hub", command + options)

    def start_command_readers(self, *runs, backup=None):
        command = [sys.executable, "-m", "tests.faults", "record-commands", *runs]
        command += ["--backup", backup] if backup else []
        self._backup = backup
        options = ["--output", self._record_path, *self.credential_options]
        self.start_process("command-readers", "hub", command + options)

    def close(self):
        """Print the timeline and the ends of the logs; pytest shows them if the test failed."""
        for process in self.processes.values():
            process.kill()
        self.network.close()
        print(f"--- {self.directory}\n{format_timeline(self.read_record())[-6000:]}")
        for path in [*sorted(self.directory.glob("*.log")), *self.directory.glob("run/log.jsonl")]:
            if lines := path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:]:
                print(f"--- {path.name}", *(line[:1500] for line in lines), sep="\n")

    def log_fault(self, description):
        append_event(self._record_path, "fault", description=description)

    def log_resumption(self):
        """Later reads belong to another run: one that resumes the backup, or the next job."""
        append_event(self._record_path, "resumption")

    def arm_failpoint(self, name, action):
        self.log_fault(f"failpoint {name}: {action}")
        (self._failpoint_directory / f"{name}.fired").unlink(missing_ok=True)
        (self._failpoint_directory / "new").write_text(action)
        (self._failpoint_directory / "new").rename(self._failpoint_directory / name)

    def disarm_failpoint(self, name):
        self.log_fault(f"failpoint {name}: off")
        (self._failpoint_directory / name).unlink()

    def wait_for_failpoint(self, name, timeout_s=TIMEOUT_S):
        wait_until((self._failpoint_directory / f"{name}.fired").exists, timeout_s)

    def read_record(self):
        events, self._record_offset = read_events(self._record_path, self._record_offset)
        self._events += events
        return self._events

    def find_highest_step(self):
        *_, events = split_into_runs(self.read_record())
        return max(map(get_step, list_published_reads(events)), default=-1)

    def wait_for_status(self, predicate=lambda status: True, timeout_s=TIMEOUT_S, **expected):
        """Return a matching status from a read that starts after this call."""
        start_s, next_index = time.monotonic(), len(self.read_record())

        def find_status():
            nonlocal next_index
            events, next_index = self.read_record()[next_index:], len(self._events)
            for event in events:
                status = event.get("response") if event.get("request") == "status" else None
                if status and event["start_s"] > start_s and "route" not in event:
                    if expected.items() <= status.items() and predicate(status):
                        return status
                    assert status["state"] != "failed", status["reason"]
            for name, process in self.processes.items():
                assert (process.leader.poll() or 0) <= 0, f"{name} exited with an error"
            return None

        return wait_until(find_status, timeout_s, interval_s=0.05)

    def wait_for_step(self, step, **expected):
        return self.wait_for_status(
            lambda status: status["step"] is not None and status["step"] >= step, **expected
        )

    def wait_for_progress(self, **expected):
        """Wait for three new saves: one or two may have been under way before the last fault."""
        for _ in range(3):
            status = self.wait_for_step(self.find_highest_step() + 1, **expected)
        return status

    def wait_for_sustained_progress(self, **expected):
        """Also outlast the first quarantine, after which a faulty machine is tried again."""
        self.wait_for_progress(**expected)
        time.sleep(3 * FAILURE_TIMEOUT_S)
        self.wait_for_progress(**expected)

    def assert_no_progress(self):
        """Require that the head stays where it is for two failure timeouts."""
        self.wait_for_status()
        step = self.find_highest_step()
        time.sleep(2 * FAILURE_TIMEOUT_S)
        self.wait_for_status()
        assert self.find_highest_step() == step

    def run_product(self, *arguments, **options):
        command = [*PRODUCT, *arguments, *self.credential_options]
        return run_command(*self.network.wrap_command("hub", command), **options)

    def read_with_commands(self, run):
        """Add `status` and `ledger` of run to the record, and return the status."""
        for request in ("ledger", "status"):
            start_s = time.monotonic()
            content = self.run_product(request, run, "--json").stdout
            fields = {"reader": "command", "request": request, "from_step": 0}
            fields |= {"end_s": time.monotonic()} | summarize_response(request, 200, content)
            append_event(self._record_path, "read", start_s=start_s, **fields)
        return fields["response"]

    def audit_disks(self, data_directories, zones=None):
        """Record what is on the disks. No machine may be running."""
        disks = [
            inspect_disk(*item, (zones or {}).get(item[0])) for item in data_directories.items()
        ]
        append_event(self._record_path, "audit", disks=disks)

    def list_violations(self, allows_overflow=False):
        if self._backup:
            append_event(self._record_path, "backup_audit", **inspect_backup(self._backup))
        events = self.read_record()
        reference = self._references.load_reference(self.workload, find_last_step(events))
        return validate_record(events, reference, self.min_workers, allows_overflow)

    def check_promises(self, allows_overflow=False):
        violations = self.list_violations(allows_overflow)
        report = format_report(self.read_record(), violations)
        print(report)
        assert not violations, report
