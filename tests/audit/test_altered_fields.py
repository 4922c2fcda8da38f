"""Each field of a bundle is altered and the checksums are rebuilt: it is refused, or a claim."""

import copy
import functools
import json
import operator
import re
import shutil

import msgspec
import pyarrow.parquet
import pytest

from exactring import api
from exactring.audit.report.page import write_report
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import ColumnFilter
from exactring.job.hashes import hash_job
from exactring.job.spec import Job
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.checksums import write_checksums
from tests.support.bundles import edit_summary, forge_job, forge_ledger, train_and_export
from tests.support.commands import run_command
from tests.support.loan_runs import build_loans
from tests.support.replay.replay import write_warm_job

EXCLUSIONS = "".join(
    f'[[data.exclusions]]\nstart = 100\nstop = 200\nfrom_step = {step}\nreason = "duplicate"\n'
    for step in (1, 3)
)
# The fields that no hash of the ledger covers, with the heading and the label that they have in
# the report. None: the report does not show the field.
CLAIMS = {
    r"bundle.json/run_id": ("Hashes", "run id (NOT checked)"),
    r"bundle.json/versions/.*": ("Software that exported the bundle", "NOT checked"),
    r"bundle.json/dataset_path": None,
    r"job.json/exclusions/0/reason": ("Exclusions", "but not the reasons"),
    r"job.json/exclusions/1/.*": ("Exclusions after the last step", "NOT checked"),
    r"lineage.json/dataset/(exactring_version|(sources|options|dialect|exclusion_counts)/.*)": (
        "Lineage",
        "NOT checked",
    ),
    r"lineage.json/dataset/cell_hashes/.*": None,
    r"lineage.json/parent/(?!weights_hash).*": ("Parent bundle of the warm start", "NOT checked"),
    r"lineage.json/\w*exclusions/.*": None,
    r"events.jsonl/.*": ("Workers and failures", "the hash chain does not cover"),
}


@pytest.fixture(scope="module")
def original_bundle(loan_run, tmp_path_factory):
    """A warm start with exclusions of each kind, which stopped before the last of them applied."""
    directory = tmp_path_factory.mktemp("fields")
    (source := directory / "month=2024-03").mkdir()
    pyarrow.parquet.write_table(build_loans(3000, 2), source / "loans.parquet")
    options = api.PrepareOptions(
        label="default",
        preprocessing=loan_run.bundle,
        excluded_rows=[(5, 9)],
        excluded_filters=[ColumnFilter(column="debt", minimum="2.5")],
    )
    api.prepare(source, directory / "dataset", label=options)
    job_path = write_warm_job(loan_run, directory, directory / "dataset")
    job_path.write_text(job_path.read_text() + EXCLUSIONS)
    return train_and_export(job_path, directory, until_step=2).bundle


@pytest.fixture
def bundle(original_bundle, tmp_path):
    return shutil.copytree(original_bundle, tmp_path / "bundle")


def list_fields(value, keys=()):
    """Yield the keys of each scalar below value, with another value of its type."""
    if isinstance(value, dict | list):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from list_fields(item, (*keys, key))
    elif isinstance(value, str):
        yield keys, value[:-1] + "12"[value.endswith("1")]
    else:
        yield keys, not value if isinstance(value, bool) else (value or 0) + 1


def write_document(bundle, name, document):
    lines = document if name.endswith(".jsonl") else [document]
    text = "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
    (bundle / name).write_text(text)
    if name == "job.json":
        edit_summary(bundle, job_hash=hash_job(msgspec.json.decode(text, type=Job)))
    write_checksums(bundle)


def render_sections(bundle, output):
    write_report(bundle, output)
    parts = re.split("<h[123]>(.*?)</h[123]>", output.read_text())
    return dict(zip(parts[1::2], parts[2::2], strict=True))


@pytest.mark.parametrize(
    "name",
    [
        *("bundle.json", "job.json", "ledger.jsonl", "lineage.json", "events.jsonl"),
        *(
            f"preprocessing/{name}.json"
            for name in ("manifest", "package", "schema", "distributions")
        ),
    ],
)
def test_each_altered_field_is_refused_or_shown_as_a_claim(bundle, tmp_path, name):
    original, text = verify_bundle(bundle), (bundle / name).read_text()
    sections = render_sections(bundle, tmp_path / "report.html")
    document = list(map(json.loads, text.splitlines())) if name.endswith("l") else json.loads(text)
    write_document(bundle, name, document)
    verify_bundle(bundle, [original.chain_hash, original.job_hash])
    # Of a long list, the first two items and the last stand for the others.
    fields = {
        re.sub(r"/([2-9]|\d\d+)(?=/|$)", "/N", "/".join(map(str, (name, *keys)))): (keys, value)
        for keys, value in list_fields(document)
    }
    assert fields
    for field_name, (keys, value) in fields.items():
        altered = copy.deepcopy(document)
        functools.reduce(operator.getitem, keys[:-1], altered)[keys[-1]] = value
        try:
            write_document(bundle, name, altered)
            # The forged job hash detects nothing, so each refusal is due to the chain.
            verify_bundle(bundle, [original.chain_hash, Bundle(bundle).summary.job_hash])
        except (MismatchError, InputError, msgspec.ValidationError):
            continue
        labels = [label for pattern, label in CLAIMS.items() if re.fullmatch(pattern, field_name)]
        assert labels, f"{field_name} is neither checked nor a known claim"
        for heading, label in filter(None, labels):
            assert label in sections[heading]
        with pytest.raises(MismatchError):
            verify_bundle(bundle, original.bundle_hash)


def test_an_invented_failure_is_shown_as_a_claim(bundle, tmp_path):
    edit_summary(bundle, failure={"exit_code": 3, "message": "invented"})
    sections = render_sections(bundle, tmp_path / "report.html")
    assert "unchecked reason: invented" in sections["Training report"]


def test_another_parent_is_refused_or_shown_as_a_claim(bundle, tmp_path):
    job, lineage = Bundle(bundle).job, json.loads((bundle / "lineage.json").read_text())
    lineage["parent"]["weights_hash"] = parent_hash = "1" * 64
    write_document(bundle, "lineage.json", lineage)
    forge_job(bundle, model=msgspec.structs.replace(job.model, parent_weights_hash=parent_hash))
    forge_ledger(bundle)
    sections = render_sections(bundle, tmp_path / "report.html")
    lineage["parent"]["dataset_hash"] = job.data.dataset_hash
    write_document(bundle, "lineage.json", lineage)
    with pytest.raises(MismatchError, match="no other vocabularies"):
        verify_bundle(bundle)
    assert "Step 0 has another weights hash" in sections["Parent bundle of the warm start"]
    assert f"{parent_hash} (NOT checked)" in sections["Job"]


def test_verify_says_that_the_chain_omits_later_exclusions(bundle):
    original = verify_bundle(bundle)
    forge_job(bundle, exclusions=Bundle(bundle).job.exclusions[:1])
    result = run_command("verify", bundle, "--expect", original.chain_hash)
    assert "Exclusions after step 2 are NOT verified" in result.stdout
    run_command("verify", bundle, "--expect", original.bundle_hash, exit_code=4)


def test_verify_says_that_the_job_hash_does_not_cover_the_weights(bundle):
    original, note = verify_bundle(bundle), "The weights and steps are NOT verified"
    arguments = "verify", bundle, "--expect", original.job_hash
    assert note in run_command(*arguments).stdout
    assert note not in run_command(*arguments, "--expect", original.chain_hash).stdout
