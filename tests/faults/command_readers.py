"""Readers that run `status`, `ledger` and `export` on a URL, a directory or a backup."""

import itertools
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from tests.faults.disks import inspect_bundle
from tests.faults.processes import PRODUCT
from tests.faults.traffic import append_event, summarize_ledger, summarize_response

COMMAND_TIMEOUT_S = 150  # `export` waits up to 90 s for a recomputation
UNAVAILABLE_EXIT_CODES = (1, 2)  # 2: a directory or a backup has no run yet


def summarize_export(bundle):
    return summarize_ledger((bundle / "ledger.jsonl").read_bytes()) | inspect_bundle(bundle)


def run_read_command(request, run, options, bundle):
    """Return the fields of a read. An exit code is mapped to the HTTP code of the same meaning."""
    command = [*PRODUCT, request, run, "--json", *options]
    command += ["--output", bundle] * (request == "export")
    try:
        result = subprocess.run(command, capture_output=True, timeout=COMMAND_TIMEOUT_S)
    except subprocess.TimeoutExpired as error:
        return {"end_s": time.monotonic(), "code": None, "error": repr(error)}
    fields = {"end_s": time.monotonic(), "exit_code": result.returncode}
    if result.returncode:
        is_unavailable = result.returncode in UNAVAILABLE_EXIT_CODES
        code = 503 if is_unavailable and b"Traceback" not in result.stderr else 500
        return fields | {"code": code, "error": result.stderr[-600:].decode(errors="replace")}
    if request != "export":
        return fields | summarize_response(request, 200, result.stdout)
    try:
        return fields | {"code": 200, "response": summarize_export(bundle)}
    except (OSError, ValueError, KeyError) as error:
        return fields | {"code": 200, "malformed": repr(error)}


def record_commands(record_path, runs, backup=None, credentials=None, interval_s=1.0):
    """Run one command at a time, until the process is killed."""
    options = ["--credentials", credentials] if credentials else []
    targets = [(run, "url" if "://" in run else "directory") for run in runs]
    targets += [(backup, "backup")] if backup else []
    requests = itertools.product(("export", "status", "ledger"), targets)
    bundle = Path(tempfile.mkdtemp(dir=record_path.parent)) / "bundle"
    for request, (run, route) in itertools.cycle(requests):
        fields = {"reader": run, "route": route, "request": request, "from_step": 0}
        start_s = time.monotonic()
        fields |= run_read_command(request, run, options, bundle)
        append_event(record_path, "read", start_s=start_s, **fields)
        shutil.rmtree(bundle, ignore_errors=True)
        time.sleep(interval_s)
