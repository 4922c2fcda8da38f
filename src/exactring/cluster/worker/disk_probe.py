"""A durable write on the leader's request, which shows whether an idle disk hangs too."""

import time
from contextlib import suppress
from pathlib import Path

from exactring.cluster.worker.threads import SerialThread
from exactring.system.files import write_durably


class DiskProbe:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "disk-probe"
        self._thread = SerialThread("disk-probe")
        self._started_at_s: float | None = None

    def start_probe(self) -> None:
        if self._started_at_s is None:
            self._started_at_s = time.monotonic()
            self._thread.submit(self._write_file)

    def measure_stall_s(self) -> float:
        started_at_s = self._started_at_s
        return 0.0 if started_at_s is None else time.monotonic() - started_at_s

    def _write_file(self) -> None:
        with suppress(OSError):  # an error is no hang
            write_durably(self._path, b"probe")
            self._path.unlink()
        self._started_at_s = None
