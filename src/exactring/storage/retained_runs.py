"""Reading and merging the lists of retained runs in commit records, as pure functions."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from exactring.storage.commit_record import CommitRecord, DeletedRun, Membership, RetainedRun

MAX_TOMBSTONE_COUNT = 16  # bounds a record; a machine also keeps each of its own deletions


def describe_run(
    record: CommitRecord, published: CommitRecord | None, is_finished: bool = False
) -> RetainedRun:
    """Return the entry of record's own run. published is the last known publication of that run."""
    predecessors = _list_live_predecessors(record, published)
    return RetainedRun(
        run_id=record.run_id,
        settings_hash=record.settings_hash,
        job_hashes=record.job_hashes,
        step=record.head_step,
        chain_hash=(record.lost_head or record).chain_hash,
        record_order=record.order,
        holders=() if record.exported_step == record.step else record.members,
        is_finished=is_finished,
        published_step=published.head_step if published else 0,
        unconfirmed=record.unconfirmed,
        order=record.order,
        members=record.members,
        predecessors=predecessors,
        zone_members=record.zone_members,
        retired_disk_ids=record.retired_disk_ids if predecessors else (),
    )


def expand_runs(record: CommitRecord, published: CommitRecord | None) -> list[RetainedRun]:
    """Return record.retained_runs, with record's order and voters in each adopted run."""
    own = describe_run(record, published)

    def expand_run(run: RetainedRun) -> RetainedRun:
        predecessors = (*run.predecessors, *own.predecessors)
        return replace(
            run,
            order=own.order,
            members=own.members,
            predecessors=predecessors,
            zone_members=own.zone_members,
            retired_disk_ids=run.retired_disk_ids + record.retired_disk_ids if predecessors else (),
        )

    return [expand_run(run) if run.is_adopted else run for run in record.retained_runs]


def list_unmoved_voters(runs: Iterable[RetainedRun]) -> set[str]:
    """Return the disk ids of the voters of the unexported runs whose adoption is incomplete."""
    memberships = (m for run in runs if run.needs_voters for m in (run.members, *run.predecessors))
    return {member.disk_id for members in memberships for member in members}


def merge_runs(
    runs: Iterable[RetainedRun], deletions: Mapping[str, DeletedRun] | None = None
) -> tuple[RetainedRun, ...]:
    """Return the newest entry of each run. deletions has further tombstones, by run id."""
    groups: dict[str, list[RetainedRun]] = {}
    for run in runs:
        groups.setdefault(run.run_id, []).append(run)
    merged = [_merge_entries(group, (deletions or {}).get(key)) for key, group in groups.items()]
    merged.sort(key=lambda run: (run.record_order, run.run_id))
    expired_ids = [run.run_id for run in merged if run.deletion][:-MAX_TOMBSTONE_COUNT]
    return tuple(run for run in merged if run.run_id not in expired_ids)


def _merge_entries(entries: list[RetainedRun], deletion: DeletedRun | None) -> RetainedRun:
    """Of two entries with one order, that without predecessors is known to be published.

    Retired voters may have been adopted with their old head, so no order outranks a published step.
    """
    published_step = max(min(run.published_step, run.step) for run in entries)
    current = (run for run in entries if run.step >= published_step)
    newest = max(current, key=lambda run: (run.is_adopted, run.order, -len(run.predecessors)))
    deletions = filter(None, (deletion, *(run.deletion for run in entries)))
    return replace(
        newest,
        published_step=published_step,
        is_finished=any(run.is_finished for run in entries),
        deletion=max((item for item in deletions if item.step >= newest.step), default=None),
    )


def _list_live_predecessors(
    record: CommitRecord, published: CommitRecord | None
) -> tuple[Membership, ...]:
    if published and published.order == record.order:
        return ()
    memberships = {*record.predecessors, (published or record).members}
    return tuple(sorted(memberships - {record.members}))
