"""`python -m tests.faults.planted_bugs BUG ARGUMENT...` runs the product with one bug patched in.

Workers are forked, so they inherit the patch. The product itself has no switch for any of this.
"""

import itertools
import multiprocessing
import os
import sys

FAULTY_STEP = 5


def count_across_restarts():
    """Return a counter that the forked workers share, so that a one-time fault occurs once."""
    count = multiprocessing.RawValue("q", -1)

    def increment_count():
        count.value += 1
        return count.value

    return iter(increment_count, None)


def skip_fsync(name_part):
    real_fsync = os.fsync

    def fsync(descriptor):
        if name_part not in os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}")):
            real_fsync(descriptor)

    os.fsync = fsync


def publish_fastest_copy():
    from exactring.cluster.control.commit import saves

    saves.MIN_HOLDER_COUNT = 1


def postpone_every_join():
    """Not a bug: it makes a small cluster admit joiners as a large one does."""
    from exactring.cluster.control.membership import admission

    admission.MIN_AMORTIZATION_TIME_IN_TIMEOUTS, admission.MAX_POSTPONEMENT_IN_TIMEOUTS = 0, 1000
    admission.MAX_POSTPONEMENT_S = 2000


def hold_every_join():
    """Not a bug either: after a failure, a small cluster holds joins and paces copies."""
    from exactring.cluster.control.copies import repair
    from exactring.cluster.control.membership.admission import Admission

    repair.MIN_PACED_CHUNK_COUNT = 1
    Admission._is_join_held = lambda self, *_: self._context.now_s < self._failed_at_s + 60


def disable_lease_expiry():
    """Not a bug: only a preemption then replaces the leader."""
    from exactring.cluster.store import election

    election.LEASE_DURATION_S = float("inf")


def fix_suspicion_timeout():
    """Not a bug: short pauses in a row would otherwise lengthen the timeout."""
    from exactring.cluster.control.health import suspicion

    suspicion.SuspicionDetector.compute_timeout_s = lambda _: 1.0


def keep_one_copy():
    from exactring.cluster.control.copies.repair import Repair
    from exactring.cluster.control.membership import generation

    real_place = generation.place_on_workers
    generation.place_on_workers = lambda *arguments: real_place(*arguments)[:, :1].copy()
    publish_fastest_copy()
    Repair._plan_copies = lambda *_: []


def apply_step_twice():
    """Every holder moves its weights twice as far, so all of the product's checksums agree."""
    from exactring.numerics.held_state import HeldState
    from exactring.numerics.optimizers.coefficients import Coefficients

    real_describe = HeldState.describe_arrays

    def describe_arrays(self, step):
        arrays = real_describe(self, step)
        table = arrays.coefficient_table.copy()
        table[:, Coefficients._fields.index("step_shift")] -= step == FAULTY_STEP
        return arrays._replace(coefficient_table=table)

    HeldState.describe_arrays = describe_arrays


def answer_with_stale_head():
    """Until the machines have answered, serve the head from the coordinator's own disk."""
    from msgspec.structs import replace

    from exactring.cluster.control.leader import Leader

    real_get_status = Leader.get_status

    def get_status(self, is_confirmed):
        status, mirror = real_get_status(self, is_confirmed), self._context.term.mirror
        if status.saved_step is not None or mirror is None:
            return status
        head = mirror.entries[-1]
        hashes = {"weights_hash": head.weights_hash, "chain_hash": head.chain_hash}
        return replace(status, saved_step=head.step, **hashes)

    Leader.get_status = get_status


def double_segment():
    """Add one worker's sums of one chunk twice, with the product's checksums turned off."""
    import numpy as np

    from exactring.numerics.model.gradients.weight_gradients import compute_gradients
    from exactring.numerics.slice_trainer import SliceTrainer
    from exactring.step.executor import StepExecutor

    real_forward, real_describe = SliceTrainer.start_slice, SliceTrainer.describe_gradients

    def start_slice(self, step, start, *arguments):
        self.is_faulty = step == FAULTY_STEP and start > 0
        real_forward(self, step, start, *arguments)

    def describe_gradients(self, layer_index):
        gradients = real_describe(self, layer_index)
        if layer_index == 0 and self.is_faulty:
            sums = np.zeros(self.layout.dense_parameter_count, np.int64)
            compute_gradients(gradients, 0, sums)
            return gradients._replace(earlier_sums=sums)
        return gradients

    StepExecutor._verify_checksums = lambda *_: None
    SliceTrainer.start_slice = start_slice
    SliceTrainer.describe_gradients = describe_gradients


