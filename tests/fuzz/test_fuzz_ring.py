"""Packed payloads between inaccessible pages, and damaged frames in a running ring."""

import contextlib
import ctypes
import functools
import mmap
import socket
import struct
from concurrent.futures import FIRST_EXCEPTION, wait

import msgspec
import numpy as np
import pytest

from exactring.cluster.network.chunk_transfer import DiskRequest, MemoryRequest, receive_request
from exactring.job.arrays import SparseRows
from exactring.job.layout import Layout
from exactring.step.codec.packing import add_packed, pack_values, unpack_values
from exactring.step.collective import links
from exactring.step.rows.codec import RowCodec
from exactring.transport.connection import Connection
from exactring.transport.endpoint import Endpoint, open_request_connection
from exactring.transport.errors import ChecksumError, LinkError, MalformedFrame, RingAborted
from exactring.transport.frames import Kind
from tests.fuzz.cases import HANG_TIMEOUT_S, NESTING_DEPTH, mutate_bytes, mutate_document
from tests.support.jobs import build_job
from tests.support.rings import start_cluster


class GuardedBuffer:
    """An access outside an array from copy_array is a segmentation fault, on one of its sides."""

    def __init__(self, byte_count=1 << 18):
        pages = np.frombuffer(mmap.mmap(-1, byte_count + 2 * mmap.PAGESIZE), np.uint8)
        for page in (pages[: mmap.PAGESIZE], pages[-mmap.PAGESIZE :]):
            address = ctypes.c_void_p(page.ctypes.data)
            assert ctypes.CDLL(None).mprotect(address, ctypes.c_size_t(mmap.PAGESIZE), 0) == 0
        self._bytes = pages[mmap.PAGESIZE : -mmap.PAGESIZE]

    def copy_array(self, random, array):
        start = random.choice([0, len(self._bytes) - array.nbytes])
        target = self._bytes[start : start + array.nbytes].view(array.dtype)
        target[:] = array
        return target

    def copy_mutated(self, random, payload):
        return self.copy_array(random, np.frombuffer(mutate_bytes(random, payload), np.uint8))


def draw_values(random, count, dtype):
    generator = np.random.default_rng(random.getrandbits(64))
    values = generator.integers(-(2**63), 2**63, count) >> random.randrange(64)
    return (values * (generator.random(count) < random.choice([0.02, 0.3, 0.8, 1]))).astype(dtype)


def test_packed_blocks_stay_inside_their_buffers(fuzzer):
    payloads, outputs = GuardedBuffer(), GuardedBuffer()

    def run_case(random):
        expected = draw_values(random, random.randrange(700), random.choice([np.int64, np.uint8]))
        values = outputs.copy_array(random, expected)
        packed = pack_values(values)
        unpack_values(payloads.copy_array(random, packed), values)
        assert np.array_equal(values, expected)
        mutated = payloads.copy_mutated(random, packed)
        if random.random() < 0.5:
            is_valid = add_packed(values, mutated)
            pack_values(values)
            return "decoded" if is_valid else "refused"
        try:
            unpack_values(mutated, values)
        except MalformedFrame:
            return "refused"
        return "decoded"

    assert fuzzer.run_cases(5000, run_case).keys() == {"refused", "decoded"}


def test_sparse_rows_are_refused_or_inside_their_tables(fuzzer):
    job = build_job(categorical_cardinalities=(3, 9000, 50), embedding_sizes={"category_2": 5})
    layout, payloads = Layout(job), GuardedBuffer()
    codec, starts = RowCodec(layout), layout.embedding_row_starts
    mask = np.ones(layout.chunk_count - layout.dense_chunk_count, np.bool_)

    def count_values(rows):
        return layout.embedding_widths[np.searchsorted(starts, rows, "right") - 1].sum()

    def run_case(random):
        rows = np.array(sorted(random.sample(range(starts[-1]), random.randrange(90))), np.int64)
        dtype = random.choice([np.int64, np.uint8])
        payload = codec.encode(SparseRows(rows, draw_values(random, count_values(rows), dtype)))
        try:
            decoded = codec.decode(payloads.copy_mutated(random, payload), mask, dtype == np.uint8)
        except MalformedFrame:
            return "refused"
        assert (np.diff([-1, *decoded.rows, starts[-1]]) > 0).all()
        assert len(decoded.values) == count_values(decoded.rows)
        assert np.array_equal(codec.add([decoded, decoded]).values, decoded.values * dtype(2))
        return "decoded"

    assert fuzzer.run_cases(2500, run_case).keys() == {"refused", "decoded"}


