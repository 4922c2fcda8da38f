"""Forward sampling of numerics.md, on Python integers. It shares no code with the product."""

import math
from decimal import Decimal
from fractions import Fraction

from msgspec import UNSET
from msgspec.structs import replace

from tests.support.optimizer_reference import (
    ReferenceState,
    compute_weight_shift,
    derive_key,
    draw_bits,
    list_chunk_indices,
)
from tests.support.step_reference import ReferenceStep, Tensor, describe_tensors, find_keep_shift


def build_pilot_job(job):
    pilot, data = job.optimizer.pilot, job.data
    counts = tuple(min(count, pilot.max_row_count) for count in data.categorical_cardinalities)
    model = type(job.model)(
        hidden_sizes=pilot.hidden_sizes,
        embedding_sizes=(pilot.embedding_size,) * len(counts),
        level_table_width=2,
        columns=job.model.columns,
    )
    prefixes = "", "input_", "hidden_", "level_", "embedding_"
    optimizer = replace(
        job.optimizer,
        **{f"{prefix}learning_rate": pilot.learning_rate for prefix in prefixes},
        algorithm="adamw",
        beta1=Decimal("0.875"),
        weight_decay=Decimal("0.125"),
        input_epsilon=Decimal(0),
        backward_sampling=False,
        pilot=UNSET,
    )
    data = replace(data, categorical_cardinalities=counts)
    return replace(job, data=data, model=model, optimizer=optimizer)


def pack_pilot(state):
    """Return the words that stand for state in the history."""
    content = b""
    for index, tensor in enumerate(state.tensors):
        values, width = (
            state.get_compute_values(index),
            (tensor.compute_limit.bit_length() + 1) // 8,
        )
        for indices in list_chunk_indices(tensor):
            content += b"".join(values[i].to_bytes(width, "little", signed=True) for i in indices)
    content += bytes(-len(content) % 4)
    starts = range(0, len(content), 4)
    return [int.from_bytes(content[i : i + 4], "little", signed=True) for i in starts]


class PilotReferenceTrainer:
    """Like ReferenceTrainer. It keeps the earlier pilots, and never reads the history."""

    def __init__(self, job):
        self.job, self.step, self.pilot_job = job, 0, build_pilot_job(job)
        self.main = ReferenceState(job, describe_tensors(job))
        self.pilot = ReferenceState(self.pilot_job, describe_tensors(self.pilot_job), is_lazy=False)
        self.choosers = [ReferenceStep(self.pilot_job, self.pilot, 0)] * 2
        self.history = [pack_pilot(self.pilot)] * 2

    @property
    def state(self):
        """All tensors in canonical order."""
        state, count = ReferenceState(self.job, []), len(self.job.model.embedding_sizes)
        words = self.history[0] + self.history[1]
        state.tensors, state.values = list(self.main.tensors), list(self.main.values)
        index = len(state.tensors) - count
        state.tensors[index:index] = [
            *(tensor._replace(name=f"pilot.{tensor.name}") for tensor in self.pilot.tensors),
            Tensor("pilot.history", "history", 1, len(words), 28, 2**31, 28),
        ]
        state.values[index:index] = [*self.pilot.values, [(word, 0, 0) for word in words]]
        return state

    def run_step(self, batch):
        self.step += 1
        sums = ReferenceStep(self.job, self.main, self.step)
        pilot_sums = ReferenceStep(self.pilot_job, self.pilot, self.step)
        chooser, *self.choosers = *self.choosers, pilot_sums
        self.history = [self.history[1], pack_pilot(self.pilot)]
        self.chosen_positions = []
        samples = zip(*(array.tolist() for array in batch), strict=True)
        for position, (levels, categories, label, weight) in enumerate(samples):
            rows = [category % self.job.optimizer.pilot.max_row_count for category in categories]
            errors = chooser.run_forward(position, levels, rows, label, weight)[0]
            if weight := self._sample_weight(position, errors, weight):
                self.chosen_positions.append(position)
                sums.add_sample(position, levels, categories, label, weight)
                pilot_sums.add_sample(position, levels, rows, label, weight)
        count = self.main.apply_totals(self.step, sums.totals)
        count += self.pilot.apply_totals(self.step, pilot_sums.totals)
        loss = sums.loss_sum / (self.job.global_batch_size << 20)
        return loss, {**sums.bound_counts, "weight_constraint": count}

    def _sample_weight(self, position, errors, weight):
        magnitudes = [None if error is None else max(abs(error), 1) for error in errors]
        if weight == 0 or not any(magnitudes):
            return 0
        room = Fraction(16384 << compute_weight_shift(self.job), weight)
        shift = min(find_keep_shift(self.job, magnitudes), math.floor(room).bit_length() - 1, 6)
        bits = draw_bits(derive_key(self.job.seed, 7, self.step), position)
        return weight << shift if bits < 2 ** (64 - shift) else 0
