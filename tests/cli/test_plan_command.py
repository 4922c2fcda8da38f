import pytest

from tests.support.commands import run_command, run_json_command, write_job_file


def test_plan_prints_size_headroom_and_cost(tmp_path):
    job_path = write_job_file(tmp_path / "job.toml")
    plan = run_json_command("plan", job_path, "--workers", 8, "--bandwidth", 55, "--latency", 2)
    dense_count = (2 * 8 + 2 * 16 + 1) * 48 + (48 + 1) * 33 + 33 + 1
    assert plan["parameter_count"] == dense_count + 16 * (50 + 5000)
    assert plan["overflow_headroom_bits"] == min(plan["accumulator_headroom_bits"].values()) > 0
    assert (plan["worker_count"], plan["machine_count"]) == (8, 3)
    assert plan["transfer_seconds"] == pytest.approx(
        plan["sent_bytes_per_machine_and_step"] / 55e6, 0.01
    )
    assert "memory_bytes_per_worker" in run_command("plan", job_path).stdout


@pytest.mark.parametrize(
    ("name", "value"), [("bandwidth", "0"), ("latency", "nan"), ("gigaops", "inf"), ("cores", "0")]
)
def test_plan_refuses_impossible_hardware(tmp_path, name, value):
    job_path = write_job_file(tmp_path / "job.toml")
    assert name in run_command("plan", job_path, f"--{name}", value, exit_code=2).stderr


def test_plan_refuses_an_unknown_job_key(tmp_path):
    job_path = write_job_file(tmp_path / "job.toml", extra="hiden_size = 3")
    assert "hiden_size" in run_command("plan", job_path, exit_code=2).stderr


def test_plan_refuses_a_job_that_could_overflow(tmp_path):
    job_path = write_job_file(tmp_path / "job.toml")
    job_path.write_text(job_path.read_text().replace("[48, 33]", "[1_000_000, 33]"))
    assert "model.hidden_sizes" in run_command("plan", job_path, exit_code=3).stderr


def test_plan_says_when_fewer_machines_would_be_as_fast(tmp_path):
    job_path = write_job_file(tmp_path / "job.toml")
    network = "--bandwidth", 135, "--latency", 1
    result = run_command("plan", job_path, "--workers", 64, "--machines", 64, *network)
    assert "2 machines would be as fast as 64" in result.stdout
    assert "equally_fast_machine_count" not in run_json_command("plan", job_path, *network)
