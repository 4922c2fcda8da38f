"""The round trip that ends every collective: summaries up a tree to rank 0, a result back down."""

import zlib
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np

from exactring import failpoints
from exactring.codec.packing import MalformedFrame
from exactring.collective.dataflow import Graph
from exactring.collective.routes import NO_PEER, find_tree_neighbours
from exactring.decoding import DECODE_ERRORS
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.sha256 import DIGEST_BYTES
from exactring.numerics.weights_hash import WeightsDigest, combine_digests
from exactring.step.context import RingContext
from exactring.transport.errors import ChecksumError
from exactring.transport.frames import FrameKey, Kind

_OWN_SUMMARY = "own summary"
_DIGEST_WORDS = DIGEST_BYTES // 8
_MAX_BYTES_PER_ENTRY = 512  # of a chunk, tensor or member
_FIXED_BYTES = 1 << 16
_CRC_BYTES = 4

Message = TypeVar("Message")


class Summary(NamedTuple):
    """One worker's contribution. Each array has the same length on all workers."""

    sums: Int64Array  # added modulo 2**64
    member_values: Int64Array
    chunk_values: Int64Array | None  # those of the hashed chunks travel with their digests


class Result(NamedTuple):
    sums: Int64Array
    member_values: Int64Array  # one row per rank
    chunk_values: Int64Array  # one per chunk, if requested
    digest: WeightsDigest


class _SummaryMessage(msgspec.Struct, array_like=True):
    """Little-endian int64 arrays. The rows of a table start with a rank or a chunk index."""

    sums: bytes
    member_table: bytes
    chunk_table: bytes


class _ResultMessage(msgspec.Struct, array_like=True):
    sums: bytes
    member_values: bytes
    chunk_values: bytes
    weights_hash: str
    tensor_hashes: tuple[str, ...]


class SummaryTree:
    def __init__(self, context: RingContext) -> None:
        self._context = context
        member_count, layout = len(context.plan.members), context.layout
        self._parent, self._children = find_tree_neighbours(member_count, context.rank)
        self.peers = {self._parent, *self._children} - {NO_PEER}
        entry_count = layout.chunk_count + len(layout.tensors) + member_count
        self.payload_limit = _FIXED_BYTES + _MAX_BYTES_PER_ENTRY * entry_count
        self._result: Result | None = None

    def add_tasks(
        self, graph: Graph, summarize: Callable[[], Summary], shares_chunk_values: bool
    ) -> None:
        """End graph with the round trip. summarize runs after all the tasks that it has so far."""
        graph.add_barrier(lambda _: self._context.dataflow.signal(_OWN_SUMMARY, summarize()))
        keys = [FrameKey(Kind.SUMMARY, 0, child) for child in self._children]
        graph.add_task(
            lambda inputs: self._pass_up(inputs, shares_chunk_values),
            [_OWN_SUMMARY, *keys],
            (),
            self.payload_limit,
        )
        if self._parent != NO_PEER:
            graph.add_task(
                self._pass_down, [FrameKey(Kind.RESULT, 0, self._parent)], (), self.payload_limit
            )

    def take_result(self) -> Result:
        result, self._result = self._result, None
        assert result is not None
        return result

    def _pass_up(self, inputs: list[Any], shares_chunk_values: bool) -> None:
        failpoints.hit("ring.summary")
        own: Summary = inputs[0]
        sums = own.sums.copy()
        member_rows = [
            np.concatenate([[self._context.rank], own.member_values], dtype=np.int64)[None]
        ]
        chunk_rows = [self._build_chunk_rows(own.chunk_values)]
        try:
            for payload in inputs[1:]:
                message = _decode(payload, _SummaryMessage)
                sums += _read_array(message.sums).reshape(sums.shape)
                member_rows.append(
                    _read_array(message.member_table).reshape(-1, member_rows[0].shape[1])
                )
                chunk_rows.append(_read_array(message.chunk_table).reshape(-1, 2 + _DIGEST_WORDS))
        except (ValueError, *DECODE_ERRORS) as error:
            raise MalformedFrame(f"bad summary: {error}") from error
        member_table, chunk_table = np.concatenate(member_rows), np.concatenate(chunk_rows)
        if self._parent == NO_PEER:
            tables = member_table, None if own.chunk_values is None else chunk_table
            self._pass_down([_encode(self._build_result(sums, *tables, shares_chunk_values))])
        else:
            message = _SummaryMessage(sums.tobytes(), member_table.tobytes(), chunk_table.tobytes())
            self._context.send(FrameKey(Kind.SUMMARY, 0, self._parent), _encode(message))

    def _build_chunk_rows(self, chunk_values: Int64Array | None) -> Int64Array:
        if chunk_values is None:
            return np.empty((0, 2 + _DIGEST_WORDS), np.int64)
        indices, digests = self._context.take_digests()
        return np.column_stack([indices, chunk_values[indices], digests.view(np.int64)])

    def _build_result(
        self,
        sums: Int64Array,
        member_table: Int64Array,
        chunk_table: Int64Array | None,
        shares_chunk_values: bool,
    ) -> _ResultMessage:
        layout = self._context.layout
        member_values = _order_rows(member_table, len(self._context.plan.members), "rank")
        if chunk_table is None:
            return _ResultMessage(sums.tobytes(), member_values.tobytes(), b"", "", ())
        chunk_rows = _order_rows(chunk_table, layout.chunk_count, "chunk")
        digest = combine_digests(layout, np.ascontiguousarray(chunk_rows[:, 1:]).view(np.uint8))
        chunk_values = chunk_rows[:, 0].tobytes() if shares_chunk_values else b""
        return _ResultMessage(sums.tobytes(), member_values.tobytes(), chunk_values, *digest)

    def _pass_down(self, inputs: list[Bytes]) -> None:
        failpoints.hit("ring.result")
        for child in self._children:
            self._context.send(FrameKey(Kind.RESULT, 0, child), inputs[0])
        try:
            message = _decode(inputs[0], _ResultMessage)
            self._result = Result(
                _read_array(message.sums),
                _read_array(message.member_values).reshape(len(self._context.plan.members), -1),
                _read_array(message.chunk_values),
                WeightsDigest(message.weights_hash, message.tensor_hashes),
            )
        except (ValueError, *DECODE_ERRORS) as error:
            raise MalformedFrame(f"bad result: {error}") from error


def _encode(message: msgspec.Struct) -> Bytes:
    """Append a CRC-32: the end-to-end checksums do not cover statistics and digests."""
    content = msgspec.msgpack.encode(message)
    return np.frombuffer(content + zlib.crc32(content).to_bytes(_CRC_BYTES, "little"), np.uint8)


def _decode(payload: Bytes, message_type: type[Message]) -> Message:
    content, crc = payload.data[:-_CRC_BYTES], payload.data[-_CRC_BYTES:]
    if zlib.crc32(content) != int.from_bytes(crc, "little"):
        raise ValueError(f"{len(payload)} bytes do not match their CRC-32")
    return msgspec.msgpack.decode(content, type=message_type)


def _read_array(data: bytes) -> Int64Array:
    return np.frombuffer(data, np.int64).copy()


def _order_rows(table: Int64Array, row_count: int, name: str) -> Int64Array:
    """Sort table by its first column, which must hold each index once, and drop that column."""
    ordered = table[np.argsort(table[:, 0])]
    if not np.array_equal(ordered[:, 0], np.arange(row_count)):
        raise ChecksumError(f"the summaries do not have each {name} below {row_count} once")
    return ordered[:, 1:]
