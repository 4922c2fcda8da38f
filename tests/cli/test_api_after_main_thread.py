"""The API in a thread that outlives the main thread, as a server's does."""

import subprocess
import sys

from exactring import api
from tests.support.commands import COMMAND_TIMEOUT_S
from tests.support.tables import build_loan_columns, format_csv

SCRIPT = """
import threading
from exactring import api

def compute_results(name):
    dataset_hash = api.prepare("loans.csv", name, label="default", workers=2).dataset_hash
    api.export("run", f"{name}.bundle")
    return dataset_hash, model.predict(["loans.csv"] * 3).tolist(), api.evaluate("run", "loans.csv")

def serve_requests():
    threading.main_thread().join()
    print(compute_results("late") == expected)

model = api.load_model("run", threads=2)
expected = compute_results("early")
threading.Thread(target=serve_requests).start()
"""


def test_api_works_after_the_main_thread_has_returned(tmp_path):
    (tmp_path / "loans.csv").write_text(format_csv(build_loan_columns(5000)), "utf-8")
    api.prepare(tmp_path / "loans.csv", tmp_path / "dataset", label="default")
    (tmp_path / "job.toml").write_text(
        'steps = 2\nglobal_batch_size = 32\ndata.path = "dataset"\nmodel.hidden_sizes = [16]\n'
    )
    api.train(tmp_path / "job.toml", tmp_path / "run", threads=1)
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT],
        cwd=tmp_path,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert result.stdout == "True\n", result.stderr
