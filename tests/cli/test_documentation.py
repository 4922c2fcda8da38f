"""The manual covers the command line and the benchmarks, and its links resolve."""

import re
from pathlib import Path

import pytest
import typer

from exactring.cli.main import app

ROOT = Path(__file__).parents[2]
DOCUMENT_PATHS = sorted(
    path for pattern in ("*.md", "docs/*.md", "benchmarks/*.md") for path in ROOT.glob(pattern)
)


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.S)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_every_option_is_documented():
    documented = set(re.findall(r"--[a-z-]+", (ROOT / "docs/commands.md").read_text()))
    options = {
        option
        for command in typer.main.get_command(app).commands.values()
        for parameter in command.params
        for option in parameter.opts
        if option.startswith("--")
    }
    assert "--run-dir" in options
    assert options - documented == set()


def test_every_benchmark_is_documented():
    documented = re.findall(r"benchmarks\.(\w+)", (ROOT / "benchmarks/README.md").read_text())
    scripts = {path.stem for path in ROOT.glob("benchmarks/*.py") if "__main__" in path.read_text()}
    assert "goodput" in scripts
    assert scripts - set(documented) == set()


@pytest.mark.parametrize("path", DOCUMENT_PATHS, ids=lambda path: str(path.relative_to(ROOT)))
def test_relative_links_resolve(path):
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path)):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        assert target.exists(), link
        assert not anchor or anchor in list_anchors(target), link
