"""The stream as a plain filtered list, from the listings in docs/reference/data-formats.md."""

import itertools
import re
from pathlib import Path

SPECIFICATION = {}
_PAGE = Path(__file__).parents[2] / "docs" / "reference" / "data-formats.md"
exec("\n".join(re.findall(r"```python\n(.*?)```", _PAGE.read_text(), re.DOTALL)), SPECIFICATION)
draw = SPECIFICATION["draw"]


def iterate_stream(job, first_epoch=0):
    for epoch in itertools.count(first_epoch):
        yield from SPECIFICATION["iterate_epoch"](
            job.seed, epoch, job.data.record_count, job.block_size
        )


def iterate_steps(job):
    """Yield (step, indices, data cursor after the step)."""
    stream = enumerate(iterate_stream(job), start=1)
    for step in range(1, job.steps + 1):
        ranges = [(item.start, item.stop) for item in job.exclusions if item.from_step <= step]
        ranges += job.data.excluded_ranges
        indices = []
        while len(indices) < job.global_batch_size:
            cursor, index = next(stream)
            if not any(start <= index < stop for start, stop in ranges):
                indices.append(index)
        yield step, indices, cursor
