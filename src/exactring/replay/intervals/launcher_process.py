"""The parent of a local cluster that replays intervals."""

from exactring.cluster.launch.launcher_process import report_error, run_launcher
from exactring.cluster.settings import WorkerSettings
from exactring.errors import ExactringError, InputError
from exactring.replay.intervals.server import run_interval_coordinator
from exactring.storage.directories.history import HistoryStore


def _run_agent(settings: WorkerSettings) -> int:
    """The checkpoints of its intervals go where the readers of a run directory expect them."""
    from exactring.replay.intervals.agent import Agent

    directory = HistoryStore(settings.data_directory).checkpoints.directory
    try:
        Agent(settings, directory).run_assignments()
    except ExactringError as error:
        report_error(error)
        return InputError.exit_code  # the only one after which the launcher starts no other
    return 0


if __name__ == "__main__":
    run_launcher(run_interval_coordinator, _run_agent)
