"""The round trip that ends every collective: summaries up a tree to rank 0, a result back down."""

import itertools
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.sha256 import DIGEST_BYTES
from exactring.numerics.weights_hash import WeightsDigest, combine_digests
from exactring.step.collective.dataflow import Graph
from exactring.step.context import RingContext
from exactring.system import failpoints
from exactring.system.decoding import DECODE_ERRORS
from exactring.transport.errors import ChecksumError, MalformedFrame
from exactring.transport.frames import FrameKey, Kind

# A hop between machines takes as long as sending to 30 children (journal/summary-tree.md).
MAX_GROUP_SIZE = 32

DIGEST_WORDS = DIGEST_BYTES // 8
_MAX_BYTES_PER_ENTRY = 512  # of a chunk, tensor or member
_FIXED_BYTES = 1 << 16
_CRC_BYTES = 4

Message = TypeVar("Message")


class Summary(NamedTuple):
    """One worker's contribution. Each array has the same length on all workers."""

    sums: Int64Array  # added modulo 2**64
    member_values: Int64Array
    chunk_values: Int64Array | None  # those of the hashed chunks travel with their digests


# Rank 0 turns the member values, one row per rank, into a table for all workers and a table of
# which each gets only its own row. So what a worker receives need not grow with the worker count.
Review = Callable[[Int64Array], tuple[Int64Array, Int64Array]]
# A root turns the sums and the digest into the chain hash of the step's ledger entry.
HashEntry = Callable[[Int64Array, WeightsDigest], str]


def share_member_values(member_values: Int64Array) -> tuple[Int64Array, Int64Array]:
    return member_values, member_values[:, :0]


def omit_member_values(member_values: Int64Array) -> tuple[Int64Array, Int64Array]:
    return member_values[:0], member_values[:, :0]


class Result(NamedTuple):
    sums: Int64Array
    member_values: Int64Array  # the review's table for all workers
    own_values: Int64Array  # this worker's row of its other table
    chunk_values: Int64Array  # one per copied chunk, if requested
    digest: WeightsDigest
    chain_hash: str  # of the step's ledger entry, as the root builds it


class _SummaryMessage(msgspec.Struct, array_like=True):
    """Little-endian int64 arrays. The rows of a table start with a rank or a chunk index."""

    sums: bytes
    member_table: bytes
    chunk_table: bytes


class _ResultMessage(msgspec.Struct, array_like=True):
    sums: bytes
    member_shape: tuple[int, int]
    member_values: bytes
    chunk_values: bytes
    weights_hash: str
    tensor_hashes: tuple[str, ...]
    chain_hash: str = ""


class _Envelope(msgspec.Struct, array_like=True):
    result: bytes  # as rank 0 encoded it, so its CRC-32 covers the whole path
    subtree_values: bytes  # the own values of the ranks in the receiver's subtree


def find_tree_neighbours(member_count: int, rank: int) -> tuple[int | None, list[range]]:
    """Return the parent of rank, and the ranks below each of its children, largest subtree first.

    Summaries are small, so only their latency counts, and a tree has fewer hops than rings.
    """
    level_count = next(n for n in itertools.count(1) if MAX_GROUP_SIZE**n >= member_count)
    group_size = next(size for size in itertools.count(1) if size**level_count >= member_count)
    subtrees: list[range] = []
    for level in range(level_count):
        stride = group_size**level
        if offset := rank % (stride * group_size):
            return rank - offset, subtrees
        starts = range(rank + stride, min(rank + stride * group_size, member_count), stride)
        subtrees[:0] = [range(start, min(start + stride, member_count)) for start in starts]
    return None, subtrees


