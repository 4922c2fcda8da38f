"""The export of `coordinator --output`. A child process keeps its work off the event loop."""

import asyncio
import time
from subprocess import PIPE

from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.processes import start_module
from exactring.cluster.settings import BundleOutput, CoordinatorSettings
from exactring.errors import ExactringError, IncompleteCopyError

EXPORT_MODULE = "exactring.audit.final_export"
EXPORT_ATTEMPT_COUNT = 3


class BundleExporter:
    def __init__(self, settings: CoordinatorSettings, url: str, event_log: EventLog) -> None:
        self._settings, self._url, self._event_log = settings, url, event_log
        self.failure_count = 0
        self.is_pending = settings.output is not None

    async def attempt_export(self) -> None:
        """Raises IncompleteCopyError once no further attempt is left."""
        output, start_s = self._settings.output, time.monotonic()
        assert output is not None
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
        is_final = (
            exit_code == IncompleteCopyError.exit_code
        )  # an archive or a validation is lacking
        if is_final or self.failure_count == EXPORT_ATTEMPT_COUNT:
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
