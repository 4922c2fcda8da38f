"""Helpers that step/test_ring_faults.py shares with other tests."""


def intercept_frames(worker, intercept):
    """Call intercept(send, header, payload) in place of each send of worker."""
    ring_links = worker.ring._links
    send = ring_links.send
    ring_links.send = lambda header, payload, priority: intercept(
        lambda header, payload: send(header, payload, priority), header, payload
    )
