"""Step 0 of a warm start: the parent's model file, with the keys and targets of the new job."""

import functools
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from exactring.datasets.bundle_files import JOB_NAME, MAX_JOB_BYTES
from exactring.datasets.manifest import OTHER_CATEGORY
from exactring.datasets.regular_files import read_regular_file
from exactring.errors import InputError
from exactring.job.arrays import Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.job.numerics import get_numerics
from exactring.job.packed_integers import pack_pairs, unpack_pairs
from exactring.job.spec import Job, PilotSpec, RowMap, TargetCounts
from exactring.numerics.optimizers.initialization import initialize_master
from exactring.storage.checkpoints.model_file import ModelFile
from exactring.storage.checkpoints.model_stream import ModelStream
from exactring.system.decoding import DECODE_ERRORS

NEW_ROW = -1


def build_row_map(parent_rows: Int64Array, parent_row_count: int) -> RowMap:
    """parent_rows has each row's number in the parent's table, ascending, or else NEW_ROW."""
    rows = np.flatnonzero(parent_rows != NEW_ROW)
    runs = [_list_runs(rows, parent_rows[rows]), _list_runs(parent_rows[rows], rows)]
    return RowMap(
        parent_row_count=parent_row_count, runs=pack_pairs(runs[0]), parent_runs=pack_pairs(runs[1])
    )


def _list_runs(rows: Int64Array, other_rows: Int64Array) -> Int64Array:
    """Return the half-open ranges of rows within which both arrays are consecutive."""
    cuts = np.flatnonzero((np.diff(rows) != 1) | (np.diff(other_rows) != 1))
    return np.column_stack((rows[np.r_[0, cuts + 1]], rows[np.r_[cuts, -1]] + 1))


class _OptimizerPilot(msgspec.Struct):
    pilot: PilotSpec | msgspec.UnsetType = msgspec.UNSET


class _DataTargets(msgspec.Struct):
    targets: tuple[TargetCounts, ...] | msgspec.UnsetType = msgspec.UNSET


class _ParentJob(msgspec.Struct):
    optimizer: _OptimizerPilot
    data: _DataTargets


def has_equal_pilot(layout: Layout, parent_layout: Layout) -> bool:
    """Return whether both have a pilot of the same shapes, or neither has one."""
    return layout.pilot_tensors == parent_layout.pilot_tensors


def _read_parent_layout(directory: Path, job: Job, row_maps: Sequence[RowMap]) -> Layout:
    if row_maps:
        counts = tuple(item.parent_row_count for item in row_maps)
        job = replace(job, data=replace(job.data, categorical_cardinalities=counts))
    sampler = get_numerics(job.numerics_version).sampler
    if job.model.parent_weights_hash and sampler.has_forward_sampling:
        try:
            content = read_regular_file(directory / JOB_NAME, MAX_JOB_BYTES)
            parent = msgspec.json.decode(content, type=_ParentJob)
        except (OSError, *DECODE_ERRORS) as error:
            raise InputError(f"cannot read {directory / JOB_NAME}: {error}") from error
        optimizer = replace(job.optimizer, pilot=parent.optimizer.pilot)
        job = replace(job, optimizer=optimizer, data=replace(job.data, targets=parent.data.targets))
    return Layout(job)


