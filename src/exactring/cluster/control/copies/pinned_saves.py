"""Saves that stay on the disks while a reader, for which the run saves too often, copies them."""

from exactring.storage.commit_record import CheckpointId, CommitRecord

PIN_DURATION_S = 60.0  # after the last renewal
MAX_PINNED_SAVE_COUNT = 2  # each takes the disk space of one save


class PinnedSaves:
    def __init__(self, record: CommitRecord | None, now_s: float) -> None:
        self._until_s = dict.fromkeys(record.pinned_saves if record else (), now_s + PIN_DURATION_S)

    def list_saves(self, now_s: float) -> tuple[CheckpointId, ...]:
        self._until_s = {key: until_s for key, until_s in self._until_s.items() if now_s < until_s}
        return tuple(self._until_s)

    def pin_save(self, newest: CheckpointId, min_step: int, now_s: float) -> int | None:
        """Renew the first pin from min_step on, or else pin newest. Return the step, if any."""
        pinned = self.list_saves(now_s)
        candidates = (*pinned, newest)[:MAX_PINNED_SAVE_COUNT]
        if (save := next((item for item in candidates if item.step >= min_step), None)) is None:
            return None
        self._until_s[save] = now_s + PIN_DURATION_S
        return save.step
