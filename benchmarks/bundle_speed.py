"""Time `export`, `verify` and loading the model, with 300M parameters.

    python -m benchmarks.bundle_speed DIRECTORY [--python OTHER/.venv/bin/python ...]

DIRECTORY needs 15 GB, and keeps the model of model_use.py. The interpreters run alternately.
"""

import argparse
import shutil
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.model_use import build_weekly_model

LOAD_PROGRAM = "import sys; from exactring import api; api.load_model(sys.argv[1])"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--python", action="append", help="default: this interpreter")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    run, bundle = build_weekly_model(options.directory / "weekly"), options.directory / "bundle"
    commands = {
        "export": ["-m", "exactring", "export", run, "--output", bundle],
        "verify": ["-m", "exactring", "verify", bundle],
        "load": ["-c", LOAD_PROGRAM, bundle],
    }
    for python in (options.python or [sys.executable]) * options.repeats:
        durations = []
        for name, arguments in commands.items():
            start_s = time.monotonic()
            subprocess.run([python, *arguments], check=True, stdout=subprocess.DEVNULL)
            durations.append(f"{name} {time.monotonic() - start_s:.2f} s")
        print(f"{python}: {', '.join(durations)}", flush=True)
        shutil.rmtree(bundle)


if __name__ == "__main__":
    main()
