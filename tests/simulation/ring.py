"""A generation's data plane: it steps while all members are in it and can reach each other."""

from exactring.cluster import protocol
from exactring.cluster.protocol import STALL_DELAY_S

HALF_STEP_S = 0.04
MAX_PEER_COUNT = 64


class Ring:
    def __init__(self, world, number, plan):
        self._world, self._number, self._plan = world, number, plan
        self._workers = [world.ports[member.port] for member in plan.members]
        self._step, self._is_synchronized, self._is_last = plan.step, False, False
        self._progress_at_s = self._stalled_at_s = self._applied_at_s = world.clock.now_s
        world.clock.call_later(0, self._advance)

    def _is_member(self, worker):
        return worker.is_alive and worker.start and worker.start.generation == self._number

    def _advance(self):
        world = self._world
        members = [worker for worker in self._workers if self._is_member(worker)]
        if not members:
            return
        world.clock.call_later(HALF_STEP_S, self._advance)
        hosts = {worker.host for worker in members}
        is_cut = any(
            hosts.issuperset(link) and world.is_route_cut(*link, self._plan)
            for link in world.cut_links
        )
        is_connected = not (is_cut or any(worker.is_paused for worker in members))
        if len(members) == len(self._workers) and is_connected:
            self._progress_at_s = world.clock.now_s
            if not world.is_ring_stalled:
                self._run_half_step()
        elif (
            world.clock.now_s - self._progress_at_s > self._plan.failure_timeout_s
            and not self._is_last
        ):
            for worker in members:
                self._report_timeout(worker)
        elif world.clock.now_s - max(self._progress_at_s, self._stalled_at_s) > STALL_DELAY_S:
            self._stalled_at_s = world.clock.now_s
            for worker in members:
                worker.report_stall()

    def _report_timeout(self, worker):
        if not worker.is_paused:
            # In a large ring, a worker has links to few others.
            first_rank = worker.start.rank // MAX_PEER_COUNT * MAX_PEER_COUNT
            peers = enumerate(self._workers[first_rank : first_rank + MAX_PEER_COUNT], first_rank)
            ranks = [rank for rank, peer in peers if not self._world.is_reachable(worker, peer)]
            worker.report_failure("silent_link" if ranks else "link", *ranks)

    def _run_half_step(self):
        workers, plan = self._workers, self._plan
        if not self._is_synchronized:
            self._synchronize()
        elif self._is_last:
            pass
        elif self._waits_for_publication() and any(w.is_saving for w in workers):
            self._report_publication_wait()
        elif self._step + 1 in self._world.corrupted_steps:
            self._world.corrupted_steps.remove(self._step + 1)
            for worker in workers:
                worker.report_failure("error")
        elif self._step + 1 == self._world.scenario.overflow_step:
            if not any(worker.is_saving for worker in workers):
                self._save(is_last=True, overflow="overflow")
        elif all(worker.step == self._step for worker in workers):
            self._apply_step()
        else:
            is_last = self._step + 1 == plan.last_step or any(w.is_halting for w in workers)
            is_forced = is_last or plan.archives.includes_step(self._step + 1)
            is_busy = any(worker.is_saving for worker in workers)
            if is_forced and is_busy:
                self._report_publication_wait()
            else:
                self._step += 1
                self._finish_step(workers)
                if not is_forced and any(w.ending_generation == self._number for w in workers):
                    workers[0].reporter.send(protocol.GenerationEnded(self._number))
                    for worker in workers:
                        worker.start = None
                elif is_forced or (not is_busy and self._is_save_due()):
                    self._save(is_last)

    def _report_publication_wait(self):
        """Without a paused worker, the reports would only add pings that all answer."""
        world, now_s = self._world, self._world.clock.now_s
        if now_s - max(self._applied_at_s, self._stalled_at_s) > STALL_DELAY_S and any(
            w.is_alive and w.is_paused for workers in world.workers.values() for w in workers
        ):
            self._stalled_at_s = now_s
            for worker in self._workers:
                worker.report_stall()

    def _is_save_due(self):
        is_early = any(worker.is_save_early() for worker in self._workers)
        if self._plan.save_interval_s is None and not is_early:
            return self._world.clock.random.random() < 0.5
        return any(worker.is_save_overdue() for worker in self._workers)

    def _waits_for_publication(self):
        if self._plan.first_save == "blocking" and self._step == self._plan.step:
            return True
        return self._plan.archives.includes_step(self._step)

    def _synchronize(self):
        for worker in self._workers:
            if not worker.is_loaded and self._is_member(worker):
                worker.load_chunks()
        if all(worker.is_loaded and self._is_member(worker) for worker in self._workers):
            for worker in self._workers:
                worker.chunks = set(worker.list_held_chunks())
            self._is_synchronized = True
            if self._plan.first_save != "skipped":
                self._save(self._step >= self._plan.last_step)

    def _apply_step(self):
        """All holders apply the step, and only some finish it: the others are left pending."""
        assert len(self._workers) >= self._world.scenario.min_workers
        self._applied_at_s = self._world.clock.now_s
        for worker in self._workers:
            worker.pending_generation = self._number
        random = self._world.clock.random
        finished = random.sample(self._workers, random.randint(1, len(self._workers) - 1))
        for worker in finished:
            worker.step, worker.step_generation = self._step + 1, self._number
            worker.pending_generation = None

    def _finish_step(self, workers):
        for worker in workers:
            worker.step, worker.step_generation = self._step, self._number
            worker.pending_generation = None
        if self._step == self._plan.step + 1:
            workers[0].reporter.send(protocol.FirstStepCompleted(self._number))

    def _save(self, is_last, overflow=None):
        self._is_last = is_last
        self._world.record_save(self._plan, self._step)
        for worker in self._workers:
            worker.start_save(is_last, overflow)
