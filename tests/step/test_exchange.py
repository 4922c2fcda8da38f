import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.step.dense import flow as dense_flow
from exactring.step.dense import waves
from exactring.step.in_flight import InFlightStep
from exactring.step.rows import routes as sparse_routes
from tests.support.step.exchange import check_training


@pytest.mark.parametrize(
    ("machines", "options"),
    [
        (["c"], {"replica_count": 1}),
        (["c", "h"], {}),
        (["c", "h"], {"thread_count": 3}),
        (["c", "c", "h"], {"thread_count": 8}),
        (["cc", "cc"], {"thread_count": 2}),
        (["h", "h", "cc", "hc"], {}),
        (["ccc", "cc", "cc"], {"replica_count": 3}),
        (["ccccccc", "c", "cc"], {}),
        (["c"] * 13, {"replica_count": 3}),
        (["cccccc", "cc", "c", "c"], {"collective": "direct", "replica_count": 3}),
        (["ccc", "cc", "cc"], {"collective": "flat-ring"}),
        (["ccc", "cc", "h"], {"collective": "flat-ring", "replica_count": "all"}),
        (["ccc", "cc"], {"replica_count": "all"}),
    ],
    ids=str,
)
def test_every_ring_shape_equals_one_process(machines, options):
    check_training("mixed", machines, **options)


@pytest.mark.parametrize(
    ("machines", "group_size", "options"),
    [
        (["c"] * 13, 0, {"replica_count": 3}),
        (["c"] * 13, 4, {"replica_count": 3}),
        (["c"] * 26 + ["cc"], 25, {"replica_count": 3}),
        (["cc"] * 5 + ["ccc", "c", "hcc"], 8, {}),
        (["c"] * 7, 7, {"collective": "direct"}),
        (["c"] * 5, 2, {"thread_count": 3}),
        (["cccc", "h"], 1, {}),
        (["ccc", "ccc", "ccc"], 1, {}),
        (["ccccc", "c", "hcc", "h", "ccc", "cc"], 2, {"replica_count": 3}),
        (["cc", "h", "ccc"], 2, {"replica_count": "all"}),
    ],
    ids=str,
)
@pytest.mark.parametrize("job_name", ["mixed", "sampled"])
def test_every_factor_group_equals_one_process(job_name, machines, group_size, options):
    check_training(job_name, machines, factor_group_size=group_size, **options)


@pytest.mark.parametrize(
    ("machines", "options"),
    [
        (["c"] * 7, {"replica_count": 3, "factor_group_size": 0}),
        (["cc", "h", "c"], {"thread_count": 3}),
        (["c"] * 4, {"thread_count": 4, "factor_group_size": 2}),
        (["c", "c"], {"thread_count": 4, "replica_count": "all"}),
    ],
    ids=str,
)
@pytest.mark.parametrize("max_fetching_slice_size", [0, 32_768])
def test_a_forward_pass_beside_the_previous_step_equals_one_process(
    monkeypatch, machines, options, max_fetching_slice_size
):
    stop_units, release_units = set(), InFlightStep.release_units

    def record_release(step, stop_unit):
        stop_units.add(stop_unit)
        release_units(step, stop_unit)

    monkeypatch.setattr(InFlightStep, "release_units", record_release)
    monkeypatch.setattr(waves, "MIN_FORWARD_WAVE_PRODUCT_COUNT", 1)
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", max_fetching_slice_size)
    check_training("deep", machines, **options)
    assert len(stop_units) > 3


def test_fewer_samples_and_chunks_than_workers():
    check_training("dense", ["cccc", "cccc", "ccc"], replica_count=3)
    check_training("dense", ["cccc", "cccc", "ccc"], replica_count=3, factor_group_size=3)


@pytest.mark.parametrize(("machines", "thread_count"), [(["cc", "c", "c"], 1), (["c", "c"], 4)])
def test_training_over_tls(tmp_path, machines, thread_count):
    create_credentials(tmp_path / "credentials")
    tls = load_tls_contexts(tmp_path / "credentials")
    check_training("mixed", machines, thread_count=thread_count, tls=tls)


def test_many_waves_and_frames(monkeypatch):
    monkeypatch.setattr(waves, "_MIN_WAVE_VALUE_COUNT", 1)
    monkeypatch.setattr(waves, "_MIN_WAVE_VALUES_PER_THREAD", 1)
    monkeypatch.setattr(dense_flow, "_BATCH_VALUES_PER_THREAD", 10_000)
    monkeypatch.setattr(dense_flow, "_MAX_FRAME_VALUE_COUNT", 20_000)
    check_training("mixed", ["ccc", "c", "cc"], thread_count=2, replica_count=3)
