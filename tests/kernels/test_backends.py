import os
import subprocess
import sys

import pytest

from exactring.errors import InputError, MismatchError
from exactring.kernels import backend


@pytest.mark.parametrize("name", backend.list_backend_names())
def test_backend_is_selected_and_passes_the_known_answer_test(name, monkeypatch):
    monkeypatch.setenv(backend.BACKEND_VARIABLE, name)
    backend.run_known_answer_test()
    assert backend.get_backend_name() == name


def test_unknown_backend_is_refused_with_the_alternatives(monkeypatch):
    monkeypatch.setenv(backend.BACKEND_VARIABLE, "neon")
    with pytest.raises(InputError, match=r"EXACTRING_KERNEL=neon .* portable"):
        backend.get_backend_name()


@pytest.mark.parametrize("form", range(4))
def test_known_answer_test_detects_one_wrong_bit(form, monkeypatch):
    multiply_tiles = backend._multiply_test_tiles

    def multiply_and_flip_bit(*arguments):
        multiply_tiles(*arguments)
        arguments[-1][form, -1, -1] ^= 1

    monkeypatch.setattr(backend, "_multiply_test_tiles", multiply_and_flip_bit)
    with pytest.raises(MismatchError, match="known-answer test"):
        backend.run_known_answer_test()


@pytest.mark.slow
@pytest.mark.skipif("avx2" not in backend.list_backend_names(), reason="needs an x86 host")
@pytest.mark.parametrize(
    ("cpu_name", "features", "expected"),
    [("haswell", "+avx,+avx2,+bmi2,+fma", "avx2"), ("generic", "", "portable")],
)
def test_kernels_compiled_for_an_older_processor_give_the_same_bits(cpu_name, features, expected):
    environment = os.environ | {"NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": features}
    environment.pop(backend.BACKEND_VARIABLE, None)
    script = (
        "import pytest, sys; from exactring.kernels.backend import get_backend_name;"
        f"assert get_backend_name() == {expected!r};"
        "sys.exit(pytest.main(['-q', '-p', 'no:cacheprovider', 'tests/numerics/model']))"
    )
    result = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True)
    assert result.returncode == 0, (result.stdout + result.stderr).decode()
