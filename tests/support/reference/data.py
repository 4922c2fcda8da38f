"""Datasets, the synthetic source and the sample stream of docs/reference/data-formats.md."""

import base64
import hashlib
import json
import math
import zlib
from dataclasses import dataclass, fields
from fractions import Fraction
from pathlib import Path

import numpy as np

from tests.support.reference.integers import derive_key, draw, extract_bits, get_bit_length

MASKED = -1


@dataclass(frozen=True)
class Records:
    levels: np.ndarray
    categories: np.ndarray
    targets: np.ndarray  # Q15, or MASKED
    weights: np.ndarray  # Q8

    def select_rows(self, rows):
        return Records(*(getattr(self, field.name)[rows] for field in fields(self)))


def read_dataset(directory: Path):
    manifest = json.loads((directory / "manifest.json").read_text())
    preprocessing, record_count = manifest["preprocessing"], manifest["record_count"]
    kinds = [target["kind"] for target in preprocessing.get("targets", [])]
    code_count = len(kinds) - kinds.count("fraction")
    sizes = [1] * len(preprocessing["numeric_columns"])
    sizes += [
        -(-(column["cardinality"] - 1).bit_length() // 8)
        for column in preprocessing["categorical_columns"]
    ]
    target_start = len(sizes)
    sizes += [1] * -(-code_count // 4) + [2] * kinds.count("fraction") if kinds else [1]
    sizes += [2] * bool(preprocessing.get("weight"))
    assert record_count <= 2**20, "pages with hash paths are not implemented"
    parts_path = directory / "parts.json"
    parts = (
        json.loads(parts_path.read_text())["records.bin"]
        if parts_path.exists()
        else [("records.bin", 0, 2**62)]
    )
    content = b"".join(
        (directory / name).read_bytes()[offset : offset + size] for name, offset, size in parts
    )
    rows = np.frombuffer(content, np.uint8).reshape(-1, sum(sizes))[:record_count].astype(np.int64)
    stops = np.cumsum(sizes)
    values = np.stack(
        [
            rows[:, stop - size : stop] @ 256 ** np.arange(size)
            for stop, size in zip(stops, sizes, strict=True)
        ],
        1,
    )

    targets, code_index, fraction_index = [], 0, target_start + -(-code_count // 4)
    for kind in kinds:
        if kind == "fraction":
            targets.append(
                np.where(values[:, fraction_index] == 65535, MASKED, values[:, fraction_index])
            )
            fraction_index += 1
        else:
            codes = values[:, target_start + code_index // 4] >> 2 * (code_index % 4) & 3
            targets.append(np.where(codes == 2, MASKED, codes << 15))
            code_index += 1
    numeric_count = len(preprocessing["numeric_columns"])
    return Records(
        (values[:, :numeric_count] ^ 128) - 128,
        values[:, numeric_count:target_start],
        np.stack(targets or [values[:, target_start] << 15], 1),
        values[:, -1] if preprocessing.get("weight") else np.full(record_count, 256),
    )


def _approximate_log2(values):
    exponents = get_bit_length(values) - 1
    return (exponents - 1 << 24) + (values << 24 >> exponents)


def _generate_scored_records(source, version, record_count):
    indices, column_count = np.arange(record_count), source["numeric_column_count"]
    level_key, category_key, effect_key, noise_key, term_key = (
        derive_key(source["seed"], 6, n) for n in range(5)
    )
    levels, categories = [], []
    for column, cardinality in enumerate(source["categorical_cardinalities"]):
        bits = extract_bits(draw(draw(category_key, column), indices), 32, 32)
        octave, fraction = np.divmod(bits * int(_approximate_log2(cardinality + 1)) >> 32, 2**24)
        categories.append((2**24 + fraction << octave >> 24) - 1)
    effects = [
        draw(draw(effect_key, column), category) for column, category in enumerate(categories[:4])
    ]
    if version == 1:
        for column in range(column_count):
            bits = extract_bits(draw(draw(level_key, indices), column), 32, 32)
            levels.append(
                np.where((column % 4 == 3) & (bits % 16 == 0), -128, (bits * 255 >> 32) - 127)
            )
        x = levels + [0 * indices] * 7
        score = 3 * x[0] + (x[1] * x[2] >> 5) + np.where(x[3] == -128, 384, -x[3]) + 4 * abs(x[4])
        score += 256 * ((x[5] > 64) & (x[6] < 0))
        for column, word in enumerate(effects):
            effect = extract_bits(word, 55, 9) - 256
            score += effect + (effect * x[6] >> 7 if column == 0 else 0)
    else:
        for column in range(column_count):
            byte = extract_bits(draw(draw(level_key, column // 8), indices), column % 8 * 8, 8)
            level = (byte ^ 128) - 128
            level = np.where((column % 4 == 3) & (level < -112), -128, np.maximum(level, -127))
            levels.append(
                24 * np.maximum(0, 5 - get_bit_length(byte)) if column % 8 == 4 else level
            )
        factors = levels[: min(column_count - column_count // 4, 24)]
        score = _score_factors(
            term_key, factors, [(extract_bits(word, 56, 8) ^ 128) - 128 for word in effects]
        )
    uniform = extract_bits(draw(noise_key, indices), 32, 32) | 1
    return (
        levels,
        categories,
        score + (_approximate_log2(uniform) - _approximate_log2(2**32 - uniform) >> 16),
    )


def _score_factors(term_key, levels, effects):
    factors = levels + effects

    def draw_weight(kind, rank, scale):
        return (int(draw(draw(term_key, kind), rank)) % 2 * 2 - 1) * math.isqrt(
            scale**2 // (rank + 2)
        )

    def draw_operands(kind, rank, count):
        words = [int(draw(draw(draw(term_key, kind), rank), n)) for n in range(count)]
        return [(factors[(word >> 32) % len(factors)], word) for word in words]

    slopes = [
        1792 // (c // 8 + 1) if c % 8 == 4 else draw_weight(0, c, 256) for c in range(len(levels))
    ]
    total = 64 * sum(
        slope * value for slope, value in zip(slopes + [128] * len(effects), factors, strict=True)
    )
    for rank in range(16):
        total += draw_weight(1, rank, 256) * math.prod(
            value for value, _ in draw_operands(1, rank, 2)
        )
    score = total >> 13
    for rank in range(64):
        operands = draw_operands(2, rank, rank % 3 + 1)
        conditions = [
            (~value if word & 128 else value) <= word % 128 - 64 for value, word in operands
        ]
        score += draw_weight(2, rank, 512) * np.all(conditions, axis=0)
    return score


def generate_records(source, version):
    """Return all records of `source`, the `synthetic` object of job.json."""
    record_count = source["record_count"]
    levels, categories, scores = _generate_scored_records(source, version, max(record_count, 2**18))
    threshold = np.sort(scores[: 2**18])[-int(2**18 * Fraction(source["default_rate"]))]
    levels, categories = (
        np.array(columns, np.int64).reshape(-1, len(scores)).T for columns in (levels, categories)
    )
    records = Records(
        levels, categories, (scores >= threshold)[:, None] << 15, np.full(len(scores), 256)
    )
    return records.select_rows(slice(record_count))


def list_excluded_ranges(exclusion):
    """Return the `[start, stop]` pairs of an item of the job's `exclusions`."""
    return (
        _unpack_ranges(exclusion["records"])
        if "records" in exclusion
        else [[exclusion["start"], exclusion["stop"]]]
    )


def list_dataset_ranges(data):
    return (
        _unpack_ranges(data["excluded_records"])
        if "excluded_records" in data
        else data["excluded_ranges"]
    )


def _unpack_ranges(record_set):
    planes = np.frombuffer(
        zlib.decompress(base64.b64decode(record_set["packed_ranges"])), np.uint8
    ).reshape(16, -1)
    return np.cumsum(np.ascontiguousarray(planes.T).view("<i8")).reshape(-1, 2).tolist()


def find_first_excluded_steps(job):
    """Return for each record the first step that skips it."""
    data = job["data"]
    first_steps = np.full(data["record_count"], 2**62)
    for start, stop in list_dataset_ranges(data):
        first_steps[start:stop] = 1
    for exclusion in job["exclusions"]:
        for start, stop in list_excluded_ranges(exclusion):
            first_steps[start:stop] = np.minimum(first_steps[start:stop], exclusion["from_step"])
    return first_steps


def list_epoch(seed, epoch, record_count, block_size):
    key, block_count = derive_key(seed, 5, epoch), -(-record_count // block_size)
    bit_count = max(4, (block_count - 1).bit_length())
    low_bits, high_bits = bit_count // 2, bit_count - bit_count // 2
    blocks, pending = np.arange(block_count), np.ones(block_count, bool)
    while pending.any():
        high, low = np.divmod(blocks[pending], 2**low_bits)
        for r in (0, 2, 4):
            high = (high + extract_bits(draw(key, 6 * low + r), 0, high_bits)) % 2**high_bits
            low = (low + extract_bits(draw(key, 6 * high + r + 1), 0, low_bits)) % 2**low_bits
        blocks[pending] = (high << low_bits) + low
        pending = blocks >= block_count
    indices = (blocks[:, None] * block_size + np.arange(block_size)).ravel()
    return indices[indices < record_count]


def iterate_batches(job):
    """Yield the global indices and the data cursor of each step."""
    record_count, batch_size = job["data"]["record_count"], job["global_batch_size"]
    first_excluded_steps, cursor, listed_epoch = find_first_excluded_steps(job), 0, None
    for step in range(1, job["steps"] + 1):
        batch = np.empty(0, np.int64)
        while len(batch) < batch_size:
            epoch, offset = divmod(cursor, record_count)
            if epoch != listed_epoch:
                listed_epoch, order = (
                    epoch,
                    list_epoch(job["seed"], epoch, record_count, job["block_size"]),
                )
            candidates = order[offset : offset + batch_size - len(batch)]
            batch = np.concatenate([batch, candidates[first_excluded_steps[candidates] > step]])
            cursor += len(candidates)
        yield batch, cursor


def hash_samples(indices):
    is_break = np.diff(indices) != 1
    runs = np.stack([indices[np.r_[True, is_break]], indices[np.r_[is_break, True]] + 1], 1)
    return hashlib.sha256(runs.astype("<i8").tobytes()).hexdigest()
