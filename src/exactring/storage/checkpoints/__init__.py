"""Immutable chunk files and their manifests."""
