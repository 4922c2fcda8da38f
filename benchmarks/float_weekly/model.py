"""The network, with weights, inputs and activations rounded to their 8-bit formats."""

import math

import torch
from torch.nn import functional

from benchmarks.float_weekly.optimizers import (
    INPUT_LIMIT,
    ParameterGroup,
    TensorSpec,
    compute_row_updates,
    store_rows,
)
from benchmarks.float_weekly.settings import (
    COMPUTE_TYPE,
    DEVICE,
    IS_CUDA,
    create_tensor,
    fuse_kernels,
)

EMBEDDING_SIZE = 16
REPLICA_COUNT = 16 if IS_CUDA else 1  # of the level tables' gradient, against atomic contention


def draw_uniform(shape, bound):
    return torch.empty(shape, device=DEVICE).uniform_(-bound, bound)


@fuse_kernels
def round_activations(values):
    return ((values.float() * 32).round().clamp(max=255) / 32).to(values.dtype)


@fuse_kernels
def mask_deltas(deltas, activations):
    """Zero the deltas of activations whose code is 0 or 255, as exactring does."""
    return torch.where((activations > 0) & (activations < 255 / 32), deltas, 0)


@fuse_kernels
def gather_inputs(level_rows, key_rows, level_table, embeddings):
    inputs = torch.cat([level_table[level_rows].flatten(1), embeddings[key_rows].flatten(1)], 1)
    return ((inputs * 64).round() / 64).to(COMPUTE_TYPE)


@fuse_kernels
def scatter_deltas(level_rows, key_rows, deltas, level_totals, embedding_totals):
    numeric_width = 2 * level_rows.shape[1]
    replicas = torch.arange(len(deltas), device=deltas.device)[:, None] % REPLICA_COUNT
    level_deltas = deltas[:, :numeric_width].float().unflatten(1, (-1, 2))
    key_deltas = deltas[:, numeric_width:].float().unflatten(1, (-1, EMBEDDING_SIZE))
    level_totals.index_put_((level_rows + replicas * 128 * numeric_width,), level_deltas, True)
    embedding_totals.index_put_((key_rows,), key_deltas, True)


class Network(ParameterGroup):
    def __init__(self, input_size, hidden_sizes, prior_logit, settings):
        specs = []
        for layer, (fan_in, width) in enumerate(
            zip((input_size, *hidden_sizes), hidden_sizes, strict=False)
        ):
            rate = (settings.hidden_rate if layer else settings.input_rate) * min(1, 256 / fan_in)
            resolution = 2.0 ** -((fan_in.bit_length() - 1) // 2 + 4)
            weights = draw_uniform((width, fan_in), math.sqrt((6 if layer else 3) / fan_in))
            fields = rate, rate * settings.weight_decay, 127 * resolution, resolution
            specs.append(TensorSpec(weights, *fields, is_muon=settings.optimizer == "muon"))
            specs.append(TensorSpec(torch.zeros(width, device=DEVICE), settings.base_rate))
        rate = settings.base_rate * min(1, 256 / hidden_sizes[-1])
        weights = draw_uniform(hidden_sizes[-1], math.sqrt(3 / 16 / hidden_sizes[-1]))
        specs.append(TensorSpec(weights, rate, rate * settings.weight_decay))
        specs.append(TensorSpec(create_tensor([prior_logit]), settings.base_rate))
        super().__init__(specs)

    def run_forward(self, inputs):
        """Return the logits, and the input of each layer."""
        activations = [inputs]
        for weights, biases in zip(self.values[:-2:2], self.values[1:-2:2], strict=False):
            outputs = torch._addmm_activation(biases, activations[-1], weights.T)  # fused ReLU
            outputs = round_activations(outputs.flatten().detach()).view_as(outputs)
            activations.append(outputs)
        return (activations[-1] @ self.values[-2]).float() + self.master[-1], activations

    def compute_gradients(self, inputs, labels, sample_weights):
        """Store the gradient totals, and return the deltas of layer 0."""
        logits, activations = self.run_forward(inputs)
        errors = ((logits.sigmoid() - labels) * sample_weights).to(COMPUTE_TYPE)[:, None]
        torch.sum(errors, 0, out=self.gradients[-1])
        torch.sum(errors * activations[-1], 0, out=self.gradients[-2])
        deltas = errors * self.values[-2]
        for layer in reversed(range(len(activations) - 1)):
            operands = deltas.flatten().detach(), activations[layer + 1].flatten().detach()
            deltas = mask_deltas(*operands).view_as(deltas)
            torch.mm(deltas.T, activations[layer], out=self.gradients[2 * layer])
            torch.sum(deltas, 0, out=self.gradients[2 * layer + 1])
            if layer:
                deltas = deltas @ self.values[2 * layer]
        return deltas


class Encoder(ParameterGroup):
    """The level tables and the embeddings."""

    def __init__(self, source, batch_size, settings):
        levels = torch.arange(256.0, device=DEVICE)[:, None]
        segments, is_missing = torch.arange(32, device=DEVICE), (levels == 0).float()
        ramps = (levels / 8 - segments).clamp(0, 1) - (segments < 16).float()
        self.basis = torch.cat([ramps * (1 - is_missing), 2 * is_missing], 1)
        self.plain_table = torch.cat([(levels - 128) / 64 * (1 - is_missing), is_missing], 1)
        rate, decay = settings.base_rate, settings.base_rate * settings.weight_decay
        deviation = math.sqrt(min(max(batch_size / len(source.labels), rate / 2), 1))
        increments = torch.zeros(source.column_count, 33, 2, device=DEVICE)
        offsets = torch.zeros(source.column_count, 256, device=DEVICE)
        q7_format = 127 / 128, 1 / 128
        specs = [
            TensorSpec(increments, settings.table_rate, decay, *q7_format),
            TensorSpec(offsets, rate / 8 / deviation, rate, *q7_format, deviation / batch_size),
        ]
        super().__init__(specs)
        self.embeddings = draw_uniform((sum(source.cardinalities), EMBEDDING_SIZE), 1 / 8)
        self.row_state = [self.embeddings, *(torch.zeros_like(self.embeddings) for _ in range(3))]
        self.row_rates = create_tensor([[settings.embedding_rate, decay, 1]], torch.float32)
        self.output_size = 2 * source.column_count + EMBEDDING_SIZE * len(source.cardinalities)

    def build_table(self):
        table = self.basis @ self.values[0].float() + self.plain_table
        table[:, 1:, 1].add_(functional.softshrink(self.values[1][:, 1:], 0.25))
        return table.view(-1, 2).clamp(-INPUT_LIMIT, INPUT_LIMIT)

    def encode_rows(self, rows, table):
        return gather_inputs(*rows, table, self.embeddings)

    def apply_deltas(self, rows, table, deltas, inverse_batch_size, coefficients):
        replicas = table.new_zeros(REPLICA_COUNT * len(table), 2)
        scatter_deltas(*rows, deltas, replicas, self.row_state[-1])
        totals = replicas.view(REPLICA_COUNT, -1, 2).sum(0)
        totals = (totals * (table * totals.sign() > -INPUT_LIMIT)).view(-1, 256, 2)
        self.gradients[0].copy_(self.basis.T @ totals)
        self.gradients[1].copy_(totals[:, :, 1])
        self.update_weights(inverse_batch_size, coefficients)
        new_state = compute_row_updates(rows[1], *self.row_state, self.row_rates, coefficients)
        store_rows(rows[1], *self.row_state, *new_state)
