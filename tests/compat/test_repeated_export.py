"""`export` can be repeated on a bundle that an earlier release has written."""

from pathlib import Path

import pytest

from exactring import api
from exactring.audit.final_export import complete_backup
from exactring.audit.run_settings import load_run_settings
from exactring.audit.verify import verify_bundle
from exactring.cluster.settings import RunOptions
from exactring.saved_state.bundle import Bundle

pytestmark = pytest.mark.parametrize("release", ["release-4", "release-5"])


def test_a_repeated_export_accepts_the_bundle_of_an_earlier_release(expected):
    bundle = Path("partial-bundle")
    assert api.export("run", bundle) == verify_bundle(bundle)


def test_the_backup_of_an_earlier_release_is_complete_for_its_bundle(expected):
    run = load_run_settings(
        Path("backup"),
        RunOptions(backup_path=Path("backup")),
        Path("new"),
        dataset=Path("loans.dataset"),
    )
    assert complete_backup(run, Bundle(Path("partial-bundle"))) is None