class ParentModel:
    """Reads the chunks of layout, which is that of job, from source.

    source is the bundle's directory, with which reads are thread-safe, or a stream of its model.
    row_maps has one item for each embedding table, or none if the vocabularies are the parent's.
    A new key starts as a copy of the unknown keys' row, so step 0 scores it as the parent does.
    A new target has output weights of zero, and the bias of its mean.
    The pilot starts anew unless the parent's has the same shapes, vocabularies and targets.
    """

    def __init__(
        self, source: Path | ModelStream, job: Job, layout: Layout, row_maps: Sequence[RowMap]
    ) -> None:
        self._job, self._layout = job, layout
        if isinstance(source, Path):
            parent_layout = _read_parent_layout(source, job, row_maps)
        else:
            parent_layout = source.layout
        is_mapped = row_maps or job.model.parent_targets
        self._copies_pilot = not is_mapped and has_equal_pilot(layout, parent_layout)
        self._parent_layout = parent_layout
        self._first_parent_table = parent_layout.dense_tensor_count
        self._file = ModelFile(source, parent_layout) if isinstance(source, Path) else source
        self._runs = [
            [unpack_pairs(runs, item.parent_row_count) for runs in (item.runs, item.parent_runs)]
            for item in row_maps
        ]

    def read_chunks(self, chunk_indices: Iterable[int]) -> Iterator[Int32Array]:
        """Like ModelFile.read_chunks. chunk_indices is ascending, or has one band."""
        indices, layout = list(chunk_indices), self._layout
        first_mapped = layout.dense_chunk_count - len(layout.pilot_chunks)
        first_mapped = layout.chunk_count if self._copies_pilot else first_mapped
        yield from self._read_dense([index for index in indices if index < first_mapped])
        for index in indices:
            if index >= max(first_mapped, layout.dense_chunk_count):
                yield self._read_embeddings(index)
            elif index >= first_mapped:
                yield initialize_master(self._job, layout, index)

    def _read_dense(self, indices: list[int]) -> Iterator[Int32Array]:
        if not self._job.model.parent_targets:
            yield from self._file.read_chunks(indices)
            return
        layout, first_tensor = self._layout, 2 * (self._layout.layer_count - 1)
        start, _, stop = layout.tensor_chunk_starts[first_tensor : first_tensor + 3].tolist()
        yield from self._file.read_chunks(index for index in indices if index < start)
        for chunk in (layout.chunks[index] for index in indices if start <= index < stop):
            yield self._output_layer[chunk.tensor_index - first_tensor][chunk.slices].flatten()
        shift = int(self._parent_layout.tensor_chunk_starts[first_tensor + 2]) - stop
        yield from self._file.read_chunks(index + shift for index in indices if index >= stop)

    @functools.cached_property
    def _output_layer(self) -> tuple[Int32Array, Int32Array]:
        """The weights and the biases of the job's targets."""
        job, parent, first_tensor = (
            self._job,
            self._parent_layout,
            2 * len(self._job.model.hidden_sizes),
        )
        indices = range(*parent.tensor_chunk_starts[[first_tensor, first_tensor + 2]])
        *parts, biases = self._file.read_chunks(indices)
        weights = np.concatenate(parts).reshape(parent.target_count, -1)
        sources = np.array(job.model.parent_targets)
        bias_chunk = int(self._layout.tensor_chunk_starts[first_tensor + 1])
        priors, is_new = initialize_master(job, self._layout, bias_chunk), sources == NEW_ROW
        return weights[sources] * ~is_new[:, None], np.where(is_new, priors, biases[sources])[None]

    def _read_embeddings(self, chunk_index: int) -> Int32Array:
        tensor_index, row_start, row_count, _, width = self._layout.chunks[chunk_index]
        table_index = tensor_index - self._layout.dense_tensor_count
        tensor_index = self._first_parent_table + table_index
        if not self._runs:
            span = self._file.read_rows(tensor_index, row_start, row_count)
            return np.array(span, np.int32).reshape(-1)
        runs, parent_runs = self._runs[table_index]
        rows = np.arange(row_start, row_start + row_count)
        run_indices = np.searchsorted(runs[:, 0], rows, side="right") - 1
        is_kept = rows < runs[run_indices, 1]
        sources = (rows - runs[run_indices, 0] + parent_runs[run_indices, 0])[is_kept]
        master = np.empty((row_count, width), np.int32)
        if len(sources) < row_count:
            master[:] = self._file.read_rows(tensor_index, OTHER_CATEGORY, 1)
        if len(sources) > 0:
            first, last = int(sources[0]), int(sources[-1])
            span = self._file.read_rows(tensor_index, first, last + 1 - first)
            master[is_kept] = span[sources - first]
        return master.reshape(-1)
