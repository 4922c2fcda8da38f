"""CR CR LF, which Python's csv module writes on Windows, is one line end below a table."""

import pytest

from exactring.errors import InputError

LINES = ["lender,age,income,default", *(f"Acme Bank,{n},{n * n},{n % 2}" for n in range(60))]


@pytest.mark.parametrize("line_end", ["\r\n", "\r\r\n", "\n\n"])
def test_truncated_record_is_refused_and_a_note_skipped(preparer, line_end):
    for line in ("Acme Bank,45,1", "Other Bank,45,1"):
        with pytest.raises(InputError, match="3 fields"):
            preparer.prepare_inputs(preparer.write_file(line_end.join([*LINES, line]).encode()))
    content = line_end.join([*LINES, "", "Acme Bank,internal"]).encode()
    assert preparer.prepare_inputs(preparer.write_file(content)).manifest.record_count == 60
