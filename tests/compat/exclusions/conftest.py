import dataclasses

import pytest

from exactring.ingest.options import Dialect
from tests.support.tables import Preparer


class FrozenPreparer(Preparer):
    """Uses reader version 4, unless a test selects an earlier one."""

    def prepare_inputs(self, inputs, dialect=None, **options):
        dialect = dialect or Dialect()
        dialect = dataclasses.replace(dialect, reader_version=min(dialect.reader_version, 4))
        return super().prepare_inputs(inputs, dialect, **options)


@pytest.fixture
def preparer(tmp_path):
    return FrozenPreparer(tmp_path)
