"""Spellings like 4100-5678 in which reader versions 1 to 3 may have excluded the key 41005678.

Those versions stored no digest of the joined form, so each cell is given separators instead.
"""

import re
import string
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.keys.key_folding import (
    convert_punctuation,
    fold_keys,
    list_folded_forms,
    match_joinable_keys,
)
from exactring.ingest.sources.chunk import Mask, convert_to_mask
from exactring.ingest.values.text import build_text_array
from exactring.ingest.values.text_guards import remove_text_guards
from exactring.job.arrays import Int64Array

_JOINED_KEY = r"^(?:[A-Za-z]{0,16}\d{1,32}[A-Za-z]?|[\dA-Fa-f]{32})$"
_PREFIX = r"([A-Za-z]*)"
# The pattern of a joined key, and its spellings.
_LAYOUTS = (
    (r"([A-Za-z]{0,2}\d{3,5})(\d{4})", (r"\1-\2", r"\1 \2", r"\1_\2")),
    *((rf"(\d{{{count}}})(\d{{{9 - count}}})", (r"\1-\2",)) for count in (2, 3, 8)),
    (r"([A-Za-z]+)(\d+)", (r"\1/\2",)),
    *(
        layout
        for groups in (r"(\d\d)(\d{3,})", r"(\d{4})(\d{3,})", r"(\d{2,})(\d{4})")
        for layout in ((_PREFIX + groups, (r"\1\2/\3",)), (f"([A-Za-z]+){groups}", (r"\1/\2/\3",)))
    ),
    (r"(\d{2,3})(\d{3})(\d{3})", (r"\1.\2.\3",)),
    (r"(\d{2})(\d{3})(\d{3})(\w)", (r"\1.\2.\3-\4",)),
    (r"(\d{3})(\d{3})(\d{3})(\d\d)", (r"\1.\2.\3-\4",)),
    (r"(\d\d)(\d{3})(\d{3})(\d{4})(\d\d)", (r"\1.\2.\3/\4-\5",)),
    (r"([\dA-Fa-f]{32})", (r"{\1}",)),
)


def match_released_layouts(keys: pa.Array, match_forms: Callable[[pa.Array], Mask]) -> Mask:
    """Return which keys have a variant in a layout whose folded form match_forms selects."""
    texts = convert_punctuation(remove_text_guards(keys))
    # 1-23 is another key than 123, but L-123 is not.
    is_split = pc.match_substring_regex(texts, r"\d[-_ ]\d")
    is_joined = pc.or_(match_joinable_keys(texts), pc.invert(is_split))
    joined = pc.if_else(is_joined, pc.replace_substring_regex(texts, r"([^-_ ])[-_ ]+", r"\1"), "")
    spellings, indices = [build_text_array([])], [np.zeros(0, np.int64)]
    for template, rows in _group_by_template(joined):
        for layout in _list_layouts(template):
            texts = joined.take(rows)
            for separator in re.finditer(r"[^A0]", layout):
                index = separator.start()
                texts = pc.binary_replace_slice(texts, index, index, separator[0])
            spellings.append(texts)
            indices.append(rows)
    candidates = pa.concat_arrays(spellings)
    is_selected = match_forms(fold_keys(candidates))
    forms, sources = list_folded_forms(candidates.filter(is_selected))
    rows = np.concatenate(indices)[is_selected][sources]
    is_variant = pc.equal(forms, fold_keys(joined.take(rows)))  # 12/345 is none of 12345
    return np.isin(np.arange(len(keys)), rows[convert_to_mask(is_variant)])


def _group_by_template(keys: pa.Array) -> Iterator[tuple[str, Int64Array]]:
    """Yield a template like AA0000, and the indices of the keys with such letters and digits."""
    rows = np.flatnonzero(pc.match_substring_regex(keys, _JOINED_KEY))
    keys = keys.take(rows)
    numbers = pc.ascii_ltrim(keys, string.ascii_letters)
    parts = keys, numbers, pc.ascii_rtrim(numbers, string.ascii_letters)
    lengths = np.column_stack([pc.binary_length(part) for part in parts])
    distinct, codes = np.unique(lengths, axis=0, return_inverse=True)
    for code, (length, unprefixed_length, digit_count) in enumerate(distinct.tolist()):
        template = "A" * (length - unprefixed_length) + "0" * digit_count
        yield template.ljust(length, "A"), rows[codes.ravel() == code]


def _list_layouts(template: str) -> set[str]:
    return {
        match.expand(replacement)
        for pattern, replacements in _LAYOUTS
        if (match := re.fullmatch(pattern, template))
        for replacement in replacements
    }
