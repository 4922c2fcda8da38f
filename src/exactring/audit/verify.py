"""Checking a bundle offline, without recomputing any step."""

import itertools
import logging
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Set
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from exactring.audit.lineage import check_excluded_rows, decode_lineage
from exactring.audit.selection_proof import check_selected_names, prove_selection
from exactring.datasets.bitmaps import get_bitmap_name
from exactring.datasets.bundle_files import CHECKSUMS_NAME, SIGNER_NAME, encode_checksums
from exactring.datasets.manifest import (
    MANIFEST_NAME,
    compute_max_vocabulary_bytes,
    get_vocabulary_name,
    list_preprocessing_files,
    read_data_summary,
    read_manifest,
)
from exactring.datasets.record_set_files import get_exclusion_list_name, list_exclusion_hashes
from exactring.errors import InputError, MismatchError, OverflowRefusal
from exactring.job.arrays import Int32Array
from exactring.job.constraints import describe_constraints
from exactring.job.hashes import hash_job_settings
from exactring.job.job_file import summarize_synthetic
from exactring.job.layout import Layout
from exactring.job.spec import Direction, Job
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.numerics.objectives.registry import get_objective
from exactring.object_store.transient_errors import is_transient_error
from exactring.saved_state.bundle import (
    EVENTS_NAME,
    MAX_EVENT_LOG_BYTES,
    PREPROCESSING_NAME,
    SUMMARY_NAME,
    Bundle,
    get_chunks_name,
    get_manifest_name,
)
from exactring.saved_state.checksums import HASH_THREAD_COUNT
from exactring.saved_state.signatures import check_signature
from exactring.saved_state.weights import (
    check_masters,
    check_zero_moments,
    extract_master,
    read_bundle_masters,
    read_checkpoint_states,
)
from exactring.storage.blob_store import MAX_BLOB_BYTES
from exactring.storage.checkpoints.model_file import MODEL_FILE_NAME
from exactring.storage.ledger.entry import LedgerEntry, link_entry
from exactring.system.background import ThreadExecutor

ExpectedHashes = str | Collection[str] | None
State = TypeVar("State", bytes, bytes | memoryview)

_BITMAP_BLOCK_BYTES = 4 << 20
UNCOVERED_CONTENT_NOTE = (
    "Exclusion reasons and events are NOT verified, nor is the lineage: no ledger hash covers "
    "them. Only a trusted bundle hash or a signature by a known key does."
)

_logger = logging.getLogger(__name__)


class Verification(msgspec.Struct, frozen=True, kw_only=True):
    step: int
    total_steps: int
    weights_hash: str
    chain_hash: str
    job_hash: str
    dataset_hash: str | None
    package_hash: str | None
    model_sha256: str
    bundle_hash: str  # the SHA-256 of SHA256SUMS, which covers every byte of the bundle
    checkpoint_steps: list[int]
    file_count: int
    signer: str | None = None  # the fingerprint of the key that signed SHA256SUMS
    monotonic: dict[str, Direction] = {}
    monotonic_targets: tuple[str, ...] = ()  # of a target matrix: those that follow the constraints
    # The chain ends at step. If the job goes on, and neither a trusted job or bundle hash nor a
    # trusted signature was given: the first step whose exclusions may have been altered or removed.
    unconfirmed_from_step: int | None = None


def verify_bundle(
    directory: Path, expected_hash: ExpectedHashes = None, trusted_signers: Collection[str] = ()
) -> Verification:
    """Check all of a bundle. Each expected_hash is its weights, chain, job, package or
    bundle hash.

    If there are trusted_signers, which are fingerprints, one of them must have signed the bundle.
    """
    return check_bundle(Bundle(directory), expected_hash, trusted_signers)


