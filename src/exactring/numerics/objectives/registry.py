"""The objectives that `model.objective` can name, and the kernels' choice between them."""

from collections.abc import Callable, Sequence
from typing import Protocol

from exactring.errors import InputError
from exactring.job.spec import DEFAULT_OBJECTIVE, Job
from exactring.kernels.jit import inline_kernel
from exactring.numerics.objectives import cross_entropy


class ObjectiveModule(Protocol):
    """A loss of one logit, whose sigmoid is the prediction. cross_entropy.py has the formats."""

    MAX_LOSS: int
    MAX_ERROR: int

    def compute_loss(self, logit: int, target: int) -> int: ...
    def compute_derivative(self, logit: int, target: int) -> int: ...
    def compute_prior_logit(self, positive_count: int, record_count: int) -> int: ...


OBJECTIVES: dict[str, ObjectiveModule] = {"cross_entropy": cross_entropy}


def get_objective_index(job: Job) -> int:
    """Return the first argument of compute_loss and compute_derivative. No hash depends on it."""
    name = job.model.objective or DEFAULT_OBJECTIVE
    if name not in OBJECTIVES:
        raise InputError(f"model.objective = {name!r} must be one of {list(OBJECTIVES)}")
    return list(OBJECTIVES).index(name)


def get_objective(job: Job) -> ObjectiveModule:
    return list(OBJECTIVES.values())[get_objective_index(job)]


def build_dispatcher(
    functions: Sequence[Callable[[int, int], int]],
) -> Callable[[int, int, int], int]:
    """Return an inlined kernel of (index, logit, target) that calls functions[index].

    The last function needs no comparison, so a single objective compiles to no branch.
    """
    first = inline_kernel(functions[0])
    if len(functions) == 1:
        return inline_kernel(lambda _index, logit, target: first(logit, target))
    others = build_dispatcher(functions[1:])
    return inline_kernel(
        lambda index, logit, target: (
            others(index - 1, logit, target) if index else first(logit, target)
        )
    )


compute_loss = build_dispatcher([item.compute_loss for item in OBJECTIVES.values()])
compute_derivative = build_dispatcher([item.compute_derivative for item in OBJECTIVES.values()])
