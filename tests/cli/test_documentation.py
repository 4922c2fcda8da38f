"""The manual covers the command line and the benchmarks; its listings and links work."""

import hashlib
import json
import re
from pathlib import Path

import numpy as np
import pytest
import typer

from exactring.cli.main import app
from exactring.cluster import protocol
from exactring.numerics.weights_hash import hash_master_chunk

ROOT = Path(__file__).parents[2]
DOCUMENT_PATHS = sorted(
    path
    for pattern in ("*.md", "docs/**/*.md", "benchmarks/*.md", "journal/README.md")
    for path in ROOT.glob(pattern)
)


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.S)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def run_listings(page):
    """Return the names that the page's Python listings define."""
    names = {"hashlib": hashlib, "json": json}
    exec("\n".join(re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(), re.S)), names)
    return names


@pytest.mark.parametrize("value_count", [1, 128, 129, 65_536])
def test_the_listing_of_the_chunk_digest_is_right(value_count):
    master = np.random.default_rng(0).integers(-(2**31), 2**31, value_count, np.int32)
    digest = run_listings("docs/reference/hashes.md")["hash_chunk"](master.tobytes())
    assert digest == hash_master_chunk(master)


def test_the_listing_of_the_chain_hash_is_right():
    compute_chain_hash, chain_hash = (
        run_listings("docs/reference/run-formats.md")["compute_chain_hash"],
        "",
    )
    ledger = (ROOT / "tests/audit/golden/version-2/bundle/ledger.jsonl").read_text()
    for entry in map(json.loads, ledger.splitlines()):
        chain_hash = compute_chain_hash(chain_hash, entry)
        assert chain_hash == entry["chain_hash"]


def test_the_transcript_of_a_failover_names_real_messages():
    names = re.findall(
        r"-> .{8}.? +([A-Z]\w+)", (ROOT / "docs/internals/fault-model.md").read_text()
    )
    assert len(set(names)) > 5
    assert [name for name in names if not hasattr(protocol, name)] == []


def test_every_option_is_documented():
    documented = set(re.findall(r"--[a-z-]+", (ROOT / "docs/reference/commands.md").read_text()))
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


def test_known_issues_and_expected_failures_correspond():
    text = read_prose(ROOT / "README.md").partition("## Known issues")[2]
    documented = set(re.findall(r"\]\((tests/\S+?\.py)\)", text))
    marked = {
        str(path.relative_to(ROOT))
        for path in ROOT.glob("tests/**/*.py")
        if re.search(r"mark\.xfail", path.read_text())
    }
    assert documented == marked


def test_no_test_module_imports_another():
    pattern = re.compile(r"^\s*(from|import) (tests\S*\.|tests\S* import )test_", re.M)
    assert [path for path in ROOT.glob("tests/**/*.py") if pattern.search(path.read_text())] == []


def test_the_journal_indexes_every_entry():
    indexed = set(re.findall(r"\]\(([\w.-]+\.md)\)", read_prose(ROOT / "journal/README.md")))
    assert {path.name for path in ROOT.glob("journal/*.md")} - indexed == {"README.md"}


def test_the_quick_tests_exist():
    names = (ROOT / "tests/quick.txt").read_text().split()
    assert "tests/faults/test_crashes.py" in names
    for name in names:
        path, _, function_name = name.partition("::")
        assert (ROOT / path).exists(), name
        assert not function_name or f"def {function_name}(" in (ROOT / path).read_text(), name
