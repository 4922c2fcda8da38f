"""The inputs and outputs of a machine's Lifecycle."""

import enum

from msgspec import Struct


class Role(enum.StrEnum):
    WORKER = "worker"
    SWITCH = "run switch"
    AGENT = "interval agent"
    HANDOVER_SERVICE = "handover service"  # serves the disk while the agent replaces the workers
    LEADERLESS_HANDOVER = "leaderless handover"


class ProcessId(Struct, frozen=True, order=True, array_like=True):
    role: Role
    index: int = 0


class ProcessExit(enum.IntEnum):
    """The exit codes by which a process tells its supervisor why it ended. Others are crashes."""

    DONE = 0  # the job has ended, and the machine has --exit-when-done
    HANDED_OVER = 70  # a leader has moved the machine's vote, and its copies are confirmed
    RELEASED = 71  # no coordinator needs the process, but the disk may have the only copies
    SWITCH_REQUESTED = 72  # the machine record has a switch
    NEEDS_AGENT = 73  # the coordinator assigns the intervals of a replay
    NEEDS_WORKERS = 74  # it no longer does


class _Value(Struct, frozen=True, tag=True):
    pass


# Reports, which a process sends to its supervisor.


class LeaderHeard(_Value, frozen=True):
    failure_timeout_s: float
    expects_leader: bool  # after a loss of this one, which has not announced its exit


class LeaderMissed(_Value, frozen=True):
    """An attempt on each coordinator URL has found no leader."""

    has_follower: bool


class CopiesAdvanced(_Value, frozen=True):
    confirmed_count: (
        int  # of the chunk copies and blob parts that peers have taken from the process
    )


class BackupAwaited(_Value, frozen=True):
    """The leader is writing the last backup, which has its own timeouts."""


class CopiesChecked(_Value, frozen=True):
    """The result of one attempt to have the disk's data confirmed."""

    shortfall: str | None  # describes the data that lacks copies
    receiver_count: int  # of the peers that answered, and are not leaving
    has_vote: bool = False  # only a leaderless handover checks it


class ProcessFailed(_Value, frozen=True):
    """A restart would fail in the same way."""

    exit_code: int
    message: str


Report = LeaderHeard | LeaderMissed | CopiesAdvanced | BackupAwaited | CopiesChecked | ProcessFailed

# Events.


class Tick(_Value, frozen=True):
    pass


class KernelsLoaded(_Value, frozen=True):
    pass


class StopRequested(_Value, frozen=True):
    is_interrupt: bool = False  # Ctrl-C, which ends a leave that is under way


class Reported(_Value, frozen=True):
    process: ProcessId
    report: Report


class ProcessExited(_Value, frozen=True):
    """It follows all reports of the process, once, and also answers KillProcess."""

    process: ProcessId
    exit_code: int


Event = Tick | KernelsLoaded | StopRequested | Reported | ProcessExited

# Actions.


class StartProcess(_Value, frozen=True):
    process: ProcessId
    crash_exit_code: int | None = None  # of its predecessor; a crash loop delays the start


class KillProcess(_Value, frozen=True):
    process: ProcessId


class AnnounceLeave(_Value, frozen=True):
    """Send SIGTERM to each process, also to those that start later."""


class Exit(_Value, frozen=True):
    """Kill all processes, and end the command. It is the last action."""

    exit_code: int
    message: str = ""


Action = StartProcess | KillProcess | AnnounceLeave | Exit
