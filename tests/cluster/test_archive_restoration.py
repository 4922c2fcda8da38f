"""An archive that waits for its turn to be copied from the backup is not lost."""

import time
from types import SimpleNamespace

from exactring.cluster.chunk_listing import ChunkListing, encode_listing
from exactring.cluster.control.copies.lost_archives import RESTORE_TIMEOUT, LostArchives
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history


def test_restore_timeout_counts_from_the_last_progress_of_any_archive():
    job, copied_steps = build_job(), set()
    history = build_history(job, build_ledger(job), archive_steps=range(1, 6))
    history.manifests.update({item.manifest_hash: bytes(32) for item in history.record.archives})
    listing = SimpleNamespace(get_chunk_mask=lambda item, _: int(item.step in copied_steps))
    machines = {"a": SimpleNamespace(is_current=True, listing=listing)}
    context = SimpleNamespace(
        now_s=0.0,
        timeout_s=1.0,
        layout=SimpleNamespace(chunk_count=1),
        external_checkpoints=SimpleNamespace(find_copy=lambda *_: True),
        log=lambda *_, **__: None,
    )
    roster = SimpleNamespace(machines=machines, list_usable=machines.values)
    archives = LostArchives(context, roster)
    assert not archives.choose_target(history, is_settled=True)
    for step in (5, 4, 3):
        copied_steps.add(step)
        context.now_s += RESTORE_TIMEOUT + 1
        assert not archives.choose_target(history, is_settled=True)
    context.now_s += RESTORE_TIMEOUT + 1
    assert (archives.choose_target(history, is_settled=True), archives.target_step) == (True, 1)


def test_the_search_for_lost_archives_is_quick_with_millions_of_chunks():
    archive_steps, chunk_count, job = range(1, 186), 16_000, build_job(steps=186)
    history = build_history(job, build_ledger(job), archive_steps=archive_steps)
    manifest, rows = bytes(32 * chunk_count), encode_listing((i, b"") for i in range(chunk_count))
    history.manifests.update({item.manifest_hash: manifest for item in history.record.archives})
    machines = {name: SimpleNamespace(is_current=True, listing=ChunkListing()) for name in "abcd"}
    for machine in machines.values():
        machine.listing.finish_probe(dict.fromkeys(archive_steps, rows))
    roster = SimpleNamespace(machines=machines, list_usable=machines.values)
    context = SimpleNamespace(now_s=0.0, layout=SimpleNamespace(chunk_count=chunk_count))
    start_s = time.thread_time()
    assert not LostArchives(context, roster).choose_target(history, is_settled=True)
    assert time.thread_time() - start_s < 1
