"""The verdict on a record, as text."""

import itertools
import json
from collections import Counter

from tests.faults.promises import Promise
from tests.faults.validate import get_step, list_published_reads

MAX_EXAMPLES = 3


def format_report(events, violations):
    lines = [_summarize_record(events), *_summarize_commands(events)]
    for promise in Promise:
        found = [violation for violation in violations if violation.promise is promise]
        verdict = f"{len(found)} violations" if found else "ok"
        lines.append(f"{promise.name}: {verdict} ({promise.value})")
        for violation in found[:MAX_EXAMPLES]:
            lines.append(f"  {violation.message}")
            lines += [f"    {json.dumps(event)}" for event in violation.evidence]
    return "\n".join(lines)


def format_timeline(events):
    """Return the faults and the changes of the status, in time order."""
    lines, previous = [], None
    events = sorted(events, key=lambda event: event.get("end_s", event["start_s"]))
    for event in events:
        time_s = event.get("end_s", event["start_s"]) - events[0]["start_s"]
        if event["kind"] == "fault":
            lines.append(f"{time_s:8.2f} s  fault: {event['description']}")
        elif (status := event.get("response", {})).get("state") and "route" not in event:
            current = [status[name] for name in ("state", "worker_count", "reason")]
            if current != previous:
                text = "{}, {} workers, reason: {}".format(*current)
                lines.append(f"{time_s:8.2f} s  step {status['step']}: {text}")
            previous = current
    return "\n".join(lines)


def _summarize_commands(events):
    """A route whose reads all fail breaks no promise, so show how many returned a step."""

    def count_reads(reads):
        return Counter(f"{read['route']} {read['request']}" for read in reads if "route" in read)

    totals, answered = count_reads(events), count_reads(list_published_reads(events))
    counts = ", ".join(f"{key} {answered[key]}/{totals[key]}" for key in sorted(totals))
    return [f"commands that returned a step: {counts}"] if counts else []


def _summarize_record(events):
    kinds = [event["kind"] for event in events]
    published = list_published_reads(events)
    first_times_s = {}
    for read in published:
        first_times_s.setdefault(get_step(read), read["end_s"])
    times_s = sorted(first_times_s.values())
    gap_s = max((later - earlier for earlier, later in itertools.pairwise(times_s)), default=0.0)
    return (
        f"{kinds.count('read')} reads, {len(published)} with a saved step; "
        f"{len(first_times_s)} distinct steps up to {max(first_times_s, default=None)}, "
        f"at most {gap_s:.1f} s apart; {kinds.count('audit')} disk audits"
    )
