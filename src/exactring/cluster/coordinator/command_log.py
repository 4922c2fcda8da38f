"""Writing `stop` and `retire` to the control store before the Leader applies them."""

import asyncio
import time
from collections.abc import Callable, Collection

from msgspec.structs import replace

from exactring.cluster.control.commands import Commands
from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.record import MachineId
from exactring.cluster.settings import CoordinatorSettings


class CommandLog:
    """One for each process. Its coroutines raise StoreError, also if term_id has lost the lease."""

    def __init__(self, settings: CoordinatorSettings, storage: CoordinatorStorage) -> None:
        self.started_at_unix_s = time.time()
        self.earlier_stops: tuple[float, ...] = ()  # they preceded this process, which resumes them
        self._storage = storage
        # An exclusive store needs no stop: only a restarted process reads it, and that one resumes.
        self._is_exclusive = settings.store_url is None
        self._commands = self._no_commands = Commands(settings_hash=settings.run.hash_settings())
        self._has_read_stops = self._is_exclusive
        self._has_attempted_read = False
        self._lock = asyncio.Lock()

    @property
    def retired_names(self) -> set[str]:
        return {machine.name for machine in self._commands.retired}

    async def poll_resume(self) -> bool:
        """Return whether this process is the restarted leader of a job that is still stopped."""
        if self._has_read_stops and not self.earlier_stops:
            return False
        is_late, self._has_attempted_read = self._has_attempted_read, True
        commands = await self._read_commands()
        if not self._has_read_stops:
            record = await self._storage.read_stored_record()
            stops = commands.stopped_at_unix_s, record.stopped_at_unix_s if record else None
            self.earlier_stops = tuple(
                at_unix_s
                for at_unix_s in stops
                if at_unix_s is not None and not (is_late and at_unix_s >= self.started_at_unix_s)
            )
            self._has_read_stops = True
        has_led = self._storage.store.url in commands.stop_leader_urls
        return has_led and commands.stopped_at_unix_s in self.earlier_stops

    async def start_term(self, term_id: str) -> Commands:
        """Return the commands that bind the new term."""
        async with self._lock:
            commands = await self._read_commands()
            if self._is_exclusive:
                commands = replace(commands, stopped_at_unix_s=self._commands.stopped_at_unix_s)
            self._commands = commands
        commands = commands.remove_stops(self.earlier_stops)
        if commands.stopped_at_unix_s is not None:
            await self.record_stop(term_id, commands.stopped_at_unix_s)
        return commands

    async def record_stop(self, term_id: str, at_unix_s: float) -> None:
        url, is_stored = self._storage.store.url, not self._is_exclusive
        await self._update_commands(term_id, lambda item: item.add_stop(at_unix_s, url), is_stored)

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
