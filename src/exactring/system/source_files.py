"""The hash of this package's source files, which tells releases of one version apart."""

import hashlib
from pathlib import Path


def hash_source_files() -> str:
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parent.parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()
