"""Drives a HeldState with totals in the shape of whole tensors."""

import numpy as np

from exactring.job.arrays import SparseRows
from exactring.numerics.held_state import HeldState
from exactring.numerics.weights_hash import combine_digests


def build_held_state(job, layout, chunk_indices=None):
    state = HeldState(job, layout)
    state.set_chunks(np.arange(layout.chunk_count) if chunk_indices is None else chunk_indices)
    for chunk_index in state.chunk_indices:
        state.initialize_chunk(chunk_index)
    return state


def draw_totals(layout, generator, bit_count=20):
    """Return totals of mixed magnitudes for each tensor; most embedding rows are zero."""
    totals = []
    for tensor in layout.tensors:
        shape = tensor.row_count, tensor.column_count
        values = generator.integers(-(2**bit_count), 2**bit_count, shape)
        values >>= generator.integers(0, bit_count, shape)
        if tensor.kind == "embedding":
            values[generator.random(tensor.row_count) < 0.9] = 0
        totals.append(values)
    return totals


def gather_dense_totals(layout, totals, chunk_indices):
    chunks = (layout.chunks[index] for index in chunk_indices)
    return np.concatenate([totals[chunk.tensor_index][chunk.slices].ravel() for chunk in chunks])


def gather_row_totals(layout, totals):
    """Return the non-zero embedding rows, and every seventh row even if it is zero."""
    rows, values = [np.empty(0, np.int64)], [np.empty(0, np.int64)]
    tables = totals[layout.dense_tensor_count :]
    for first_row, table in zip(layout.embedding_row_starts, tables, strict=False):
        selected = np.flatnonzero(table.any(axis=1) | (np.arange(len(table)) % 7 == 0))
        rows.append(first_row + selected)
        values.append(table[selected].ravel())
    return SparseRows(np.concatenate(rows), np.concatenate(values))


def apply_totals(state, layout, step, totals):
    """Leave the update pending; return the dense and the sparse differences."""
    dense = np.arange(layout.dense_chunk_count)
    differences = np.empty(layout.chunk_compute_byte_counts[dense].sum(), np.uint8)
    state.apply_dense(step, dense, gather_dense_totals(layout, totals, dense), differences)
    return differences, state.apply_sparse(step, gather_row_totals(layout, totals), True)


def compute_weights_hash(state, layout):
    return combine_digests(layout, state.hash_chunks(np.arange(layout.chunk_count))).weights_hash


def export_tensors(state, layout):
    """Return each tensor's committed (master, first, code) as an int64 (rows, columns, 3) array."""
    tensors = [np.zeros((t.row_count, t.column_count, 3), np.int64) for t in layout.tensors]
    for index, chunk in enumerate(layout.chunks):
        words = state.export_chunk(index).view("<i4").reshape(2, chunk.row_count, -1)
        fields = words[0], words[1].astype(np.int16), words[1].view(np.uint32) >> 16
        tensors[chunk.tensor_index][chunk.slices] = np.stack(fields, axis=-1)
    return tensors


def assert_equal_to_reference(state, layout, reference):
    for tensor, actual in zip(reference.tensors, export_tensors(state, layout), strict=True):
        moments = reference.moments[tensor.name]
        fields = reference.masters[tensor.name], moments.astype(np.int16), moments >> 16 & 65535
        np.testing.assert_array_equal(actual, np.stack(fields, axis=-1), err_msg=tensor.name)
    assert compute_weights_hash(state, layout) == reference.compute_hashes()["weights_hash"]
