"""The first import of the API, in a process whose state is unusual."""

import subprocess
import sys

import pytest

from tests.support.commands import COMMAND_TIMEOUT_S
from tests.support.tables import build_loan_columns, format_csv

SCRIPT = """
import decimal, threading

def print_results():
    from exactring import api
    api.prepare("loans.csv", "dataset", label="default", workers=2)
    print(api.init("dataset", "job.toml", trials=0, target_workers=8).job_hash)
    print(api.train("job.toml", "run", threads=1, options=api.RunOptions(until_step=2)).chain_hash)
    print(api.predict("run", "loans.csv").sum())

"""
DECIMAL_DEFAULTS = """
decimal.DefaultContext.prec, decimal.DefaultContext.rounding = 2, decimal.ROUND_UP
decimal.DefaultContext.traps[decimal.Inexact] = {}
print_results()
"""
LATE_THREAD = """
threading.Thread(target=lambda: (threading.main_thread().join(), print_results())).start()
"""


def run_script(directory, caller):
    (directory / "loans.csv").write_text(format_csv(build_loan_columns(5000)), "utf-8")
    command = [sys.executable, "-c", SCRIPT + caller]
    result = subprocess.run(
        command, cwd=directory, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
    )
    assert len(result.stdout.split()) == 3, result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    return run_script(tmp_path_factory.mktemp("imports"), "print_results()")


@pytest.mark.parametrize("has_trap", [False, True])
def test_default_decimal_context_changes_no_result(tmp_path, expected, has_trap):
    assert run_script(tmp_path, DECIMAL_DEFAULTS.format(has_trap)) == expected


def test_api_is_imported_after_the_main_thread_has_returned(tmp_path, expected):
    assert run_script(tmp_path, LATE_THREAD) == expected


@pytest.mark.parametrize("is_enabled", [False, True])
def test_the_import_keeps_the_collector_state_and_loads_no_stage_of_prepare(is_enabled):
    code = (
        f"import gc, sys; {is_enabled} or gc.disable(); import exactring.api; "
        "print(gc.isenabled(), 'exactring.ingest.prepare' in sys.modules)"
    )
    output = subprocess.check_output([sys.executable, "-c", code], timeout=COMMAND_TIMEOUT_S)
    assert output.decode().split() == [str(is_enabled), "False"]


def test_a_coordinator_starts_without_pyarrow():
    code = (
        "import sys, exactring.cli.main, exactring.cluster.coordinator.server, "
        "exactring.audit.run_settings; print('pyarrow' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "False\n"
