"""Job files, and their ledgers from clean one-worker runs."""

import fcntl
import hashlib
import shutil
import tempfile
from dataclasses import dataclass
from pathlib import Path

from tests.faults.processes import PRODUCT, run_command
from tests.faults.validate import Reference

MIN_REFERENCE_STEPS = 256
REFERENCE_TIMEOUT_S = 1800


@dataclass(frozen=True, kw_only=True)
class Workload:
    """By default: eleven chunks, a prime record count, and more steps than a scenario reaches."""

    steps: int = 1_000_000
    batch_size: int = 96
    record_count: int = 10_007
    numeric_column_count: int = 8
    cardinalities: tuple = (50, 4200)
    hidden_sizes: tuple = (260, 40)
    model: str = ""  # further lines of these two tables
    optimizer: str = ""
    numerics_version: int | None = None
    dataset: Path | None = None  # replaces the synthetic source
    exclusions: tuple = ((1000, 2500, 1), (2000, 3000, 7))  # start, stop, from_step

    def format_job_file(self):
        exclusions = "".join(
            f"[[data.exclusions]]\nstart = {start}\nstop = {stop}\nfrom_step = {from_step}\n"
            for start, stop, from_step in self.exclusions
        )
        synthetic = (
            f"[data.synthetic]\nrecord_count = {self.record_count}\n"
            f"numeric_column_count = {self.numeric_column_count}\n"
            f"categorical_cardinalities = {list(self.cardinalities)}\n"
        )
        data = f"[data]\npath = '{self.dataset}'\n" if self.dataset else synthetic
        version = f"numerics_version = {self.numerics_version}\n" if self.numerics_version else ""
        return (
            f"{version}seed = 7\nsteps = {self.steps}\nglobal_batch_size = {self.batch_size}\n"
            f"{data}{exclusions}"
            f"[model]\nhidden_sizes = {list(self.hidden_sizes)}\n{self.model}\n"
            f"[optimizer]\n{self.optimizer}\n"
        )


class ReferenceCache:
    """Shared by the processes of one test session. A reference is never a resumed run."""

    def __init__(self, directory):
        self._directory = directory

    def load_reference(self, workload, last_step):
        key = hashlib.sha256(workload.format_job_file().encode()).hexdigest()[:16]
        step_count = min(workload.steps, max(MIN_REFERENCE_STEPS, 1 << last_step.bit_length()))
        for path in self._directory.glob(f"{key}-*.jsonl"):
            if int(path.stem.partition("-")[2]) >= last_step:
                return Reference(path.read_bytes())
        path = self._directory / f"{key}-{step_count}.jsonl"
        with path.with_suffix(".lock").open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists():
                self._train_reference(workload, step_count, path)
        return Reference(path.read_bytes())

    def _train_reference(self, workload, step_count, path):
        directory = Path(tempfile.mkdtemp(dir=self._directory))
        (directory / "job.toml").write_text(workload.format_job_file())
        (directory / "ledger").write_bytes(train_reference(directory / "job.toml", step_count))
        (directory / "ledger").rename(path)
        shutil.rmtree(directory)


def train_reference(job_path, step_count):
    """Return the ledger of a clean one-worker run."""
    with tempfile.TemporaryDirectory(dir=job_path.parent) as directory:
        run_directory = Path(directory, "run")
        options = ["--workers", 1, "--until-step", step_count, "--failure-timeout", 60]
        options += ["--recompute-fraction", 0]
        command = [*PRODUCT, "train", job_path, "--run-dir", run_directory, *options]
        result = run_command(*command, expected_exit_code=None, timeout_s=REFERENCE_TIMEOUT_S)
        assert result.returncode in (0, 3), result.stderr.decode()  # 3: it ends at an overflow
        return run_command(*PRODUCT, "ledger", run_directory, "--json").stdout
