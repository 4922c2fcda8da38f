"""A coordinator process: its start, its signals and its exit."""

import asyncio
import logging
import os
import signal
import socket
import time
from collections.abc import Iterator
from contextlib import AsyncExitStack, ExitStack, closing, contextmanager
from functools import partial
from typing import NoReturn

from aiohttp import web

from exactring.cluster.control.commit.revisions import cache_exclusion_hashes
from exactring.cluster.control.events import TICK_INTERVAL_S, StopRequested
from exactring.cluster.control.membership.foreign_runs import is_other_job
from exactring.cluster.coordinator.backup_check import compare_backup
from exactring.cluster.coordinator.backups import check_backup_path, get_backup_path
from exactring.cluster.coordinator.bundle_export import BundleExporter
from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.done_delivery import IsForeign
from exactring.cluster.coordinator.driver import LeaderDriver, TermEndedError
from exactring.cluster.coordinator.finished_outputs import WORKER_TIMEOUT_FACTOR
from exactring.cluster.coordinator.finished_replay import wait_for_finished_replay
from exactring.cluster.coordinator.finished_training import wait_for_finished_training
from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.coordinator.http_api import HttpApi
from exactring.cluster.coordinator.job_guard import JobGuard, find_directory_problem
from exactring.cluster.coordinator.job_inputs import store_job_inputs
from exactring.cluster.coordinator.leader_probe import LeaderProbe
from exactring.cluster.coordinator.liveness import find_local_address, monitor_liveness
from exactring.cluster.coordinator.storage import CoordinatorStorage, EventLog
from exactring.cluster.network.addresses import choose_advertised_host, format_url, open_listener
from exactring.cluster.network.credentials import check_listen_host, load_http_server_context
from exactring.cluster.protocol import Done
from exactring.cluster.run_checks import check_archive_count, check_run_settings
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.status import Status, check_final_status
from exactring.cluster.store.backend import Backend, PrefixedBackend
from exactring.cluster.store.election import ControlStore
from exactring.cluster.store.sqlite import SqliteBackend
from exactring.cluster.store.store_url import open_backend
from exactring.errors import ExactringError, IncompleteCopyError, InputError
from exactring.job.hashes import hash_job
from exactring.object_store import is_present
from exactring.object_store.transient_errors import reclassify_disk_faults
from exactring.storage.commit_record import History
from exactring.storage.directories.run_directory import (
    COORDINATOR_DIRECTORY,
    STORE_FILE,
    ClusterInfo,
    ProcessInfo,
    write_cluster_info,
)
from exactring.system.background import start_daemon_call
from exactring.system.locks import DirectoryLock, compute_directory_id
from exactring.system.resources import raise_open_file_limit
from exactring.transport.sockets import LISTEN_BACKLOG

OUTCOME_ATTEMPT_COUNT = 3  # each lasts as long as the lease, so an outage ends the term first
SHUTDOWN_TIMEOUT_S = 1.0
ERROR_EXIT_TIMEOUT_S = 30  # with damaged memory, the event loop may never finish its tasks
ACCEPT_BATCH_SIZE = 16  # TLS handshakes that start between two turns of the connected workers
_logger = logging.getLogger(__name__)


def run_coordinator(
    settings: CoordinatorSettings,
    *,
    advertised_host: str | None = None,
    listener: socket.socket | None = None,
) -> Status:
    """Serve until SIGTERM, or until the job ends if exit_when_done. Call it in the main thread.

    listener replaces settings.host and settings.port with a socket that outlives this process.
    """
    backend = _open_backend(settings)
    cache_exclusion_hashes(settings.run.job)
    with open_coordinator(settings, advertised_host, listener) as (listener, lock, url, event_log):
        owner_id = compute_directory_id(lock.directory, url)
        if settings.store_url is not None and (refusal := find_directory_problem(settings)):
            return refusal
        store = ControlStore(backend, url, settings.store_url is None, owner_id=owner_id)
        try:
            return asyncio.run(
                _serve_requests(settings, listener, CoordinatorStorage(store, lock), event_log)
            )
        finally:
            signal.alarm(0)


