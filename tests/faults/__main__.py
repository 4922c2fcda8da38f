"""The checker as a command for real machines. It needs only the standard library."""

import argparse
import json
import math
import sys
from pathlib import Path

from tests.faults.command_readers import record_commands
from tests.faults.disks import inspect_disk
from tests.faults.report import format_report, format_timeline
from tests.faults.traffic import read_events, record_traffic
from tests.faults.validate import Reference, find_last_step, validate_record
from tests.faults.workloads import train_reference


def run_record(arguments):
    urls = arguments.urls.split(",")
    record_traffic(arguments.output, urls, arguments.credentials, arguments.duration)


def run_record_commands(arguments):
    options = arguments.backup, arguments.credentials, arguments.interval
    record_commands(arguments.output, arguments.runs, *options)


def run_inspect_disk(arguments):
    print(json.dumps(inspect_disk(arguments.machine, arguments.data_directory, arguments.zone)))


def run_validate(arguments):
    events, _ = read_events(arguments.record)
    if arguments.timeline:
        print(format_timeline(events))
    if arguments.disks:
        disks = [json.loads(path.read_bytes()) for path in arguments.disks]
        events.append({"kind": "audit", "start_s": math.inf, "disks": disks})
    if arguments.job:
        reference = Reference(train_reference(arguments.job.resolve(), find_last_step(events)))
    else:
        reference = Reference(arguments.reference.read_bytes())
    violations = validate_record(events, reference, arguments.min_workers)
    print(format_report(events, violations))
    return 1 if violations else 0


def build_parser():
    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", help="read from coordinators and append to a record")
    record.add_argument("urls", help="comma-separated coordinator URLs")
    record.add_argument("--output", type=Path, required=True)
    record.add_argument("--credentials", type=Path)
    record.add_argument("--duration", type=float, help="seconds; default: until interrupted")
    record.set_defaults(run=run_record)

    run = commands.add_parser("record-commands", help="the same with status, ledger and export")
    run.add_argument("runs", nargs="+", help="coordinator URLs, run and data directories")
    run.add_argument("--backup")
    run.add_argument("--output", type=Path, required=True)
    run.add_argument("--credentials", type=Path)
    run.add_argument("--interval", type=float, default=0.5, help="seconds between commands")
    run.set_defaults(run=run_record_commands)

    inspect = commands.add_parser("inspect-disk", help="print what a stopped machine has saved")
    inspect.add_argument("data_directory", type=Path)
    inspect.add_argument("--machine", required=True)
    inspect.add_argument("--zone")
    inspect.set_defaults(run=run_inspect_disk)

    validate = commands.add_parser("validate", help="check a record against each promise")
    validate.add_argument("record", type=Path)
    reference = validate.add_mutually_exclusive_group(required=True)
    reference.add_argument("--reference", type=Path, help="`ledger --json` of a one-worker run")
    reference.add_argument("--job", type=Path, help="train the reference from this job file")
    validate.add_argument(
        "--disks", type=Path, nargs="+", help="outputs of inspect-disk, from after the last read"
    )
    validate.add_argument("--min-workers", type=int, default=1)
    validate.add_argument("--timeline", action="store_true", help="print the status changes too")
    validate.set_defaults(run=run_validate)
    return parser


if __name__ == "__main__":
    parsed = build_parser().parse_args()
    sys.exit(parsed.run(parsed))
