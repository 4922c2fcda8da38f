"""Lineages that exclude small integers in the column `customer`."""

import msgspec

from exactring.datasets.stored_exclusions import (
    BundleLineage,
    StoredExclusion,
    StoredExclusions,
    encode_exclusions,
)


def build_exclusions(values):
    digests = b"".join(bytes([value]) * 16 for value in sorted(values))
    item = StoredExclusion(column="customer", kind="text", digests=digests)
    return StoredExclusions(items=(item,))


def encode_values(values):
    return encode_exclusions(build_exclusions(values))


def encode_lineage(values):
    lineage = BundleLineage(exclusions=build_exclusions(values))
    return msgspec.json.format(msgspec.json.encode(lineage)) + b"\n" if values else b""
