"""The rules for reading values that the options of `prepare` give."""

from msgspec import UNSET

from exactring.datasets.manifest import (
    DATASET_FORMAT_VERSIONS,
    ValueRules,
)
from exactring.errors import InputError
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.values.date_patterns import expand_date_format
from exactring.ingest.values.dates import STRPTIME_EARLIEST_YEAR
from exactring.ingest.values.text import THOUSANDS_OR_INTEGER, canonicalize_text


def build_value_rules(
    options: PrepareOptions,
    format_version: int = DATASET_FORMAT_VERSIONS[-1],
    keeps_thousands: bool = True,
) -> ValueRules:
    """With keeps_thousands, a missing value like 999.000 is left for the decimal mark to decide."""

    def format_missing_value(text: str) -> str:
        is_kept = keeps_thousands and THOUSANDS_OR_INTEGER.fullmatch(text.strip())
        return text.strip() if is_kept else canonicalize_text(text)

    parts = (item.rpartition("=") for item in options.missing_values)
    missing = {
        normalize_name(name) + sign + format_missing_value(text) for name, sign, text in parts
    }
    items = [options.date_format] if isinstance(options.date_format, str) else options.date_format
    parts = (item.rpartition("=") for item in items or ())
    expand = expand_date_format if format_version > 3 else str
    formats = sorted(
        {normalize_name(name) + sign + expand(pattern) for name, sign, pattern in parts}
    )
    is_single = len(formats) == 1 and "=" not in formats[0]
    if format_version == 1 and (
        (formats and not is_single) or options.earliest_year not in (None, STRPTIME_EARLIEST_YEAR)
    ):
        raise InputError(
            f"format 1 stores one --date-format for all columns and only --earliest-year "
            f"{STRPTIME_EARLIEST_YEAR}, not {formats} and {options.earliest_year}"
        )
    return ValueRules(
        missing_values=tuple(sorted(missing)),
        literal_values=tuple(sorted(set(map(canonicalize_text, options.literal_values)))),
        percent=options.percent,
        date_format=formats[0] if is_single else None,
        other_date_formats=tuple(formats) if formats and not is_single else UNSET,
        earliest_year=options.earliest_year or UNSET,
        canonical_form=UNSET if format_version == 1 else 2,
        weight_scale=UNSET
        if options.weight_scale in (None, 1)
        else float(options.weight_scale or 1),
    )