@contextmanager
def open_coordinator(
    settings: CoordinatorSettings, advertised_host: str | None, listener: socket.socket | None
) -> Iterator[tuple[socket.socket, DirectoryLock, str, EventLog]]:
    """Check settings, and yield the listener, the run directory's lock, the URL and the log."""
    directory, credentials = settings.run_directory.absolute(), settings.credentials
    check_listen_host(settings.host, credentials)
    check_run_settings(settings.run)
    if is_present(directory / COORDINATOR_DIRECTORY / "history"):
        raise InputError(f"{directory} is a run directory of `train`, not of `coordinator`")
    raise_open_file_limit()
    with ExitStack() as stack:
        if listener is None:
            open_listener(settings.host, settings.port).close()  # refuse a wrong address at once
        with reclassify_disk_faults():
            lock = stack.enter_context(closing(DirectoryLock(directory)))
            store_job_inputs(settings.run, settings.blob_store)
        check_backup_path(settings.run)
        # Only now, because a probe may take an open port for the end of the start.
        listener = stack.enter_context(listener or open_listener(settings.host, settings.port))
        host = advertised_host or choose_advertised_host(settings.host)
        url = format_url(host, listener.getsockname()[1], credentials is not None)
        process = ProcessInfo("coordinator", os.getpid(), None, str(directory))
        credentials_name = None if credentials is None else str(credentials.absolute())
        write_cluster_info(directory, ClusterInfo(url, [process], credentials_name))
        _logger.info("listening", extra={"fields": {"url": url}})
        yield listener, lock, url, stack.enter_context(closing(EventLog(directory)))


def _open_backend(settings: CoordinatorSettings) -> Backend:
    if settings.store_url is None:
        return SqliteBackend(settings.run_directory.absolute() / STORE_FILE)
    if not settings.store_url.startswith("sqlite:"):
        check_archive_count(settings.run)
    name = settings.run.hash_settings()
    backend = open_backend(settings.store_url, name, settings.credentials)
    # Under the training's name, a replay would adopt its record, its leader or its outcome.
    return (
        backend if settings.run.replay_id is None else PrefixedBackend(backend, f"replay-{name}/")
    )


def collect_stop_signals() -> list[int]:
    """Return a list to which the running loop appends each SIGTERM and SIGINT."""
    stop_signals: list[int] = []
    for number in (signal.SIGTERM, signal.SIGINT):
        if signal.getsignal(number) != signal.SIG_IGN:
            asyncio.get_running_loop().add_signal_handler(number, stop_signals.append, number)
    return stop_signals


async def _serve_requests(
    settings: CoordinatorSettings,
    listener: socket.socket,
    storage: CoordinatorStorage,
    event_log: EventLog,
) -> Status:
    tls = load_http_server_context(settings.credentials) if settings.credentials else None
    stop_signals = collect_stop_signals()
    event_log.result_lines = settings.output.result_lines if settings.output else ()
    forwarder = Forwarder(settings)
    guard = JobGuard(settings, storage, forwarder)
    probe = LeaderProbe(storage.store, forwarder)
    candidate = Candidate(settings, storage, event_log, guard, probe, forwarder=forwarder)
    application = HttpApi(settings, candidate, forwarder, event_log).build_application()
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    async with AsyncExitStack() as stack:
        stack.push_async_callback(forwarder.close)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        stack.push_async_callback(storage.close)
        election: asyncio.Task[Status] = asyncio.create_task(candidate.run())
        if settings.store_url is None:  # it leads at once, so no worker need be turned away
            first_poll = asyncio.create_task(candidate.has_polled.wait())
            await asyncio.wait([election, first_poll], return_when=asyncio.FIRST_COMPLETED)
        # asyncio takes backlog both as the queue's length and as the accepts per iteration.
        await web.SockSite(runner, listener, ssl_context=tls, backlog=ACCEPT_BATCH_SIZE).start()
        listener.listen(LISTEN_BACKLOG)
        stack.enter_context(monitor_liveness(settings, listener))
        tasks = [election, asyncio.create_task(_wait_for_stop(settings, candidate, stop_signals))]
        host, port = find_local_address(settings, listener)
        candidate.validator.url = local_url = format_url(host, int(port), tls is not None)
        exporter = BundleExporter(settings, local_url, event_log)
        job_end = _wait_for_end(settings, candidate, storage, exporter, stop_signals)
        tasks.append(asyncio.create_task(job_end))
        if settings.output is not None and settings.output.is_written:
            limit = _limit_term if settings.output.is_backup_complete else _require_workers
            tasks.append(asyncio.create_task(limit(settings.run, candidate)))
        elif settings.output is not None:
            bundle = exporter.wait_for_earlier_bundle(settings.output, lambda: candidate.driver)
            tasks.append(asyncio.create_task(bundle))
        if settings.exit_when_done and not settings.run.expected_machines:
            earlier_end = (
                wait_for_finished_replay(settings, candidate, storage, event_log)
                if settings.run.replay_id
                else wait_for_finished_training(settings, candidate, storage, event_log)
            )
            tasks.append(asyncio.create_task(earlier_end))
        if settings.run.validation_inputs:
            tasks.append(asyncio.create_task(candidate.validator.run(lambda: candidate.driver)))
        if settings.store_url is not None:
            tasks.append(asyncio.create_task(guard.wait_for_refusal()))
            tasks.append(asyncio.create_task(probe.probe_leader()))
        if settings.exit_when_done and settings.store_url is not None:
            outcome = guard.wait_for_outcome(lambda: candidate.driver is not None)
            tasks.append(asyncio.create_task(outcome))
        for task in tasks:
            stack.callback(task.cancel)
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        error = (ended := done.pop()).exception()
        if error and not isinstance(error, InputError):
            signal.alarm(ERROR_EXIT_TIMEOUT_S)
        status = ended.result()
        published = candidate.driver.leader.published if candidate.driver else None
        if not settings.run.expected_machines:  # `train` terminates its own workers
            await _deliver_done(settings.run, candidate, status, stop_signals)
        if settings.output is not None and stop_signals:
            settings.output.has_stop_signal.set()
        if candidate.driver:
            candidate.driver.announce_exit()
        is_job_outcome = not stop_signals and status.exit_code != InputError.exit_code
        if settings.store_url is not None and candidate.driver and is_job_outcome:
            await storage.write_outcome(candidate.driver.term_id, status, is_delivered=True)
        if is_job_outcome and guard.has_followed and published:
            return guard.check_outcome(status, published.record)
        return status


