"""Printing results on standard output."""

import json
import re
import sys
from collections.abc import Sequence

import msgspec

from exactring.cluster.status import Status, check_final_status


def print_json(value: object) -> None:
    """Print value as one line of JSON."""
    text = msgspec.json.encode(value).decode()
    if sys.stdout.encoding != "utf-8":  # Python's escapes are not those of JSON
        text = re.sub(r"[^\x00-\x7f]+", lambda match: json.dumps(match[0])[1:-1], text)
    sys.stdout.write(text + "\n")


def print_result(value: object, as_json: bool) -> None:
    """Print a struct or dictionary as JSON, or as aligned lines without the empty fields."""
    if as_json:
        print_json(value)
        return
    fields = msgspec.to_builtins(value)
    name_width = max(map(len, fields), default=0)
    for name, field in fields.items():
        if field not in (None, "", [], (), {}):
            text = ", ".join(map(str, field)) if isinstance(field, list | tuple) else field
            print(f"{name:<{name_width}}  {text}")


def print_table(items: Sequence[object], names: Sequence[str]) -> None:
    """Print the attributes names of items, aligned, after an empty line."""

    def format_value(value: object) -> str:
        if isinstance(value, float):
            return f"{value:.4f}"
        return "-" if value is None else repr(value)  # repr escapes control characters

    rows = [names, *([format_value(getattr(item, name)) for name in names] for item in items)]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    print("", *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows), sep="\n")


def print_final_status(status: Status, as_json: bool) -> None:
    """Print status, then raise the job's failure if it has one."""
    if as_json or status.state != "failed":
        print_result(status, as_json)
    check_final_status(status)
