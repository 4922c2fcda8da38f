"""The job key model.columns."""

from collections.abc import Iterable, Mapping

from exactring.errors import InputError
from exactring.job.spec import DataSummary, Job, SelectedColumn


def resolve_columns(
    names: Iterable[str], numeric_indices: Mapping[str, int], data: DataSummary
) -> tuple[SelectedColumn, ...]:
    """Return the columns in canonical order; none if names has none or all of the columns."""
    count = data.numeric_column_count
    indices = {name: count + index for index, name in enumerate(data.categorical_names)}
    selected: dict[int, str] = {}
    for name in names:
        index = indices.get(name, numeric_indices.get(name))
        if index is None:
            raise InputError(
                f"model.columns names {name!r}, which is not a numeric or categorical column"
            )
        if (name not in indices and index >= count) or selected.setdefault(index, name) != name:
            raise InputError(f"model.columns has the invalid index {index} for {name!r}")
    if len(selected) == data.column_count:
        return ()
    return tuple(SelectedColumn(column=selected[index], index=index) for index in sorted(selected))


def list_selected_names(job: Job) -> list[str]:
    """Return the list of the job file."""
    return [item.column for item in job.model.columns or ()]
