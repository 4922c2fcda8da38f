"""The rules for a job revision, and the copies of its files."""

import dataclasses
import itertools
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactring.cluster.control.commit.blob_transfer import build_store_request
from exactring.cluster.control.commit.revisions import (
    add_converted_hashes,
    cache_exclusion_hashes,
    choose_revision,
)
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import BlobsLoaded, Resign, Term, Tick
from exactring.cluster.control.leader import Leader
from exactring.cluster.replica import Replica
from exactring.cluster.run_checks import check_run_settings
from exactring.cluster.settings import Origin, RunSettings
from exactring.datasets.lineage_revisions import merge_lineages
from exactring.errors import InputError, MismatchError
from exactring.job import record_sets
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.layout import Layout
from exactring.job.spec import Exclusion, RecordSet
from exactring.storage.blob_store import PART_BYTES, BlobStore
from exactring.storage.commit_record import (
    EMPTY_HASH,
    CheckpointId,
    CommitRecord,
    Failure,
    History,
    LostHead,
    hash_content,
)
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.lineages import encode_lineage

JOB = build_job(steps=20)
EDITED = replace(JOB, exclusions=(Exclusion(start=0, stop=9, from_step=10),))


def build_history(jobs, step, **fields):
    entries = build_ledger(jobs[-1])[: step + 1]
    record = CommitRecord(
        run_id="run",
        epoch=1,
        sequence=1,
        members=(),
        settings_hash=hash_job_settings(JOB),
        job_hashes=tuple(map(hash_job, jobs)),
        lineage_hash=EMPTY_HASH,
        step=step,
        data_cursor=0,
        chain_hash=entries[-1].chain_hash,
        recent_saves=(CheckpointId(step, EMPTY_HASH),),
    )
    return History(replace(record, **fields), jobs[-1], entries, {})


def build_context(job, origin_step=None, **term_fields):
    run = RunSettings(job=job)
    if origin_step:
        entries = tuple(build_ledger(job)[: origin_step + 1])
        origin = Origin(origin_step, b"", Path("bundle"))
        run = dataclasses.replace(run, expected_ledger=entries, origin=origin)
    term = Term(
        leader_id="leader",
        stored_record=None,
        stored_epoch=0,
        mirror=None,
        is_exclusive=False,
        process_started_at_unix_s=0.0,
        **term_fields,
    )
    return Context(run, Layout(job), term, 0.0, 0.0)


def start_term(context, stored, contents=()):
    blobs = {hash_content(item): item for item in contents}
    return choose_revision(context, stored, BlobsLoaded(frozenset(blobs), blobs))


@pytest.mark.parametrize("may_be_outdated", [False, True])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_origin_of_an_earlier_revision_never_supplies_a_differing_step(is_resumed, may_be_outdated):
    expected = tuple(build_ledger(EDITED))
    for step, origin_step in itertools.product([4, 9, 10, 15], repeat=2):
        stored = build_history([JOB, EDITED], step, is_resumed=is_resumed)
        context = build_context(JOB, origin_step, may_be_outdated=may_be_outdated)
        if may_be_outdated or (is_resumed and origin_step <= min(step, 9)):
            assert start_term(context, stored) == stored
            assert context.run.expected_ledger == expected[: min(origin_step, 9) + 1]
            assert (context.run.job, context.run.origin is None) == (EDITED, origin_step > 9)
        else:
            with pytest.raises(InputError, match="stop = 9 was removed"):
                start_term(context, stored)


def test_edited_run_of_an_earlier_release_refuses_a_bundle_from_before_the_edit():
    unedited = build_history([JOB], 9, is_resumed=None)
    assert start_term(build_context(JOB, 8), unedited) == unedited
    with pytest.raises(InputError, match="stop = 9 was removed"):
        start_term(build_context(JOB, 8), build_history([JOB, EDITED], 15, is_resumed=None))


def test_edited_run_accepts_only_the_bundle_that_it_began_from():
    stored = build_history([JOB, EDITED], 15, is_resumed=True, resumed_step=4)
    assert start_term(build_context(JOB, 4), stored) == stored
    with pytest.raises(InputError, match="stop = 9 was removed"):
        start_term(build_context(JOB, 8), stored)


def test_a_term_hashes_no_packed_exclusion(monkeypatch):
    """That can take longer than the lease lasts."""
    records = record_sets.pack_ranges([(0, 2), (5, 9)])
    job = replace(JOB, exclusions=(Exclusion(start=0, stop=9, from_step=10, records=records),))
    stored = build_history([job], 15)
    cache_exclusion_hashes(job)
    with pytest.raises(MismatchError, match="step 10"):
        start_term(build_context(job), replace(stored, entries=build_ledger(EDITED)[:16]))
    monkeypatch.setattr(record_sets, "hash_step_exclusions", lambda _: pytest.fail("hashed again"))
    assert start_term(build_context(job), stored) == stored


