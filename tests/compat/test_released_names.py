"""The options, Python parameters and status fields of the released commits still exist.

Each line of released-names.txt has a command or a Python name, and then its options or parameters.
Remove one only with an upgrade step in CHANGELOG.md.
"""

import inspect
from pathlib import Path

import typer

from exactring import api
from exactring.cli.main import app
from exactring.cluster.status import Status


def list_current_names(subject):
    if subject == "status-fields":
        return Status.__struct_fields__
    if subject.startswith("api."):
        return inspect.signature(getattr(api, subject.removeprefix("api."))).parameters
    command = typer.main.get_command(app).commands[subject]
    return [option for parameter in command.params for option in parameter.opts]


def test_every_released_name_exists():
    lines = Path(__file__).with_name("released-names.txt").read_text().splitlines()
    assert len(lines) > 30
    for subject, *names in map(str.split, lines):
        assert set(names) - set(list_current_names(subject)) == set(), subject
