"""Steps of the file readers. Only the frozen readers of compat/ turn any off."""

from typing import NamedTuple


class FileRules(NamedTuple):
    finds_typed_summaries: bool = True  # at the end of a Parquet file
    finds_inner_summaries: bool = True  # else only in the first and last rows of a CSV file
    reads_all_xz_streams: bool = True
    refuses_zero_bytes: bool = True
    refuses_joined_cells: bool = True  # else only a quote that joins rows with aligned numbers
    refuses_altered_columns: bool = True  # those of Source.altered_columns
    # Whether a line must also look like a header, a blank or a note in its unread bytes.
    confirms_non_records: bool = True
    confirms_decimal_points: bool = True  # with ReadRequest.has_decimal_point
