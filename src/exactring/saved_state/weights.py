"""Master weights in a checkpoint or a model file, and their tie to a ledger entry."""

from collections.abc import Iterable, Iterator

import numpy as np

from exactring.errors import InputError, MismatchError
from exactring.job.arrays import Int32Array
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.numerics.weights_hash import combine_digests, hash_master_chunk
from exactring.saved_state.bundle import Bundle, get_chunks_name
from exactring.storage.checkpoints.chunk_file import encode_chunk_index
from exactring.storage.checkpoints.manifest import hash_chunk_state, split_hashes
from exactring.storage.checkpoints.model_file import MODEL_FILE_NAME, ModelFile
from exactring.storage.ledger.entry import TENSOR_HASH_LENGTH, LedgerEntry


def extract_master(state: bytes) -> Int32Array:
    """Return the master weights, which precede the moments in a chunk's state."""
    return np.frombuffer(state, np.int32, len(state) // STATE_BYTES_PER_VALUE)


def check_masters(
    layout: Layout, entry: LedgerEntry, masters: Iterable[Int32Array], source_name: str
) -> Iterator[Int32Array]:
    """Yield masters; after the last, raise MismatchError unless they have entry's weights hash."""
    digests = bytearray()
    for chunk_index, master in enumerate(masters):
        if master.size != layout.chunk_value_counts[chunk_index]:
            raise MismatchError(f"chunk {chunk_index} of {source_name} has {master.size} values")
        digests += hash_master_chunk(master)
        yield master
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
            raise MismatchError(str(error)) from error
        masters = model_file.read_chunks(range(layout.chunk_count))
        yield from check_masters(layout, head, masters, MODEL_FILE_NAME)


def read_checkpoint_masters(bundle: Bundle, layout: Layout, step: int) -> Iterator[Int32Array]:
    hashes = split_hashes(bundle.read_manifest(step))
    if len(hashes) != layout.chunk_count:
        raise MismatchError(
            f"the checkpoint of step {step} has {len(hashes)} chunks, expected {layout.chunk_count}"
        )
    sizes = (layout.chunk_value_counts * STATE_BYTES_PER_VALUE).tolist()
    rows = list(zip(range(len(sizes)), sizes, hashes, strict=True))
    index = encode_chunk_index(rows)
    with bundle.open_file(get_chunks_name(step), sum(sizes) + len(index)) as file:
        for chunk_index, byte_count, state_hash in rows:
            name, state = (
                f"chunk {chunk_index} of the checkpoint of step {step}",
                file.read(byte_count),
            )
            if (len(state), hash_chunk_state(state)) != (byte_count, state_hash):
                raise MismatchError(f"{name} is missing or altered")
            master = extract_master(state)
            # No replay ends at step 0, so nothing else would check these moments.
            if step == 0 and state[master.nbytes :].strip(b"\0"):
                raise MismatchError(f"{name} has moments that are not zero")
            yield master
        if file.read(len(index)) != index:
            raise MismatchError(
                f"the chunk index of the checkpoint of step {step} is missing or altered"
            )
