"""A long list of texts without an object for each. This module does not import PyArrow."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import overload

BLOCK_TEXT_COUNT = 1 << 13


@dataclass(frozen=True)
class PackedTexts(Sequence[str]):
    """Each block has BLOCK_TEXT_COUNT texts, or the rest: as lines, unless one has a line break."""

    blocks: tuple[str | tuple[str, ...], ...] = ()
    text_count: int = 0

    @classmethod
    def from_texts(cls, texts: Iterable[str]) -> "PackedTexts":
        blocks: list[str | tuple[str, ...]] = []
        iterator, text_count = iter(texts), 0
        while block := tuple(itertools.islice(iterator, BLOCK_TEXT_COUNT)):
            lines = "\n".join(block)
            blocks.append(lines if lines.count("\n") < len(block) else block)
            text_count += len(block)
        return cls(tuple(blocks), text_count)

    def __len__(self) -> int:
        return self.text_count

    def __iter__(self) -> Iterator[str]:
        return itertools.chain.from_iterable(self.iterate_blocks())

    @overload
    def __getitem__(self, index: int) -> str: ...

    @overload
    def __getitem__(self, index: slice) -> list[str]: ...

    def __getitem__(self, index: int | slice) -> str | list[str]:
        indices = range(self.text_count)[index]
        if isinstance(indices, int):
            return self[indices : indices + 1][0]
        if indices.step != 1:
            return list(self)[index]
        first, offset = divmod(indices.start, BLOCK_TEXT_COUNT)
        texts = itertools.chain.from_iterable(self.iterate_blocks(first))
        return list(itertools.islice(texts, offset, offset + len(indices)))

    def iterate_blocks(self, first: int = 0) -> Iterator[Sequence[str]]:
        for block in self.blocks[first:]:
            yield block.split("\n") if isinstance(block, str) else block
