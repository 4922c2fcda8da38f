"""Long runs whose hashes define the numerics versions. A changed value here is a new format."""

import hashlib
from decimal import Decimal

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from exactring.job.spec import OptimizerSpec
from exactring.kernels.backend import BACKEND_VARIABLE, list_backend_names
from tests.support.jobs import build_job
from tests.support.training_runs import build_trainer, summarize_records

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
VERSION_2 = {
    "numerics_version": 2,
    "level_table_width": 2,
    "column_dropout": Decimal(0),
    "optimizer": replace(
        OPTIMIZER,
        learning_rate=Decimal("0.01"),
        backward_sampling=True,
        embedding_learning_rate=Decimal("0.05"),
        input_epsilon=Decimal(0),
    ),
}
ALL_VERSION_2_OPTIONS = VERSION_2 | ALL_OPTIONS | {"level_table_width": 3}
ALL_VERSION_2_OPTIONS |= {
    "column_dropout": Decimal("0.1"),
    "optimizer": replace(VERSION_2["optimizer"], input_epsilon=Decimal("0.25")),
}
UNSAMPLED = {"optimizer": replace(VERSION_2["optimizer"], backward_sampling=False)}
INPUT_RATE = {"optimizer": replace(VERSION_2["optimizer"], input_learning_rate=Decimal("0.056"))}
RUNS |= {
    "input_rate_2": ({"steps": 300, **VERSION_2, **INPUT_RATE}, None),
    "plain_2": ({"steps": 300, **VERSION_2}, None),
    "all_options_2": ({"steps": 300, **ALL_VERSION_2_OPTIONS}, 1000),
    "wide_2": ({"steps": 200, **VERSION_2, **WIDE, "level_table_width": 4}, None),
    "unsampled_2": ({"steps": 3000, **VERSION_2, **UNSAMPLED}, None),
    "full_length_2": ({"steps": 40_000, "record_count": 500_009, **ALL_VERSION_2_OPTIONS}, None),
}
MONOTONIC = {"monotonic": {"numeric_1": "increasing", "numeric_6": "decreasing"}}
RUNS |= {
    "monotonic": ({"steps": 300, **ALL_VERSION_2_OPTIONS, **MONOTONIC}, 1000),
    "wide_monotonic": ({"steps": 200, **VERSION_2, **WIDE, **MONOTONIC}, None),
}
COLUMNS = {"columns": ("numeric_0", "numeric_1", "numeric_6", "category_1")}
RUNS |= {
    "columns": ({"steps": 300, **ALL_VERSION_2_OPTIONS, **MONOTONIC, **COLUMNS}, 1000),
    "wide_columns": ({"steps": 200, **VERSION_2, **WIDE, **COLUMNS}, None),
}
PILOT = {"hidden_sizes": [33, 9], "embedding_size": 3, "max_row_count": 64, "learning_rate": "0.02"}
OPTIMIZER_3 = to_builtins(VERSION_2["optimizer"]) | {
    **{f"{prefix}_learning_rate": "0.02" for prefix in ("input", "hidden", "level")},
    "algorithm": "adamw",
    "beta1": "0.875",
    "forward_sampling": True,
    "sampling_threshold": "0.375",
    "pilot": PILOT,
}
VERSION_3 = {"numerics_version": 3, "steps": 300, "optimizer": OPTIMIZER_3}
MUON = {"optimizer": OPTIMIZER_3 | {"algorithm": "muon"}}
RUNS |= {
    "plain_3": (VERSION_2 | VERSION_3 | MUON, None),
    "targets_3": (ALL_VERSION_2_OPTIONS | VERSION_3 | MONOTONIC | COLUMNS, 16_384),
}
TARGET_COUNTS = {"targets_3": 5}
QUICK_RUNS = ("plain", "all_options", "plain_2", "all_options_2", "monotonic", "input_rate_2")
QUICK_RUNS += ("columns", "plain_3")

