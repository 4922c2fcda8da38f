"""What scattered exclusions cost a worker, for the weekly job's 2 billion records."""

import argparse
import hashlib
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil

from exactring.datasets.bitmaps import Bitmaps, open_bitmap
from exactring.job.hashes import hash_job
from exactring.job.job_file import (
    DataSection,
    JobFile,
    ModelSection,
    resolve_job,
    summarize_synthetic,
)
from exactring.job.record_sets import pack_ranges
from exactring.job.spec import MAX_PACKED_RANGE_COUNT, Exclusion, Job, RecordSet, SyntheticSpec
from exactring.numerics.sampling.ranges import merge_ranges
from exactring.numerics.sampling.schedule import Schedule

_PART_RECORD_COUNT = 1 << 23
_STEP_COUNT = 2000


def build_job(record_count: int, records: RecordSet | None) -> Job:
    synthetic = SyntheticSpec(record_count=record_count)
    job_file = JobFile(
        steps=40_000,
        global_batch_size=65_536,
        data=DataSection(synthetic=synthetic),
        model=ModelSection(hidden_sizes=(8,)),
    )
    exclusions = [Exclusion(start=0, stop=record_count, records=records)] if records else []
    return resolve_job(job_file, summarize_synthetic(synthetic), exclusions)


def write_bitmap(path: Path, record_count: int, excluded_count: int) -> RecordSet:
    generator, digest, count = np.random.default_rng(0), hashlib.sha256(), 0
    with path.open("wb") as file:
        for start in range(0, record_count, _PART_RECORD_COUNT):
            draws = generator.random(min(_PART_RECORD_COUNT, record_count - start), np.float32)
            mask = draws < excluded_count / record_count
            count += int(np.count_nonzero(mask))
            file.write(content := np.packbits(mask, bitorder="little").tobytes())
            digest.update(content)
    return RecordSet(count=count, bitmap_hash=digest.hexdigest())


def measure_job(name: str, job: Job, bitmap_path: Path) -> None:
    process = psutil.Process()
    before, start_s = process.memory_info(), time.process_time()
    hash_job(job)
    bitmaps: Bitmaps = {
        item: open_bitmap(bitmap_path, item, job.data.record_count)
        for item in job.list_bitmap_hashes()
    }
    schedule, cursor = Schedule(job, bitmaps), 0
    ready_s = time.process_time()
    for step in range(1, _STEP_COUNT + 1):
        samples = schedule.select_samples(step, cursor)
        cursor, _ = samples.next_cursor, samples.samples_hash
    step_ms = (time.process_time() - ready_s) / _STEP_COUNT * 1e3
    after = process.memory_info()
    shared_mb, byte_count = (after.shared - before.shared) / 1e6, len(msgspec.json.encode(job))
    print(
        f"{name:<8} job {byte_count:>9,} bytes, start {ready_s - start_s:.2f} s, "
        f"{step_ms:.3f} ms a step, private {(after.rss - before.rss) / 1e6 - shared_mb:.0f} MB, "
        f"shared {shared_mb:.0f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=2_000_000_000)
    parser.add_argument("--excluded", type=int, default=100_000_000, help="in the bitmap")
    options = parser.parse_args()
    starts = np.random.default_rng(0).integers(options.records, size=MAX_PACKED_RANGE_COUNT)
    packed = pack_ranges(merge_ranges(np.column_stack((starts, starts + 1))))
    with tempfile.TemporaryDirectory() as name:
        path = Path(name) / "bitmap"
        bitmap = write_bitmap(path, options.records, options.excluded)
        for _ in range(3):
            for case, records in {"none": None, "packed": packed, "bitmap": bitmap}.items():
                measure_job(case, build_job(options.records, records), path)


if __name__ == "__main__":
    main()
