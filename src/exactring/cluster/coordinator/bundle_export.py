"""The export of `coordinator --output`. A child process keeps its work off the event loop."""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from subprocess import PIPE
from typing import NoReturn, TypeVar

from exactring.cluster.coordinator.child_calls import call_child, end_child
from exactring.cluster.coordinator.driver import LeaderDriver
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.processes import start_module
from exactring.cluster.settings import BundleOutput, CoordinatorSettings
from exactring.datasets.bundle_files import (
    CHECKSUMS_NAME,
    SIGNATURE_SUFFIX,
    SIGNER_NAME,
    list_file_names,
)
from exactring.errors import ExactringError, IncompleteCopyError, InputError
from exactring.object_store.transient_errors import is_transient_error
from exactring.storage.content_checks import read_file_version
from exactring.system.background import start_daemon_call
from exactring.system.files import find_file
from exactring.system.path_probe import call_with_probes

EXPORT_MODULE = "exactring.audit.final_export"
EXPORT_ATTEMPT_COUNT = 3
IDLE_TIMEOUT_S = 300.0  # in which the child neither computes nor writes, as in one fsync

Result = TypeVar("Result")


def read_bundle_versions(directory: Path) -> dict[Path, object]:
    """The result changes if a file is written, added or removed."""
    names = list_file_names(directory) | {CHECKSUMS_NAME}
    names |= {CHECKSUMS_NAME + SIGNATURE_SUFFIX} if SIGNER_NAME in names else set()
    return {directory / name: read_file_version(directory / name) for name in names}


class LaterBundleError(ExactringError):
    """Another coordinator has written --output, and may have released the workers."""


class BundleExporter:
    def __init__(self, settings: CoordinatorSettings, url: str, event_log: EventLog) -> None:
        self._settings, self._url, self._event_log = settings, url, event_log
        self.failure_count = 0
        self.is_pending = settings.output is not None and not settings.output.is_written
        self._has_started = False

    async def wait_for_earlier_bundle(
        self, output: BundleOutput, get_driver: Callable[[], LeaderDriver | None]
    ) -> NoReturn:
        """Raise if an outage at the start hid a bundle, or a reason to refuse --output.

        In the first case no worker may be left, and likewise if a waiting leader finds one later.
        """
        find_bundle = partial(find_file, output.directory / CHECKSUMS_NAME)
        check, has_bundle = output.deferred_check or find_bundle, None
        while not self._has_started:
            try:
                has_bundle = await _call_on_output(output, check)
                break
            except (ExactringError, OSError) as error:
                is_refusal = isinstance(error, InputError) and not is_transient_error(error)
                if is_refusal and not self._has_started:
                    raise
                await asyncio.sleep(self._settings.run.options.failure_timeout_s)
        if has_bundle and not self._has_started:
            raise ExactringError(
                f"--output {output.directory} answers again, and has a bundle; repeat the command"
            )
        while True:  # the end of this task would end the coordinator
            await asyncio.sleep(self._settings.run.options.failure_timeout_s)
            if self._has_started or not _is_waiting(get_driver()):
                continue
            try:
                has_bundle = await _call_on_output(output, find_bundle)
            except (ExactringError, OSError):
                continue
            if has_bundle and not self._has_started and _is_waiting(get_driver()):
                raise LaterBundleError(
                    f"--output {output.directory} now has a bundle; repeat the command"
                )

    async def confirm_bundle(self) -> bool:
        """Return whether the bundle is as it was verified. If not, an export is pending again."""
        output = self._settings.output
        assert output is not None
        try:
            self.is_pending = await _read_versions(output) != output.verified_versions
        except (ExactringError, OSError):
            self.is_pending = True
        return not self.is_pending

    async def attempt_export(self) -> None:
        """Raises IncompleteCopyError once no further attempt is left."""
        output, start_s = self._settings.output, time.monotonic()
        assert output is not None
        self._has_started = True
        self._event_log.append("export_started", {})
        try:
            exit_code, message = await self._run_child(output)
            output.verified_versions.clear()
            output.verified_versions.update(await _read_versions(output) if exit_code == 0 else {})
        except (ExactringError, OSError) as error:
            exit_code, message = ExactringError.exit_code, str(error)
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
        process = start_module(EXPORT_MODULE, arguments, stdin=PIPE, stdout=PIPE)
        try:
            communicate = partial(process.communicate, output.signing_key)
            result, _ = await call_child(process, communicate, [output.directory], IDLE_TIMEOUT_S)
        finally:
            end_child(process)
        return process.returncode, result.decode(errors="replace")


def _is_waiting(driver: LeaderDriver | None) -> bool:
    if driver is None:
        return False
    return not driver.has_workers or driver.leader.get_status(False).state in ("starting", "paused")


async def _read_versions(output: BundleOutput) -> dict[Path, object]:
    return await _call_on_output(output, partial(read_bundle_versions, output.directory))


async def _call_on_output(output: BundleOutput, call: Callable[[], Result]) -> Result:
    probed_call = partial(call_with_probes, [output.directory], call)
    return await asyncio.wrap_future(start_daemon_call(probed_call, "output"))
