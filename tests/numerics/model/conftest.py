import pytest

from exactring.kernels.backend import BACKEND_VARIABLE, list_backend_names


@pytest.fixture(params=list_backend_names())
def backend(request, monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, request.param)
    return request.param
