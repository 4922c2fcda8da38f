"""The export of `coordinator --output`. A child process keeps its work off the event loop."""

import asyncio
import time
from subprocess import PIPE
from typing import NoReturn

from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.processes import start_module
from exactring.cluster.settings import BundleOutput, CoordinatorSettings
from exactring.datasets.bundle_files import CHECKSUMS_NAME
from exactring.errors import ExactringError, IncompleteCopyError
from exactring.system.background import start_daemon_call

EXPORT_MODULE = "exactring.audit.final_export"
EXPORT_ATTEMPT_COUNT = 3


class BundleExporter:
    def __init__(self, settings: CoordinatorSettings, url: str, event_log: EventLog) -> None:
        self._settings, self._url, self._event_log = settings, url, event_log
        self.failure_count = 0
        self.is_pending = settings.output is not None and not settings.output.is_written
        self._has_started = False

    async def wait_for_earlier_bundle(self, output: BundleOutput) -> NoReturn:
        """Raise if --output has a bundle that an outage hid at the start. No worker may be left."""
        checksums_path = output.directory / CHECKSUMS_NAME
        while True:
            try:
                has_bundle = await asyncio.wrap_future(
                    start_daemon_call(checksums_path.is_file, "output")
                )
                break
            except (ExactringError, OSError):
                await asyncio.sleep(self._settings.run.options.failure_timeout_s)
        if has_bundle and not self._has_started:
            raise ExactringError(
                f"--output {output.directory} answers again, and has a bundle; repeat the command"
            )
        while True:  # the end of this task would end the coordinator
            await asyncio.Event().wait()

    async def attempt_export(self) -> None:
        """Raises IncompleteCopyError once no further attempt is left."""
        output, start_s = self._settings.output, time.monotonic()
        assert output is not None
        self._has_started = True
        self._event_log.append("export_started", {})
        exit_code, message = await self._run_child(output)
        if exit_code == 0:
            self.is_pending = False
            fields = {"bundle_hash": message, "duration_s": time.monotonic() - start_s}
            self._event_log.append("export_completed", fields)
            return
        message = message or f"its process ended with code {exit_code}"
        self._event_log.append("export_failed", {"reason": message})
        self.failure_count += 1
        is_written = exit_code == IncompleteCopyError.exit_code  # without some archives
        if is_written or self.failure_count == EXPORT_ATTEMPT_COUNT:
            raise IncompleteCopyError(
                f"the job has finished, but its export failed: {message}. The workers keep running"
            )
        await asyncio.sleep(self._settings.run.options.failure_timeout_s)

    async def _run_child(self, output: BundleOutput) -> tuple[int, str]:
        arguments = [self._url, str(output.directory), str(self._settings.credentials or "")]
        arguments += ["validates"] if self._settings.run.validation_inputs else []
        try:
            process = start_module(EXPORT_MODULE, arguments, stdin=PIPE, stdout=PIPE)
        except OSError as error:
            return ExactringError.exit_code, str(error)
        try:
            result, _ = await asyncio.to_thread(process.communicate, output.signing_key)
        finally:
            process.kill()
        return process.returncode, result.decode(errors="replace")
