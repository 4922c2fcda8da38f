"""The operator's commands that the control store keeps, because no record may be publishable.

A stop is identified by its time. It binds every coordinator that did not find it in the store when
its process started, so clocks are compared only for a stop during that start
(journal/bugs/3.20-stop-forgotten.md).
"""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from exactring.storage.commit_record import MachineId, Membership, RestoreMarker


class Commands(Struct, frozen=True, kw_only=True):
    settings_hash: str = ""
    stopped_at_unix_s: float | None = None
    stop_leader_urls: tuple[str, ...] = ()  # of the coordinators that have led the stopped job
    stop_term_id: str | None = None  # the last term that has kept the job stopped
    retired: Membership = ()
    accepts_unknown_saves: bool = False  # until a record is published
    marker: RestoreMarker | None = None  # beside an exclusive store

    def add_stop(self, at_unix_s: float, leader_url: str, term_id: str | None = None) -> "Commands":
        urls = tuple(sorted({*self.stop_leader_urls, leader_url}))
        return replace(
            self, stopped_at_unix_s=at_unix_s, stop_leader_urls=urls, stop_term_id=term_id
        )

    def remove_stops(self, stops: Collection[float]) -> "Commands":
        if self.stopped_at_unix_s not in stops:
            return self
        return replace(self, stopped_at_unix_s=None, stop_leader_urls=(), stop_term_id=None)

    def add_retired(
        self, machines: Collection[MachineId], accepts_unknown_saves: bool
    ) -> "Commands":
        return replace(
            self,
            retired=tuple(sorted({*self.retired, *machines})),
            accepts_unknown_saves=self.accepts_unknown_saves or accepts_unknown_saves,
        )
