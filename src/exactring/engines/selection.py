"""The engine that --scheduler and --workers select."""

from importlib.util import find_spec

from exactring.engines.engine import Engine, EngineUsageError, LocalEngine


def open_engine(scheduler: str | None, worker_count: int | None) -> Engine:
    """Return a local pool of worker_count threads, or the Dask cluster at the address scheduler."""
    if scheduler is None:
        return LocalEngine(worker_count)
    if not (isinstance(scheduler, str) and scheduler):
        raise EngineUsageError(f"--scheduler {scheduler!r} must be an address like tcp://HOST:PORT")
    if worker_count is not None:
        raise EngineUsageError(
            "--workers counts local threads, so it cannot be used with --scheduler"
        )
    if find_spec("distributed") is None:
        raise EngineUsageError("--scheduler needs Dask; run: pip install 'exactring[dask]'")
    from exactring.engines.dask_engine import DaskEngine

    return DaskEngine(scheduler)
