"""The public import path of encode_inputs, which docs/audit.md uses for float exports."""

from exactring.ingest.encoding import encode_inputs

__all__ = ["encode_inputs"]
