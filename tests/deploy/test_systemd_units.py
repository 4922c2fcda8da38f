import configparser
from pathlib import Path

import pytest

EXAMPLES = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_the_oom_kill_of_a_child_process_does_not_stop_the_unit(role):
    unit = configparser.ConfigParser()
    unit.read(EXAMPLES / f"exactring-{role}.service")
    assert unit["Service"].get("OOMPolicy", "stop") == "continue"
