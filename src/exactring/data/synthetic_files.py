"""The public import path of write_synthetic_loans, which docs/data-formats.md describes."""

from exactring.ingest.synthetic_files import write_synthetic_loans

__all__ = ["write_synthetic_loans"]
