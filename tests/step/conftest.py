import ctypes

import pytest

M_PERTURB = -6  # from malloc.h


@pytest.fixture(autouse=True)
def overwrite_freed_memory():
    """Kernels read arrays by address, and Numba frees an array after the last use of its name."""
    libc = ctypes.CDLL(None)
    libc.mallopt(M_PERTURB, 0xA5)
    yield
    libc.mallopt(M_PERTURB, 0)
