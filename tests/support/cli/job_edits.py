"""Helpers that cli/test_job_edits.py shares with other tests."""

import json

from tests.support.commands import (
    run_command,
    run_json_command,
)

DATASET_JOB = (
    'steps = 12\nglobal_batch_size = 64\n[data]\npath = "dataset"\n[model]\nhidden_sizes = [32]\n'
)


def prepare_customers(directory, name, customer_count, *options):
    """Each customer has 10 records."""
    rows = (f"C{i % customer_count},{i % 97},{i % 7 // 6}\n" for i in range(10 * customer_count))
    (source := directory / f"{name}.csv").write_text("customer,income,default\n" + "".join(rows))
    options = options or ("--label", "default", "--key", "customer")
    return run_json_command("prepare", source, *options, "--output", directory / name)


def write_customer_job(path, *values):
    exclusion = f'[[data.exclusions]]\ncolumn = "customer"\nvalues = {json.dumps(values)}\n'
    path.write_text(DATASET_JOB + (exclusion + "from_step = 7\n" if values else ""))
    return path


def count_next_exclusions(directory, run, name):
    """Export run, and return how many records of the customers C0 to C100 its bundle excludes."""
    run_command("export", run, "--output", bundle := directory / f"{name}.bundle")
    return prepare_customers(directory, name, 101, "--preprocessing", bundle)["excluded_count"]
