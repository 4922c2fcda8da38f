"""A worker's part in preparing the next generation: probation, probes and prefetching."""

import logging
from collections.abc import Callable

from exactring.cluster.protocol import Plan, Prepare, Prepared
from exactring.cluster.worker.engine import Engine
from exactring.cluster.worker.leader.probation import ProbationError, probe_addresses, run_probation
from exactring.cluster.worker.resources import Resources, Send
from exactring.cluster.worker.state.prefetch import Prefetch
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.job.layout import Layout
from exactring.system import failpoints

_logger = logging.getLogger(__name__)


class WorkerPreparation:
    def __init__(
        self,
        resources: Resources,
        request: Prepare,
        retained_state: RetainedTrainingState,
        send: Send,
    ) -> None:
        self._resources, self._request, self._send = resources, request, send
        self._retained_state = retained_state
        self.prefetch = Prefetch(resources, request.timeout_s)

    def pass_probation(self, get_engine: Callable[[Plan, Layout], Engine]) -> bool:
        """Run a joiner's checks on the training thread. Report a failure, and return False."""
        probation = self._request.probation
        assert probation is not None
        if self.prefetch.cancellation.is_cancelled:
            return False
        try:
            addresses = self._request.probed_addresses
            run_probation(self._resources, probation, addresses, self._retained_state, get_engine)
        except ProbationError as error:
            self._retained_state.drop_state()
            self._report_problem(str(error))
            return False
        return True

    def run_prefetch(self) -> None:
        """Probe the peers, then prefetch until the next generation. It never raises."""
        request, state = self._request, self._retained_state.get_state()
        if self.prefetch.cancellation.is_cancelled:
            return
        try:
            errors = probe_addresses(self._resources, request.probed_addresses, request.timeout_s)
            report = Prepared(
                generation=request.generation, number=request.number, probe_errors=tuple(errors)
            )

            def report_convergence() -> None:
                failpoints.hit("prefetch.before_report")
                self._send(report)

            if state is None:
                report_convergence()
            else:
                self.prefetch.run_rounds(state[0], request.fetches, report_convergence)
        except (MemoryError, RuntimeError, OSError) as error:  # RuntimeError: no thread can start
            self.prefetch.close()
            self._report_problem(f"prefetch: {error!r}")

    def _report_problem(self, problem: str) -> None:
        _logger.warning("this worker cannot prepare for the next generation: %s", problem)
        request = self._request
        self._send(Prepared(generation=request.generation, number=request.number, problem=problem))
