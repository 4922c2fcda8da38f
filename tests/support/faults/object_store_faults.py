"""Helpers that faults/test_object_store_faults.py shares with other tests."""

import shutil

from exactring import api
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.job.spec import SyntheticSpec
from tests.faults import faults


def upload_dataset(server, directory, format_version=2):
    """Return the local copy, from which the reference trains."""
    spec = SyntheticSpec(record_count=100_000, categorical_cardinalities=(50, 5000))
    write_synthetic_loans(directory / "loans.parquet", spec)
    options = api.PrepareOptions(label="default", format_version=format_version)
    api.prepare(directory / "loans.parquet", directory / "dataset", label=options)
    for path in (directory / "dataset").iterdir():
        server.write_object(f"dataset/{path.name}", path.read_bytes())
    return directory / "dataset"


def damage_cache(cluster, machine, generator):
    shards = cluster.get_directory(machine) / "shards"
    if generator.random() < 0.5:
        if shards.exists():  # a quarantined machine has not rebuilt it since the last time
            shutil.rmtree(shards)
        return
    for path in shards.glob("*.shard"):
        faults.flip_bits(path, 5000)
