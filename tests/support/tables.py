"""Small raw tables and the datasets made of them."""

import csv
import io
import itertools
import random
from datetime import date, timedelta

import numpy as np

from exactring.compat.dispatch import prepare_dataset
from exactring.data.encoding import encode_inputs
from exactring.datasets.dataset import DatasetSource
from exactring.ingest.options import PrepareOptions
from exactring.job.arrays import Batch


def build_loan_columns(row_count=80, seed=1):
    generator = random.Random(seed)
    draws = {
        "amount": lambda: generator.randint(500, 2_000_000),
        "rate": lambda: generator.choice([None, *[generator.randint(-900, 2500) / 100] * 5]),
        "grade": lambda: generator.choice(["A", "B", "C", None]),
        "city": lambda: generator.choice(["Zürich", "New York", 'Oslo, "Sentrum"']),
        "opened": lambda: date(2023, 1, 1) + timedelta(generator.randrange(700)),
        "secured": lambda: generator.random() < 0.5,
        "default": lambda: int(generator.random() < 0.3),
    }
    return {name: [draw() for _ in range(row_count)] for name, draw in draws.items()}


def format_csv(columns, separator=",", line_end="\n", quoting=csv.QUOTE_MINIMAL):
    text = io.StringIO()
    writer = csv.writer(text, delimiter=separator, lineterminator=line_end, quoting=quoting)
    writer.writerows([list(columns), *zip(*columns.values(), strict=True)])
    return text.getvalue()


class Preparer:
    """Prepares inputs into new directories below directory."""

    def __init__(self, directory):
        self.directory = directory
        self._numbers = itertools.count()

    def write_file(self, content, name="loans.csv"):
        path = self.directory / f"input-{next(self._numbers)}" / name
        path.parent.mkdir(parents=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    def prepare_inputs(self, inputs, dialect=None, worker_count=2, label="default", **options):
        self.output = self.directory / f"dataset-{next(self._numbers)}"
        options = PrepareOptions(label=label, **options)
        self.result = prepare_dataset(inputs, self.output, options, dialect, worker_count)
        return self.result

    def prepare_text(self, text, **options):
        return self.prepare_inputs(self.write_file(text), **options)

    def encode_inputs(self, inputs, with_labels=True, **options):
        """Return inputs encoded as by the last dataset, and keep the warnings."""
        self.warnings = []
        batches = encode_inputs(
            self.output,
            inputs,
            dataset_hash=self.result.dataset_hash,
            with_labels=with_labels,
            warn=self.warnings.append,
            **options,
        )
        return Batch(*map(np.concatenate, zip(*batches, strict=True)))

    def read_records(self):
        """Return all records of the last dataset."""
        source = DatasetSource(self.output, self.result.dataset_hash)
        return source.read_batch(np.arange(self.result.manifest.record_count))


def assert_batches_equal(actual, expected):
    for actual_array, expected_array in zip(actual, expected, strict=True):
        np.testing.assert_array_equal(actual_array, expected_array, strict=True)
