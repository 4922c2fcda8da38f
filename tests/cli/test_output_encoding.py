"""Text that the encoding of standard output lacks."""

from tests.support.commands import run_command, run_json_command


def test_unencodable_column_name_is_escaped(tmp_path, monkeypatch):
    rows = "".join(f"{index % 7},{index % 2}\n" for index in range(100))
    (path := tmp_path / "a.csv").write_text("amount_€é,default\n" + rows, encoding="utf-8")
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    result = run_command("prepare", path, "--label", "default", "--output", tmp_path / "dataset")
    assert "amount_\\u20ac" in result.stdout
    summary = run_json_command("prepare", path, "--label", "default", "--output", tmp_path / "b")
    assert "amount_€é" in str(summary)
