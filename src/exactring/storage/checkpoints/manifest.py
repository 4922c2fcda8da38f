"""A checkpoint's manifest: the SHA-256 of each chunk's state, concatenated in chunk order."""

import hashlib

HASH_SIZE = 32


def hash_chunk_state(state: bytes | memoryview) -> bytes:
    return hashlib.sha256(state).digest()


def hash_manifest(manifest: bytes) -> str:
    return hashlib.sha256(manifest).hexdigest()


def split_hashes(manifest: bytes) -> list[bytes]:
    return [manifest[start : start + HASH_SIZE] for start in range(0, len(manifest), HASH_SIZE)]