async def _deliver_done(
    run: RunSettings, candidate: Candidate, status: Status, stop_signals: list[int]
) -> None:
    """After a stop signal or a refused job file, the workers wait for another coordinator."""
    if (driver := candidate.driver) is None or stop_signals:
        return
    if driver.leader.published or status.exit_code != InputError.exit_code:
        await driver.done_delivery.deliver_done(
            Done(status.exit_code),
            lambda: bool(stop_signals) or driver.has_ended,
            _build_foreign_test(run, driver.leader.published),
        )


def _build_foreign_test(run: RunSettings, published: History | None) -> IsForeign:
    if published:
        job_hash, run_id = published.record.job_hashes[-1], published.record.run_id
    else:
        job_hash, run_id = hash_job(run.job), (run.origin and run.origin.run_id) or ""
    return partial(
        is_other_job, settings_hash=run.hash_settings(), job_hash=job_hash, run_id=run_id
    )


async def _wait_for_end(
    settings: CoordinatorSettings,
    candidate: Candidate,
    storage: CoordinatorStorage,
    exporter: BundleExporter,
    stop_signals: list[int],
) -> Status:
    """Return the final status if the end of the job is also the end of this process."""
    reported_term_id = confirmed_term_id = exported_term_id = None
    while True:
        await asyncio.sleep(TICK_INTERVAL_S)
        driver = candidate.driver
        # After SIGTERM the leader is done too, but the job goes on under another coordinator.
        if driver is None or stop_signals:
            continue
        if exporter.is_pending and _has_finished(driver):  # beside the last copies and backup
            if driver.has_workers:  # else it could only fail
                await exporter.attempt_export()
                driver.request_backup_comparison()  # the last one may be as old as the export
            continue
        report = settings.output.report if settings.output else None
        if report and exported_term_id != driver.term_id and _has_finished(driver):
            exported_term_id = driver.term_id
            driver.dispatch(report)  # the start that wrote the bundle may have ended before that
            continue
        exporter.failure_count = 0  # after a recovery, earlier failures predict nothing
        if not driver.is_done or candidate.validator.is_pending(driver.leader):
            continue
        status = driver.get_status(True)
        if status.exit_code == InputError.exit_code:  # this process's own job file or data
            driver.release_done()
            return status
        has_bundle = settings.output is not None and status.state == "finished"
        if settings.exit_when_done and has_bundle and status.backup_error is not None:
            check_final_status(status)  # raises before Done: the next start needs the workers
        if has_bundle and confirmed_term_id != driver.term_id:
            if not await exporter.confirm_bundle() or driver.has_ended:
                continue
            confirmed_term_id = driver.term_id
        if settings.exit_when_done and _is_stop_unpublished(settings.run, driver, status):
            status = driver.get_status(await _confirm_head(driver))
            if driver.has_ended or not driver.is_done:
                continue
        if settings.store_url is not None and reported_term_id != driver.term_id:
            reported_term_id, storage.rows_hash = driver.term_id, candidate.validator.rows_hash
            is_final = not settings.exit_when_done
            for _ in range(OUTCOME_ATTEMPT_COUNT):
                is_stored = await storage.write_outcome(driver.term_id, status, is_final)
                if is_stored or driver.has_ended:
                    break
            if driver.has_ended:  # its connections are closed, so the next term delivers Done
                continue
        driver.release_done()
        if settings.exit_when_done:
            return status