def keep_every_checkpoint():
    from exactring.storage.checkpoints.store import CheckpointStore

    CheckpointStore.delete_steps = lambda *_: None


def ignore_min_workers():
    from exactring.cluster.control.membership import generation_starter, recovery, recovery_state

    for module in (generation_starter, recovery, recovery_state):
        module.find_shortage = lambda _, machines: None if len(machines) > 1 else "one machine"


def flip_bit_in_memory(create_counter=count_across_restarts):
    """A hardware fault rather than a bug: once, one moment of one holder changes.

    The bit is in the second moment's exponent, so it changes the weight in the next steps. Rounding
    erases a flip of the mantissa's lowest bit in 4% of all steps (journal/bit-flip-test.md).
    """
    from exactring.numerics.held_state import HeldState

    real_commit, commit_counts = HeldState.commit, create_counter()

    def commit(self):
        real_commit(self)
        if next(commit_counts) == FAULTY_STEP:
            state = self.export_chunk(self.chunk_indices[0])
            state[-1] ^= 4
            self.load_chunk(self.chunk_indices[0], state)

    HeldState.commit = commit


def flip_bit_in_snapshot(create_counter=count_across_restarts):
    """The smallest fault: the lowest bit of one moment differs in one holder's save, no weight."""
    from exactring.numerics.held_state import HeldState

    real_commit, real_export = HeldState.commit, HeldState.export_chunk
    commit_counts, pending_chunks = create_counter(), set()

    def commit(self):
        real_commit(self)
        if next(commit_counts) == FAULTY_STEP:
            pending_chunks.add(self.chunk_indices[0])

    def export_chunk(self, chunk_index):
        state = real_export(self, chunk_index)
        if chunk_index in pending_chunks:
            pending_chunks.clear()
            state[-2] ^= 1
        return state

    HeldState.commit, HeldState.export_chunk = commit, export_chunk


def miscompute_errors(row_share=0.001, correct_pass_count=0):
    """A faulty core: an elementwise result in row_share of the rows is wrong before any checksum.

    The first correct_pass_count forward passes of a process are right.
    """
    import numpy as np

    from exactring.numerics.model.gradients.backward_sampler import BackwardSampler
    from exactring.numerics.model.statistics import BALANCE_INDEX

    real_forward, generator = BackwardSampler.run_forward, np.random.default_rng(1)
    pass_counts = itertools.count()

    def run_forward(self, step, *arguments):
        real_forward(self, step, *arguments)
        errors = self.get_rows().errors
        is_faulty = next(pass_counts) >= correct_pass_count and step > FAULTY_STEP
        is_wrong = (generator.random(len(errors)) < row_share) & is_faulty
        errors[is_wrong] += 64
        self._statistics[0, BALANCE_INDEX] += 64 * is_wrong.sum()

    BackwardSampler.run_forward = run_forward


def miscompute_row_once():
    """One row's error is wrong in one pass, which the row checks almost always miss."""
    from exactring.numerics.model.gradients.backward_sampler import BackwardSampler
    from exactring.numerics.model.statistics import BALANCE_INDEX

    real_forward, pass_counts = BackwardSampler.run_forward, count_across_restarts()

    def run_forward(self, *arguments):
        real_forward(self, *arguments)
        if next(pass_counts) == FAULTY_STEP:
            self.get_rows().errors[0] += 1024
            self._statistics[0, BALANCE_INDEX] += 1024

    BackwardSampler.run_forward = run_forward


def damage_row_checker_once():
    """From FAULTY_STEP on, the first worker process rejects a right row in every check."""
    from exactring.numerics.slice_trainer import SliceTrainer

    real_check, call_counts, damaged_pids = SliceTrainer.check_rows, count_across_restarts(), set()

    def check_rows(self, records):
        if next(call_counts) == FAULTY_STEP:
            damaged_pids.add(os.getpid())
        return [0] if os.getpid() in damaged_pids else real_check(self, records)

    SliceTrainer.check_rows = check_rows


def miscompute_digest_once():
    """A holder hashes right weights wrongly, as it would with a flipped round constant."""
    from exactring.step.context import RingContext

    real_take, call_counts = RingContext.take_digests, count_across_restarts()

    def take_digests(self, is_confirming):
        indices, digests = real_take(self, is_confirming)
        is_step = len(self.held_state._find_pending_dense_chunks()) > 0
        if is_step and next(call_counts) == FAULTY_STEP:
            digests[:, 0] ^= 1
        return indices, digests

    RingContext.take_digests = take_digests


