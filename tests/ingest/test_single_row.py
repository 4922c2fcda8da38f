"""The shortcut for one in-memory row encodes it as the table reader does, or leaves it to that."""

import random
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from exactring.compat.dispatch import open_input_encoder
from exactring.datasets.stored_notation import read_notation
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.encode.encoder import get_reading_rules
from exactring.ingest.single_row import SingleRowParser

pd = pytest.importorskip("pandas")

NUMBERS = [None, 0, 3, -999, -999.0, 2.5, -0.0, True, float("nan"), float("inf"), 1e300, 2**62]
ODD_NUMBERS = [999.9, float(np.float32(999.9)), 99999999, 1e8, "7", "1,5", Decimal("2.5"), b"3"]
KEYS = [None, "", "A", " A ", "e\u0301", "NA", "None", "2.50", "2.5", "TRUE", True, 7, -999, "x\ny"]
ODD_KEYS = [7.0, 2.5, float("nan"), date(2020, 1, 1), Decimal("2.50"), b"A"]
DATES = [
    *(None, date(2021, 3, 4), date(9999, 12, 31), "2021-03-04", "9999-12-31 10:00:00"),
    *(
        datetime(2021, 3, 4, 5, 6, 7, 999_999),
        datetime(1950, 1, 1, tzinfo=UTC),
        "2021-03-04T10:00Z",
    ),
    datetime(2021, 3, 4, tzinfo=timezone(timedelta(hours=9))),
]
ODD_DATES = ["03/04/2021", "2021-13-45", "NA", 20210304, float("nan"), " 2021-03-04"]
CHOICES = {
    "Amount": (NUMBERS, ODD_NUMBERS),
    "rate": (NUMBERS, ODD_NUMBERS),
    "grade": (KEYS, ODD_KEYS),
    "tier": (KEYS, ODD_KEYS),
    "opened": (DATES, ODD_DATES),
}


def build_training_table():
    generator, keys = random.Random(0), ["A", "é", "NA", "2.50", "true", "7", "x y", "2020-01-01"]
    draws = {
        "amount": lambda: generator.uniform(-2000, 2000),
        "rate": lambda: generator.randrange(9),
        "grade": lambda: generator.choice(keys),
        "tier": lambda: generator.choice(keys),
        "opened": lambda: datetime(2021, 3, 3) + timedelta(generator.uniform(0, 3)),
        "default": lambda: generator.randrange(2),
    }
    return pa.table({name: [draw() for _ in range(400)] for name, draw in draws.items()})


def draw_row(generator):
    """Return one row in one of the forms that a server passes."""
    row = {
        name: [generator.choice(odd if generator.random() < 0.1 else plain)]
        for name, (plain, odd) in generator.sample(list(CHOICES.items()), len(CHOICES))
    }
    row |= generator.choice([{}, {}, {}, {"id": ["L1"]}, {"AMOUNT": [1]}])
    if generator.random() < 0.03:
        del row["tier"]
    table = pa.table(row)
    narrow_types = [pa.float32() if item == pa.float64() else item for item in table.schema.types]
    return generator.choice(
        [
            lambda: row,
            lambda: table,
            lambda: table.to_batches()[0],
            lambda: table.cast(pa.schema(zip(row, narrow_types, strict=True)), safe=False),
            lambda: pa.table({name: table[name].dictionary_encode() for name in row}),
            lambda: pd.DataFrame(row),
            lambda: pd.DataFrame(row).astype({"grade": "category"}).convert_dtypes(),
        ]
    )()


def encode_row(encoder, inputs):
    warnings = []
    try:
        (rows,) = encoder.encode_rows(inputs, with_labels=False, warn=warnings.append)
    except InputError as error:
        return str(error)
    return [array.tolist() for array in rows.batch], warnings


@pytest.mark.filterwarnings("ignore::RuntimeWarning")  # pandas casts 1e300 to an integer
@pytest.mark.parametrize("format_version", [1, 2, 4])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"missing_values": ["-999", "amount=999.9", "99999999", "9999-12-31", "tier=2.50"]},
        {"literal_values": ["NA"], "date_format": "%m/%d/%Y", "min_category_count": 52},
    ],
)
def test_shortcut_equals_the_reader(preparer, format_version, options):
    options = options | {"categorical": ["grade", "tier"], "format_version": format_version}
    preprocessing = preparer.prepare_inputs(
        build_training_table(), **options
    ).manifest.preprocessing
    parser = SingleRowParser(
        preprocessing,
        get_reading_rules(preprocessing, format_version, read_notation(preparer.output)),
    )
    generator, shortcut_count = random.Random(format_version), 0
    with OrderedPool(1) as pool:
        encoder = open_input_encoder(preparer.output, None, pool)
        for _ in range(400):
            row = draw_row(generator)
            shortcut_count += parser.parse_input(row) is not None
            assert encode_row(encoder, row) == encode_row(encoder, [row]), row
    assert 150 < shortcut_count < 350


def test_periods_and_longer_tables_are_left_to_the_reader(preparer):
    preprocessing = preparer.prepare_inputs(table := build_training_table()).manifest.preprocessing
    parser, frame = SingleRowParser(preprocessing, preprocessing.rules), table[:1].to_pandas()
    assert parser.parse_input(frame) is not None
    frame["rate"] = pd.period_range("2021-03", periods=1, freq="M")
    for inputs in (frame, pa.table(frame), table[:2], table[:0], table[:2].to_pydict(), "a.csv"):
        assert parser.parse_input(inputs) is None
