"""The failure that ended a coordinator's last term, from its event log.

The commit record has only permanent failures, so that a job resumes with repaired data.
"""

from contextlib import suppress

import msgspec

from exactring.storage.commit_record import Failure
from exactring.system.decoding import DECODE_ERRORS


class _Event(msgspec.Struct):
    event: str
    state: str | None = None
    reason: str | None = None
    exit_code: int | None = None


def find_logged_failure(content: bytes) -> Failure | None:
    """Ignore a term without a generation, which has only refused its job file or options."""
    failure, has_trained = None, False
    for line in content[max(0, content.rfind(b'"event":"term_started"')) :].splitlines():
        with suppress(*DECODE_ERRORS):
            event = msgspec.json.decode(line, type=_Event)
            has_trained |= event.event in ("generation_started", "generation_adopted")
            if event.state == "failed" and event.exit_code and event.reason:
                failure = Failure(event.exit_code, event.reason)
    return failure if has_trained else None