def miscount_overflows_once():
    from exactring.numerics.held_state import HeldState

    real_get, call_counts = HeldState.get_pending_counts, count_across_restarts()

    def get_pending_counts(self, chunk_indices):
        counts = real_get(self, chunk_indices)
        counts[0, 0] += next(call_counts) == FAULTY_STEP
        return counts

    HeldState.get_pending_counts = get_pending_counts


def miscompute_loss_once(create_counter=count_across_restarts):
    """The first time that FAULTY_STEP runs, its loss is wrong, which no checksum can see."""
    from exactring.cluster.worker import step_loop

    real_summarize, call_counts = step_loop.summarize_step, create_counter()

    def summarize_step(job, layout, step, *arguments):
        summary = real_summarize(job, layout, step, *arguments)
        is_wrong = step == FAULTY_STEP and next(call_counts) == 0
        return summary._replace(loss=summary.loss + is_wrong)

    step_loop.summarize_step = summarize_step


def flip_bit_in_dataset_page(create_counter=count_across_restarts):
    """Flip a bit of a prefetched page once on each machine, after the page was verified."""
    from exactring.cluster.worker.pages.page_windows import Window

    real_read, call_counts = Window.read_batch, create_counter()

    def read_batch(self, indices, *arguments):
        if next(call_counts) == FAULTY_STEP:
            page_number = indices[0] >> self.cache.reader.layout.page_shift
            self.table.pages[self.table.page_numbers.searchsorted(page_number), 0] ^= 1
        return real_read(self, indices, *arguments)

    Window.read_batch = read_batch


def omit_frames():
    """From the generation's FAULTY_STEP-th collective on, send no partial sums."""
    from exactring.step.collective.links import Links
    from exactring.transport.frames import Kind

    real_send = Links.send

    def send(self, header, *arguments, **options):
        if header.collective < FAULTY_STEP or header.key.kind != Kind.DENSE_PARTIAL:
            real_send(self, header, *arguments, **options)

    Links.send = send


def refuse_threads():
    """As under `ulimit -v`, a worker connects, and then cannot start its training thread."""
    import threading

    real_start = threading.Thread.start

    def start(self):
        if self.name.startswith("training"):
            raise RuntimeError("can't start new thread")
        real_start(self)

    threading.Thread.start = start


def build_command(bug):
    return sys.executable, "-m", "tests.faults.planted_bugs", bug


BUGS = {
    "bit-flip": flip_bit_in_memory,
    "bit-flip-in-snapshot": flip_bit_in_snapshot,
    "bit-flip-in-page": flip_bit_in_dataset_page,
    "chunks-not-synced": lambda: skip_fsync(".chunks"),
    "commit-record-not-synced": lambda: skip_fsync("state.json"),
    "fastest-copy-only": publish_fastest_copy,
    "faulty-core": miscompute_errors,
    "broken-core": lambda: miscompute_errors(row_share=0.9, correct_pass_count=30),
    "wrong-row-once": miscompute_row_once,
    "damaged-row-checker-once": damage_row_checker_once,
    "wrong-digest-once": miscompute_digest_once,
    "wrong-count-once": miscount_overflows_once,
    "wrong-loss-once": miscompute_loss_once,
    # These recur in every process, so also after the restart that follows a failed check.
    "recurring-bit-flip": lambda: flip_bit_in_memory(itertools.count),
    "recurring-bit-flip-in-snapshot": lambda: flip_bit_in_snapshot(itertools.count),
    "recurring-bit-flip-in-page": lambda: flip_bit_in_dataset_page(itertools.count),
    "recurring-wrong-loss": lambda: miscompute_loss_once(itertools.count),
    "omitted-frame": omit_frames,
    "fixed-suspicion-timeout": fix_suspicion_timeout,
    "endless-lease": disable_lease_expiry,
    "postponed-joins": postpone_every_join,
    "held-joins": hold_every_join,
    "no-threads": refuse_threads,
    "one-copy-only": keep_one_copy,
    "step-applied-twice": apply_step_twice,
    "stale-head": answer_with_stale_head,
    "doubled-segment": double_segment,
    "no-deletion": keep_every_checkpoint,
    "min-workers-ignored": ignore_min_workers,
}

if __name__ == "__main__":
    from exactring.cli.main import main

    BUGS[sys.argv.pop(1)]()
    main()
