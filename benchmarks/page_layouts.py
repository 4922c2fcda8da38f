"""Time random reads of formats 3 and 4 at any record count, on one core.

python benchmarks/page_layouts.py DIRECTORY --records 2000000000

The datasets have their full index, but their records are a sparse file: only 128 MB of evenly
spread groups are written, and only those are read. Existing datasets in DIRECTORY are reused, so
an earlier release can read them with --formats 3.
"""

import argparse
import hashlib
import json
import statistics
import time
from pathlib import Path

import numpy as np

from exactring.datasets import manifest as formats
from exactring.datasets.dataset import DatasetSource
from exactring.datasets.pages import plan_pages, seal_groups

WRITTEN_BYTES = 128 << 20
PART_COUNT = 2000
BLOCK_SIZES = (1, 16, 512)
SLICE_SIZE = 32_768
ROUND_COUNT = 21


def write_dataset(directory: Path, record_count: int, numeric_count: int, version: int) -> None:
    number = formats.NumericColumn(name="n", kind="number", edges=(), levels=(0,))
    category = formats.CategoricalColumn(name="c", cardinality=1 << 24, vocabulary_hash="")
    preprocessing = formats.Preprocessing(
        label="default",
        positive_labels=(),
        weight=None,
        rules=formats.ValueRules(),
        numeric_columns=(number,) * numeric_count,
        categorical_columns=(category,) * 8,
    )
    layout, generator = plan_pages(preprocessing, record_count, version), np.random.default_rng(0)
    size, group_bytes = layout.group_record_count, layout.file_bytes // layout.group_count
    stride = max(1, record_count * layout.record_bytes // WRITTEN_BYTES)
    run_length = max(1, max(BLOCK_SIZES) // size)
    starts = np.arange(0, layout.group_count - run_length, stride * run_length)
    roots = np.zeros((layout.group_count, 32), np.uint8)
    name = formats.RECORDS_NAME if version < 4 else f"part-{'0' * 64}.bin"
    directory.mkdir(parents=True)
    with (directory / name).open("wb") as file:
        file.truncate(layout.file_bytes)
        for start in starts.tolist():
            records = generator.integers(0, 256, (run_length * size, layout.record_bytes), np.uint8)
            records[:, -1] &= 1
            pages, roots[start : start + run_length] = seal_groups(layout, records)
            file.seek(start * group_bytes)
            file.write(pages.data)
    if version > 3:
        offsets = np.unique(np.linspace(0, layout.group_count, PART_COUNT, dtype=int)) * group_bytes
        extents = np.column_stack([offsets[:-1], np.diff(offsets)]).tolist()
        table = {formats.RECORDS_NAME: [[name, *extent] for extent in extents]}
        (directory / "parts.json").write_text(json.dumps(table))
    (directory / formats.INDEX_NAME).write_bytes(roots.tobytes())
    manifest = formats.Manifest(
        format_version=version,
        record_count=record_count,
        positive_count=0,
        excluded_ranges=(),
        index_hash=hashlib.sha256(roots.data).hexdigest(),
        key_columns=(),
        preprocessing=preprocessing,
    )
    (directory / formats.MANIFEST_NAME).write_bytes(formats.encode_manifest(manifest))
    np.save(directory / "written.npy", (starts[:, None] * size + np.arange(run_length * size)))
    sizes = {"file_bytes": layout.file_bytes, "index_bytes": roots.nbytes}
    print(
        json.dumps(
            {"format": version, "page_bytes": layout.page_bytes, "depth": layout.tree_depth} | sizes
        )
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--records", type=int, default=2_000_000_000)
    parser.add_argument("--numeric-columns", type=int, default=41, help="plus 25 bytes a record")
    parser.add_argument("--formats", type=int, nargs="+", default=[3, 4])
    arguments, generator, sources = parser.parse_args(), np.random.default_rng(1), {}
    for version in arguments.formats:
        if not (directory := arguments.directory / f"format-{version}").exists():
            write_dataset(directory, arguments.records, arguments.numeric_columns, version)
        sources[version] = DatasetSource(directory, None), np.load(directory / "written.npy")
    for block_size in BLOCK_SIZES:
        times_ns: dict[int, list[float]] = {version: [] for version in sources}
        for _ in range(ROUND_COUNT):
            for version, (source, written) in sources.items():
                blocks = written.reshape(-1, block_size)
                indices = blocks[generator.integers(0, len(blocks), SLICE_SIZE // block_size)]
                start_ns = time.thread_time_ns()
                source.read_batch(indices.ravel())
                times_ns[version].append((time.thread_time_ns() - start_ns) / SLICE_SIZE)
        medians = {version: round(statistics.median(x)) for version, x in times_ns.items()}
        print(json.dumps({"block_size": block_size, "ns_per_record_by_format": medians}))


if __name__ == "__main__":
    main()
