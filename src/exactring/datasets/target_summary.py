"""Each target's count and base rate, as `prepare` and `init` print them."""

import msgspec

from exactring.datasets.manifest import TARGET_SCALE, Manifest


class TargetSummary(msgspec.Struct, frozen=True):
    name: str
    kind: str
    record_count: int  # of the included records in which it is not masked
    mean: float  # weighted

    def format_line(self) -> str:
        counts = f"{self.record_count} records, mean {self.mean:.4g}"
        return f"target {self.name!r} ({self.kind}) has {counts}"


def describe_targets(manifest: Manifest) -> list[TargetSummary]:
    """Return nothing for one binary label."""
    pairs = zip(manifest.preprocessing.targets or (), manifest.target_totals or (), strict=True)
    return [
        TargetSummary(
            target.name,
            target.kind,
            totals.record_count,
            totals.weighted_value_sum / max(1, totals.weight_sum) / TARGET_SCALE,
        )
        for target, totals in pairs
    ]