def check_bundle(
    bundle: Bundle,
    expected_hash: ExpectedHashes = None,
    trusted_signers: Collection[str] = (),
    streamed_names: Set[str] = frozenset(),
) -> Verification:
    """Like verify_bundle, for a caller that goes on to use the bundle that was checked.

    The files streamed_names are not read: `export` has checked them while it wrote them.
    """
    summary = bundle.summary
    bundle.check_listing(streamed_names)
    bundle.checked_names |= streamed_names
    signer = _find_signer(bundle)
    if trusted_signers and signer not in trusted_signers:
        state = f"signed by key {signer}" if signer else "not signed"
        raise MismatchError(
            f"{bundle.directory} is {state}; --public-key has {sorted(trusted_signers)}"
        )
    expected_hashes = normalize_hashes(expected_hash)
    for value in sorted(expected_hashes):  # the checks below tie the summary to the content
        _check_expected_hash(bundle, value)
    steps = [checkpoint.step for checkpoint in summary.checkpoints]
    if steps != sorted(set(steps)) or steps[-1:] != [summary.step]:
        raise MismatchError(f"{SUMMARY_NAME} must list checkpoints in order up to {summary.step}")
    if bundle.job.model.warm_start_hash is not None and steps[0] != 0:
        raise MismatchError(
            f"{bundle.directory} lacks the checkpoint of step 0, without which a warm-started "
            "job cannot be replayed"
        )
    entries = _read_entries(bundle, {0, *steps})
    _check_job(bundle, entries[0])
    _check_column_names(bundle)
    with ThreadExecutor(2) as executor:  # an error of the weights takes precedence
        results = (
            executor.submit(_check_bitmaps, bundle),
            executor.submit(_check_vocabularies, bundle),
        )
        _check_weights(bundle, entries, steps, streamed_names)
    for result in results:
        result.result()
    check_excluded_rows(bundle, decode_lineage(bundle.read_lineage(), bundle.job).dataset)
    package_hash = bundle.compute_package_hash()
    _check_other_files(bundle)
    is_job_trusted = trusted_signers or expected_hashes & {summary.job_hash, bundle.compute_hash()}
    is_confirmed = is_job_trusted or summary.step == summary.total_steps
    if not is_confirmed and summary.chain_hash in expected_hashes:
        _check_pending_exclusions(bundle)
        _logger.warning(
            "the run is unfinished, so its exclusions from step %d on are NOT verified; "
            "also pass the job hash or the bundle hash",
            summary.step + 1,
        )
    return Verification(
        step=summary.step,
        total_steps=summary.total_steps,
        weights_hash=summary.weights_hash,
        chain_hash=summary.chain_hash,
        job_hash=summary.job_hash,
        dataset_hash=bundle.job.data.dataset_hash,
        package_hash=package_hash,
        model_sha256=bundle.checksums.get(MODEL_FILE_NAME, ""),
        bundle_hash=bundle.compute_hash(),
        checkpoint_steps=steps,
        file_count=len(bundle.checksums) + (2 if signer else 1),
        signer=signer,
        monotonic=describe_constraints(bundle.job.model.monotonic or ()),
        monotonic_targets=bundle.job.model.monotonic_targets or (),
        unconfirmed_from_step=None if is_confirmed else summary.step + 1,
    )


def read_verified_model(bundle: Bundle) -> Iterator[Int32Array]:
    """Check the bundle's documents, and return the chunks of its model. Reads no checkpoint.

    The iterator checks the weights hash after the last chunk, so the caller must exhaust it.
    """
    job, step = bundle.job, bundle.summary.step
    entries = _read_entries(bundle, {0, step})
    _check_job(bundle, entries[0])
    decode_lineage(bundle.read_lineage(), job)
    _find_signer(bundle)
    layout = Layout(job)
    masters = read_bundle_masters(bundle, layout, entries[step])
    if not job.model.monotonic:
        return masters
    dense_masters = list(itertools.islice(masters, layout.dense_chunk_count))
    _check_column_names(bundle)
    _prove_constraints(job, layout, dense_masters, step)
    return itertools.chain(dense_masters, masters)


def check_checkpoint(
    job: Job, layout: Layout, entry: LedgerEntry, states: Iterable[State], is_last: bool
) -> Iterator[State]:
    """Yield states; after the last, raise MismatchError unless entry and job describe them.

    The model file has the weights hash of the last checkpoint, so that one's proofs cover it.
    """
    pending, dense_masters = deque[State](), []
    proves_selection = is_last and job.model.columns
    dense_count = layout.dense_chunk_count if job.model.monotonic or proves_selection else 0

    def list_masters() -> Iterator[Int32Array]:
        for chunk_index, state in enumerate(states):
            if entry.step == 0:
                check_zero_moments(chunk_index, state)
            pending.append(state)
            yield extract_master(state)

    for index, master in enumerate(check_masters(layout, entry, list_masters(), "the checkpoint")):
        if index < dense_count:
            dense_masters.append(master.copy())  # without the moments
        yield pending.popleft()
    if job.model.monotonic:
        _prove_constraints(job, layout, dense_masters, entry.step)
    if proves_selection:
        prove_selection(layout, dense_masters, f"step {entry.step}")


def _read_entries(bundle: Bundle, steps: Set[int]) -> dict[int, LedgerEntry]:
    _ = bundle.job  # so that it is cached in bundle, and not only in its view
    return bundle.download_once(
        lambda view: {item.step: item for item in view.read_entries() if item.step in steps}
    )


def _find_signer(bundle: Bundle) -> str | None:
    """Raises MismatchError if the bundle is signed, but the signature is invalid."""
    if SIGNER_NAME not in bundle.checksums:
        return None
    content, public_key = encode_checksums(bundle.checksums), bundle.read_file(SIGNER_NAME)
    return check_signature(bundle.directory / CHECKSUMS_NAME, content, public_key)


