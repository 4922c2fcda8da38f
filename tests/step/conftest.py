import ctypes

import pytest

from exactring.step.rows import routes as sparse_routes

M_PERTURB = -6  # from malloc.h


@pytest.fixture(autouse=True)
def overwrite_freed_memory():
    """Kernels read arrays by address, and Numba frees an array after the last use of its name."""
    libc = ctypes.CDLL(None)
    libc.mallopt(M_PERTURB, 0xA5)
    yield
    libc.mallopt(M_PERTURB, 0)


@pytest.fixture(autouse=True)
def fetch_small_tables(monkeypatch):
    """Few workers with small tables then fetch rows, as large clusters do."""
    monkeypatch.setattr(sparse_routes, "MAX_COPIED_VALUE_COUNT", 0)
