"""Run the whole week on one host while machines crash, and print where each phase's time went.

    python -m benchmarks.phase_times DIRECTORY --rows 20000000

A machine is a set of cores with Dask workers and `exactring worker`. The remaining cores have the
object store (`weed`), the scheduler and the coordinator. A row has the phase's duration; when half
of the machines, 90% and the last one had finished; the shares of user, kernel, I/O wait and idle
time on the machines' cores until those 90%; and the last machine's work over the median one's.
"""

import argparse
import bisect
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import psutil
from distributed import Client

from benchmarks import whole_week
from benchmarks.observation import EXACTRING
from tests.support.ports import find_free_ports
from tests.support.s3_server import S3Server, build_client_environment

DOWN_TIME_S, SAMPLE_INTERVAL_S = 5, 0.1
DASK_OPTIONS = "--no-dashboard", "--dashboard-address", "127.0.0.1:0"
TRACED_PREFIXES = tuple(f'{{"name": "{name}' for name in ('collective"', 'check"', "finish_slice"))
Spans = dict[int, list[tuple[float, float]]]  # start and stop times, by machine index


class Host:
    """The machines' processes, their crashes, and samples of their cores' times."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._options, cores = options, sorted(os.sched_getaffinity(0))
        self._core_sets = np.split(
            np.array(cores[: options.machines * options.machine_cores]), options.machines
        )
        self._processes = defaultdict[int, list[subprocess.Popen[bytes]]](list)
        self.has_ended, self.crash_count = threading.Event(), 0
        self._times_s, self._samples = list[float](), list[np.ndarray]()
        os.sched_setaffinity(0, cores[options.machines * options.machine_cores :])

    def start_process(self, index: int, *command: object, **environment: object) -> None:
        """Index -1 is the coordinator's machine."""
        if index >= 0:
            command = "taskset", "-c", ",".join(map(str, self._core_sets[index])), *command
        with (self._options.directory / f"{index}.log").open("ab") as log:
            process = subprocess.Popen(
                [*map(str, command)],
                env=os.environ | {name: str(value) for name, value in environment.items()},
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._processes[index].append(process)

    def start_machine(self, index: int) -> None:
        options = self._options
        (trace_directory := options.directory / f"trace-{index}").mkdir(exist_ok=True)
        for _ in range(options.machine_cores):
            self.start_process(
                index,
                *(sys.executable, "-m", "distributed.cli.dask_worker", options.scheduler),
                *("--nthreads", 1, "--no-nanny", "--memory-limit", 0, *DASK_OPTIONS),
                *("--host", f"127.0.1.{index + 1}"),
            )
        self.start_process(
            index,
            *(*EXACTRING, "worker", "--coordinator", f"https://{options.listen}"),
            *("--credentials", options.credentials, "--listen", "127.0.0.1:0"),
            *("--data-dir", options.directory / f"machine-{index}", "--machine", f"m{index}"),
            EXACTRING_TRACE_DIR=trace_directory,
        )

    def kill_machine(self, index: int) -> None:
        for process in self._processes.pop(index, ()):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def crash_machines(self) -> None:
        for index in itertools.cycle(range(self._options.machines)):
            if self.has_ended.wait(self._options.crash_interval - DOWN_TIME_S):
                return
            self.kill_machine(index)
            self.crash_count += 1
            if self.has_ended.wait(DOWN_TIME_S):
                return
            self.start_machine(index)

    def sample_cores(self) -> None:
        while not self.has_ended.wait(SAMPLE_INTERVAL_S):
            times = psutil.cpu_times(percpu=True)
            cores = (times[index] for index in np.concatenate(self._core_sets))
            rows = [(x.user, x.system + x.softirq, x.iowait, x.idle) for x in cores]
            self._samples.append(np.sum(rows, axis=0))
            self._times_s.append(time.time())

    def format_shares(self, start_s: float, stop_s: float) -> str:
        first = max(0, bisect.bisect(self._times_s, start_s) - 1)
        last = min(bisect.bisect(self._times_s, stop_s), len(self._times_s) - 1)
        totals = self._samples[last] - self._samples[first]
        return "/".join(f"{share:.0f}" for share in 100 * totals / max(totals.sum(), 1e-9))


def summarize_spans(spans: Spans) -> np.ndarray:
    """Return the start, the three finishing times after it, and the last one's relative work."""
    start_s = min(start for items in spans.values() for start, _ in items)
    stops = np.array([max(stop for _, stop in items) - start_s for items in spans.values()])
    work = [sum(stop - start for start, stop in items) for items in spans.values()]
    quantiles = np.quantile(stops, [0.5, 0.9, 1], method="inverted_cdf")
    return np.array([start_s, *quantiles, work[stops.argmax()] / np.median(work)])


def format_quantiles(values: list[float]) -> str:
    median, slowest = np.quantile(values or [0], [0.5, 0.99])
    return f"n={len(values)} p50={median:.2f} p99={slowest:.2f}"


def print_task_stages(host: Host, client: Client, start_s: float) -> None:
    stages = defaultdict[str, Spans](lambda: defaultdict(list))
    for task in client.get_task_stream(start=start_s):
        for span in (item for item in task["startstops"] if item["action"] == "compute"):
            index = int(task["worker"].rpartition(".")[2].partition(":")[0])
            stages[task["key"][0].partition("-")[0]][index].append((span["start"], span["stop"]))
    for name, spans in stages.items():
        begin_s, half_s, most_s, last_s, work = summarize_spans(spans)
        durations = [stop - start for items in spans.values() for start, stop in items]
        print(
            f"{name} at {begin_s - start_s:.0f} on {len(spans)}: {half_s:.1f}/{most_s:.1f}/"
            f"{last_s:.1f} s; {host.format_shares(begin_s, begin_s + most_s)}%; last {work:.2f}; "
            f"tasks {format_quantiles(durations)} sum={sum(durations):.0f}"
        )


def read_step_spans(options: argparse.Namespace) -> list[Spans]:
    """Return when each machine began each step, and when it had run its passes."""
    steps, offset_s = defaultdict[int, Spans](dict), time.time() - time.monotonic()
    for path in options.directory.glob("trace-*/*.json"):
        index, start_s, stop_s = int(path.parent.name.partition("-")[2]), 0.0, 0.0
        for line in path.read_text().splitlines()[1:-1]:
            if not line.startswith(TRACED_PREFIXES):
                continue
            event = json.loads(line.rstrip(","))
            end_s = offset_s + (event["ts"] + event["dur"]) / 1e6
            if event["name"] != "collective":
                stop_s = end_s
                continue
            if stop_s > start_s > 0:
                steps[event["args"]["step"]][index] = [(start_s, stop_s)]
            start_s = end_s
    return list(steps.values())


def print_training(host: Host, options: argparse.Namespace) -> None:
    lines = (options.directory / "run/events.jsonl").read_text().splitlines()
    events, times_s = [*map(json.loads, lines)], defaultdict[str, list[float]](list)
    stops_s, ended_s = list[float](), None
    for event in events:
        times_s[name := event["event"]].append(event["time"])
        if name == "generation_ended" and times_s["training_resumed"]:
            ended_s = ended_s or event["time"]
        elif name == "training_resumed" and ended_s:
            stops_s, ended_s = [*stops_s, event["time"] - ended_s], None
    names = "term_started", "training_resumed", "export_started", "export_completed"
    bounds_s = itertools.pairwise(times_s[name][0] for name in names)
    for name, (start_s, stop_s) in zip(("start", "steps", "export"), bounds_s, strict=True):
        print(f"{name}: {stop_s - start_s:.1f} s; {host.format_shares(start_s, stop_s)}%")
    durations_s = [value for event in events for value in event.get("step_durations_s") or ()]
    print(f"step {format_quantiles(durations_s)}")
    print(f"change to next step {format_quantiles(stops_s)} sum={sum(stops_s):.1f}")
    steps = read_step_spans(options)
    _, half_s, most_s, last_s, _ = np.median([*map(summarize_spans, steps)], axis=0)
    last_indices = Counter(max(spans, key=lambda x: spans[x][0][1]) for spans in steps)
    print(
        f"passes of the median step: {half_s:.2f}/{most_s:.2f}/{last_s:.2f} s; one machine was "
        f"last in at most {max(last_indices.values())} of {len(steps)}"
    )
    layout = "--machines", options.machines, "--workers", options.machines
    command = "plan", options.directory / "job.toml", *layout, "--threads", options.machine_cores
    plan = json.loads(subprocess.check_output([*EXACTRING, *map(str, command), "--json"]))
    print(f"{plan['parameter_count']} parameters; roofline {plan['roofline_step_seconds']} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--machines", type=int, default=14)
    parser.add_argument("--machine-cores", type=int, default=2)
    parser.add_argument("--batch-size", type=int, default=131_072)
    parser.add_argument("--crash-interval", type=float, default=30, help="in seconds")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    scheduler_port, coordinator_port = find_free_ports(2)
    vars(options).update(
        table="s3://loans/week/table",
        output="s3://loans/output",
        erasures="s3://loans/week/erasures.txt",
        scheduler=f"tcp://127.0.0.1:{scheduler_port}",
        listen=f"127.0.0.1:{coordinator_port}",
        credentials=options.directory / "credentials",
        key=options.directory / "key",
        min_workers=options.machines - 2,
        cores=options.machines * options.machine_cores,
        set=[f"global_batch_size={options.batch_size}"],
    )
    subprocess.run([*EXACTRING, "credentials", "--output", options.credentials], check=True)
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", options.key], check=True)
    host = Host(options)
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(S3Server(options.directory / "store"))
        os.environ.update(build_client_environment(f"http://127.0.0.1:{store.s3_port}"))
        command = sys.executable, "-m", "distributed.cli.dask_scheduler", "--port", scheduler_port
        host.start_process(-1, *command, "--host", "127.0.0.1", *DASK_OPTIONS)
        for index in range(-1, options.machines):
            stack.callback(host.kill_machine, index)
        for index in range(options.machines):
            host.start_machine(index)
        client = stack.enter_context(Client(options.scheduler, timeout=120))
        client.wait_for_workers(options.cores, timeout=300)
        command = sys.executable, "-m", "benchmarks.wide_loans", "s3://loans/week", options.rows
        subprocess.run([*map(str, command), "--scheduler", options.scheduler], check=True)
        client.get_task_stream()  # starts the recording
        for target in host.crash_machines, host.sample_cores:
            (thread := threading.Thread(target=target)).start()
            stack.callback(thread.join)
        stack.callback(host.has_ended.set)
        start_s = time.time()
        with contextlib.redirect_stdout(sys.stderr):
            status = whole_week.run_week(options)
        total_s = time.time() - start_s
        print_task_stages(host, client, start_s)
        print_training(host, options)
        phases = json.loads((options.directory / "prepare.json").read_bytes())["phases"]
        print(f"prepare {sum(phase['wall_s'] for phase in phases):.1f} s")
        print(f"{host.crash_count} crashes; {status['weights_hash'][:12]}; total {total_s:.1f} s")


if __name__ == "__main__":
    main()
