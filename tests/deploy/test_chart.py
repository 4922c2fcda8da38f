"""What `helm template` renders and refuses."""

import json
import subprocess
from collections import Counter

import pytest
import yaml

from exactring.cluster.machine.leave import HANDOVER_TIMEOUT_S
from exactring.system.version import VERSION
from tests.support.deploy.control_plane import CHART, require_programs

requires_helm = require_programs("helm")
REQUIRED_VALUES = {
    "image.repository": "exactring",
    "job": '  # a comment\nreason = "{{ é }}"\n',
    "backup": "s3://bank/backup",
    "output": "s3://bank/bundle: 1",
    "secrets.credentials": "credentials",
}


def run_helm_template(values, release_name="week"):
    options = [f"--set-json={k}={json.dumps(v)}" for k, v in (REQUIRED_VALUES | values).items()]
    command = ["helm", "template", release_name, CHART, "--kube-version=1.29.0", *options]
    return subprocess.run(command, capture_output=True, text=True)


def render_objects(values):
    result = run_helm_template(values)
    assert result.returncode == 0, result.stderr
    documents = filter(None, yaml.safe_load_all(result.stdout))
    return {(item["kind"], item["metadata"]["name"]): item for item in documents}


def get_pod_spec(workload):
    return workload["spec"]["template"]["spec"]


def test_chart_has_the_version_of_the_release():
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == VERSION


@requires_helm
@pytest.mark.parametrize(("stable", "preemptible"), [(5, 59), (4, 1), (2, 0), (0, 7)])
def test_workers_are_divided_evenly_among_the_zones(stable, preemptible):
    values = {"workers.stable.count": stable, "workers.preemptible.count": preemptible}
    counts = {"StatefulSet": Counter(), "Deployment": Counter()}
    for (kind, _), workload in render_objects(values | {"zones": ["a", "b", "1"]}).items():
        if kind in counts:
            pod = get_pod_spec(workload)
            zone = pod["nodeSelector"]["topology.kubernetes.io/zone"]
            assert f"--zone={zone}" in pod["containers"][0]["args"]
            assert ("--preemptible" in pod["containers"][0]["args"]) == (kind == "Deployment")
            assert pod["terminationGracePeriodSeconds"] > HANDOVER_TIMEOUT_S
            counts[kind][zone] = workload["spec"]["replicas"]
    assert [zone_counts.total() for zone_counts in counts.values()] == [stable, preemptible]
    for zone_counts in (*counts.values(), counts["StatefulSet"] + counts["Deployment"]):
        sizes = [zone_counts[zone] for zone in ("a", "b", "1")]
        assert max(sizes) - min(sizes) <= 1


@requires_helm
def test_values_arrive_unchanged_and_only_the_coordinator_has_the_signing_key():
    values = {"secrets.signingKey": "release-key", "coordinator.validate": ["s3://bank/holdout"]}
    objects = render_objects(values)
    assert objects["ConfigMap", "week-files"]["data"]["job.toml"] == REQUIRED_VALUES["job"]
    arguments = get_pod_spec(objects["Job", "week-coordinator-1"])["containers"][0]["args"]
    assert {"--output=s3://bank/bundle: 1", "--validate=s3://bank/holdout"} <= set(arguments)
    keys = [key for key, item in objects.items() if "release-key" in json.dumps(item)]
    assert keys == [("Job", "week-coordinator-1")]


@requires_helm
@pytest.mark.parametrize(
    ("values", "message"),
    [
        *(({name: ""}, name.rpartition(".")[2]) for name in REQUIRED_VALUES),
        ({"workers.stable.cuont": 3}, "cuont"),
        ({"workers.terminationGracePeriodSeconds": 10}, "terminationGracePeriodSeconds"),
        ({"zones": ["a", "a"]}, "zones"),
        ({"workers.stable.count": 1}, "a save needs 2"),
        ({"coordinator.minWorkers": 6}, "only 5 workers"),
        ({"output": "/tmp/bundle"}, "output is /tmp/bundle, which is neither s3://"),
    ],
)
def test_bad_values_are_refused_by_name(values, message):
    result = run_helm_template(values)
    assert result.returncode == 1 and message in result.stderr


@requires_helm
def test_long_release_name_is_refused():
    assert "longer than 40 characters" in run_helm_template({}, "w" * 41).stderr


@requires_helm
def test_the_liveness_probe_begins_only_after_the_first_healthy_answer():
    """The coordinator may take 30 minutes to copy its inputs."""
    [container] = get_pod_spec(render_objects({})["Job", "week-coordinator-1"])["containers"]
    startup, liveness = container["startupProbe"], container["livenessProbe"]
    assert startup.get("exec") == liveness["exec"]
    assert startup["periodSeconds"] * startup["failureThreshold"] >= 30 * 60
