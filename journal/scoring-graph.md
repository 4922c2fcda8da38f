# Scoring as tasks

## Problem

`predict` of two billion rows with the weekly model extrapolated to 5.8 hours on four cores, and a killed command started again. The forward pass is already near the processor's peak,
so only more machines help. Three things tied the rows together: the notation of one file can depend on later files, the drift checks judge the whole input, and the output was one file.

## Notation

| Option | Verdict |
|---|---|
| Each task decides alone | Wrong: `1.250` in one file is 1250 if only another file has `980,5` |
| A pass for evidence, then one for scores | Not built. It reads everything twice for a case that typed Parquet never has |
| Guess from the first chunk, return the evidence, and repeat the tasks that the whole evidence reads otherwise | Chosen, as in `prepare`. Tested against the single pass on 40 random mixes of marks and currencies |

A cell error is therefore a result, not an exception: the guess may have caused it. It ends the command at once only if no later evidence can change that reading.
Drift counts and score histograms are integers, so their sums do not depend on the order.

## Output

| Option | Verdict |
|---|---|
| One Parquet file, whose row groups are parts of a multipart upload | Not built. The footer's offsets would have to be rewritten, for which PyArrow has no interface |
| The client joins the parts | Kept for the local pool and for CSV. On a cluster, all scores would pass one link |
| Tasks write into the output | Not built. A late copy of a task of a failed command would add rows to a complete output |
| Tasks write to a hidden directory; the commit renames, or copies inside the store | Chosen. A late copy writes the same bytes, or fails because its source is gone |
| Mark completion with `_SUCCESS` | Not enough: Parquet readers do not look for it. Instead `incomplete.parquet`, which is no Parquet file, exists during the commit |

Below 64 MiB of input the single pass remains, so one row pays for no plan. Its output is an `O_TMPFILE` that is linked at the end. The earlier final copy left a named file after a kill.

## The model

Sending the model from the client would move 1.3 GB through it before any task could start. The client reads only the ledger and the manifest. One worker of each machine loads and checks
the model, and pickles it with its arrays out of band; all map that file. The same pickling serves users' own tasks.

## Not done

- A file that several tasks share is [downloaded twice](input-downloads.md#scoring-has-one-pass), and a task does not overlap its download with its arithmetic.
- With `--against`, a task returns one count for each pair of scores, which can be as many as its rows.
- A refused input is hashed on the client, to see whether it is the training input.
- A task is at least one split, here a file of 524,288 rows. Two million rows therefore used only four of eight Dask workers.
