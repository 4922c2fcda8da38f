"""Expected failures for the leads that were reproduced and not fixed (journal/leads.md)."""

from types import SimpleNamespace

import pytest

from exactring.cluster.control.copies.lost_archives import LostArchives
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history

ARCHIVE_COUNT, CHUNK_COUNT = 185, 16_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one event reads every listing")
def test_no_event_of_the_leader_visits_every_chunk_of_every_archive():
    job, visited_steps = build_job(steps=ARCHIVE_COUNT + 1), set()
    history = build_history(job, build_ledger(job), archive_steps=range(1, ARCHIVE_COUNT + 1))

    def list_chunks(archive, _):
        visited_steps.add(archive.step)
        return range(CHUNK_COUNT)

    machine = SimpleNamespace(is_current=True, listing=SimpleNamespace(list_chunks=list_chunks))
    roster = SimpleNamespace(machines={"a": machine}, list_usable=lambda: [machine])
    context = SimpleNamespace(now_s=0.0, layout=SimpleNamespace(chunk_count=CHUNK_COUNT))
    LostArchives(context, roster).choose_target(history, is_settled=True)
    assert len(visited_steps) < ARCHIVE_COUNT
