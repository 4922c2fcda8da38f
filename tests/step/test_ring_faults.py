"""Each fault is injected into a running ring; none may yield a wrong outcome or a hang."""

import contextlib
import socket
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, wait

import numpy as np
import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.step.codec.packing import pack_values, unpack_values
from exactring.step.rows import routes as sparse_routes
from exactring.transport import link_io
from exactring.transport.endpoint import make_generation_key
from exactring.transport.errors import (
    ChecksumError,
    LinkError,
    MalformedFrame,
    RingAborted,
    RingError,
)
from exactring.transport.frames import FrameKey, Header, Kind, encode_header
from tests.support.jobs import build_job
from tests.support.rings import RingCluster, build_members, start_cluster
from tests.support.step.ring_faults import intercept_frames
from tests.support.waiting import wait_until

JOB = build_job(hidden_sizes=(300, 40), categorical_cardinalities=(50, 30_000))
MACHINES = ["cc", "c", "c", "h"]
DELIVERY_KINDS = Kind.DENSE_DIFFERENCES, Kind.SPARSE_RETURN


@pytest.fixture
def row_delivery(request, monkeypatch):
    """With the parameter "differences", workers copy the tables and do not fetch rows."""
    if getattr(request, "param", None) == "differences":
        monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", 0)


@pytest.fixture
def cluster(request, row_delivery):
    """A parameter is the size of the factor groups."""
    group_size = getattr(request, "param", None)
    with start_cluster(JOB, MACHINES, factor_group_size=group_size) as cluster:
        yield cluster


def train_alone(step_count):
    with start_cluster(JOB, ["c"], replica_count=1) as cluster:
        return [cluster.workers[0].run_step(1 + index) for index in range(step_count)][-1].digest


@pytest.fixture(scope="module")
def expected_digest():
    return train_alone(step_count=1)


def run_uncommitted_step(worker):
    return worker.pipeline.run_step(1, 0, lambda: 1 << worker.rank)


def run_failing_step(cluster, unaffected_ranks=(), expected_digest=None):
    """Abort everybody after the first failure, as the coordinator does; return the errors.

    Only unaffected_ranks may finish the step, and then with expected_digest.
    """
    futures = cluster.submit_all(run_uncommitted_step)
    wait(futures, timeout=120, return_when=FIRST_EXCEPTION)
    for worker in cluster.workers:
        worker.ring.abort()
    errors = [future.exception(timeout=120) for future in futures]
    for rank, error in enumerate(errors):
        if error is None and rank in unaffected_ranks:
            assert futures[rank].result().digest == expected_digest
        else:
            assert isinstance(error, RingError), errors
    return errors


def restart_step(cluster, step=1):
    for worker in cluster.workers:
        worker.leave()
        worker.held_state.rollback()
    cluster.start_generation(step - 1)


def check_recovery(cluster, expected_digest, step=1):
    restart_step(cluster, step)
    outcomes = cluster.run_all(lambda worker: worker.run_step(step))
    assert {outcome.digest for outcome in outcomes} == {expected_digest}


@pytest.mark.parametrize(
    ("cluster", "row_delivery"),
    [(0, "rows"), (1, "rows"), (3, "rows"), (0, "differences")],
    indirect=True,
)
def test_an_abort_at_every_frame_is_recovered(cluster, expected_digest):
    target, keys = cluster.workers[2], []

    def record_key(send, header, payload):
        keys.append(header.key)
        send(header, payload)

    with start_cluster(
        JOB, MACHINES, factor_group_size=cluster.plan.factor_group_size
    ) as rehearsal:
        intercept_frames(rehearsal.workers[target.rank], record_key)
        rehearsal.run_all(lambda worker: worker.run_step(1))
    assert {key.kind for key in keys} >= {Kind.DENSE_PARTIAL, Kind.SPARSE_RETURN, Kind.SUMMARY}
    for key in sorted(keys):

        def abort_at_key(send, header, payload, key=key):
            if header.key == key:
                raise RingAborted("injected")
            send(header, payload)

        intercept_frames(target, abort_at_key)
        # The summary does not wait for the delivery of new weights, so a third worker can finish.
        other_ranks = {worker.rank for worker in cluster.workers} - {target.rank, key.peer}
        run_failing_step(
            cluster, other_ranks if key.kind in DELIVERY_KINDS else (), expected_digest
        )
        restart_step(cluster)
    check_recovery(cluster, expected_digest)


def test_a_step_that_all_have_finished_is_discarded_without_a_commit(cluster, expected_digest):
    cluster.run_all(run_uncommitted_step)
    check_recovery(cluster, expected_digest)


def double_part(payload, part_count, index, values):
    """Return the frame payload with other values in one part. values has their type and count."""
    sizes = payload[: 4 * part_count].view("<u4").copy()
    parts = np.split(payload[4 * part_count :], sizes.cumsum()[:-1])
    unpack_values(parts[index], values)
    parts[index] = pack_values(values * 2 + 1)
    sizes[index] = len(parts[index])
    return np.concatenate([sizes.view(np.uint8), *parts])


