"""Flip bits in a process of a running `train`, and compare what it publishes with a clean run.

    python -m tests.faults.bit_flips DIRECTORY [--target TARGET] [--coordinator] [TRAIN_OPTION...]

After each flip it waits for the publication of a step that began later. The directory of a run
that stalls, fails or publishes a wrong hash is kept. docs/internals/integrity.md has the results.
"""

import argparse
import contextlib
import functools
import http.client
import json
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np

from tests.faults.bit_flip_injector import (
    COORDINATOR,
    FAULTY_MACHINE,
    MACHINE_VARIABLE,
    TARGET_VARIABLE,
    TARGETS,
)
from tests.faults.disks import read_event_log
from tests.faults.processes import PRODUCT, run_command
from tests.faults.scenario import override_options
from tests.faults.workloads import Workload

WORKLOAD = Workload(
    numerics_version=2,
    steps=3000,
    batch_size=1536,
    record_count=1_000_003,
    numeric_column_count=24,
    cardinalities=(50, 20_000),
    hidden_sizes=(520, 300),
)
WORKLOADS = {
    2: WORKLOAD,
    3: replace(
        WORKLOAD, numerics_version=3, optimizer='algorithm = "muon"\nforward_sampling = true'
    ),
}
TRAIN_OPTIONS = ("--workers", 3, "--machines", 3, "--threads", 1, "--save-interval", 0.1)
SAVES_PER_FLIP = 3  # the first may be under way at the flip, and the second of the same step
PROGRESS_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.02
_PAGE_IS_PRESENT = np.uint64(1 << 63)
_PAGE_IS_EXCLUSIVE = np.uint64(1 << 56)
ADDRESS_KINDS = {"address": "any address", "table": "constant table", "private": "private page"}


class RunEndedError(Exception):
    """Its argument is the outcome of the last flip, or None if the run just reached its end."""


def get_hashes(entry):
    return entry["chain_hash"], entry["weights_hash"]


def compute_expected_hashes(job_path, directory):
    run_command(*PRODUCT, "train", job_path, "--run-dir", directory, timeout_s=1800)
    lines = run_command(*PRODUCT, "ledger", directory, "--json").stdout.splitlines()
    return [get_hashes(json.loads(line)) for line in lines]


