"""Running the shell listings of docs/guides/ as a user would."""

import os
import re
import shutil
import subprocess
from pathlib import Path

GUIDE_DIRECTORY = Path(__file__).parents[2] / "docs/guides"


def run_guide(name, working_directory, bin_directory):
    """Run the guide with the programs in bin_directory."""
    listings = re.findall(r"```sh\n(.*?)```", (GUIDE_DIRECTORY / name).read_text(), re.S)
    environment = {"PATH": f"{bin_directory}{os.pathsep}{os.environ['PATH']}", "PYTHONPATH": ""}
    result = subprocess.run(
        ["bash", "-euxc", "".join(listings)],
        cwd=working_directory,
        env=os.environ | environment,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr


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
