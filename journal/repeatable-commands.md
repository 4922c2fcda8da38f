# Every command can be killed and repeated

## The problem

A scheduler repeats a command whose exit it has not seen. We went through all commands, each beside its own output and after a SIGKILL at an fsync.

| Command | Beside its own output | After a kill |
|---|---|---|
| `prepare`, `rebuild`, `train`, `replay`, `stop`, `retire` | Exit code 0 | Continued |
| `export` of a run | 0 | Left `.bundle.*.tmp`, as large as the bundle, once for each attempt |
| `export` of a bundle, `init` | **2** | Left a temporary file or directory |
| `credentials` | **2** | Left some of its six files, which **blocked every later attempt** |
| `predict`, `report`, `export-float` | 0, but they replaced **any** file | The last two left a temporary file |

## Decisions

**`init` computes its file again, and compares the bytes.** A hash of the options in the header would spare the trials. But it would accept a job that someone has edited since,
or one that another release has chosen. A file without the header is refused before the trials.

**Credentials are random,** so "what it would write" means: each certificate is issued by its authority, matches its key, has not expired, and has the same names. They go into a directory
that may have other files, so no rename can publish them at once. A marker, written before the first file, tells a killed command's files from the user's.

**Derived files are still replaced, but only by the command that wrote them.** The strict rule, "equal or refused", was rejected for `predict`, `report` and `export-float`. Every release has replaced these files,
and a nightly `predict --output scores.parquet`, or a `report` after one more replay, is ordinary use. The report of a live run is not even equal to its own repetition. Unlike a dataset, a job or a bundle, no run depends on them.
What was at risk is a file that the command did not write, such as last week's input under a mistyped name. Each of the formats already had a signature, also in the first release: the Parquet footer's `weights_hash`,
the CSV header, the page's title, and the producer of a model. So no marker was added.
The signatures of `predict` were at first too wide: it replaced any table with a `weights_hash` column, and a quoted CSV in which the user had joined outcomes to the scores. Now the header must end with the command's own columns,
and the footer must have the key with a hash. A file that is edited without a change to either still counts as the command's own.

**Single files have no name until they are complete.** `predict` already used `O_TMPFILE` and a link; now all outputs do, and the second writer is gone.

**A bundle's staging directory keeps its random name, and is locked.** The next export deletes the siblings whose lock is free. A fixed name with a lock, as in `prepare`, is simpler. But a lock on a directory need not be
visible on another host of a network file system, and two coordinators would then write into one directory. For the same reason an abandoned directory is renamed before it is deleted: if its owner is alive after all, the owner fails, and
the deletion cannot follow it into the finished bundle.

## Not done

An `export` that ended with code 5 has written a valid bundle without some archives. Its repetition exits with 2, because it would write more.

## What each command accepts as its own output

| Command | Exits with 0 if the output is | Refuses |
|---|---|---|
| `prepare`, `rebuild` | A dataset with the same hash | Any other content |
| `init` | The same text. It repeats its trials to know that | Any other file, also an edited job |
| `train`, `replay`, `coordinator` | The run of this job or bundle, which it continues. See also `coordinator --output` | Another run |
| `export` | An intact bundle with the same job, chain and package hashes, lineage, archives and signer | Any other content, also an earlier step of the run |
| `credentials` | Intact, unexpired credentials for the same `--host` names, which it keeps | Any other file with one of their names |
| `predict`, `report`, `export-float` | Empty, or any earlier output of that command, which it **replaces**: these files can be computed again | Any other file |
| `stop`, `retire` | A job that has stopped; machines that are retired | |