class SummaryTree:
    def __init__(self, context: RingContext, is_confirming: bool = False) -> None:
        """The confirming tree is the mirror image of the other, so its root is the last rank."""
        self._context, self._is_confirming = context, is_confirming
        member_count, layout = len(context.plan.members), context.layout
        self._ranks = range(member_count)[:: -1 if is_confirming else 1]  # by node
        self._node = self._ranks.index(context.rank)
        self._parent, self._subtrees = find_tree_neighbours(member_count, self._node)
        self._children = [nodes.start for nodes in self._subtrees]
        neighbours = [*self._children, *([] if self._parent is None else [self._parent])]
        self.peers = {self._ranks[node] for node in neighbours}
        self._own_summary = "own summary", is_confirming
        self.sent_chunk_rows = self._build_chunk_rows(None)  # this worker's, in the last summary
        entry_count = layout.chunk_count + len(layout.tensors) + member_count
        self.payload_limit = _FIXED_BYTES + _MAX_BYTES_PER_ENTRY * entry_count
        self._result: Result | None = None

    def add_tasks(
        self,
        graph: Graph,
        summarize: Callable[[], Summary],
        shares_chunk_values: bool,
        review: Review = share_member_values,
    ) -> None:
        """End graph with the round trip. summarize runs after all the tasks that it has so far."""
        self.add_summary_barrier(graph, summarize)
        self.add_round_trip(graph, shares_chunk_values, review)

    def add_summary_barrier(self, graph: Graph, summarize: Callable[[], Summary]) -> None:
        """Run summarize after the tasks that graph has so far, except the late ones."""
        signal = self._context.dataflow.signal
        graph.add_barrier(lambda _: signal(self._own_summary, summarize()), awaits_late=False)

    def add_round_trip(
        self,
        graph: Graph,
        shares_chunk_values: bool,
        review: Review,
        hash_entry: HashEntry | None = None,
    ) -> None:
        keys = [self._get_key(Kind.SUMMARY, child) for child in self._children]
        graph.add_task(
            lambda inputs: self._pass_up(inputs, shares_chunk_values, review, hash_entry),
            [self._own_summary, *keys],
            (),
            self.payload_limit,
        )
        if self._parent is not None:
            graph.add_task(
                self._receive_result,
                [self._get_key(Kind.RESULT, self._parent)],
                (),
                self.payload_limit,
            )

    def take_result(self) -> Result:
        result, self._result = self._result, None
        assert result is not None
        return result

    def _get_key(self, kind: Kind, node: int) -> FrameKey:
        return FrameKey(kind, int(self._is_confirming), self._ranks[node])

    def _pass_up(
        self,
        inputs: list[Any],
        shares_chunk_values: bool,
        review: Review,
        hash_entry: HashEntry | None,
    ) -> None:
        failpoints.hit("ring.summary")
        own: Summary = inputs[0]
        sums = own.sums.copy()
        member_rows = [
            np.concatenate([[self._context.rank], own.member_values], dtype=np.int64)[None]
        ]
        self.sent_chunk_rows = self._build_chunk_rows(own.chunk_values)
        chunk_rows = [self.sent_chunk_rows]
        try:
            for payload in inputs[1:]:
                message = _decode(payload, _SummaryMessage)
                sums += _read_array(message.sums).reshape(sums.shape)
                member_rows.append(
                    _read_array(message.member_table).reshape(-1, member_rows[0].shape[1])
                )
                chunk_rows.append(_read_array(message.chunk_table).reshape(-1, 2 + DIGEST_WORDS))
        except (ValueError, *DECODE_ERRORS) as error:
            raise MalformedFrame(f"bad summary: {error}") from error
        member_table, chunk_table = np.concatenate(member_rows), np.concatenate(chunk_rows)
        if self._parent is None:
            member_count = len(self._context.plan.members)
            shared_values, own_values = review(_order_rows(member_table, member_count, "rank"))
            tables = shared_values, None if own.chunk_values is None else chunk_table
            result = self._build_result(sums, *tables, shares_chunk_values)
            if hash_entry:
                digest = WeightsDigest(result.weights_hash, result.tensor_hashes)
                result.chain_hash = hash_entry(sums, digest)
            self._pass_down(_encode(result).tobytes(), own_values)
        else:
            message = _SummaryMessage(sums.tobytes(), member_table.tobytes(), chunk_table.tobytes())
            self._context.send(self._get_key(Kind.SUMMARY, self._parent), _encode(message))

    def _build_chunk_rows(self, chunk_values: Int64Array | None) -> Int64Array:
        if chunk_values is None:
            return np.empty((0, 2 + DIGEST_WORDS), np.int64)
        indices, digests = self._context.take_digests(self._is_confirming)
        return np.column_stack([indices, chunk_values[indices], digests.view(np.int64)])

    def _build_result(
        self,
        sums: Int64Array,
        member_values: Int64Array,
        chunk_table: Int64Array | None,
        shares_chunk_values: bool,
    ) -> _ResultMessage:
        layout = self._context.layout
        fields = (
            sums.tobytes(),
            (len(member_values), member_values.shape[1]),
            member_values.tobytes(),
        )
        if chunk_table is None:
            return _ResultMessage(*fields, b"", "", ())
        chunk_rows = _order_rows(chunk_table, layout.chunk_count, "chunk")
        digest = combine_digests(layout, np.ascontiguousarray(chunk_rows[:, 1:]).view(np.uint8))
        chunk_values = chunk_rows[
            : self._context.copied_chunk_count * shares_chunk_values, 0
        ].tobytes()
        return _ResultMessage(*fields, chunk_values, *digest)

    def _receive_result(self, inputs: list[Bytes]) -> None:
        try:
            envelope = _decode(inputs[0], _Envelope)
            rank_count = 1 + sum(map(len, self._subtrees))
            subtree_values = _read_array(envelope.subtree_values).reshape(rank_count, -1)
        except (ValueError, *DECODE_ERRORS) as error:
            raise MalformedFrame(f"bad result: {error}") from error
        self._pass_down(envelope.result, subtree_values)

    def _pass_down(self, result: bytes, subtree_values: Int64Array) -> None:
        """subtree_values has the own values of this worker and of all ranks below it."""
        failpoints.hit("ring.result")
        for nodes in self._subtrees:
            values = subtree_values[nodes.start - self._node : nodes.stop - self._node]
            payload = _encode(_Envelope(result, values.tobytes()))
            self._context.send(self._get_key(Kind.RESULT, nodes.start), payload)
        try:
            message = _decode(np.frombuffer(result, np.uint8), _ResultMessage)
            self._result = Result(
                _read_array(message.sums),
                _read_array(message.member_values).reshape(message.member_shape),
                subtree_values[0],
                _read_array(message.chunk_values),
                WeightsDigest(message.weights_hash, message.tensor_hashes),
                message.chain_hash,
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
    ordered = table.take(np.argsort(table[:, 0]), axis=0)
    if not np.array_equal(ordered[:, 0], np.arange(row_count)):
        raise ChecksumError(f"the summaries do not have each {name} below {row_count} once")
    return ordered[:, 1:]
