"""The processes of a machine in an interval replay. Their imports load the kernels."""

import asyncio

from exactring.cluster.machine.events import ProcessExit, Role
from exactring.cluster.machine.supervisor import Program, report_failure
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.settings import WorkerSettings
from exactring.errors import ExactringError

SNAPSHOT_DIRECTORY = "intervals"


def _run_agent(settings: WorkerSettings, supervisor: SupervisorLink) -> int:
    from exactring.replay.intervals.agent import Agent, NotIntervalReplayError

    try:
        is_done = Agent(settings, settings.data_directory / SNAPSHOT_DIRECTORY).run_assignments()
    except NotIntervalReplayError:
        return ProcessExit.NEEDS_WORKERS
    except ExactringError as error:
        return report_failure(supervisor, error)
    return ProcessExit.DONE if is_done else ProcessExit.RELEASED


def _run_handover_service(settings: WorkerSettings, supervisor: SupervisorLink) -> int:
    from exactring.replay.intervals.handover_service import HandoverService

    service = HandoverService(settings, supervisor)
    return asyncio.new_event_loop().run_until_complete(service.serve_peers())


INTERVAL_PROGRAMS: dict[Role, Program] = {
    Role.AGENT: _run_agent,
    Role.HANDOVER_SERVICE: _run_handover_service,
}
