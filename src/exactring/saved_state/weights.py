"""Master weights in a checkpoint or a model file, and their tie to a ledger entry."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import numpy as np

from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError, MismatchError
from exactring.job.arrays import Int32Array
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.numerics.weights_hash import combine_digests, hash_master_chunks
from exactring.saved_state.bundle import Bundle, get_chunks_name
from exactring.storage.checkpoints.chunk_file import encode_chunk_index
from exactring.storage.checkpoints.manifest import hash_chunk_state, split_hashes
from exactring.storage.checkpoints.model_file import MODEL_FILE_NAME, ModelFile
from exactring.storage.ledger.entry import TENSOR_HASH_LENGTH, LedgerEntry

Item = TypeVar("Item")
Result = TypeVar("Result")
State = bytes | memoryview  # of one chunk

_BATCH_CHUNK_COUNT = 8
_CHUNK_THREAD_COUNT = 3  # together faster than the one thread that hashes the whole file


def map_chunk_batches(
    function: Callable[[dict[int, Item]], Result], items: Iterable[Item]
) -> Iterator[Result]:
    """Yield function(consecutive items by chunk index) in order, computed on other threads."""
    indexed = enumerate(items)
    batches = iter(lambda: dict(itertools.islice(indexed, _BATCH_CHUNK_COUNT)), dict[int, Item]())
    with OrderedPool(_CHUNK_THREAD_COUNT) as pool:
        yield from pool.map_items(function, batches)


def check_zero_moments(chunk_index: int, state: State) -> None:
    """No replay ends at step 0, so nothing else would check the moments of that step."""
    if np.frombuffer(state, np.uint8)[extract_master(state).nbytes :].any():
        raise MismatchError(
            f"chunk {chunk_index} of the checkpoint of step 0 has moments that are not zero"
        )


def extract_master(state: State) -> Int32Array:
    """Return the master weights, which precede the moments in a chunk's state."""
    return np.frombuffer(state, np.int32, len(state) // STATE_BYTES_PER_VALUE)


def check_masters(
    layout: Layout, entry: LedgerEntry, masters: Iterable[Int32Array], source_name: str
) -> Iterator[Int32Array]:
    """Yield masters; after the last, raise MismatchError unless they have entry's weights hash."""

    def hash_masters(batch: dict[int, Int32Array]) -> tuple[Iterable[Int32Array], bytes]:
        for index, master in batch.items():
            if master.size != layout.chunk_value_counts[index]:
                raise MismatchError(f"chunk {index} of {source_name} has {master.size} values")
        return batch.values(), hash_master_chunks([*batch.values()])

    digests = bytearray()
    for hashed_masters, chunk_digests in map_chunk_batches(hash_masters, masters):
        digests += chunk_digests
        yield from hashed_masters
    digest = combine_digests(layout, np.frombuffer(digests, np.uint8))
    if digest.weights_hash != entry.weights_hash:
        triples = zip(layout.tensors, digest.tensor_hashes, entry.tensor_hashes, strict=False)
        names = [tensor.name for tensor, full, prefix in triples if not full.startswith(prefix)]
        raise MismatchError(
            f"{source_name} does not match the ledger at step {entry.step}: its weights_hash is "
            f"{digest.weights_hash}, expected {entry.weights_hash}"
            + (f"; tensors {', '.join(names)} differ" if names else "")
        )
    prefixes = tuple(value[:TENSOR_HASH_LENGTH] for value in digest.tensor_hashes)
    if entry.step == 0 and entry.tensor_hashes != prefixes:  # a replay checks the later entries
        raise MismatchError(f"{source_name} does not have the tensor_hashes of step 0")


def read_bundle_masters(bundle: Bundle, layout: Layout, head: LedgerEntry) -> Iterator[Int32Array]:
    """Yield the chunks of the bundle's model file, checked as by check_masters."""
    with bundle.open_file(MODEL_FILE_NAME, None) as file:  # the layout determines its size
        try:
            model_file = ModelFile(bundle.directory, layout, file)
        except InputError as error:
            if isinstance(error.__cause__, OSError):  # a failed read says nothing about the file
                raise
            raise MismatchError(str(error)) from error
        masters = model_file.read_chunks(range(layout.chunk_count))
        yield from check_masters(layout, head, masters, MODEL_FILE_NAME)


def read_checkpoint_masters(bundle: Bundle, layout: Layout, step: int) -> Iterator[Int32Array]:
    return map(extract_master, read_checkpoint_states(bundle, layout, step))


def read_checkpoint_states(bundle: Bundle, layout: Layout, step: int) -> Iterator[State]:
    hashes = split_hashes(bundle.read_manifest(step))
    if len(hashes) != layout.chunk_count:
        raise MismatchError(
            f"the checkpoint of step {step} has {len(hashes)} chunks, expected {layout.chunk_count}"
        )
    sizes = (layout.chunk_value_counts * STATE_BYTES_PER_VALUE).tolist()
    rows = list(zip(range(len(sizes)), sizes, hashes, strict=True))
    index = encode_chunk_index(rows)

    def check_states(batch: dict[int, memoryview]) -> Iterable[memoryview]:
        for chunk_index, state in batch.items():
            if (chunk_index, len(state), hash_chunk_state(state)) != rows[chunk_index]:
                raise MismatchError(
                    f"chunk {chunk_index} of the checkpoint of step {step} is missing or altered"
                )
        return batch.values()

    with bundle.open_file(get_chunks_name(step), sum(sizes) + len(index)) as file:
        for states in map_chunk_batches(check_states, file.read_parts(sizes)):
            yield from states
        if file.read(len(index)) != index:
            raise MismatchError(
                f"the chunk index of the checkpoint of step {step} is missing or altered"
            )
