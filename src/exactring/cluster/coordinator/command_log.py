"""Writing `stop` and `retire` to the control store before the Leader applies them."""

import asyncio
import math
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.control.commands import Commands
from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.store.store_url import find_sqlite_path
from exactring.storage.commit_record import CommitRecord, MachineId, Membership, RestoreMarker
from exactring.storage.directories.restore_markers import (
    create_marker,
    delete_markers,
    is_restored,
    list_markers,
)
from exactring.storage.directories.run_directory import STORE_FILE
from exactring.system.clock_marks import create_clock_mark, measure_age_s
from exactring.system.files import create_directory

MAX_CTIME_LAG_S = 2.0  # after a write; it allows for file systems with coarse timestamps


class CommandLog:
    """One for each process. Its coroutines raise StoreError, also if term_id has lost the lease."""

    def __init__(self, settings: CoordinatorSettings, storage: CoordinatorStorage) -> None:
        self.started_at_unix_s = settings.started_at_unix_s or time.time()
        self._start_mark = create_clock_mark(age_s=time.time() - self.started_at_unix_s)
        self.has_late_stop_read = False
        self.earlier_stops: tuple[float, ...] = ()  # they preceded this process, which resumes them
        self._storage = storage
        # An exclusive store needs no stop: only a restarted process reads it, and that one resumes.
        self._is_exclusive = settings.store_url is None
        self._commands = self._no_commands = Commands(settings_hash=settings.run.hash_settings())
        self._has_read_stops = False
        self._has_attempted_read = False
        self._lock = asyncio.Lock()
        self._directory = settings.run_directory  # of the markers
        self._store_path: Path | None = self._directory / STORE_FILE  # None for etcd
        if settings.store_url is not None:
            self._store_path = find_sqlite_path(settings.store_url)
            if path := self._store_path:
                self._directory = path.with_name(f"markers-of-{path.name}")
        # The directory was copied since its last publication, so its store may be old.
        self.is_store_restored = False
        self._marked_voters: tuple[Membership, tuple[str, ...]] | None = None  # and retired disks
        if self._store_path:
            self._mark_restored_store(self._store_path)
            if settings.store_url and settings.run.replay_id:  # the training's marker stays
                self._directory /= f"replay-{settings.run.hash_settings()}"
            storage.record_listener = self._mark_voter_change

    @property
    def retired_names(self) -> set[str]:
        return {machine.name for machine in self._commands.retired}

    def measure_uptime_s(self) -> float:
        return measure_age_s(self._start_mark)

    async def poll_resume(self) -> str | None:
        """Return the term to preempt, if this process is the restarted leader of a stopped job."""
        if self._is_exclusive or (self._has_read_stops and not self.earlier_stops):
            return None
        is_late, self._has_attempted_read = self._has_attempted_read, True
        commands = await self._read_commands()
        has_led = self._storage.store.url in commands.stop_leader_urls
        if not self._has_read_stops:
            self.has_late_stop_read = is_late
            end_unix_s = math.inf if is_late else -math.inf if has_led else time.time()
            await self._read_earlier_stops(commands, end_unix_s)
        is_resuming = has_led and commands.stopped_at_unix_s in self.earlier_stops
        return commands.stop_term_id if is_resuming else None

    async def start_term(self, term_id: str) -> Commands:
        """Return the commands that bind the new term."""
        async with self._lock:
            commands = await self._read_commands()
            if self._is_exclusive:
                commands = replace(commands, stopped_at_unix_s=self._commands.stopped_at_unix_s)
            self._commands = commands
        if self._is_exclusive and not self._has_read_stops:
            await self._read_earlier_stops(commands, time.time())
        if self._store_path:
            self.is_store_restored = await self._is_restored(commands.marker)
            self._marked_voters = None
            if not self.is_store_restored:
                await self._renew_marker(term_id)
        commands = commands.remove_stops(self.earlier_stops)
        if commands.stopped_at_unix_s is not None:
            await self.record_stop(term_id, commands.stopped_at_unix_s)
        return commands

    async def record_stop(self, term_id: str, at_unix_s: float) -> None:
        url, is_stored = self._storage.store.url, not self._is_exclusive
        await self._update_commands(
            term_id, lambda item: item.add_stop(at_unix_s, url, term_id), is_stored
        )

    async def record_retirement(
        self, term_id: str, machines: Collection[MachineId], accepts_unknown_saves: bool
    ) -> None:
        await self._update_commands(
            term_id, lambda item: item.add_retired(machines, accepts_unknown_saves)
        )

    async def record_publication(self, term_id: str) -> None:
        """A resume counts only now, so that a refused job file leaves the job stopped."""
        stops = self.earlier_stops
        await self._update_commands(
            term_id, lambda item: replace(item.remove_stops(stops), accepts_unknown_saves=False)
        )
        if self.is_store_restored:
            await self._renew_marker(term_id)

    async def _is_restored(self, marker: RestoreMarker | None) -> bool:
        """Only the store of an earlier release has a record, and no marker file beside it."""
        if marker is None:
            has_record = await self._storage.read_stored_record() is not None
            return has_record and bool(await asyncio.to_thread(list_markers, self._directory))
        return await asyncio.to_thread(is_restored, self._directory, marker)

    async def _read_earlier_stops(self, commands: Commands, end_unix_s: float) -> None:
        """A stop during the start binds. One after end_unix_s comes from a clock that is ahead."""
        record = await self._storage.read_stored_record()
        stops = commands.stopped_at_unix_s, record.stopped_at_unix_s if record else None
        self.earlier_stops = tuple(
            at_unix_s
            for at_unix_s in stops
            if at_unix_s is not None and not self.started_at_unix_s <= at_unix_s <= end_unix_s
        )
        self._has_read_stops = True

    async def _mark_voter_change(self, term_id: str, record: CommitRecord) -> None:
        if (voters := (record.members, record.retired_disk_ids)) != self._marked_voters:
            await self._renew_marker(term_id)
            self._marked_voters = voters

    async def _renew_marker(self, term_id: str) -> None:
        """The store's thread keeps the deletion of an ended term before the next creation."""
        await self._storage.call_store(lambda: create_directory(self._directory))
        marker = await self._storage.call_store(lambda: create_marker(self._directory))
        await self._update_commands(term_id, lambda item: replace(item, marker=marker))
        self.is_store_restored = False
        await self._storage.call_store(lambda: delete_markers(self._directory, marker))

    def _mark_restored_store(self, path: Path) -> None:
        """Replace the marker if a restore has replaced the store with one of the same voters.

        A write sets both ctime and mtime, but such a restore sets the backup's mtime. The first
        write of the lease erases that difference. A store of an earlier release names no marker, so
        only a marker file beside it keeps the verdict.
        """
        with suppress(OSError):  # a new directory has no store; the first poll reports other errors
            stat = path.stat()
            if stat.st_ctime - stat.st_mtime > MAX_CTIME_LAG_S:
                marker = None
                with suppress(OSError):  # the disk may be full
                    create_directory(self._directory)
                    marker = create_marker(self._directory)
                delete_markers(self._directory, kept=marker)

    async def _read_commands(self) -> Commands:
        stored, empty = await self._storage.read_commands(), self._no_commands
        return stored if stored and stored.settings_hash == empty.settings_hash else empty

    async def _update_commands(
        self, term_id: str, update: Callable[[Commands], Commands], is_stored: bool = True
    ) -> None:
        async with self._lock:
            commands = update(self._commands)
            if is_stored and commands != self._commands:
                await self._storage.record_commands(term_id, commands)
            self._commands = commands