async def _require_workers(run: RunSettings, candidate: Candidate) -> NoReturn:
    """The bundle is written, so the workers may have exited permanently. Raise if none connects."""
    timeout_s = WORKER_TIMEOUT_FACTOR * run.options.failure_timeout_s
    deadline_s, is_foreign = time.monotonic() + timeout_s, _build_foreign_test(run, None)
    while (start_s := time.monotonic()) < deadline_s:
        await asyncio.sleep(TICK_INTERVAL_S)
        if (driver := candidate.driver) is None:  # a leader without workers resigns every 3T
            deadline_s += time.monotonic() - start_s
        elif driver.done_delivery.has_available_worker(is_foreign) or driver.is_done:
            deadline_s = time.monotonic() + timeout_s
    raise IncompleteCopyError(
        f"--output has the bundle, but --backup {run.options.backup_path} is incomplete or "
        f"unreadable, and no worker has connected for {timeout_s:g} s, other than those of a later "
        "job. Start the workers and repeat the command, or omit --backup"
    )


async def _limit_term(run: RunSettings, _: Candidate) -> NoReturn:
    """The outputs are complete, so the command ends also if the voters cannot store a record."""
    await asyncio.sleep(timeout_s := WORKER_TIMEOUT_FACTOR * run.options.failure_timeout_s)
    raise ExactringError(f"the voters have not stored its record within {timeout_s:g} s")


def _has_finished(driver: LeaderDriver) -> bool:
    published = driver.leader.published
    is_last_step = published is not None and published.record.step == published.job.steps
    return is_last_step and driver.leader.get_status(False).state == "finished"


def _is_stop_unpublished(run: RunSettings, driver: LeaderDriver, status: Status) -> bool:
    """Return whether a stop ended without the voters, which may have published later steps."""
    published = driver.leader.published
    if published is None or status.state != "stopped" or run.expected_machines:
        return False
    until_step, record = run.options.until_step, published.record
    return record.stopped_at_unix_s is None and (until_step is None or record.step < until_step)


async def _confirm_head(driver: LeaderDriver) -> bool:
    """Return whether the voters confirm that no newer leader has published."""
    try:
        return await driver.read(lambda _, is_confirmed: is_confirmed)
    except TermEndedError:
        return False


async def _wait_for_stop(
    settings: CoordinatorSettings, candidate: Candidate, stop_signals: list[int]
) -> Status:
    """After a stop signal, save, back up and return. A second Ctrl-C waits for neither."""
    while not stop_signals:
        await asyncio.sleep(TICK_INTERVAL_S)
    candidate.validator.is_awaited, candidate.is_exiting = False, True
    if driver := candidate.driver:
        was_confirmed, record_count = await _confirm_head(driver), driver.record_count
        driver.dispatch(StopRequested(None))
        while not driver.has_ended and signal.SIGINT not in stop_signals[1:]:
            if driver.is_done and not candidate.validator.is_pending(driver.leader):
                # The workers of a shutdown may be gone, but then the last save confirms the head.
                has_saved = was_confirmed and driver.record_count > record_count
                has_saved = has_saved and await driver.check_backup()
                return driver.get_status(has_saved or await _confirm_head(driver))
            await asyncio.sleep(TICK_INTERVAL_S)
    reason = "the coordinator exited without a final save"
    if driver is not None and not driver.has_complete_backup:
        return Status(state="stopped", reason=reason, backup_error=reason)
    comparison = asyncio.create_task(_compare_known_record(settings.run, candidate))
    while signal.SIGINT not in stop_signals[1:]:
        if (await asyncio.wait([comparison], timeout=TICK_INTERVAL_S))[0]:
            return Status(state="stopped", reason=reason, backup_error=comparison.result())
    comparison.cancel()
    return Status(state="stopped", reason=reason)


async def _compare_known_record(run: RunSettings, candidate: Candidate) -> str | None:
    """Return why --backup lacks the newest known step, unless another leader is responsible."""
    if (path := get_backup_path(run)) is None:
        return None
    timeout_s = WORKER_TIMEOUT_FACTOR * run.options.failure_timeout_s
    try:
        async with asyncio.timeout(timeout_s):
            await candidate.has_polled.wait()
            if candidate.has_other_leader:
                return None
            known = await candidate.list_known_records()
    except TimeoutError:
        return f"the control store or --run-dir has not answered for {timeout_s:g} s"
    records = (item for item in known.records if item.settings_hash == run.hash_settings())
    if (record := max(records, key=lambda r: (r.head_step, r.order), default=None)) is None:
        return None
    comparison = start_daemon_call(partial(compare_backup, path, record), "backup")
    return await asyncio.wrap_future(comparison)


async def start_site(
    stack: AsyncExitStack,
    application: web.Application,
    settings: CoordinatorSettings,
    listener: socket.socket,
) -> None:
    """Serve application on listener until stack is closed."""
    tls = load_http_server_context(settings.credentials) if settings.credentials else None
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    stack.push_async_callback(runner.cleanup)
    await web.SockSite(runner, listener, ssl_context=tls, backlog=LISTEN_BACKLOG).start()
