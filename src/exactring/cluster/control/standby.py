"""Choosing the machines of a large cluster that hold chunks, but neither compute nor relay.

Every hop of a step waits for its slowest machine. So when a job mostly waits for frames, it is
faster without the few machines at which frames arrive late (journal/prompt-machines.md).
"""

from collections import defaultdict
from statistics import mean, median

from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Worker

MIN_HOST_COUNT = 24  # among fewer, one machine's samples and links are worth more
MIN_DELAY_RATIO = 1.2  # to the median machine, from which a machine may stand by
CHANGE_DELAY_RATIO = 1.4  # from which that is worth a generation of its own
MAX_STANDBY_SHARE = 0.2
MIN_WAITING_SHARE = 0.3
AVERAGING_TIME_S = 10.0
RECOVERY_TIME_S = 300.0  # in which the excess delay of a machine on standby is mostly forgotten
MIN_CHANGE_INTERVAL_S = 60.0
_SAMPLE_INTERVAL_S = 1.0


class StandbySelector:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._delay_ratios: dict[str, float] = {}  # moving averages, by machine
        self._waiting_share = self._observed_s = 0.0
        self._sampled_at_s, self._change_due_at_s = context.now_s, context.now_s
        self._standby_machines: set[str] = set()  # of the current generation
        self.is_change_due = False  # other roles are worth the end of that generation

    def observe_workers(self, workers: list[Worker]) -> None:
        """Average the heartbeats of a training generation, and update is_change_due."""
        now_s = self._context.now_s
        if now_s < self._sampled_at_s + _SAMPLE_INTERVAL_S:
            return
        elapsed_s, self._sampled_at_s = min(now_s - self._sampled_at_s, AVERAGING_TIME_S), now_s
        delays_s: dict[str, list[float]] = defaultdict(list)
        waiting_shares = []
        for worker in workers:
            name, usage = worker.hello.machine.name, worker.heartbeat.usage
            if usage and usage.frame_delay_s and name not in self._standby_machines:
                delays_s[name].append(usage.frame_delay_s)
                waiting_shares.append(usage.waiting_s / max(usage.duration_s, 1e-3))
        if not delays_s:
            return
        self._observed_s += elapsed_s
        weight = elapsed_s / min(self._observed_s, AVERAGING_TIME_S)
        self._waiting_share += weight * (median(waiting_shares) - self._waiting_share)
        usual_delay_s, ratios = median(map(mean, delays_s.values())), self._delay_ratios
        for name, values in delays_s.items():
            ratio = ratios.get(name, 1.0)
            ratios[name] = ratio + weight * (mean(values) / usual_delay_s - ratio)
        for name in self._standby_machines & ratios.keys():
            ratios[name] -= (ratios[name] - 1) * elapsed_s / RECOVERY_TIME_S
        if self._observed_s < AVERAGING_TIME_S or now_s < self._change_due_at_s:
            return
        selected = self._select_machines(workers)
        has_recovered = 2 * len(selected) < len(self._standby_machines)
        self.is_change_due = has_recovered or any(
            ratios[name] >= CHANGE_DELAY_RATIO for name in selected - self._standby_machines
        )

    def start_generation(self, workers: list[Worker]) -> tuple[int, ...]:
        """Return the ranks that stand by in a new generation of workers."""
        selected = self._select_machines(workers) if self._observed_s >= AVERAGING_TIME_S else set()
        ranks = tuple(i for i, w in enumerate(workers) if w.hello.machine.name in selected)
        self.adopt_ranks(workers, ranks)
        return ranks

    def adopt_ranks(self, workers: list[Worker], ranks: tuple[int, ...]) -> None:
        names = {w.hello.machine.name for rank, w in enumerate(workers) if rank in ranks}
        if names != self._standby_machines:
            self._context.log("standby_changed", machines=sorted(names))
            self._change_due_at_s = self._context.now_s + MIN_CHANGE_INTERVAL_S
        self._standby_machines, self.is_change_due = names, False

    def _select_machines(self, workers: list[Worker]) -> set[str]:
        hellos = [worker.hello for worker in workers if worker.hello.computes]
        if (
            len({h.host for h in hellos}) < MIN_HOST_COUNT
            or self._waiting_share < MIN_WAITING_SHARE
        ):
            return set()
        ratios = {h.machine.name: self._delay_ratios.get(h.machine.name, 1.0) for h in hellos}
        slowest = sorted(ratios, key=lambda name: (-ratios[name], name))
        count = int(MAX_STANDBY_SHARE * len(ratios))
        return {name for name in slowest[:count] if ratios[name] >= MIN_DELAY_RATIO}
