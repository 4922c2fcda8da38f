"""Refusing a column name or value that the locale cannot decode. A path may have any bytes."""

import os
import sys
from collections.abc import Mapping

from exactring.errors import InputError

_PARAMETERS_WITH_PATHS = frozenset({"run", "against", "exclude_file", "store_url"})


def check_text_arguments(arguments: Mapping[str, object]) -> None:
    for name in sorted(arguments.keys() - _PARAMETERS_WITH_PATHS):
        value = arguments[name]
        items = value if isinstance(value, list) else [value]
        for text in (item for item in items if isinstance(item, str)):
            try:
                text.encode()
            except UnicodeEncodeError:
                raise InputError(
                    f"the argument {os.fsencode(text)!r} is not valid "
                    f"{sys.getfilesystemencoding()}; use a locale with the encoding of the script"
                ) from None
