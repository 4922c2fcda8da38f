"""Checking the ledger in the leader's memory before it reaches a reader or a backup."""

import asyncio
import zlib
from collections.abc import Callable

import msgspec

from exactring.job.hashes import hash_job
from exactring.storage.commit_record import History
from exactring.storage.ledger.entry import LedgerEntry, find_broken_link

PAGE_ENTRY_COUNT = 500  # about 5 ms of hashing, after which heartbeats get their turn


class LedgerCheck:
    """A failed check ends the term, and the next one loads the ledger from a disk."""

    def __init__(self, end_term: Callable[[str], None]) -> None:
        self._end_term = end_term
        self._page_checksums: dict[int, int] = {}  # of the linked pages, by first step

    def check_head(self, history: History) -> bool:
        """Return whether the entry of the saved step matches the record and its own chain hash."""
        record, entries = history.record, history.entries
        chain_hashes = [entry.chain_hash for entry in entries[record.step : record.step + 1]]
        previous = entries[record.step - 1] if chain_hashes and record.step else None
        if chain_hashes == [record.chain_hash] and _is_linked(previous, [entries[record.step]]):
            return True
        return self._report_damage(record.step)

    async def check_entries(self, history: History, from_step: int = 0) -> bool:
        """Return whether the entries from from_step on form the chain that the record names.

        From step 0 on, the job must have the record's job hash too.
        """
        if (
            from_step == 0
            and await asyncio.to_thread(hash_job, history.job) != history.record.job_hashes[-1]
        ):
            self._end_term("the job in memory does not match the record's job hash")
            return False
        entries, stop = history.entries, history.record.step + 1
        for start in range(from_step - from_step % PAGE_ENTRY_COUNT, stop, PAGE_ENTRY_COUNT):
            page = entries[start : min(start + PAGE_ENTRY_COUNT, stop)]
            checksum = zlib.crc32(msgspec.msgpack.encode(page))
            if self._page_checksums.get(start) != checksum:
                if not (page and _is_linked(entries[start - 1] if start else None, page)):
                    return self._report_damage(start)
                self._page_checksums[start] = checksum
            await asyncio.sleep(0)
        return self.check_head(history)

    def _report_damage(self, step: int) -> bool:
        self._end_term(f"the ledger in memory has a broken hash chain at or after step {step}")
        return False


def _is_linked(previous: LedgerEntry | None, entries: list[LedgerEntry]) -> bool:
    return find_broken_link(previous, entries) is None
