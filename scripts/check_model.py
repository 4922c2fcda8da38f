"""Check a model file against a ledger with nothing but Python's standard library.

Usage: python3 check_model.py BUNDLE/model.safetensors BUNDLE/ledger.jsonl [EXPECTED_HASH]

It checks the hash chain, and that the model has the weights hash of the last entry. EXPECTED_HASH
is that entry's weights hash or chain hash. The exit code is 0 if all match, and 4 if not.
This file deliberately shares no code with the product: it follows docs/reference/hashes.md alone.
"""

import hashlib
import json
import os
import re
import struct
import sys

MAX_HEADER_BYTES = 100_000_000


def require(condition, message):
    if not condition:
        raise ValueError(message)


def read_last_entry(ledger_path):
    """Check the hash chain and return the last entry."""
    entry = None
    with open(ledger_path, "rb") as file:
        for step, line in enumerate(file):
            previous_hash = entry["chain_hash"] if entry else ""
            entry = json.loads(line)
            fields = {**entry, "chain_hash": previous_hash}
            text = json.dumps(fields, sort_keys=True, separators=(",", ":"))
            actual = step, hashlib.sha256(text.encode()).hexdigest()
            require(actual == (entry["step"], entry["chain_hash"]), f"step {step} breaks the chain")
    require(entry, "the ledger is empty")
    return entry


def hash_chunk(data):
    while True:
        data += bytes(-len(data) % 512)
        pieces = (data[start : start + 512] for start in range(0, len(data), 512))
        data = b"".join(hashlib.sha256(piece).digest() for piece in pieces)
        if len(data) == 32:
            return data


def hash_tensor(file, name, row_count, column_count):
    """Hash the tensor at the file's position."""
    if re.fullmatch(r"(pilot\.)?(embedding\.\d+|output\.weight)", name):
        height, width = max(1, 65536 // column_count), 65536
    else:
        height, width = (1, 65536) if row_count == 1 else (256, 256)
    digest = hashlib.sha256(name.encode() + struct.pack("<xQQ", row_count, column_count))
    for first_row in range(0, row_count, height):
        rows = [file.read(4 * column_count) for _ in range(min(height, row_count - first_row))]
        for start in range(0, 4 * column_count, 4 * width):
            digest.update(hash_chunk(b"".join(row[start : start + 4 * width] for row in rows)))
    return digest.digest()


def hash_model(model_path):
    """Return the weights hash. The file stores its tensors in canonical order, without gaps."""
    with open(model_path, "rb") as file:
        (header_size,) = struct.unpack("<Q", file.read(8))
        require(header_size <= MAX_HEADER_BYTES, f"the header has {header_size} bytes")
        header = json.loads(file.read(header_size))
        header.pop("__metadata__", None)
        data_size = os.path.getsize(model_path) - 8 - header_size
        digest, offset = hashlib.sha256(), 0
        for name, tensor in sorted(header.items(), key=lambda item: item[1]["data_offsets"]):
            row_count, column_count = tensor["shape"]
            stop = offset + 4 * row_count * column_count
            is_valid = tensor["dtype"] == "I32" and tensor["data_offsets"] == [offset, stop]
            require(is_valid and offset < stop <= data_size, f"tensor {name} is malformed")
            digest.update(hash_tensor(file, name, row_count, column_count))
            offset = stop
        require(offset == data_size, "the model file has bytes after its last tensor")
    return digest.hexdigest()


def check_model(model_path, ledger_path, expected_hash=None):
    entry = read_last_entry(ledger_path)
    actual_hash = hash_model(model_path)
    require(
        actual_hash == entry["weights_hash"],
        f"the model has weights hash {actual_hash}, the ledger {entry['weights_hash']}",
    )
    require(
        expected_hash in (None, actual_hash, entry["chain_hash"]),
        f"{expected_hash} is neither the weights hash nor the chain hash",
    )
    print(f"step {entry['step']}\nweights_hash {actual_hash}\nchain_hash {entry['chain_hash']}")


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        print(__doc__, file=sys.stderr)
        sys.exit(2)
    try:
        check_model(*sys.argv[1:])
    except (OSError, ValueError, LookupError, TypeError, AttributeError, struct.error) as error:
        print(f"check failed: {error}", file=sys.stderr)
        sys.exit(4)
