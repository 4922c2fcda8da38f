"""The parent of a local cluster that replays intervals."""

from exactring.cluster.launch.launcher_process import report_error, run_launcher
from exactring.cluster.logs import configure_logging
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.settings import WorkerSettings
from exactring.errors import ExactringError, InputError
from exactring.replay.intervals.server import run_interval_coordinator
from exactring.storage.directories.history import HistoryStore


def _run_agent(settings: WorkerSettings, _supervisor: SupervisorLink) -> int:
    """The checkpoints of its intervals go where the readers of a run directory expect them."""
    from exactring.replay.intervals.agent import Agent

    configure_logging(f"{settings.machine}.{settings.worker_index}")
    store = HistoryStore(settings.data_directory).checkpoints
    store.delete_abandoned_writes()
    try:
        Agent(settings, store.directory).run_assignments()
    except ExactringError as error:
        report_error(error)
        return InputError.exit_code  # the only one after which the launcher starts no other
    return 0


if __name__ == "__main__":
    run_launcher(run_interval_coordinator, _run_agent)
