# Deciding kinds and notations before any record is encoded

## The problem

Readers 1 to 4 decided what `1.234` and `01/02/2024` mean when a parser first met such a cell. `NotationFinder` then searched the files under a lock, and
remembered what had been asked. That state was mutable, had three derived copies for exclusions, and could not be sent to another machine. The known issues
about the categories `2.000` and `2,0` were two of its gaps.

## Options

| Option | Cost | Result |
|---|---|---|
| A pass that only gathers evidence, then the scan | A third download of typed Parquet, which shows no notation anyway | Not built |
| Decide from the first rows | Nothing | Not built: the result depends on the row order and the split into files |
| Guess from the first rows, let the scan return evidence, and repeat only the splits that were read wrongly | Below | Chosen |

Evidence is a set of flags for each column, and the first mark or order in row order. Both merge associatively. A split gets a new revision only if the plan
reads one of *its* cells differently, so a draft that merely becomes more certain repeats nothing. Scoring has no second pass: it gathers the same evidence, and reads ahead only while a chunk has a cell that later rows could change.

Exclusions need a notation, and only included rows may show one. So the final plan is a fixed point of the scans.

## CSV byte ranges

A task needs its first index, its first line, and the running sums that find summary rows. So every CSV split but the last is counted first, by splitting
its fields and converting only the label and the four summed columns. A range starts after a line feed; if the range before it ends inside quotes, the two are joined.

- Counting line ends instead would be nearly free, but one footer or blank line would repeat the scan of every later file.
- Starting the sums afresh in each range would miss a grand total, and make a refusal depend on the split size.

Because of that count, a file is divided only from 2 GiB on. One task of a local engine still uses all cores.

## Cost

Processor seconds on a shared host, two runs each, for 600,000 rows of 54 columns in four files:

| Input | All of `prepare` | Draft | Evidence | Resolution |
|---|---|---|---|---|
| Parquet | 6.3, 6.8 | 0.19, 0.21 | 0.08 | Under 0.01 |
| CSV | 9.3, 9.1 | 0.72, 0.77, with the count | 0.18 | Under 0.01 |

Processor time hid the real cost. With several calls for each column, evidence took 41% of the scans' wall time on 50 small CSV files, because each call must
regain the GIL. Stacking the columns left 7% of the sampled stacks, in a scan that by then also hashed cells. On a wide Parquet file, the draft took 3.4 s on one thread and 1.7 s with Arrow's.
The count still adds about 1.2 s to those 50 files, which commit d4ffc713 prepared in 6.9 s.

## Wrong guesses

- *A fixed point is the right one.* A property test that fills excluded rows with arbitrary cells found drafts whose wrong mark made a range select every row, which left no
  evidence against it. A source without included evidence now takes its selection's notation from the rows that only one mark excludes, and then from the selecting cells.
  Varying the mark and the date order together was wrong too: it counted rows whose date is merely invalid in one order, and changed the dataset hash in 6 of 40 seeds. Now 60 of 60 pass.
- *Excluded cells need no entry in the schema.* An excluded `1.600` returned in the next week, beside a decimal comma. `selection_marks` keeps its reading.
- *A failed cell puts its column's kind in doubt.* It may have failed only in the draft's notation, which depends on the split into files. Kinds are now surveyed after the notation is final.
- *Refuse every category whose assumed mark does not suit the separator.* That refused `1,125` in a comma-separated file for a model trained on decimal commas. Only a point that would drop zeros is refused.

## Checks

On 250 generated inputs with mixed notations, readers 1 to 4 gave the dataset hashes, scored records and refusals of commit d4ffc713 in all 500 runs, of which 267 were accepted.
Reader 5 gave the records of reader 4 for all 132 inputs that either accepts.
