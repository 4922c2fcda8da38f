"""`init --warm-start` keeps the epochs over the records that the parent trained on."""

from exactring import api
from tests.support.audit.rebuild import JOB, build_bundle, build_rows


def test_exclusion_of_the_parent_job_does_not_shorten_the_next_job(tmp_path):
    exclusion = '[[data.exclusions]]\ncolumn = "id"\nvalues = ' + str([f"L{i}" for i in range(30)])
    job_text = f"{JOB.replace('steps = 1', 'steps = 4')}\n{exclusion}\n"
    bundle = build_bundle(tmp_path, build_rows(0), job_text, keys=["id"])
    options = api.PrepareOptions(label="default", preprocessing=bundle)
    result = api.prepare(build_rows(0), tmp_path / "next", label=options)
    assert result.manifest.included_count == 10
    assert api.init(tmp_path / "next", tmp_path / "next.toml", warm_start=bundle).steps == 4
