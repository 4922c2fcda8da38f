"""A job trained in float32 PyTorch, from the integer model's initial weights and samples."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.functional import binary_cross_entropy_with_logits

from benchmarks.float_model import FloatModel
from exactring.datasets.source import RecordSource
from exactring.job.arrays import MISSING_LEVEL, Batch
from exactring.job.layout import INPUT_FRACTION, MASTER_FRACTION, Layout
from exactring.job.spec import Job
from exactring.numerics.optimizers.initialization import initialize_master
from exactring.numerics.optimizers.schedule import RATE_FRACTION, compute_learning_rate
from exactring.numerics.sampling.schedule import Schedule

BETAS = (7 / 8, 127 / 128)
MICRO_BATCH_SIZE = 8192


class FloatTwin:
    """Stock AdamW and unbounded ReLU; embedding rows change only in steps that touch them."""

    def __init__(self, job: Job, source: RecordSource) -> None:
        (embedding_size,) = set(job.model.embedding_sizes)
        self._job, self._source = job, source
        self._model = model = FloatModel(
            2 * job.data.numeric_column_count,
            job.data.categorical_cardinalities,
            embedding_size,
            job.model.hidden_sizes,
            job.model.residual,
        )
        self._copy_initial_weights()
        dense_parameters = list(model.layers.parameters())
        groups = [
            {"params": dense_parameters[::2], "weight_decay": float(job.optimizer.weight_decay)},
            {"params": dense_parameters[1::2], "weight_decay": 0.0},
        ]
        self._optimizers = [
            torch.optim.AdamW(groups, betas=BETAS, fused=True),
            torch.optim.SparseAdam(model.embedding.parameters(), betas=BETAS),
        ]

    def run_steps(self) -> None:
        schedule, cursor = Schedule(self._job), 0
        for step in range(1, self._job.steps + 1):
            samples = schedule.select_samples(step, cursor)
            for start in range(0, samples.sample_count, MICRO_BATCH_SIZE):
                stop = min(start + MICRO_BATCH_SIZE, samples.sample_count)
                self._accumulate_gradients(
                    self._source.read_batch(samples.get_indices(start, stop))
                )
            self._apply_gradients(compute_learning_rate(self._job, step) / 2**RATE_FRACTION)
            cursor = samples.next_cursor

    @torch.no_grad()
    def compute_logits(self, batch: Batch) -> NDArray[np.float32]:
        return self._run_forward(batch).numpy()

    def _run_forward(self, batch: Batch) -> torch.Tensor:
        levels = torch.from_numpy(batch.levels)
        is_missing = levels == MISSING_LEVEL
        numeric = [levels.masked_fill(is_missing, 0) / 2**INPUT_FRACTION, is_missing.float()]
        return self._model(torch.cat(numeric, dim=1), torch.from_numpy(batch.categories))

    def _accumulate_gradients(self, batch: Batch) -> None:
        labels = torch.from_numpy(batch.labels).float()
        loss = binary_cross_entropy_with_logits(self._run_forward(batch), labels, reduction="sum")
        (loss / self._job.global_batch_size).backward()
        table = self._model.embedding.weight
        table.grad = table.grad.coalesce()

    @torch.no_grad()
    def _apply_gradients(self, learning_rate: float) -> None:
        table = self._model.embedding.weight
        decay = learning_rate * float(self._job.optimizer.weight_decay)
        table[table.grad.indices()[0]] *= 1 - decay  # SparseAdam has no weight decay
        for optimizer in self._optimizers:
            for group in optimizer.param_groups:
                group["lr"] = learning_rate
            optimizer.step()
            optimizer.zero_grad()

    @torch.no_grad()
    def _copy_initial_weights(self) -> None:
        layout = Layout(self._job)
        tables = self._model.embedding.weight.split(self._job.data.categorical_cardinalities)
        tensors = [*map(torch.atleast_2d, self._model.layers.parameters()), *tables]
        for index, chunk in enumerate(layout.chunks):
            master = initialize_master(self._job, layout, index).reshape(chunk.row_count, -1)
            tensors[chunk.tensor_index][chunk.slices] = torch.tensor(master / 2**MASTER_FRACTION)
