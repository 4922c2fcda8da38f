"""Helpers that cluster/test_placement.py shares with other tests."""

import numpy as np

from exactring.cluster.control.copies.placement import place_on_workers
from exactring.cluster.protocol import Member
from exactring.cluster.settings import RunOptions
from exactring.job.layout import Layout
from tests.support.jobs import build_job

LAYOUT = Layout(build_job(hidden_sizes=(2048, 2048), categorical_cardinalities=(4_000_000,)))


def build_members(worker_counts):
    return [
        Member(f"machine-{machine:02d}", "host", index, 1, True)
        for machine, count in enumerate(worker_counts)
        for index in range(count)
    ]


def list_held(holders, member_count):
    return [
        set(np.flatnonzero((holders == rank).any(axis=1)).tolist()) for rank in range(member_count)
    ]


def place_fresh(members):
    return place_on_workers(LAYOUT, members, [set() for _ in members], {}, RunOptions())


def place_again(members, held):
    return place_on_workers(LAYOUT, members, held, {}, RunOptions())
