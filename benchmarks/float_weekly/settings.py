"""The settings of a trial, and the device that runs it."""

import functools
from dataclasses import dataclass

import torch

IS_CUDA = torch.cuda.is_available()
DEVICE = torch.device("cuda" if IS_CUDA else "cpu")
COMPUTE_TYPE = torch.bfloat16 if IS_CUDA else torch.float32


@dataclass(frozen=True)
class Settings:
    data: str = "rules"  # the label of the synthetic source, or "teacher"
    scale: int = 1  # divides samples, records and cardinalities
    step_count: int = 1250
    hidden_sizes: tuple = (2048, 2048, 2048, 512)
    seed: int = 1
    optimizer: str = "muon"  # of the hidden matrices: "adamw" or "muon"
    hidden_rate: float = 0.016
    input_rate: float = 0.016
    table_rate: float = 0.016
    embedding_rate: float = 0.016
    base_rate: float = 0.001  # biases, output layer, offsets, and the decay of all tables
    weight_decay: float = 0.125
    beta1: float = 7 / 8
    beta2: float = 127 / 128
    warmup_share: float = 0.1
    sampling: str = "pilot"  # or "backward"
    threshold: float = 0.375
    min_probability: float = 1 / 64
    pilot_sizes: tuple = (64, 32)


def fuse_kernels(function):
    """Compile function with a dynamic first dimension for each tensor argument."""
    if not IS_CUDA:
        return function
    compiled = torch.compile(function, options={"assert_indirect_indexing": False})

    @functools.wraps(function)
    def call_compiled(*arguments):
        for argument in arguments:
            if isinstance(argument, torch.Tensor) and argument.ndim:
                torch._dynamo.maybe_mark_dynamic(argument, 0)
        return compiled(*arguments)

    return call_compiled


def create_tensor(values, dtype=None):
    return torch.tensor(values, dtype=dtype, device=DEVICE)
