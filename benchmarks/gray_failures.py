"""Measure a running cluster's answer to one faulty machine.

Start `observe` on any host, and cause the fault --delay seconds later: `throttle` on the machine
makes it run a share of the time, and tc(8) or a cgroup's io.max cap its link or its disk.
"""

import argparse
import contextlib
import itertools
import json
import statistics
import time
from pathlib import Path

import psutil

from benchmarks.observation import Event
from exactring.cluster.client import CoordinatorClient

BASELINE_S = 40.0


def throttle_process_tree(pid: int, running_share: float, period_s: float, seconds: float) -> None:
    """Let the process and its descendants run for running_share of each period."""
    parent, deadline_s = psutil.Process(pid), time.monotonic() + seconds
    while time.monotonic() < deadline_s:
        time.sleep(running_share * period_s)
        with contextlib.ExitStack() as stack:
            for process in (parent, *parent.children(recursive=True)):
                process.suspend()
                stack.callback(process.resume)
            time.sleep((1 - running_share) * period_s)


def describe_steps(saves: list[Event]) -> str:
    durations_s = [value for save in saves for value in save["step_durations_s"]]
    if not durations_s:
        return "no saved step"
    return f"mean step {statistics.mean(durations_s):.3f} s of {len(durations_s)}"


def print_report(events: list[Event], fault_unix_s: float, end_unix_s: float) -> None:
    """Print the blame, the step times before the fault and at the end, and the longest gap."""
    events = [e for e in events if fault_unix_s - BASELINE_S < e["time"] <= end_unix_s]
    saves = [event for event in events if event["event"] == "saved"]
    print(f"before: {describe_steps([save for save in saves if save['time'] < fault_unix_s])}")
    settled_unix_s = fault_unix_s
    for event in (item for item in events if item["time"] >= fault_unix_s):
        name, elapsed_s = event["event"], event["time"] - fault_unix_s
        if name in ("quarantined", "stalled", "link_rerouted"):
            machine = event.get("machine") or event["machines"]
            print(f"{elapsed_s:5.1f} s {name} {machine}: {event.get('reason', '')}")
        elif name == "generation_started":
            print(f"{elapsed_s:5.1f} s {name} on {event['machine_count']} machines")
        elif name == "training_resumed":
            print(f"{elapsed_s:5.1f} s {name}")
            settled_unix_s = event["time"]
    print(f"after: {describe_steps([save for save in saves if save['time'] > settled_unix_s])}")
    times_s = [*(save["time"] for save in saves), end_unix_s]
    gaps_s = (stop - start for start, stop in itertools.pairwise(times_s) if stop > fault_unix_s)
    print(f"longest gap between publications: {max(gaps_s, default=float('inf')):.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    observe = commands.add_parser("observe", help="wait, then report on the time since the fault")
    observe.add_argument("url")
    observe.add_argument("--credentials", type=Path)
    observe.add_argument("--delay", type=float, default=0, help="negative if the fault has begun")
    observe.add_argument("--seconds", type=float, default=60, help="after the fault")
    throttle = commands.add_parser("throttle", help="stop and continue a `worker` command")
    throttle.add_argument("pid", type=int)
    throttle.add_argument("--share", type=float, default=0.1)
    throttle.add_argument("--period", type=float, default=1.0)
    throttle.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    if options.command == "throttle":
        throttle_process_tree(options.pid, options.share, options.period, options.seconds)
        return
    fault_unix_s = time.time() + options.delay
    time.sleep(max(0, options.delay + options.seconds))
    lines = CoordinatorClient(options.url, options.credentials).read_events().splitlines()
    print_report(list(map(json.loads, lines)), fault_unix_s, fault_unix_s + options.seconds)


if __name__ == "__main__":
    main()
