"""The paths of the public datasets, which are not part of the repository."""

from pathlib import Path

SHARED_DATA = Path(__file__).parents[2] / "shared/data"
HMEQ_PATH = SHARED_DATA / "hmeq.csv"
