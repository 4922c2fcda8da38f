import os

import pytest

from tests.faults.cluster import Cluster
from tests.faults.recomputation import ROW_CHECK_OPTIONS
from tests.faults.train_run import TrainRun
from tests.faults.workloads import ReferenceCache, Workload


@pytest.fixture(scope="session")
def references(tmp_path_factory):
    directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        directory = directory.parent
    (directory / "references").mkdir(exist_ok=True)
    return ReferenceCache(directory / "references")


@pytest.fixture
def recompute_options():
    """Most scenarios have row checks alone. repeat_with_recomputation adds the default."""
    return ROW_CHECK_OPTIONS


@pytest.fixture
def create_scenario(request, tmp_path, references, recompute_options):
    def create(scenario_class, workload, **options):
        directory = tmp_path / f"scenario-{len(os.listdir(tmp_path))}"
        scenario = scenario_class(directory, references, workload or Workload(), **options)
        scenario.recompute_options = recompute_options
        request.addfinalizer(scenario.close)
        return scenario

    return create


@pytest.fixture
def create_train_run(create_scenario):
    return lambda workload=None: create_scenario(TrainRun, workload)


@pytest.fixture
def start_cluster(create_scenario):
    def start(workload=None, **options):
        cluster = create_scenario(Cluster, workload, **options)
        cluster.start()
        return cluster

    return start
