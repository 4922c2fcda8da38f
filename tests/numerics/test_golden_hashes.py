"""Long runs whose hashes define numerics version 1. A changed value here is a new format."""

import hashlib
from decimal import Decimal

import pytest

from exactring.job.spec import OptimizerSpec
from exactring.kernels.backend import BACKEND_VARIABLE, list_backend_names
from tests.support.jobs import build_job
from tests.support.training_runs import build_trainer

# Every setting is explicit, so that a new default does not change these jobs.
OPTIMIZER = OptimizerSpec(
    learning_rate=Decimal("0.002"), weight_decay=Decimal("0.0625"), warmup_steps=20, decay="linear"
)
ALL_OPTIONS = {"hidden_sizes": (65, 65, 31), "residual": True, "dropout": Decimal("0.1")}
WIDE = {"hidden_sizes": (515, 300), "global_batch_size": 4099, "record_count": 2_000_000_000}

# name: (job options, largest sample weight)
RUNS = {
    "plain": ({"steps": 300}, None),
    "all_options": ({"steps": 300, **ALL_OPTIONS}, 1000),
    "wide": ({"steps": 200, **WIDE}, None),
    "residual": ({"steps": 3000, "hidden_sizes": (96, 96, 96), "residual": True}, None),
    "dropout": ({"steps": 3000, "dropout": Decimal("0.25")}, None),
    "sample_weights": ({"steps": 3000}, 2048),
    "full_length": ({"steps": 40_000, "record_count": 500_009, **ALL_OPTIONS}, 1000),
}
QUICK_RUNS = ("plain", "all_options")

# name: (SHA-256 over every step's weights hash, loss and counters; the last weights hash)
GOLDEN_HASHES = {
    "plain": (
        "bb9643e4bfe13017ce3143a0f902f0580812cef28e3ba19707b3b74a10f9d327",
        "1efb248c383c2ed140eac69bb2098cd28a29092299b1be2eaceb75af949d0d99",
    ),
    "all_options": (
        "395dffab74945460896631c56b1c579134fef528e962410eb72c7b098667b5cd",
        "7299bbb5b44e8f96cdca5331e703271d90c5db376059846589bc7baca32069b4",
    ),
    "wide": (
        "460787f239e7ef55f204a914a6e32b52c77d489b1b2cce8603285b61ac5e3d97",
        "1c69423404072a060140cd9266d2af1a9ad895f1c85fbe5554bddf301ce38fdc",
    ),
    "residual": (
        "764a25342552073f535d2fe5f17013f94989dfc0878d1827deff1fffd42c7556",
        "eedf53413dc510c34e8769829609cd9933a6eed1a55be71cdf1b69ed6ad800e1",
    ),
    "dropout": (
        "f54f9cad70e34d12fe31d6b8c6cde3ebd2c183c9d2d47a79bea8c68a79202411",
        "22be59a375616e3388a844625bc6a628eeb7d506f65df8f0de3e9437619415c8",
    ),
    "sample_weights": (
        "46f971c9b5f51da79d6a1500ad7e3ea2a6c445e91af7db73aa0a1c24ccc758c4",
        "a4e5fc966504dd6549de06957ab1160d97ae1bac17af5eaa63bf1eefddec57d7",
    ),
    "full_length": (
        "ea9d8e91a5a1cf936cb2cf006d438ab2c5047651f56ecb97c2d4d1392dadc580",
        "5de27e1b38b8c0414cd928e2c1aa8e35dcb0981ed86feb03527851f7d96d6992",
    ),
}


def compute_run_hashes(name, thread_count):
    options, max_weight = RUNS[name]
    job = build_job(**{"global_batch_size": 100, "optimizer": OPTIMIZER} | options)
    trainer, _ = build_trainer(job, max_weight, thread_count)
    history = hashlib.sha256()
    for _ in range(job.steps):
        loss, bound_counts, *_ = trainer.run_step()
        weights_hash = trainer.compute_weights_digest().weights_hash
        history.update(f"{weights_hash} {loss.hex()} {sorted(bound_counts.items())}\n".encode())
    return history.hexdigest(), weights_hash


def list_cases():
    for name in RUNS:
        marks = [] if name in QUICK_RUNS else [pytest.mark.slow]
        for thread_count in (1,) if name == "full_length" else (1, 2, 5):
            yield pytest.param(name, thread_count, marks=marks)


@pytest.mark.parametrize("backend", list_backend_names())
@pytest.mark.parametrize(("name", "thread_count"), list(list_cases()))
def test_run_has_the_golden_hashes(name, thread_count, backend, monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    assert compute_run_hashes(name, thread_count) == GOLDEN_HASHES[name]
