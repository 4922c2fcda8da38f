"""Refusing a second value for an option that takes one. Typer would silently use the last."""

from collections import Counter
from typing import Any

from typer.core import TyperCommand, TyperOption


class SingleValueCommand(TyperCommand):
    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        _, _, parameters = self.make_parser(ctx).parse_args(list(args))
        for parameter, count in Counter(parameters).items():
            takes_one_value = isinstance(parameter, TyperOption) and not (
                parameter.multiple or parameter.is_flag
            )
            if takes_one_value and count > 1:
                ctx.fail(f"{parameter.opts[0]} takes one value, but is given {count} times")
        return super().parse_args(ctx, args)
