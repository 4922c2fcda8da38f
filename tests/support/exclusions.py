"""The records that `prepare` and a job exclude."""

import shutil

import msgspec

from exactring.audit.lineage import collect_lineage
from exactring.compat.job_loading import collect_value_exclusions, load_job
from exactring.ingest.options import ColumnFilter
from exactring.saved_state.checksums import write_checksums


def exclude_values(column, *values):
    return ColumnFilter(column=column, values=values)


def exclude_range(column, minimum=None, maximum=None):
    return ColumnFilter(column=column, minimum=minimum, maximum=maximum)


def list_excluded(result):
    return [index for bounds in result.manifest.excluded_ranges for index in range(*bounds)]


def write_job_file(dataset, *sections):
    """Write a job on dataset. Each of sections has the TOML keys of one exclusion."""
    text = f'steps = 1\nglobal_batch_size = 2\nmodel.hidden_sizes = [8]\ndata.path = "{dataset}"\n'
    path = dataset.with_suffix(".toml")
    path.write_text(text + "".join(f"[[data.exclusions]]\n{item}\n" for item in sections))
    return path


def list_job_excluded(dataset, *sections):
    job, _ = load_job(write_job_file(dataset, *sections))
    return sorted({index for item in job.exclusions for index in range(item.start, item.stop)})


def write_bundle_preprocessing(dataset, *sections):
    """Write the files of the job's bundle that `prepare --preprocessing` reads."""
    path, distinct, bundle = write_job_file(dataset, *sections), [], dataset.with_suffix(".bundle")
    job, paths = load_job(path, keep_distinct=distinct.append)
    ignore = shutil.ignore_patterns(
        "records*.bin", "index.bin", "keys-*", "lineage.json", "exclusions.json", "checksums.json"
    )
    shutil.copytree(dataset, bundle / "preprocessing", ignore=ignore)
    exclusions = collect_value_exclusions(path, dataset, distinct)
    (bundle / "lineage.json").write_bytes(collect_lineage(job, paths, exclusions))
    (bundle / "job.json").write_bytes(msgspec.json.encode(job))
    (bundle / "bundle.json").write_text("{}")
    write_checksums(bundle)
    return bundle
