"""The part of the last backup that follows it: the event log with the last validation results."""

import asyncio
import math
import time
from collections.abc import Iterable

from exactring.cluster import validation_log
from exactring.cluster.coordinator.backups import FINAL_RETRY_TIMEOUT_FACTOR, get_backup_path
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.settings import RunSettings
from exactring.errors import ExactringError
from exactring.storage.backups.store import BackupStore
from exactring.system.background import start_daemon_call


class ValidationBackup:
    def __init__(self, run: RunSettings, event_log: EventLog) -> None:
        self._path, self._event_log = get_backup_path(run), event_log
        self._failure_timeout_s = run.options.failure_timeout_s
        self._unwritten_steps: set[int] = set()  # the backup may lack their results
        self._deadline_s = math.inf  # after it, the workers may exit; retries continue
        self.problem: str | None = None  # why the last attempt failed

    @property
    def is_complete(self) -> bool:
        return not self._unwritten_steps

    @property
    def is_pending(self) -> bool:
        """Whether results remain to be written, and their timeout has not expired."""
        return not self.is_complete and (not self.problem or time.monotonic() < self._deadline_s)

    def add_steps(self, steps: Iterable[int]) -> None:
        if self._path:
            self._unwritten_steps.update(steps)

    async def attempt_write(self) -> None:
        """Write the event log, unless the backup has all results. A failure sets problem."""
        if not (steps := set(self._unwritten_steps)) or (path := self._path) is None:
            return
        timeout_s = FINAL_RETRY_TIMEOUT_FACTOR * self._failure_timeout_s
        self._deadline_s = min(self._deadline_s, time.monotonic() + timeout_s)
        try:
            async with asyncio.timeout(timeout_s):
                log = await self._event_log.read_lines()
                write = start_daemon_call(lambda: BackupStore(path).write_events(log), "backup")
                await asyncio.wrap_future(write)
            if missing := steps.difference(validation_log.list_logged_steps(log)):
                raise ExactringError(f"the coordinator's event log lacks steps {sorted(missing)}")
        except (ExactringError, OSError) as error:
            problem = f"cannot write the validation results: {str(error) or repr(error)}"
            if self.problem is None:
                self._event_log.append("backup_failed", {"reason": problem})
            self.problem = problem
            await asyncio.sleep(self._failure_timeout_s)
        else:
            self._unwritten_steps -= steps
            self.problem, self._deadline_s = None, math.inf
