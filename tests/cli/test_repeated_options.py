import pytest
import typer
from typer.testing import CliRunner

from exactring.cli.main import app
from exactring.datasets.manifest import read_manifest

COMMANDS = typer.main.get_command(app).commands


@pytest.mark.parametrize("name", COMMANDS)
def test_an_option_with_one_value_is_refused_when_repeated(name):
    for parameter in COMMANDS[name].params:
        option = parameter.opts[0]
        if option.startswith("--") and not parameter.is_flag:
            result = CliRunner().invoke(app, [name, option, "1", f"{option}=2"])
            assert result.exit_code == 2  # if it may be repeated, for a missing argument
            assert (f"{option} takes one value" in result.output) != parameter.multiple


def test_a_second_label_does_not_make_the_first_a_feature(tmp_path):
    (tmp_path / "loans.csv").write_text("income,late,default\n1,0,1\n2,1,0\n")
    arguments = [tmp_path / "loans.csv", "--label", "late", "--label", "default"]
    result = CliRunner().invoke(app, ["prepare", *map(str, arguments), f"--output={tmp_path}/out"])
    assert result.exit_code == 0
    assert read_manifest(tmp_path / "out").preprocessing.list_feature_names() == ["income"]