def test_edit_ends_an_overflow_and_an_export():
    stored = build_history([JOB], 9, failure=Failure(3, "overflow"), exported_step=9)
    assert start_term(build_context(JOB), stored) == stored
    assert start_term(build_context(EDITED), stored) == build_history([JOB, EDITED], 9)


def test_edit_must_be_past_a_head_that_is_being_recomputed():
    stored = build_history([JOB], 4, lost_head=LostHead(10, EMPTY_HASH))
    with pytest.raises(InputError, match="not past the saved step 10"):
        start_term(build_context(EDITED), stored)


def test_ledger_that_skipped_an_exclusion_is_not_continued():
    stored = replace(build_history([JOB, EDITED], 12), entries=build_ledger(JOB)[:13])
    with pytest.raises(MismatchError, match="step 10 of the run"):
        start_term(build_context(EDITED), stored)


def test_follower_leads_only_with_the_bitmaps_of_the_stored_revision():
    bitmap = b"\x01" * -(-JOB.data.record_count // 8)
    records = RecordSet(count=len(bitmap), bitmap_hash=hash_content(bitmap))
    exclusion = Exclusion(start=0, stop=JOB.data.record_count, from_step=10, records=records)
    stored = build_history([JOB, replace(JOB, exclusions=(exclusion,))], 4)
    with pytest.raises(InputError, match="no machine has the file"):
        start_term(build_context(JOB, may_be_outdated=True), stored)
    context = build_context(JOB, may_be_outdated=True)
    assert start_term(context, stored, [bitmap]) == stored


def test_leader_refuses_the_store_of_another_job():
    context = build_context(build_job(steps=21))
    term = dataclasses.replace(context.term, stored_record=build_history([JOB], 4).record)
    status = Leader(context.run, term, 0.0).get_status(False)
    assert (status.state, status.exit_code) == ("failed", 2)


@pytest.mark.parametrize(("job", "expected_count"), [(JOB, 4), (EDITED, 25)])
def test_leader_with_an_unpublished_edit_waits_longer_for_the_machines(job, expected_count):
    context = build_context(job)
    term = dataclasses.replace(context.term, stored_record=build_history([JOB], 4).record)
    leader = Leader(context.run, term, 0.0)
    for count in range(1, expected_count + 1):
        actions = leader.handle(Tick(), count * context.timeout_s)
        assert any(isinstance(action, Resign) for action in actions) == (count == expected_count)


def test_coordinator_refuses_an_edit_that_the_workers_would_refuse():
    count = 10**17
    exclusions = (Exclusion(start=1, stop=count, from_step=10),)
    job = replace(JOB, data=replace(JOB.data, record_count=count), exclusions=exclusions)
    with pytest.raises(InputError, match="data cursor"):
        check_run_settings(RunSettings(job=job))


@pytest.mark.parametrize("seed", range(20))
def test_merged_lineage_has_every_value_of_every_start(seed):
    generator, stored, expected = random.Random(seed), b"", set()
    for _ in range(6):
        values = generator.sample(range(1, 9), generator.randrange(4))
        stored = merge_lineages(stored, encode_lineage(values))
        expected.update(values)
        assert stored == encode_lineage(expected)


def test_lineage_of_an_earlier_release_gets_its_hash():
    stored, lineage = build_history([JOB], 4, lineage_hash=None), encode_lineage([1])
    converted = replace(stored.record, lineage_hash=hash_content(lineage))
    context = build_context(JOB, converted_record=converted)
    assert start_term(context, add_converted_hashes(context, stored), [lineage]).record == converted


@pytest.mark.parametrize("part_count", [0.5, 1, 2.5])
def test_voter_receives_a_file_in_parts_and_again_after_damage(tmp_path, part_count):
    content, source = (
        random.Random(1).randbytes(int(part_count * PART_BYTES)),
        BlobStore(tmp_path / "source"),
    )
    file_hash = source.add_blob(content)
    for _ in range(2):
        store = Replica(tmp_path)
        store.open_for_writing()
        for _ in range(int(part_count) + 1):
            request = build_store_request(store.read_machine_state(), [file_hash])
            part = source.read_part(file_hash, request.part_index)
            store.store_file_part(replace(request, content=part))
        assert build_store_request(store.read_machine_state(), [file_hash]) is None
        assert b"".join(store.blobs.read_part(file_hash, index) for index in range(3)) == content
        (tmp_path / "history/revisions" / file_hash).write_bytes(content[::-1])