def flip_resident_bit(pid, generator, target="address", bit_count=1):
    """Flip bit_count bits of the writable resident memory of process pid, each equally likely.

    The target "table" is the anonymous read-only memory, which has the kernels' constant tables.
    "private" is the pages that pid shares with no other process, so those written since its fork.
    """
    pages, is_table = [], target == "table"
    flags = _PAGE_IS_EXCLUSIVE if target == "private" else _PAGE_IS_PRESENT
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as page_map:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions, _, _, _, *name = line.split()
            if (permissions == "r--p" and not name) if is_table else permissions.startswith("rw"):
                start, stop = (int(text, 16) // mmap.PAGESIZE for text in addresses.split("-"))
                entries = os.pread(page_map.fileno(), 8 * (stop - start), 8 * start)
                pages += (start + np.flatnonzero(np.frombuffer(entries, "u8") & flags)).tolist()
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for _ in range(bit_count):
            address = generator.choice(pages) * mmap.PAGESIZE + generator.randrange(mmap.PAGESIZE)
            [byte] = os.pread(memory.fileno(), 1, address)
            os.pwrite(memory.fileno(), bytes([byte ^ 1 << generator.randrange(8)]), address)


class InjectedRun:
    def __init__(self, directory, job_path, expected_hashes, options, variables):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        self._directory, self._expected_hashes, self._step = directory, expected_hashes, 0
        self.last_answer, self._newest_step, self._advanced_at_s = None, 0, 0.0
        command = [sys.executable, "-m", "tests.faults.bit_flip_injector", directory, "train"]
        command += [job_path, "--run-dir", directory / "run", *TRAIN_OPTIONS]
        command = override_options(command, options)
        self._machine_count = int(command[command.index("--machines") + 1])
        with (directory / "train.log").open("wb") as log:
            self._process = subprocess.Popen(
                list(map(str, command)),
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | variables,
            )

    def close(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()

    def count_recoveries(self):
        events = read_event_log(self._directory / "run" / "coordinator")
        return sum(event["event"] in ("generation_ended", "term_started") for event in events)

    def flip_buffer_bit(self, generator):
        """Return the kind of the buffer."""
        response = self._directory / "response"
        response.unlink(missing_ok=True)
        (self._directory / "seed").write_text(str(generator.random()))
        (self._directory / "seed").rename(self._directory / "request")
        self._poll_until(response.exists)
        return (self._directory / "kind").read_text()

    def flip_address_bit(self, generator, target, machine, bit_count):
        """machine is None for the coordinator."""

        def try_flip():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, IndexError):
                processes = self._read_cluster_file()["processes"]
                pid = [p["pid"] for p in processes if p.get("machine") == machine][0]  # noqa: RUF015
                flip_resident_bit(pid, generator, target, bit_count)
                return True

        self._poll_until(try_flip)
        return ADDRESS_KINDS[target]

    def wait_for_saves(self, count):
        """Check count further publications of a generation that has all machines."""
        for _ in range(count):
            self._poll_until(self._check_new_publication)

    def _check_new_publication(self):
        try:
            url = self._read_cluster_file()["url"]
            with urllib.request.urlopen(f"{url}/v1/status", timeout=PROGRESS_TIMEOUT_S) as response:
                status = json.load(response)
        except (OSError, http.client.HTTPException) as error:  # the coordinator starts or ends
            self.last_answer = repr(error)
            return False
        self.last_answer = status
        step = status["saved_step"] or 0
        if step and [get_hashes(status)] != self._expected_hashes[step : step + 1]:
            raise RunEndedError("wrong hash")
        if 0 < step < self._step:
            raise RunEndedError("older step")
        if step > self._newest_step:
            self._newest_step, self._advanced_at_s = step, time.monotonic()
        is_complete = status["machine_count"] == self._machine_count
        if step <= self._step or status["state"] != "running" or not is_complete:
            return False
        self._step = step
        return True

    def _poll_until(self, is_done):
        deadline_s = time.monotonic() + PROGRESS_TIMEOUT_S
        while not is_done():
            if self._process.poll() is not None:
                self._raise_final_outcome()
            if time.monotonic() > deadline_s:
                if self._advanced_at_s > deadline_s - PROGRESS_TIMEOUT_S / 2:
                    raise RunEndedError("continued without a machine")
                self._log_coordinator_stacks()
                raise RunEndedError("stalled")
            time.sleep(POLL_INTERVAL_S)

    def _log_coordinator_stacks(self):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for process in self._read_cluster_file()["processes"]:
                if process.get("machine") is None:
                    os.kill(process["pid"], signal.SIGALRM)
                    time.sleep(1)

    def _raise_final_outcome(self):
        if self._process.returncode:
            raise RunEndedError("job failed")
        status = json.loads(
            run_command(*PRODUCT, "status", self._directory / "run", "--json").stdout
        )
        if get_hashes(status) != self._expected_hashes[status["saved_step"]]:
            raise RunEndedError("wrong hash")
        raise RunEndedError(None if status["state"] == "finished" else "stopped early")

    def _read_cluster_file(self):
        return json.loads((self._directory / "run" / "cluster.json").read_bytes())


def inject_flips(
    directory,
    flip_count,
    seed,
    target="buffer",
    options=(),
    workload=WORKLOAD,
    *,
    machine=FAULTY_MACHINE,
    bit_count=1,
):
    """Return a list of [kind of buffer, outcome]. A late symptom counts against the last flip."""
    directory.mkdir(parents=True, exist_ok=True)
    job_path, generator, results = directory / "job.toml", random.Random(seed), []
    job_path.write_text(workload.format_job_file())
    expected_hashes = compute_expected_hashes(job_path, directory / "clean")
    variables = {TARGET_VARIABLE: target, MACHINE_VARIABLE: machine or COORDINATOR}
    while len(results) < flip_count:
        run = InjectedRun(directory / "injected", job_path, expected_hashes, options, variables)
        flip_bit = functools.partial(
            run.flip_address_bit, target=target, machine=machine, bit_count=bit_count
        )
        flip_bit = run.flip_buffer_bit if target in TARGETS else flip_bit
        first_index, outcome = len(results), None
        try:
            run.wait_for_saves(1)
            while len(results) < flip_count:
                recovery_count = run.count_recoveries()
                results.append([flip_bit(generator), "harmless"])
                run.wait_for_saves(SAVES_PER_FLIP)
                if run.count_recoveries() > recovery_count:
                    results[-1][1] = "repaired"
        except RunEndedError as error:
            assert len(results) > first_index, f"the run ended before any flip: {error}"
            if outcome := error.args[0]:
                results[-1][1] = outcome
                print(len(results), *results[-1], "after", results[-3:-1], file=sys.stderr)
                print("last answer:", run.last_answer, file=sys.stderr)
        finally:
            run.close()
        if outcome:
            (directory / "injected").rename(directory / f"{seed}-{len(results)}")
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--flips", type=int, default=250)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--target", choices=[*TARGETS, *ADDRESS_KINDS], default="buffer")
    parser.add_argument("--coordinator", action="store_true", help="instead of a worker")
    parser.add_argument("--bits", type=int, default=1, help="random bits in each flip")
    parser.add_argument("--numerics-version", type=int, choices=WORKLOADS, default=2)
    arguments, options = parser.parse_known_args()
    if arguments.target == "buffer" and arguments.coordinator:
        parser.error("--coordinator needs a --target other than buffer")
    if arguments.target in TARGETS and arguments.bits != 1:
        parser.error("--bits needs a --target other than buffer and small")
    results = inject_flips(
        arguments.directory,
        arguments.flips,
        arguments.seed,
        arguments.target,
        options,
        WORKLOADS[arguments.numerics_version],
        machine=None if arguments.coordinator else FAULTY_MACHINE,
        bit_count=arguments.bits,
    )
    for (kind, outcome), count in sorted(Counter(map(tuple, results)).items()):
        print(f"{kind}\t{outcome}\t{count}")
    print(dict(Counter(outcome for _, outcome in results)))


if __name__ == "__main__":
    main()
