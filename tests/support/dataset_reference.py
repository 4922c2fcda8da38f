"""Format 4 in plain Python, as docs/reference/data-formats.md specifies it."""

import hashlib
import json
import re
import struct


def compute_hash(content):
    return hashlib.sha256(content).digest()


def encode_targets(preprocessing, values):
    if "targets" not in preprocessing:
        return bytes([values])
    codes, fractions = [], b""
    for target, value in zip(preprocessing["targets"], values, strict=True):
        if target["kind"] == "fraction":
            fractions += value.to_bytes(2, "little")
        else:
            codes.append({0: 0, 32768: 1, 65535: 2}[value])
    bits = sum(code << 2 * index for index, code in enumerate(codes))
    return bits.to_bytes(-(-len(codes) // 4), "little") + fractions


def encode_record(preprocessing, levels, categories, targets, weight):
    record = b"".join(level.to_bytes(1, "little", signed=True) for level in levels)
    for column, category in zip(preprocessing["categorical_columns"], categories, strict=True):
        record += category.to_bytes(((column["cardinality"] - 1).bit_length() + 7) // 8, "little")
    record += encode_targets(preprocessing, targets)
    return record + (weight.to_bytes(2, "little") if preprocessing["weight"] else b"")


def plan_layout(record_bytes, record_count, max_group_count=2**20):
    page_size, depth = 1, 0
    while 2 * page_size * record_bytes <= 1024:
        page_size *= 2
    while page_size * 2**depth * max_group_count < record_count:
        depth += 1
    while page_size * record_bytes < 128 * depth:
        page_size, depth = 2 * page_size, depth - 1
    return page_size, depth


def build_records_file(records, max_group_count):
    """Return the contents of records.bin and index.bin."""
    page_size, depth = plan_layout(len(records[0]), len(records), max_group_count)
    records = records + [bytes(len(records[0]))] * (-len(records) % (page_size << depth))

    def build_tree(start, depth):
        if depth == 0:
            page = b"".join(records[start : start + page_size])
            return compute_hash(page), [page]
        left, left_pages = build_tree(start, depth - 1)
        right, right_pages = build_tree(start + (page_size << depth - 1), depth - 1)
        pages = [page + right for page in left_pages] + [page + left for page in right_pages]
        return compute_hash(left + right), pages

    trees = [build_tree(start, depth) for start in range(0, len(records), page_size << depth)]
    return b"".join(b"".join(pages) for _, pages in trees), b"".join(root for root, _ in trees)


def build_key_file(keys, block_size):
    """Return the contents of keys-K.txt and keys-K.index."""
    lines = [f"{key or ''}\n".encode() for key in keys]
    blocks = [b"".join(lines[i : i + block_size]) for i in range(0, len(lines), block_size)]
    entries = (
        compute_hash(block) + len(block).to_bytes(8, "little") + encode_bounds(block)
        for block in blocks
    )
    return b"".join(blocks), b"".join(entries)


def encode_bounds(block):
    lowest, highest, numbers = -(2**63), 2**63 - 1, []
    for key in filter(None, block.split(b"\n")):
        if re.fullmatch(rb"0|-?[1-9]\d*", key) and len(key) <= 18:
            numbers.append(int(key))
        elif match := re.fullmatch(rb"(?:[A-Za-z]+[-_]?)?(\d{1,18})", key):
            numbers.append(int(match[1]))
        elif re.fullmatch(rb"[1-9]\d{3}-\d\d-\d\d( .*)?", key):
            numbers.append(int(key[:10].replace(b"-", b"")))
        else:
            numbers += lowest, highest
    return struct.pack("<qq", min(numbers, default=highest), max(numbers, default=lowest))


def read_file(directory, name):
    if (directory / name).is_file():
        return (directory / name).read_bytes()
    extents = json.loads((directory / "parts.json").read_bytes())[name]
    return b"".join((directory / part).read_bytes()[start:][:size] for part, start, size in extents)
