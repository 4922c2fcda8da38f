"""The job keys model.monotonic and model.monotonic_targets."""

from collections.abc import Iterable, Mapping, Sequence

from exactring.errors import InputError
from exactring.job.spec import Constraint, DataSummary, Direction, Job

_MAX_LISTED_NAME_COUNT = 60


def resolve_constraints(
    directions: Iterable[tuple[str, Direction]], numeric_indices: Mapping[str, int]
) -> tuple[Constraint, ...]:
    """Return the constraints in canonical order. Both arguments have normalized column names."""
    constraints: dict[str, Constraint] = {}
    for name, direction in directions:
        if name not in numeric_indices:
            raise InputError(
                f"model.monotonic names {name!r}, which is not one of the numeric columns "
                f"{list(numeric_indices)[:_MAX_LISTED_NAME_COUNT]}"
            )
        constraint = Constraint(column=name, index=numeric_indices[name], direction=direction)
        if constraints.setdefault(name, constraint) != constraint:
            raise InputError(f"model.monotonic: column {name!r} is both increasing and decreasing")
    return tuple(sorted(constraints.values(), key=lambda item: item.index))


def list_default_targets(data: DataSummary) -> tuple[str, ...]:
    """Return the default of model.monotonic_targets: all labels, and the first event."""
    labels, events = _list_labels_and_events(data)
    return tuple(sorted({*labels, *events[:1]}))


def resolve_monotonic_targets(names: Sequence[str], data: DataSummary) -> tuple[str, ...]:
    """Return the labels and the event that follow the constraints."""
    if not data.targets:
        if names:
            raise InputError(f"model.monotonic_targets = {list(names)} needs several targets")
        return ()
    labels, events = _list_labels_and_events(data)
    for name in (name for name in names if name not in (*labels, *events)):
        raise InputError(
            f"model.monotonic_targets names {name!r}, which is neither one of the labels "
            f"{labels[:_MAX_LISTED_NAME_COUNT]} nor one of the events {events}"
        )
    defaults = list_default_targets(data)
    # Release 0.2.0 left those labels unconstrained, and a job file must not change its hash.
    if not names and (shared := sorted({*labels} & {*events[1:]})):
        raise InputError(
            f"the labels {shared} have the names of events, so model.monotonic needs "
            f"model.monotonic_targets. Write {list(defaults)} to constrain them, or leave them out "
            "of that list to repeat a job of release 0.2.0"
        )
    names = sorted(set(names or defaults))
    if len(named_events := [name for name in names if name in {*events} - {*labels}]) > 1:
        raise InputError(
            f"model.monotonic_targets names the events {named_events}, but can have only one: "
            "its incidence rises only if those of the competing events may fall"
        )
    return tuple(names)


def list_target_signs(job: Job) -> list[int]:
    """Return 1 for each logit that rises with the risk, -1 if it falls, and 0 if it is free.

    An event's incidence rises with its own hazards, and falls with those of the other events.
    """
    names, targets = job.model.monotonic_targets or (), job.data.targets or ()
    if not names:
        return [1] * (len(targets) or 1)
    labels, events = _list_labels_and_events(job.data)
    # Beside another event, a name that is also a label's means only the label.
    event = min((x for x in events if x in names), key=labels.__contains__, default=None)
    competing_sign = -(event is not None)
    return [
        (1 if item.event == event else competing_sign) if item.event else int(item.name in names)
        for item in targets
    ]


def _list_labels_and_events(data: DataSummary) -> tuple[list[str], list[str]]:
    labels = [item.name or "" for item in data.targets or () if not item.event]
    return labels, list(dict.fromkeys(item.event for item in data.targets or () if item.event))


def describe_constraints(constraints: Iterable[Constraint]) -> dict[str, Direction]:
    """Return the table of the job file."""
    return {item.column: item.direction for item in constraints}


def index_constraints(constraints: Iterable[Constraint]) -> dict[str, int]:
    """Return the numeric_indices with which constraints resolve to themselves."""
    return {item.column: item.index for item in constraints}


def index_synthetic_columns(numeric_column_count: int) -> dict[str, int]:
    return {f"numeric_{index}": index for index in range(numeric_column_count)}
