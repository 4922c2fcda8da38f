"""Helpers that cluster/test_coordinator_storage.py shares with other tests."""

from tests.support.jobs import build_job

JOB = build_job()


class MemoryBackend(dict):
    write_count, read = 0, dict.get

    def write_if(self, key, expected, updates):
        if is_expected := self.get(key) == expected:
            self.update(updates)
            self.write_count += 1
        return is_expected

    def close(self):
        pass