def normalize_hashes(hashes: ExpectedHashes) -> set[str]:
    values = [hashes] if isinstance(hashes, str) else hashes or ()
    return {value.strip().lower() for value in values}


def _check_pending_exclusions(bundle: Bundle) -> None:
    """Success with the chain hash confirms all excluded ranges, but later ones are not chained.

    Raises InputError and not MismatchError, because the bundle may be unaltered. An exclusion
    past job.steps, which the chain covers, applies to no step and so needs no confirmation.
    """
    summary = bundle.summary
    steps = [
        item.from_step
        for item in bundle.job.exclusions
        if summary.step < item.from_step <= bundle.job.steps
    ]
    if steps:
        raise InputError(
            f"the chain hash of step {summary.step} cannot confirm the exclusion with from_step = "
            f"{min(steps)}; also pass the job hash that `status` or `export` printed as a second "
            "--expect, or pass the bundle hash"
        )


def _check_expected_hash(bundle: Bundle, expected_hash: str) -> None:
    actual, bundle_hash = bundle.summary, bundle.compute_hash()
    if expected_hash in (actual.weights_hash, actual.chain_hash, actual.job_hash, bundle_hash):
        return
    if expected_hash != (package_hash := bundle.compute_package_hash()):
        raise MismatchError(
            f"the expected hash {expected_hash!r} is neither the weights hash "
            f"{actual.weights_hash} nor the chain hash {actual.chain_hash} of step {actual.step}, "
            f"nor the job hash {actual.job_hash}, nor the package hash {package_hash}, "
            f"nor the bundle hash {bundle_hash}"
        )


def _check_job(bundle: Bundle, first_entry: LedgerEntry) -> None:
    job = bundle.job
    if job.model.warm_start_hash not in (None, first_entry.weights_hash):
        raise MismatchError("step 0 does not have the weights hash of the job's warm start")
    # A replay of a warm start takes this entry as given, and its data_cursor decides the samples.
    initial = LedgerEntry(
        step=0, weights_hash=first_entry.weights_hash, tensor_hashes=first_entry.tensor_hashes
    )
    if first_entry != link_entry(job, None, initial):
        raise MismatchError("step 0 of the ledger has samples, a data cursor or statistics")
    if bundle.summary.step > job.steps:
        raise MismatchError(f"the ledger has {bundle.summary.step} steps, the job {job.steps}")
    if job.synthetic is None:  # outside the `try`, because a failed read is not a mismatch
        bundle.read_file(f"{PREPROCESSING_NAME}/{MANIFEST_NAME}")
    get_objective(job)  # nor is an objective of a newer release
    try:
        if job.synthetic is None:
            _check_preprocessing(bundle)
        elif job.data != summarize_synthetic(job.synthetic):
            raise InputError("its data summary is not that of its synthetic source")
        prove_bounds(job, Layout(job))  # no run starts without it, so neither could a replay
    except (InputError, OverflowRefusal) as error:
        if is_transient_error(error):
            raise
        raise MismatchError(f"the job of {bundle.directory} is inconsistent: {error}") from error


def _check_preprocessing(bundle: Bundle) -> None:
    directory, data = bundle.directory / PREPROCESSING_NAME, bundle.job.data
    manifest = read_manifest(directory, data.dataset_hash)
    # By hash, because an earlier release listed the ranges that this one packs.
    actual_job = msgspec.structs.replace(bundle.job, data=read_data_summary(directory))
    if hash_job_settings(actual_job) != hash_job_settings(bundle.job):
        raise InputError("its data summary is not that of the dataset manifest")
    bitmap_files = {get_bitmap_name(item): item for item in bundle.job.list_bitmap_hashes()}
    for name, expected_hash in (list_preprocessing_files(manifest) | bitmap_files).items():
        if bundle.checksums.get(f"{PREPROCESSING_NAME}/{name}") != expected_hash:
            raise InputError(f"{directory / name} is not the file that the dataset hash covers")


def _check_bitmaps(bundle: Bundle) -> None:
    """The chain covers only the hash of an exclusion's bitmap, and not its bounds or count."""
    job, record_count = bundle.job, bundle.job.data.record_count
    counts = {
        item: bundle.download_once(partial(_count_set_bits, bitmap_hash=item))
        for item in job.list_bitmap_hashes()
    }
    sets = [(item.records, item.start, item.stop) for item in job.exclusions]
    for records, start, stop in [*sets, (job.data.excluded_records, 0, record_count)]:
        if records and (name := records.bitmap_hash):
            if (records.count, start, stop) == (counts[name], 0, record_count):
                continue
            raise MismatchError(
                f"{get_bitmap_name(name)} has {counts[name]} records from index 0 to "
                f"{record_count}, but the job says {records.count} from {start} to {stop}"
            )