# name: (SHA-256 over every step's weights hash, loss and counters; the last weights hash)
GOLDEN_HASHES = {
    "plain_3": (
        "a8793471c3426f5f999e821fcedf8dfe4f5bc5817f1a6808b0769a92bad62a9c",
        "ee0aa07685b2fdf4277d4fbefdc644f671fdc3366ab074df3ba2875b702f3fad",
    ),
    "targets_3": (
        "0d55f8b62a4fcd5229c1c33ab2d1167ce6c1a6a568bda2c31deca80e11bb754d",
        "a6a2423716b11f590be6174a72e01639ee78f7c9a2a52b5161375978f9c9293b",
    ),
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
    "plain_2": (
        "33d1541eeeea6d6526abc2fdf6b8d2f91c94e65bfbed269cca9c6141913e21b5",
        "5bdafcabef31238004725e0098db5aa66d19ca16d495aec2c6433476414ee9ef",
    ),
    "all_options_2": (
        "04f9506cf696f52c50053b894653a0339fa971105a400437f97fc1578c6c8622",
        "6a96447410cc7562d86434c106c8609f94400cfc3cd9df5cd80ad5f629b24e19",
    ),
    "input_rate_2": (
        "93c156545d122157cdf06652793670724acea0a6b764b136d5477ceebd381e15",
        "7d5fabf744444ea40edee5beb2ac19feeca21da3bcccefaa05c9d26a77a9bb70",
    ),
    "wide_2": (
        "da7480bf739da1b68d9ee4ab591b80e40ca4f9857b0801c8f036047ec8c496fa",
        "63b9e349190e4a97b285e69ad971d5e0cd869abb72c6a07c1ae9279a9cc2288e",
    ),
    "unsampled_2": (
        "617875e3c4bf1786c81f3b5510f0c6f790514c6c4af6edf1af11369b501822bb",
        "dcae0abc9a9b0d46723bd3e4ffb036f5749236e64fedbbae5a78968dba12ea02",
    ),
    "full_length_2": (
        "4ba39016508d8b899e65c8ecea75e3af70de5e3d1b90166ab1b353d64d112625",
        "86c2cf2d067d6ef47a5b261a3c2a2535869a1f0d8ed90b0c84eb390100035c1a",
    ),
    "monotonic": (
        "aaa4a5a429844a7a6058efea9389d0e3c6702b0edc8d2530c0513630dd167412",
        "a69030127424c296d5460f86b3f875b6ab7ec4e10900e8dee87a3c8c6664666f",
    ),
    "columns": (
        "e0fce990812759428eaaec7a2eb13d30b25993a90e73e50d4dab35a139190234",
        "405fd89500883eb7c8c27014d0e7fc09225b1367837f170ee47794b92825f042",
    ),
    "wide_columns": (
        "c8249c0a2a2106574e96a7f2d975d267fb6dd3e52c1317046bcc987505bdba0a",
        "7b846afb644672e54bb5e9d597eb57433c643074d3aa8e166067e3852773006a",
    ),
    "wide_monotonic": (
        "ffda9080bbdf0f41431df96af72e7f856b43a5026548f42ef65736de0dedb40d",
        "5483422e29a210c000fa0ccd3feb85e2b122aa8fcc0e36ed461e69fa58898b26",
    ),
}


def compute_run_hashes(name, thread_count):
    options, max_weight = RUNS[name]
    job = build_job(**{"global_batch_size": 100, "optimizer": OPTIMIZER} | options)
    if name in TARGET_COUNTS:
        job = summarize_records(job, max_weight, TARGET_COUNTS[name])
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
        for thread_count in (1,) if name.startswith("full_length") else (1, 2, 5):
            yield pytest.param(name, thread_count, marks=marks)


@pytest.mark.parametrize("backend", list_backend_names())
@pytest.mark.parametrize(("name", "thread_count"), list(list_cases()))
def test_run_has_the_golden_hashes(name, thread_count, backend, monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    assert compute_run_hashes(name, thread_count) == GOLDEN_HASHES[name]
