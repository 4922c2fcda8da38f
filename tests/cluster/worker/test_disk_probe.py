import threading

from exactring.cluster.worker import disk_probe
from tests.support.waiting import wait_until


def test_probe_reports_a_stall_until_its_one_write_ends(tmp_path, monkeypatch):
    is_disk_working, write_durably, paths = threading.Event(), disk_probe.write_durably, []

    def write_after_hang(path, content):
        paths.append(path)
        is_disk_working.wait()
        write_durably(path, content)

    monkeypatch.setattr(disk_probe, "write_durably", write_after_hang)
    probe = disk_probe.DiskProbe(tmp_path)
    try:
        assert probe.measure_stall_s() == 0
        probe.start_probe()
        wait_until(lambda: paths and probe.measure_stall_s() > 0.01)
        probe.start_probe()
        assert probe.measure_stall_s() > 0.01
    finally:
        is_disk_working.set()
    wait_until(lambda: probe.measure_stall_s() == 0)
    assert len(paths) == 1 and not list(tmp_path.iterdir())
