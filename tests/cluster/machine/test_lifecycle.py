"""Transcripts and random histories of a machine's Lifecycle."""

from pathlib import Path
from random import Random
from unittest.mock import ANY

import pytest

from exactring.cluster.machine import events
from exactring.cluster.machine.events import ProcessExit, ProcessId, Role
from exactring.cluster.machine.leave import HANDOVER_TIMEOUT_S
from exactring.cluster.machine.lifecycle import Lifecycle

HANDOVER = ProcessId(Role.LEADERLESS_HANDOVER)
NAMES = {
    **vars(events),
    **ProcessExit.__members__,
    "ANY": ANY,
    "w0": ProcessId(Role.WORKER, 0),
    "w1": ProcessId(Role.WORKER, 1),
    "switch": ProcessId(Role.SWITCH),
    "agent": ProcessId(Role.AGENT),
    "service": ProcessId(Role.HANDOVER_SERVICE),
    "handover": HANDOVER,
}
SECTIONS = Path(__file__).with_name("transcripts.txt").read_text().split("\n== ")[1:]
TRANSCRIPTS = dict(section.split("\n", 1) for section in SECTIONS)


@pytest.mark.parametrize("title", TRANSCRIPTS)
def test_transcript(title):
    lifecycle = Lifecycle(worker_count=2, failure_timeout_s=5, exit_when_done=True)
    for line in TRANSCRIPTS[title].replace("...\n", TRANSCRIPTS["launch"]).splitlines():
        now_s, _, expressions = line.partition(" ")
        event, _, expected = expressions.partition(" -> ")
        actions = lifecycle.handle_event(eval(event, NAMES), float(now_s))
        assert actions == eval(f"[{expected}]", NAMES), line


def draw_event(random, processes):
    if not processes or random.random() < 0.2:
        return random.choice([events.Tick(), events.KernelsLoaded(), events.StopRequested()])
    process = random.choice(sorted(processes))
    shortfall, has_vote = random.choice([None, "step 7"]), random.random() < 0.3
    reports, exit_codes = [events.CopiesChecked(shortfall, random.randint(0, 3), has_vote)], [-9]
    if process.role is Role.SWITCH:
        return events.ProcessExited(process, random.choice([1, ProcessExit.NEEDS_WORKERS]))
    if process != HANDOVER:
        reports += [events.LeaderHeard(5, random.random() < 0.5), events.LeaderMissed(False)]
        exit_codes += [*ProcessExit, ProcessExit.RELEASED]
    if random.random() < 0.4:
        return events.ProcessExited(process, random.choice(exit_codes))
    return events.Reported(process, random.choice(reports))


def run_random_history(random):
    """Return the exit code of a leave, or None if the machine exited without one."""
    lifecycle, processes = Lifecycle(2, 5, exit_when_done=False), set()
    noticed_at_s, has_overlapped = None, False  # the handover process, with one that writes
    for now_s in range(1000):
        event = draw_event(random, processes)
        if isinstance(event, events.ProcessExited):
            processes.remove(event.process)
        if noticed_at_s is None and isinstance(event, events.StopRequested):
            noticed_at_s = now_s
        for action in lifecycle.handle_event(event, now_s):
            match action, event:
                case events.StartProcess(process), _:
                    assert process not in processes
                    has_overlapped = bool(processes) or process != HANDOVER
                    processes.add(process)
                    assert NAMES["switch"] not in processes or len(processes) == 1
                case events.KillProcess(process), _:
                    assert process in processes
                case events.Exit(), _ if noticed_at_s is None:
                    return None
                case events.Exit(0), events.Reported(process, report):
                    assert (process, report.shortfall, report.has_vote) == (HANDOVER, None, False)
                    assert not has_overlapped
                    return 0
                case events.Exit(exit_code), _:
                    assert exit_code or event.exit_code == ProcessExit.HANDED_OVER
                    return exit_code
        assert noticed_at_s is None or now_s < noticed_at_s + 2 * HANDOVER_TIMEOUT_S
    raise AssertionError("the machine did not exit")


def test_leave_ends_in_time_and_with_0_only_after_a_confirmation():
    assert {run_random_history(Random(seed)) for seed in range(3000)} == {None, 0, 6}
