import hashlib
import json

import pytest
from msgspec.structs import replace

from exactring.job.spec import Exclusion
from exactring.storage.ledger.comparison import describe_mismatch
from exactring.storage.ledger.entry import (
    decode_entries,
    encode_entries,
    find_broken_link,
    link_entry,
)
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger


def test_chain_follows_the_documented_rule():
    previous = ""
    for line in encode_entries(build_ledger(build_job())).splitlines():
        entry = json.loads(line)
        text = json.dumps({**entry, "chain_hash": previous}, sort_keys=True, separators=(",", ":"))
        assert entry["chain_hash"] == hashlib.sha256(text.encode()).hexdigest()
        previous = entry["chain_hash"]


def test_entries_survive_encoding():
    entries = build_ledger(build_job())
    assert decode_entries(encode_entries(entries)) == entries


def test_backward_fields_are_encoded_and_chained_only_when_set():
    job, (first, plain, *_) = build_job(), build_ledger(build_job())
    sampled = link_entry(job, first, replace(plain, backward_count=9, backward_digest="0f" * 8))
    assert b"backward" not in encode_entries([plain])
    assert decode_entries(encode_entries([sampled])) == [sampled]
    assert find_broken_link(first, [replace(sampled, backward_digest="00" * 8)]) == 1
    assert describe_mismatch(sampled, plain, []).endswith("the samples that ran backward differ")


def test_added_exclusion_changes_no_earlier_entry():
    plain = build_ledger(build_job())
    revised = build_ledger(build_job(exclusions=[Exclusion(start=1, stop=5, from_step=7)]))
    assert plain[:7] == revised[:7]
    assert plain[7].chain_hash != revised[7].chain_hash


@pytest.mark.parametrize("change", [{"loss": 9.0}, {"step": 6}, {"bound_counts": {"relu": 1}}])
def test_any_edit_breaks_the_chain_at_its_step(change):
    entries = build_ledger(build_job())
    assert find_broken_link(None, entries) is None
    entries[5] = replace(entries[5], **change)
    assert find_broken_link(None, entries) == 5


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"job_input_hash": "1"}, "exclusions differ"),
        ({"samples_hash": "1"}, "samples differ"),
        ({"tensor_hashes": ("a", "x")}, "tensors second differ"),
        ({"loss": 9.0}, "the loss"),
    ],
)
def test_mismatch_names_step_and_cause(change, cause):
    entry = build_ledger(build_job())[3]
    message = describe_mismatch(entry, replace(entry, **change), ["first", "second"])
    assert "step 3" in message
    assert cause in message
