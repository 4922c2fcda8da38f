"""Helpers that faults/test_overflow.py shares with other tests."""

from tests.faults.workloads import Workload

OVERFLOWING = Workload(
    steps=1000, optimizer="learning_rate = 1\nweight_decay = 0\nwarmup_steps = 0", exclusions=()
)
