import json
import logging
from random import Random

from exactring.cluster.coordinator.storage import BURST_EVENT_COUNT, EventLog
from exactring.cluster.logs import BURST_LINE_COUNT, RateLimitFilter
from exactring.cluster.rate_limit import RateLimiter
from exactring.storage.directories.run_directory import read_event_log


def test_every_line_is_admitted_or_counted():
    generator, limiter = Random(1), RateLimiter(burst_count=5, count_per_second=2)
    now_s, results = 0.0, []
    for _ in range(1000):
        now_s += generator.expovariate(50)
        results.append(limiter.admit_line("flood", now_s))
    assert limiter.admit_line("other", now_s) == {}
    results.append(limiter.admit_line("flood", now_s + 1))
    admitted = [fields for fields in results if fields is not None]
    assert 2 * now_s < len(admitted) <= 5 + 2 * (now_s + 1)
    assert sum(1 + fields.get("suppressed_count", 0) for fields in admitted) == len(results)


def test_log_call_with_changing_messages_is_limited():
    log_filter = RateLimitFilter()

    def count_admitted_lines(level, line_number):
        fields = {"levelno": level, "pathname": "library.py", "lineno": line_number}
        records = (logging.makeLogRecord(fields | {"msg": f"{index}"}) for index in range(5000))
        return sum(map(log_filter.filter, records))

    for line_number in (1, 2):
        assert BURST_LINE_COUNT <= count_admitted_lines(logging.ERROR, line_number) < 1000
    assert count_admitted_lines(logging.DEBUG, 1) == 5000


def test_event_log_limits_one_kind_of_event_and_counts_all(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    event_log = EventLog(tmp_path)
    for event in ["machine_name_in_use"] * 2 * BURST_EVENT_COUNT + ["quarantined"]:
        event_log.append(event, {"machine": "a"})
    event_log.close()
    events = [json.loads(line)["event"] for line in read_event_log(tmp_path).splitlines()]
    assert BURST_EVENT_COUNT < len(events) < 1.5 * BURST_EVENT_COUNT
    assert events[-1] == "quarantined"
    assert event_log.event_counts["machine_name_in_use"] == 2 * BURST_EVENT_COUNT
