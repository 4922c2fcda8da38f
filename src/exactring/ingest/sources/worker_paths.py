"""The sources as the workers of an engine read them."""

import dataclasses
from collections.abc import Sequence

from exactring.engines.engine import Engine
from exactring.errors import InputError
from exactring.ingest.sources.listing import Source
from exactring.object_store import is_present

_CHECKED_FILE_COUNT = 16


def locate_sources(sources: Sequence[Source], engine: Engine) -> list[Source]:
    """Return sources with absolute paths for other machines, or raise InputError."""
    if not engine.is_distributed:
        return list(sources)
    for source in (item for item in sources if item.table is not None):
        raise InputError(
            f"{source.name} is in this process's memory, but the workers of --scheduler read "
            "files; save it as Parquet"
        )
    sources = [
        x if x.path.is_absolute() else dataclasses.replace(x, name=str(x.path.absolute()))
        for x in sources
    ]
    checked = *sources[:: 1 + len(sources) // _CHECKED_FILE_COUNT], *sources[-1:]
    engine.check_paths(item.path for item in checked if is_present(item.path))
    return sources
