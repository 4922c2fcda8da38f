"""The proof, from a model's weights alone, that it reads only the columns of model.columns."""

from collections.abc import Iterable

from exactring.errors import MismatchError
from exactring.job.arrays import Int32Array
from exactring.job.layout import Layout
from exactring.job.spec import Job


def check_selected_names(job: Job, feature_names: list[str]) -> None:
    """Raise MismatchError unless each selected index is that of its name in feature_names."""
    for item in job.model.columns or ():
        if (name := feature_names[item.index]) != item.column:
            raise MismatchError(f"column {item.index} is {name!r}, not {item.column!r}")


def prove_selection(layout: Layout, masters: Iterable[Int32Array], name: str) -> None:
    """Raise MismatchError if an omitted column has a weight in layer 0 other than zero.

    masters has at least the chunks of that layer, in order. name describes them in the error.
    """
    for chunk, master in zip(layout.chunks[: layout.tensor_chunk_starts[1]], masters, strict=False):
        if master.reshape(chunk.row_count, -1)[:, layout.is_input_ignored[chunk.slices[1]]].any():
            raise MismatchError(f"the weights of {name} read a column that model.columns omits")
