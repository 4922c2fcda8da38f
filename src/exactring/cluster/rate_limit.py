"""A token bucket for each kind of log line, so that a repeating fault cannot fill a disk."""

from collections.abc import Hashable
from dataclasses import dataclass


@dataclass
class _Bucket:
    token_count: float
    updated_at_s: float
    suppressed_count: int = 0


class RateLimiter:
    def __init__(self, burst_count: int, count_per_second: float) -> None:
        """Each key may have burst_count lines at once, and count_per_second in the long run."""
        self._burst_count, self._count_per_second = burst_count, count_per_second
        self._buckets: dict[Hashable, _Bucket] = {}

    def admit_line(self, key: Hashable, now_s: float) -> dict[str, int] | None:
        """Return None to suppress the line, or else the fields that it gains."""
        bucket = self._buckets.setdefault(key, _Bucket(self._burst_count, now_s))
        gained_count = (now_s - bucket.updated_at_s) * self._count_per_second
        bucket.token_count = min(self._burst_count, bucket.token_count + gained_count)
        bucket.updated_at_s = now_s
        if bucket.token_count < 1:
            bucket.suppressed_count += 1
            return None
        bucket.token_count -= 1
        suppressed_count, bucket.suppressed_count = bucket.suppressed_count, 0
        return {"suppressed_count": suppressed_count} if suppressed_count else {}
