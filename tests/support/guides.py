"""Running the shell listings of docs/guides/ as a user would."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

GUIDE_DIRECTORY = Path(__file__).parents[2] / "docs/guides"


def run_guide(name, working_directory, bin_directory):
    """Run the guide with the programs in bin_directory."""
    listings = re.findall(r"```sh\n(.*?)```", (GUIDE_DIRECTORY / name).read_text(), re.S)
    environment = {"PATH": f"{bin_directory}{os.pathsep}{os.environ['PATH']}", "PYTHONPATH": ""}
    with tempfile.TemporaryFile("w+") as log:  # a pipe would wait for the background jobs
        process = subprocess.Popen(
            ["bash", "-euxc", "".join(listings)],
            cwd=working_directory,
            env=os.environ | environment,
            stdout=subprocess.DEVNULL,
            stderr=log,
            process_group=0,
        )
        try:
            exit_code = process.wait()
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        assert exit_code == 0, log.read()


def run_both_guides(directory, bin_directory):
    """Return the directories of the lender and of the auditor, who gets only the listed files."""
    lender_directory, auditor_directory = directory / "lender", directory / "auditor"
    lender_directory.mkdir(parents=True)
    run_guide("weekly-job.md", lender_directory, bin_directory)
    shutil.copytree(lender_directory / "week-1.bundle", auditor_directory / "week-1.bundle")
    for name in ("week-1.csv", "lender.pub", "holdout.csv"):
        shutil.copy(lender_directory / name, auditor_directory)
    run_guide("audit.md", auditor_directory, bin_directory)
    return lender_directory, auditor_directory
