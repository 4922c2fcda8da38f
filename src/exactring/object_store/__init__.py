"""Objects in S3 as paths, so that readers treat s3://BUCKET/PATH like a local path."""

from exactring.object_store.client import (
    AccessDeniedError,
    RequestRefusedError,
    StoreUnavailableError,
)
from exactring.object_store.paths import (
    S3Path,
    is_directory,
    is_present,
    is_regular_file,
    is_symbolic_link,
    join_path,
    parse_path,
)

__all__ = [
    "AccessDeniedError",
    "RequestRefusedError",
    "S3Path",
    "StoreUnavailableError",
    "is_directory",
    "is_present",
    "is_regular_file",
    "is_symbolic_link",
    "join_path",
    "parse_path",
]
