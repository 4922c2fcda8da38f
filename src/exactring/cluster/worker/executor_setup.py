"""Creating a generation's executor. That of a planned change is connected beside the steps."""

import logging
from concurrent.futures import Future

import numpy as np

from exactring.cluster.protocol import Plan, Prepared, Start, decode_plan
from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.engine import Engine
from exactring.cluster.worker.resources import Send
from exactring.job.layout import Layout
from exactring.numerics.held_state import HeldState
from exactring.step.collective.plan import RingMember, RingPlan
from exactring.step.executor import StepExecutor
from exactring.step.recomputation import add_checking_holders
from exactring.system import failpoints
from exactring.system.background import start_daemon_call
from exactring.transport.endpoint import Endpoint

_logger = logging.getLogger(__name__)


def build_ring_plan(plan: Plan) -> RingPlan:
    members = tuple(
        RingMember(m.machine, m.host, m.port, m.thread_count, m.computes) for m in plan.members
    )
    recomputed_steps = frozenset(step for step in plan.recomputed_steps if step > plan.step)
    if plan.recompute_fraction or recomputed_steps:
        members = add_checking_holders(members)
    return RingPlan(
        run_key=f"{plan.run_id}:{plan.job_hash}",
        generation=plan.attempt,
        members=members,
        holders=np.frombuffer(plan.holders, "<i4").reshape(-1, plan.replica_count).copy(),
        collective=plan.collective,
        link_timeout_s=plan.failure_timeout_s,
        recompute_fraction=plan.recompute_fraction,
        recomputed_steps=recomputed_steps,
        check_mode=plan.check_mode,
    )


def create_executor(
    endpoint: Endpoint, plan: RingPlan, rank: int, engine: Engine, state: tuple[Layout, HeldState]
) -> StepExecutor:
    (layout, held_state), pool = state, engine.resources.pool
    return StepExecutor(
        endpoint, plan, rank, layout, engine.weights, engine.trainer, held_state, pool
    )


class StandbyExecutor:
    """The next generation's executor, with open links. It touches no state before it is taken."""

    def __init__(self, start: Start) -> None:
        self._start, self.plan = start, decode_plan(start.plan)
        self._executor: Future[StepExecutor | None] = Future()
        self._cancellation = Cancellation()

    def connect(
        self, endpoint: Endpoint, engine: Engine, state: tuple[Layout, HeldState], send: Send
    ) -> None:
        """Open the links, and send Prepared. After a failure, the leader plans another attempt."""
        start, executor, problem = self._start, None, None
        assert start.preparation_number is not None
        try:
            self._cancellation.raise_if_cancelled()
            ring_plan = build_ring_plan(self.plan)
            executor = create_executor(endpoint, ring_plan, start.rank, engine, state)
            self._cancellation.add_callback(executor.abort)
            failpoints.hit("switch.connect")
            executor.connect()
            failpoints.hit("switch.before_report")
        except Exception as error:
            _logger.debug("attempt %d cannot connect: %r", self.plan.attempt, error)
            problem = f"links: {error!r}"
        self._executor.set_result(executor)
        send(
            Prepared(generation=start.generation, number=start.preparation_number, problem=problem)
        )

    def take_executor(self) -> StepExecutor | None:
        """Wait until connect has returned. The caller must close the executor."""
        executor, self._executor = self._executor.result(), Future()
        return executor

    def close(self) -> None:
        """Close the executor in the background, unless it was taken."""

        def close_executor(future: Future[StepExecutor | None]) -> None:
            if executor := future.result():
                start_daemon_call(executor.close, "standby")

        self._cancellation.cancel()
        future, self._executor = self._executor, Future()
        future.add_done_callback(close_executor)
