"""A probe may take the coordinator's open port for the end of its start."""

import socket

from exactring.cluster.coordinator import server
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from tests.support.jobs import build_job


def test_port_opens_only_after_the_inputs_are_copied(tmp_path, monkeypatch):
    open_listener, listeners, was_open = server.open_listener, [], []

    def record_listener(*address):
        listeners.append(open_listener(*address))
        return listeners[-1]

    def record_port(*_):
        was_open.append(any(listener.fileno() >= 0 for listener in listeners))

    monkeypatch.setattr(server, "open_listener", record_listener)
    monkeypatch.setattr(server, "store_job_inputs", record_port)
    settings = CoordinatorSettings(
        run=RunSettings(job=build_job()), run_directory=tmp_path, host="127.0.0.1", port=0
    )
    with server.open_coordinator(settings, None, None) as (listener, *_):
        socket.create_connection(listener.getsockname()).close()
    assert was_open == [False]
