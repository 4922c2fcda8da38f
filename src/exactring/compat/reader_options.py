"""The defaults that follow from a reader version. It imports neither Numba nor PyArrow."""

from dataclasses import replace

from exactring.ingest.options import Dialect, PrepareOptions


def resolve_dialect(dialect: Dialect | None, options: PrepareOptions) -> Dialect:
    """Return dialect with the defaults that follow from options."""
    dialect = dialect or Dialect()
    if options.format_version == 1 and options.preprocessing is None:
        dialect = replace(dialect, reader_version=1)
    if dialect.keeps_padded_notes is None:
        keeps_notes = bool(options.excluded_rows) or dialect.reader_version == 1
        dialect = replace(dialect, keeps_padded_notes=keeps_notes)
    return dialect


def unquotes_exclusion_files(
    reader_version: int, format_version: int | None, has_preprocessing: bool
) -> bool:
    """Without --preprocessing, format 1 implies reader version 1."""
    return reader_version > 3 and (format_version != 1 or has_preprocessing)
