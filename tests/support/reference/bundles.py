"""Recomputes a bundle of docs/reference/bundle-format.md.

python -m tests.support.reference.bundles BUNDLE [DATASET [PARENT_BUNDLE]]
"""

import json
import sys
from pathlib import Path

from safetensors.numpy import load_file

from tests.support.reference.data import generate_records, read_dataset
from tests.support.reference.passes import StepOverflowError
from tests.support.reference.training import ReferenceRun


def recompute_bundle(bundle: Path, dataset: Path | None = None, parent_bundle: Path | None = None):
    """Compare each ledger entry, each checkpoint and any overflow. Return the last entry."""
    job, summary = (json.loads((bundle / name).read_text()) for name in ("job.json", "bundle.json"))
    records = (
        read_dataset(dataset)
        if dataset
        else generate_records(job["synthetic"], job["numerics_version"])
    )
    run = ReferenceRun(job, parent_bundle and load_file(parent_bundle / "model.safetensors"))
    expected_entries = run.iterate_ledger(records)
    for line in (bundle / "ledger.jsonl").read_text().splitlines():
        entry, expected = json.loads(line), next(expected_entries)
        assert entry == expected, f"the ledger has {entry}, and the reference {expected}"
        for path in bundle.glob(f"checkpoints/step-{run.step:09}/*.manifest"):
            assert path.read_bytes() == run.compute_manifest(), (
                f"the moments of step {run.step} differ"
            )
    if summary["failure"]:
        try:
            next(expected_entries)
        except StepOverflowError as error:
            assert str(error) in summary["failure"]["message"], (
                f"{error} overflows, but the bundle has {summary['failure']}"
            )
        else:
            raise AssertionError(
                f"the reference has no overflow, but the bundle has {summary['failure']}"
            )
    return entry


if __name__ == "__main__":
    print(json.dumps(recompute_bundle(*map(Path, sys.argv[1:]))))
