"""An interrupted `prepare` resumes only under the release that began it."""

from exactring.ingest import fingerprint


def test_another_release_has_another_fingerprint(monkeypatch):
    current = fingerprint.compute_fingerprint([], "settings")
    monkeypatch.setattr(fingerprint, "VERSION", "0.2.0")
    assert fingerprint.compute_fingerprint([], "settings") != current
