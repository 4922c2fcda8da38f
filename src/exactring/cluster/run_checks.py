"""What a coordinator or a local cluster refuses before it writes anything."""

from pathlib import Path
from typing import get_args

import msgspec

from exactring.cluster.settings import RunSettings
from exactring.errors import InputError
from exactring.job.revision import describe_refusal, list_changed_settings
from exactring.job.spec import Job
from exactring.object_store import parse_path
from exactring.step.collective.plan import CheckMode, Collective
from exactring.storage import blob_store
from exactring.storage.commit_record import CommitRecord

MIN_FAILURE_TIMEOUT_S = 0.25  # the leader checks heartbeats every 50 ms
MAX_DURATION_S = 86_400
MAX_COUNT = 2**62
# The commit record has about 100 bytes for each archive checkpoint. By default etcd refuses a
# request above 1.5 MiB, and all writes once the uncompacted records fill 2 GiB.
MAX_ETCD_ARCHIVE_COUNT = 2000


def check_range(name: str, value: object, minimum: float, maximum: int) -> None:
    """Refuse a value outside [minimum, maximum]; an integer minimum admits only integers."""
    is_integer = isinstance(minimum, int)
    is_in_range = isinstance(value, int | float) and minimum <= value <= maximum
    if not is_in_range or (is_integer and not isinstance(value, int)):
        kind = "an integer" if is_integer else "a number"
        raise InputError(f"{name} = {value!r} must be {kind} from {minimum} to {maximum}")


def encode_path(path: Path) -> str:
    """Return the absolute path for a message to another process, which holds only Unicode."""
    text = str(parse_path(path).absolute())
    try:
        text.encode()
    except UnicodeError:
        raise InputError(f"the path {text!a} is not valid UTF-8; rename it") from None
    return text


def check_archive_count(run: RunSettings) -> None:
    """Refuse an archive_interval with which the commit record would outgrow etcd's limits."""
    interval, minimum = run.options.archive_interval, -(-run.job.steps // MAX_ETCD_ARCHIVE_COUNT)
    if interval is not None and interval < minimum:
        raise InputError(
            f"archive_interval = {interval} must be at least {minimum}: an etcd store holds at "
            f"most {MAX_ETCD_ARCHIVE_COUNT} archive checkpoints"
        )


def find_foreign_run_problem(
    run: RunSettings, stored_job: Job | None, stored_record: CommitRecord | None
) -> str | None:
    """Return why the job of the run directory, or the record of the store, rules out run."""
    if stored_job and (changes := list_changed_settings(stored_job, run.job)):
        return describe_refusal("; ".join(changes))
    if stored_record and stored_record.settings_hash != run.hash_settings():
        return describe_refusal(
            f"the store has run {stored_record.run_id}, with other settings or data. "
            "A new job needs its own --run-dir and its own name in --store"
        )
    return None


def check_run_settings(run: RunSettings) -> None:
    """Raise InputError for a bad option, and OverflowRefusal for a job with no provable bound."""
    from exactring.datasets.bitmaps import open_bitmaps
    from exactring.job.layout import Layout
    from exactring.numerics.model.checks.bounds import prove_bounds
    from exactring.numerics.sampling.schedule import Schedule

    options = run.options
    check_range("failure_timeout", options.failure_timeout_s, MIN_FAILURE_TIMEOUT_S, MAX_DURATION_S)
    check_range("recompute_fraction", options.recompute_fraction, 0.0, 1)
    for name, value, minimum, maximum in (
        ("min_workers", options.min_workers, 1, MAX_COUNT),
        ("until_step", options.until_step, 0, MAX_COUNT),
        ("replicas", None if options.replicas == "all" else options.replicas, 2, MAX_COUNT),
        ("spare_copies", options.spare_copies, 0, MAX_COUNT),
        ("save_interval", options.save_interval_s, 0.0, MAX_DURATION_S),
        ("backup_interval", options.backup_interval_s, 0.0, MAX_DURATION_S),
        ("retire_after", options.retire_after_s, float(options.failure_timeout_s), MAX_DURATION_S),
        ("archive_interval", options.archive_interval, 1, MAX_COUNT),
    ):
        if value is not None:
            check_range(name, value, minimum, maximum)
    for name, choice, choices in (
        ("collective", options.collective, get_args(Collective)),
        ("check_mode", options.check_mode, get_args(CheckMode)),
    ):
        if choice not in choices:
            raise InputError(f"{name} = {choice!r} must be one of {choices}")
    for path in filter(None, (run.paths.dataset, run.paths.warm_start, options.backup_path)):
        encode_path(path)
    for name, content in (("job", msgspec.json.encode(run.job)), ("lineage", run.lineage)):
        if len(content) > blob_store.MAX_LOADED_BYTES:
            raise InputError(
                f"the {name} has {len(content)} bytes, but a backup or bundle can hold "
                f"{blob_store.MAX_LOADED_BYTES}; join the exclusions of one column, or give them "
                "to `prepare`"
            )
    prove_bounds(run.job, Layout(run.job))
    if run.job.exclusions:  # the workers would refuse an edit only after it has been stored
        Schedule(run.job, open_bitmaps(run.job, run.paths))
