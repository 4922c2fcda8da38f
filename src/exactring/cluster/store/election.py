"""Leader election by lease, and the values that only the leader may write.

The leader rewrites the lease record continually. A follower takes over when it has seen the same
record for LEASE_DURATION_S on its own monotonic clock, so no clocks are compared, and an etcd
leader change cannot extend the lease (journal/control-store.md). Safety rests on the epochs that
the machines store, not on this election.
"""

import secrets
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec import Struct

from exactring.cluster.store.backend import Backend, StoreError
from exactring.system.decoding import DECODE_ERRORS

LEASE_DURATION_S = 4.0
POLL_INTERVAL_S = 0.5
RECORD_KEY = "witness"  # the last published commit record; existing stores use this key
EPOCH_KEY = "epoch"  # the highest that a leader has chosen
COMMANDS_KEY = "commands"  # the confirmed `stop` and `retire`
OUTCOME_KEY = "outcome"  # the final status, for followers that exit when the job ends
WAITING_WORKERS_KEY = "waiting-workers"  # changes while workers reach only a follower
_MAX_UNCONFIRMED_WRITE_COUNT = 1  # beyond it, a candidate gives the others time to take the lease
_LEASE_KEY = "lease"
_RELEASED = b"released"


class Lease(Struct, frozen=True):
    term_id: str  # random, and constant during one term of leadership
    url: str
    nonce: str  # random at each write, so a delayed request never matches a later record
    owner_id: str = ""


class ControlStore:
    """One candidate's view of the store. Calls block; make them from one thread.

    is_exclusive states that a lock admits only one candidate, which then never waits for a lease.
    Only processes that cannot run at the same time may have the same owner_id.
    """

    def __init__(
        self,
        backend: Backend,
        url: str,
        is_exclusive: bool = False,
        get_time_s: Callable[[], float] = time.monotonic,
        owner_id: str = "",
    ) -> None:
        self.term_id: str | None = None  # set while this candidate leads
        self.leader_url: str | None = None
        self.last_lease: Lease | None = None  # as it was read
        self._backend = backend
        self.url = url
        self._owner_id = owner_id or secrets.token_hex(16)
        self._unconfirmed_write_count = 0  # in a row: applied, although their requests failed
        self._is_exclusive = is_exclusive
        self._get_time_s = get_time_s
        self._record: bytes | None = None
        self._record_time_s = get_time_s()
        self._candidate_term_id = secrets.token_hex(8)

    def poll(self, may_lead: bool = True, preempted_term_id: str | None = None) -> None:
        """Renew the lease, or take it if it has expired, and update term_id and leader_url.

        The lease of the term preempted_term_id is taken even if its leader is alive.
        """
        try:
            if self.term_id is None:
                self._acquire_lease(may_lead, preempted_term_id)
            elif self._is_exclusive:
                self._read_lease()
            else:
                self._write_as_leader({})
        except StoreError:
            if self._has_lease_expired() and not self._is_exclusive:
                self._end_term()  # another candidate may reach the store and take over
            raise

    def measure_lease_age_s(self) -> float:
        """Return for how long this candidate has seen no renewal."""
        return self._get_time_s() - self._record_time_s

    def read_value(self, key: str) -> bytes | None:
        return self._backend.read(key)

    def holds_lease(self, term_id: str) -> bool:
        """Return whether the store, read now, names the term term_id."""
        lease = _decode_lease(self._backend.read(_LEASE_KEY))
        return lease is not None and lease.term_id == term_id

    def write_value(self, term_id: str, key: str, value: bytes) -> bool:
        """Store value and return True, if the term term_id still holds the lease."""
        return self.term_id == term_id and self._write_as_leader({key: value})

    def report_waiting_workers(self) -> None:
        previous = self._backend.read(WAITING_WORKERS_KEY)
        updates = {WAITING_WORKERS_KEY: secrets.token_hex(8).encode()}
        self._backend.write_if(WAITING_WORKERS_KEY, previous, updates)

    def resign(self) -> None:
        """End the term, and let a follower take over without waiting if the store answers."""
        if self.term_id is not None:
            self._end_term()
            with suppress(StoreError):
                self._backend.write_if(_LEASE_KEY, self._record, {_LEASE_KEY: _RELEASED})

    def close(self) -> None:
        self.resign()
        self._backend.close()

    def _acquire_lease(self, may_lead: bool, preempted_term_id: str | None) -> None:
        lease = self._read_lease()
        is_available = (
            lease is None
            or lease.owner_id == self._owner_id  # this candidate, or its predecessor
            or self._is_exclusive
            or lease.term_id == preempted_term_id
            or self._has_lease_expired()
        )
        if self._unconfirmed_write_count > _MAX_UNCONFIRMED_WRITE_COUNT and not self._is_exclusive:
            # Each such write renews the lease for the others, although this candidate never leads.
            is_available = self.measure_lease_age_s() >= 2 * LEASE_DURATION_S
        if is_available and may_lead and self._write_lease({}):
            self.term_id, self.leader_url = self._candidate_term_id, self.url

    def _write_as_leader(self, updates: dict[str, bytes]) -> bool:
        if self._write_lease(updates):
            return True
        # A write of this term may have been applied although its request timed out.
        self._read_lease()
        if self.term_id is None:
            return False
        if not self._write_lease(updates):
            raise StoreError("the lease record changed between a read and a write")
        return True

    def _write_lease(self, updates: dict[str, bytes]) -> bool:
        lease = Lease(self._candidate_term_id, self.url, secrets.token_hex(8), self._owner_id)
        record, start_s = msgspec.json.encode(lease), self._get_time_s()
        if not self._backend.write_if(_LEASE_KEY, self._record, {_LEASE_KEY: record} | updates):
            return False
        self._record, self._record_time_s = record, start_s
        self._unconfirmed_write_count = 0
        return True

    def _read_lease(self) -> Lease | None:
        record = self._backend.read(_LEASE_KEY)
        lease = self.last_lease = _decode_lease(record)
        if record != self._record:
            self._record, self._record_time_s = record, self._get_time_s()
            if lease is not None and lease.owner_id == self._owner_id:
                self._unconfirmed_write_count += 1
        if self.term_id is not None and (lease is None or lease.term_id != self.term_id):
            self._end_term()
        self.leader_url = None if lease is None else lease.url
        return lease

    def _has_lease_expired(self) -> bool:
        return self.measure_lease_age_s() >= LEASE_DURATION_S

    def _end_term(self) -> None:
        self.term_id = self.leader_url = None
        self._candidate_term_id = secrets.token_hex(8)


def _decode_lease(record: bytes | None) -> Lease | None:
    try:
        return msgspec.json.decode(record or _RELEASED, type=Lease)
    except DECODE_ERRORS:  # released, absent or damaged: nobody leads
        return None
