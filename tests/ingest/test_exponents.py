"""The digits of an exponent are no group of thousands."""

import pytest

from exactring.errors import InputError
from tests.support.tables import format_csv


def prepare_amounts(preparer, first_cell):
    cells = [first_cell, *(str(index * 41_237) for index in range(39))]
    return preparer.prepare_text(format_csv({"amount": cells, "default": [0, 1] * 20}))


@pytest.mark.parametrize("cell", ["1.5e+07", "1.25E6", "-2.5e-01", "1.5E07", "1.234e+06", "2e+05"])
def test_exponent_beside_integers_equals_its_plain_spelling(preparer, cell):
    expected = prepare_amounts(preparer, f"{float(cell):.2f}").dataset_hash
    assert prepare_amounts(preparer, cell).dataset_hash == expected


@pytest.mark.parametrize("cell", ["1.500", "1.500 EUR", "1.500SEK"])
def test_grouped_amount_beside_integers_remains_ambiguous(preparer, cell):
    with pytest.raises(InputError, match="--decimal-mark"):
        prepare_amounts(preparer, cell)