def count_parts(payload):
    ends = np.cumsum(4 + payload[: len(payload) // 4 * 4].view("<u4").astype(np.int64))
    return ends.tolist().index(len(payload)) + 1


@pytest.mark.parametrize(
    ("cluster", "kind", "dtype", "name"),
    [
        (1, Kind.DENSE_PARTIAL, np.int64, "owners' totals"),
        (0, Kind.DENSE_PARTIAL, np.int64, "owners' totals"),
        (0, Kind.DENSE_TOTAL, np.int64, "replicas' totals"),
        (0, Kind.DENSE_DIFFERENCES, np.uint8, "applied differences"),
        (3, Kind.FACTORS, np.uint8, "exchanged factors"),
    ],
    indirect=["cluster"],
)
def test_a_doubled_segment_fails_the_checksum_everywhere(
    cluster, expected_digest, kind, dtype, name
):
    layout = cluster.workers[0].layout

    def send_doubled(send, header, payload):
        if header.key.kind == kind == Kind.FACTORS:
            # The first part has an exponent for each quad, and the second one a strip of deltas.
            quad_count = int(payload[:4].view("<u4")[0])
            for panel_count in (8, 2):  # JOB has strips of 256, 44 and 40 deltas
                with contextlib.suppress(MalformedFrame):
                    values = np.empty(quad_count * panel_count * 128, dtype)
                    payload = double_part(payload, count_parts(payload), 1, values)
                    break
        elif header.key.kind == kind and header.key.item == 0:
            values = np.empty(layout.chunk_value_counts[0], dtype)
            payload = double_part(payload, count_parts(payload), 0, values)
        send(header._replace(payload_bytes=len(payload)), payload)

    for worker in cluster.workers:
        intercept_frames(worker, send_doubled)
    step = 1
    if kind == Kind.DENSE_DIFFERENCES:  # they change the weights that the next step reads
        assert set(cluster.run_all(lambda worker: worker.run_step(1).digest)) == {expected_digest}
        step, expected_digest = 2, train_alone(step_count=2)
    for future in cluster.submit_all(lambda worker: worker.run_step(step)):
        with pytest.raises(ChecksumError, match=name):
            future.result(timeout=120)
    check_recovery(cluster, expected_digest, step)


BAD_FRAMES = {
    "duplicate": lambda header, payload: [(header, payload)] * 2,
    "stale step": lambda header, payload: [(header._replace(step=0), payload)],
    "stale collective": lambda header, payload: [(header._replace(collective=0), payload)],
    "oversized": lambda header, payload: [(header._replace(payload_bytes=1 << 50), payload)],
    "unknown kind": lambda header, p: [(header._replace(key=header.key._replace(kind=99)), p)],
    "truncated": lambda header, payload: [(header._replace(payload_bytes=3), payload[:3])],
}


@pytest.mark.parametrize(
    ("cluster", "kind"),
    [(3, Kind.FACTORS), (0, Kind.DENSE_PARTIAL), (0, Kind.SPARSE_PARTIAL), (0, Kind.SUMMARY)],
    indirect=["cluster"],
)
@pytest.mark.parametrize("fault", BAD_FRAMES)
def test_a_bad_frame_fails_its_link(cluster, expected_digest, fault, kind):
    if (fault, kind) == ("duplicate", Kind.SUMMARY):
        kind = Kind.SPARSE_TOTAL  # the first copy of a summary may rightly complete the step

    def corrupt_frame(send, header, payload):
        is_target = header.key.kind == kind
        for frame in BAD_FRAMES[fault](header, payload) if is_target else [(header, payload)]:
            send(*frame)

    intercept_frames(cluster.workers[2], corrupt_frame)
    assert any(isinstance(error, LinkError) for error in run_failing_step(cluster))
    check_recovery(cluster, expected_digest)


def test_a_frame_of_another_generation_fails_its_link(cluster):
    old_key = make_generation_key(cluster.plan.run_key, cluster.plan.generation - 1)
    header = encode_header(old_key, Header(0, 0, FrameKey(Kind.PING, 0, 0), 0))
    cluster.workers[1].ring._links._outgoing[0].send(header, np.empty(0, np.uint8), link_io.URGENT)
    error = run_failing_step(cluster)[0]
    assert isinstance(error, LinkError) and error.peer_rank == 1


def test_a_closed_socket_names_the_peer(cluster):
    cluster.workers[1].ring._links._outgoing[0].connection.socket.shutdown(socket.SHUT_RDWR)
    error = run_failing_step(cluster)[0]
    assert (error.peer_rank, error.is_silent) == (1, False)


def test_a_silent_link_fails(monkeypatch):
    with start_cluster(JOB, ["c", "c"], link_timeout_s=2.0) as cluster:
        monkeypatch.setattr(
            cluster.workers[1].ring._links._outgoing[0], "send", lambda *a, **k: None
        )
        error = run_failing_step(cluster)[0]
        assert (error.peer_rank, error.is_silent) == (1, True)


def test_a_slow_peer_does_not_fail(expected_digest):
    with start_cluster(JOB, ["c", "c"], link_timeout_s=2.0) as cluster:
        outcomes = cluster.run_all(lambda w: time.sleep(3.0 * w.rank) or w.run_step(1))
        assert outcomes[0].digest == expected_digest


def test_an_unreachable_peer_fails_connect():
    with contextlib.closing(RingCluster(JOB, build_members(["c", "c"]))) as cluster:
        cluster.workers[1].endpoint.close()
        with pytest.raises(LinkError, match="rank 1 failed: cannot connect"):
            cluster.workers[0].join(cluster.plan)


def test_a_peer_that_leaves_on_purpose_is_not_blamed(cluster):
    cluster.workers[1].ring.close()
    with pytest.raises(RingAborted, match="rank 1 left"):
        cluster.workers[0].run_step(1)


@pytest.mark.parametrize("row_delivery", ["rows", "differences"], indirect=True)
def test_no_holder_updates_before_a_holder_only_worker_enters_the_step(cluster, expected_digest):
    futures = [cluster.executor.submit(worker.run_step, 1) for worker in cluster.workers[:-1]]
    wait(futures, timeout=1.0)
    assert not any(len(w.held_state._find_pending_dense_chunks()) for w in cluster.workers)
    assert not any(worker.held_state._undo_log for worker in cluster.workers)  # embedding rows
    assert cluster.workers[-1].run_step(1).digest == expected_digest


def test_one_stale_worker_gets_only_what_it_lacks(cluster, expected_digest, monkeypatch):
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", 0)  # workers copy the tables
    cluster.start_generation(0)
    worker, byte_counts = cluster.workers[1], cluster.workers[1].layout.chunk_compute_byte_counts
    chunk = next(
        i for i, row in enumerate(cluster.plan.holders) if 1 not in row and byte_counts[i] > 60_000
    )
    worker.weights.set_chunks(np.array([chunk]), np.ones(byte_counts[chunk], np.uint8))
    cluster.start_generation(0)
    sent_byte_count = sum(worker.ring.sent_byte_count for worker in cluster.workers)
    assert byte_counts[chunk] < sent_byte_count < 1.5 * byte_counts[chunk]
    assert cluster.run_all(lambda worker: worker.run_step(1))[0].digest == expected_digest


def test_weights_that_change_during_a_generation_are_an_error(cluster):
    weights, chunk = cluster.workers[2].weights, np.array([0])
    weights.set_chunks(chunk, weights.get_chunks(chunk) ^ 1)
    for future in cluster.submit_all(lambda worker: worker.ring.synchronize_weights(0)):
        with pytest.raises(ChecksumError, match=r"ranks \[2\]"):
            future.result(timeout=120)


def test_a_full_backlog_only_delays_senders(monkeypatch, expected_digest):
    monkeypatch.setattr(link_io, "_MAX_BACKLOG_BYTES", 1)
    with start_cluster(JOB, ["c", "c", "c"], thread_count=2) as cluster:
        for worker in cluster.workers:
            for link in worker.ring._links._outgoing.values():
                link.connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        assert cluster.run_all(lambda worker: worker.run_step(1))[0].digest == expected_digest


@pytest.mark.parametrize("uses_tls", [False, True])
def test_a_full_backlog_does_not_stall_a_thread_that_serves_its_own_sockets(
    monkeypatch, tmp_path, expected_digest, uses_tls
):
    monkeypatch.setattr(link_io, "_MAX_BACKLOG_BYTES", 1)
    create_credentials(tmp_path / "credentials")
    tls = load_tls_contexts(tmp_path / "credentials" if uses_tls else None)
    # With this timeout, no link check can flush a backlog before run_all gives up.
    with start_cluster(JOB, MACHINES, tls=tls, link_timeout_s=3600.0) as cluster:
        for worker in cluster.workers:
            for link in worker.ring._links._outgoing.values():
                link.connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        assert cluster.run_all(lambda worker: worker.run_step(1))[0].digest == expected_digest


def test_an_abort_wakes_a_thread_that_waits_on_its_sockets():
    with start_cluster(JOB, ["c", "c"], link_timeout_s=3600.0) as cluster:
        worker = cluster.workers[0]
        future = cluster.executor.submit(worker.run_step, 1)
        wait([future], timeout=1.0)
        worker.ring.abort()
        assert isinstance(future.exception(timeout=120), RingAborted)


def test_close_leaves_no_thread_behind():
    threads_before = set(threading.enumerate())
    with start_cluster(JOB, MACHINES, thread_count=2) as cluster:
        cluster.run_all(lambda worker: worker.run_step(1))
    wait_until(lambda: set(threading.enumerate()) <= threads_before)
