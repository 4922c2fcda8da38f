"""AdamW and tile-wise Muon."""

import math
from dataclasses import dataclass

import torch

from benchmarks.float_weekly.settings import COMPUTE_TYPE, DEVICE, create_tensor, fuse_kernels

INPUT_LIMIT = 127 / 64

# The coefficients of a step are (rate factor, bias correction, beta1, beta2).


@fuse_kernels
def compute_direction(totals, first, second, epsilon, is_muon, inverse_batch_size, coefficients):
    """Update the moments. Return Adam's ratio, or the Nesterov momentum where is_muon."""
    _, correction, beta1, beta2 = coefficients.unbind(1)
    gradient = totals.float() * inverse_batch_size
    first.copy_(beta1 * first + (1 - beta1) * gradient)
    second.copy_(torch.maximum(beta2 * second + (1 - beta2) * gradient**2, epsilon**2))
    momentum = beta1 * first + (1 - beta1) * gradient
    return torch.where(is_muon > 0, momentum, correction * first * second.rsqrt())


@fuse_kernels
def apply_direction(master, compute, direction, rate, decay, limit, resolution, coefficients):
    updated = master - coefficients[:, 0] * (decay * master + rate * direction)
    master.copy_(updated.clamp(-limit, limit))
    compute.copy_(torch.where(resolution > 0, (master / resolution).round() * resolution, master))


@fuse_kernels
def compute_row_updates(rows, weights, first, second, totals, rates, coefficients):
    """Return lazy AdamW's new state of rows. Duplicate rows get identical values."""
    factor, correction, beta1, beta2 = coefficients.unbind(1)
    old_state, gradient = (weights[rows], first[rows], second[rows]), totals[rows]
    new_first = beta1 * old_state[1] + (1 - beta1) * gradient
    new_second = (beta2 * old_state[2] + (1 - beta2) * gradient**2).clamp(min=rates[:, 2] ** 2)
    change = rates[:, 0] * correction * new_first * new_second.rsqrt() + rates[:, 1] * old_state[0]
    new_weights = (old_state[0] - factor * change).clamp(-INPUT_LIMIT, INPUT_LIMIT)
    new_state = new_weights, new_first, new_second
    return [
        torch.where(gradient != 0, new, old) for new, old in zip(new_state, old_state, strict=False)
    ]


@fuse_kernels
def store_rows(rows, weights, first, second, totals, new_weights, new_first, new_second):
    weights[rows], first[rows], second[rows] = new_weights, new_first, new_second
    totals[rows] = torch.zeros_like(new_weights)


def orthogonalize_tiles(matrix):
    """Replace each tile of matrix by its approximate polar factor, scaled to an RMS near 1/4."""

    def round_operand(values):
        return (values * 2**14).round_() / 2**14

    height, width = (min(size, 256) for size in matrix.shape)
    grid = matrix.view(-1, height, matrix.shape[1] // width, width).transpose(1, 2)
    grid = grid.mT if height > width else grid
    tiles, identity = grid.flatten(0, 1), torch.eye(min(height, width), device=DEVICE)
    tiles = round_operand(tiles / (tiles.norm(dim=(1, 2), keepdim=True) + 1e-20))
    for _ in range(5):
        centered = round_operand(tiles @ tiles.mT) - 19 / 16 * identity
        polynomial = round_operand(centered @ centered) + 19 / 64 * identity
        tiles = round_operand(2 * polynomial @ tiles)
    grid.copy_(tiles.reshape(grid.shape) * (math.sqrt(max(height, width)) / 4))


@dataclass
class TensorSpec:
    initial_values: torch.Tensor
    rate: float
    decay: float = 0.0
    limit: float = 8.0
    resolution: float = 0.0  # of the compute values; 0 disables rounding
    epsilon: float = 1e-8
    is_muon: bool = False


class ParameterGroup:
    """Dense tensors in one flat buffer, so that an update takes few kernel launches."""

    def __init__(self, specs):
        shapes = [spec.initial_values.shape for spec in specs]
        sizes = [shape.numel() for shape in shapes]

        def expand_field(name):
            values = create_tensor([float(getattr(spec, name)) for spec in specs])
            return values.repeat_interleave(create_tensor(sizes))

        self.specs, self.shapes, self.sizes = specs, shapes, sizes
        self.master = torch.cat([spec.initial_values.flatten() for spec in specs])
        self.compute = self.master.to(COMPUTE_TYPE, copy=True)
        self.totals = torch.zeros_like(self.compute)
        self.moment_state = [torch.zeros_like(self.master) for _ in range(2)]
        self.moment_state += [expand_field("epsilon"), expand_field("is_muon")]
        self.fields = [expand_field(name) for name in ("rate", "decay", "limit", "resolution")]
        self.values = self.split_buffer(self.compute)
        self.gradients = self.split_buffer(self.totals)

    def split_buffer(self, buffer):
        return [
            part.view(shape)
            for part, shape in zip(buffer.split(self.sizes), self.shapes, strict=False)
        ]

    def update_weights(self, inverse_batch_size, coefficients):
        state = self.totals, *self.moment_state
        direction = compute_direction(*state, inverse_batch_size, coefficients)
        for spec, part in zip(self.specs, self.split_buffer(direction), strict=False):
            if spec.is_muon:
                orthogonalize_tiles(part)
        apply_direction(self.master, self.compute, direction, *self.fields, coefficients)