def describe_outcome(outcome):
    _, statistics, update_counts, *digests_and_flags = outcome
    return statistics.tolist(), update_counts.tolist(), *digests_and_flags


def test_a_damaged_frame_fails_the_step_or_changes_nothing(fuzzer, monkeypatch):
    job, send, encode_header = build_job(), links.Links.send, links.encode_header
    sent_keys, edits, header_edits = set(), {}, {}

    def send_edited(self, header, payload, *arguments, **options):
        sent_keys.add(header.key)
        if edit := edits.pop(header.key, None):
            header, payload = edit(header, payload)
        send(self, header, payload, *arguments, **options)

    def encode_edited_header(generation_key, header):
        content = encode_header(generation_key, header)
        if random := header_edits.pop(header.key, None):
            return (mutate_bytes(random, content) + content)[: len(content)]
        return content

    def edit_frame(random, header, payload):
        match random.randrange(10):
            case 0:  # not to a kind of this step: that is a lost frame, for which a link waits
                kind = random.choice([Kind.REPAIR, 255])
                header = header._replace(key=header.key._replace(kind=kind))
            case 1:
                header = random.choice([header._replace(step=9), header._replace(collective=0)])
            case 2 | 3:
                header_edits[header.key] = random
            case _:
                payload = np.frombuffer(mutate_bytes(random, payload), np.uint8)
        return header._replace(payload_bytes=len(payload)), payload

    def run_step(random):
        with start_cluster(job, ["cc", "c", "h"]) as cluster:
            edits.clear()
            if random:
                edits[random.choice(keys)] = functools.partial(edit_frame, random)
            else:
                sent_keys.clear()
            futures = cluster.submit_all(lambda worker: worker.run_step(1))
            assert wait(futures, HANG_TIMEOUT_S, FIRST_EXCEPTION).done
            for worker in cluster.workers:
                worker.ring.abort()
            outcomes = []
            for future in futures:
                with contextlib.suppress(LinkError, ChecksumError, RingAborted):
                    outcomes.append(describe_outcome(future.result()))
            return outcomes

    def run_case(random):
        outcomes = run_step(random)
        assert all(outcome == expected[0] for outcome in outcomes)
        return "completed" if outcomes == expected else "failed"

    monkeypatch.setattr(links.Links, "send", send_edited)
    monkeypatch.setattr(links, "encode_header", encode_edited_header)
    expected = run_step(None)
    keys = sorted(sent_keys)
    assert fuzzer.run_cases(20, run_case)["failed"] > 10


def test_request_frames_are_decoded_or_refused(fuzzer):
    requests = [MemoryRequest(3, [0, 5, 300]), DiskRequest(7, [(1, bytes(32)), (2, bytes(32))])]
    encode, decode = msgspec.msgpack.encode, msgspec.msgpack.decode

    def run_case(random):
        body = encode(mutate_document(random, decode(encode(random.choice(requests)))))
        if random.random() < 0.02:
            body = b"\x81\xa1x" + b"\x91" * NESTING_DEPTH
        frame = struct.pack("<Q", len(body)) + body
        sender, receiver = socket.socketpair()
        with sender:
            sender.sendall(mutate_bytes(random, frame) if random.random() < 0.7 else frame)
        with receiver:
            try:
                return type(receive_request(Connection(receiver))).__name__
            except ConnectionError:
                return "refused"

    assert len(fuzzer.run_cases(2000, run_case)) == 3


@pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning")
def test_an_endpoint_outlives_damaged_handshakes(fuzzer):
    hello = struct.pack("<Q8sB8sQI", 29, b"EXRING\x00\x02", 1, bytes(8), 1, 0)

    def run_case(random):
        with socket.create_connection(("127.0.0.1", endpoint.port)) as stream:
            stream.sendall(mutate_bytes(random, hello))
        connection = open_request_connection("127.0.0.1", endpoint.port, None, HANG_TIMEOUT_S)
        with contextlib.closing(connection):
            assert connection.receive_frame(5) == b"alive"

    endpoint = Endpoint("127.0.0.1", 0, None, lambda connection: connection.send_frame(b"alive"))
    with contextlib.closing(endpoint):
        fuzzer.run_cases(200, run_case)
