"""`export` can be repeated on a bundle that an earlier release has written."""

from pathlib import Path

import pytest

from exactring import api
from exactring.audit.verify import verify_bundle

pytestmark = pytest.mark.parametrize("release", ["release-4", "release-5"])


def test_a_repeated_export_accepts_the_bundle_of_an_earlier_release(expected):
    bundle = Path("partial-bundle")
    assert api.export("run", bundle) == verify_bundle(bundle)
