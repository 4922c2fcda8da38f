"""Bundles written by an earlier release must verify, replay and predict indefinitely.

Never regenerate them: a failure here means that the arithmetic or a format has changed.
Each directory's job.toml, and loans.csv, show how it was made, with --archive-interval 25.
"""

import hashlib
from pathlib import Path

import pytest

from exactring import api
from exactring.audit.replay import replay_bundle
from exactring.audit.verify import verify_bundle
from exactring.compat.dispatch import prepare_dataset
from exactring.errors import MismatchError
from exactring.ingest.options import PrepareOptions

GOLDEN = Path(__file__).parent / "golden"
LOANS = GOLDEN / "loans" / "loans.csv"
CHAIN_HASHES = {
    "loans": "76ab73a9faf6dfabf0d050fe68732956982eb6db81f80aff7054673fb892f0d5",
    "synthetic": "feb99d5eda9562130a4dfed591507986183459f54afe658bc7560d5f1634a922",
    "version-2": "881a123ea9989e06d4ba0583b56331be0704ebb30eac7cd0214f111814b49dd0",
}
PROBABILITIES_HASH = "3c3cade097376460b87ee84f43198756c07a1d6adcaf21b4a08f22588f78ac95"


@pytest.mark.parametrize(("name", "chain_hash"), CHAIN_HASHES.items())
def test_the_bundle_verifies(name, chain_hash):
    assert verify_bundle(GOLDEN / name / "bundle", chain_hash).checkpoint_steps == [25, 50]


def test_the_raw_file_reproduces_the_dataset_and_every_step(tmp_path):
    options = PrepareOptions(label="default", weight="exposure", format_version=1)
    prepare_dataset(LOANS, tmp_path / "dataset", options)
    result = replay_bundle(
        GOLDEN / "loans" / "bundle", tmp_path / "run", dataset=tmp_path / "dataset", worker_count=2
    )
    assert (result.verdict, result.chain_hash) == ("complete", CHAIN_HASHES["loans"])


def test_a_dataset_of_another_format_names_the_option(tmp_path):
    prepare_dataset(LOANS, tmp_path / "dataset", PrepareOptions(label="default", weight="exposure"))
    with pytest.raises(MismatchError, match="--format-version 1"):
        replay_bundle(GOLDEN / "loans" / "bundle", tmp_path / "run", dataset=tmp_path / "dataset")


@pytest.mark.parametrize(("from_step", "verdict"), [(0, "complete"), (25, "partial")])
@pytest.mark.parametrize("name", ["synthetic", "version-2"])
def test_the_synthetic_bundle_replays(tmp_path, name, from_step, verdict):
    result = replay_bundle(GOLDEN / name / "bundle", tmp_path / "run", from_step=from_step)
    assert (result.verdict, result.chain_hash) == (verdict, CHAIN_HASHES[name])
    assert result.matched_checkpoints[-1].step == 50


def test_the_probabilities_are_unchanged():
    content = bytes(api.predict(GOLDEN / "loans" / "bundle", LOANS))
    assert hashlib.sha256(content).hexdigest() == PROBABILITIES_HASH
