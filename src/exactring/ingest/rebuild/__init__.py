"""Repeating the `prepare` of a lineage, and checking what its dataset hash does not imply."""