def _count_set_bits(bundle: Bundle, bitmap_hash: str) -> int:
    name, record_count = get_bitmap_name(bitmap_hash), bundle.job.data.record_count
    byte_count, bit_count, last_byte = -(-record_count // 8), 0, 0
    with bundle.open_file(f"{PREPROCESSING_NAME}/{name}", byte_count) as file:
        while block := file.read(_BITMAP_BLOCK_BYTES):
            words = np.frombuffer(block.ljust(len(block) + -len(block) % 8, b"\0"), np.uint64)
            bit_count, last_byte = bit_count + int(np.bitwise_count(words).sum()), block[-1]
        is_intact = (file.byte_count, file.finish_hash()) == (byte_count, bitmap_hash)
    if not is_intact or last_byte >> (record_count % 8 or 8):
        raise MismatchError(f"{name} is not the job's bitmap for {record_count=}")
    return bit_count


def _check_other_files(bundle: Bundle) -> None:
    """Hash the files that no other check has read, and refuse those that the job has no use for."""
    job = bundle.job
    limits = {EVENTS_NAME: MAX_EVENT_LOG_BYTES}
    if job.synthetic is None:
        for list_hash in list_exclusion_hashes(bundle.read_lineage()):
            name = f"{PREPROCESSING_NAME}/{get_exclusion_list_name(list_hash)}"
            if bundle.checksums.get(name) != list_hash:
                raise MismatchError(
                    f"{bundle.directory / name} of the lineage is missing or altered"
                )
            limits[name] = MAX_BLOB_BYTES
    for name in sorted(bundle.checksums.keys() - bundle.checked_names - limits.keys()):
        if not name.endswith(".manifest"):  # manifests are addressed by hash, so others are inert
            raise MismatchError(
                f"{bundle.directory / name} belongs to neither the job nor a checkpoint"
            )
        limits[name] = bundle.read_size(get_manifest_name(bundle.summary.checkpoints[-1]))
    _hash_files(bundle, limits)


def _check_vocabularies(bundle: Bundle) -> None:
    data, limits = bundle.job.data, {}
    remaining_bytes = compute_max_vocabulary_bytes(sum(data.categorical_cardinalities))
    for index in range(0 if bundle.job.synthetic else len(data.categorical_names)):
        name = f"{PREPROCESSING_NAME}/{get_vocabulary_name(index)}"
        limits[name] = remaining_bytes
        if name not in bundle.checked_names:
            remaining_bytes = max(0, remaining_bytes - bundle.read_size(name))
    _hash_files(bundle, limits)


def _hash_files(bundle: Bundle, limits: dict[str, int]) -> None:
    """limits has the largest size of each file. One that is checked already is not read."""

    def check_file(name: str, view: Bundle) -> None:
        with view.open_file(name, limits[name]):
            pass

    _run_checks(bundle, [partial(check_file, x) for x in limits if x not in bundle.checked_names])


def _run_checks(bundle: Bundle, checks: Iterable[Callable[[Bundle], None]]) -> None:
    with ThreadExecutor(HASH_THREAD_COUNT) as executor:
        list(executor.map(bundle.download_once, checks))


def _check_column_names(bundle: Bundle) -> None:
    """Tie the indices of the job's constraints and selection to the names in the manifest."""
    job = bundle.job
    if job.synthetic is None and (job.model.monotonic or job.model.columns):
        manifest = read_manifest(bundle.directory / PREPROCESSING_NAME, job.data.dataset_hash)
        if job.model.monotonic:
            from exactring.audit import monotonic_proof

            monotonic_proof.check_constrained_columns(job, manifest.preprocessing)
        check_selected_names(job, manifest.preprocessing.list_feature_names())


def _prove_constraints(job: Job, layout: Layout, masters: list[Int32Array], step: int) -> None:
    from exactring.audit import monotonic_proof  # loads the kernels of the level tables

    monotonic_proof.prove_constraints(job, layout, iter(masters), f"step {step}")


def _check_weights(
    bundle: Bundle, entries: dict[int, LedgerEntry], steps: list[int], skipped_names: Set[str]
) -> None:
    job, layout = bundle.job, Layout(bundle.job)

    def check_model(view: Bundle) -> None:
        deque(read_bundle_masters(view, layout, entries[steps[-1]]), maxlen=0)

    def check_step(step: int, view: Bundle) -> None:
        states = read_checkpoint_states(view, layout, step)
        deque(check_checkpoint(job, layout, entries[step], states, step == steps[-1]), maxlen=0)

    checks: dict[str, Callable[[Bundle], None]] = {MODEL_FILE_NAME: check_model}
    checks |= {get_chunks_name(step): partial(check_step, step) for step in steps}
    _run_checks(bundle, [check for name, check in checks.items() if name not in skipped_names])
