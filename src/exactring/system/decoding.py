"""What msgspec raises for malformed input."""

import msgspec

# It raises RecursionError for deep nesting in a field that it skips, and older releases raise
# UnicodeDecodeError for invalid UTF-8. Neither is a DecodeError.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeError, RecursionError)
