# The package hash

## Problem

Two runs with equal job, chain and weights hashes could score one file differently. The case `lost_notation` showed it: train on a
dataset without `notation.json`, and `85.000` is read as 85 instead of 85,000. The dataset hash cannot cover that file, because CSV and Parquet
of one table must train alike.

Earlier fixes had inferred which notation was the run's: from the coordinator's copy, a `.sha256` file, a second copy, the backup,
"differs from the dataset's in exactly one byte", and "the dataset has the same source files" (bugs/new-restore-replaces-notation.md,
bugs/new-run-keeps-placeholder-notation.md). Three expected failures remained, all with one cause: no record named the file.

## Decision

`prepare` lists what scoring reads, and the hash of that list goes into the first commit record. From then on every file is found by its hash, so
it does not matter which directory supplies it. All six rules are deleted.

## What scoring really reads

The manifest, the vocabularies, the schema or notation, the histograms, and, less obviously, the lineage. A comment said "scores do not depend on it". Refusals did: drift in
one of the model's own source files is only a warning, and the exclusions decided that for partition values.

| Option | Result |
|---|---|
| Leave the lineage out | The hash is independent of the split into files. But one model scores a file that another, with equal hashes, refuses. |
| Hash `lineage.json` | The hash changes with a renamed file and with each release. A job edit rewrites a run's lineage, so the hash would not last for a run. |
| Drop the exemption | A model refuses its own training files if many of their rows were excluded. |
| **Hash what scoring uses of it**: file hashes, periods, four dialect options | Chosen. Scoring no longer opens the lineage. |

The price is that the package hash changes with the bytes and the split of the source files, which the dataset hash does not.

The rule that read the exclusions is deleted, because they change within a run. From reader version 4 on, the lineage records which files had no included record, and that covers the same
case. For older datasets such a partition now needs `--allow-unknown`.

## Datasets

`checksums.json` also covers `lineage.json` and `exclusions.json`, which are not in the package: a lost `exclusions.json` returns erased borrowers a week later.
A dataset that lacks a file starts no run. A run that has its own copy continues with a warning, unless the job was edited, since the edit's values were read by the damaged dataset.

## Earlier releases

A record without a package hash is completed from the files that its coordinator or backup stored: in memory by a reader, and durably by the next leader.
For each released commit, the dataset, the run and the bundle of the fixtures give one hash (`tests/compat/test_run_packages.py`).
Lost with the rules: a flipped byte in a notation from before d4ffc713 is no longer repaired. It cannot be told from `,` instead of `.`, and it now shows as another package hash.

## Wrong guesses

- The dataset's path first went into a blob. A test that damages every blob of a backup then failed: the path to the only other copies was lost with them. It is now in the record.
- A bundle's package hash was first computed from the decoded `package.json`, so a file with an added line feed passed although `sha256sum` gave another hash. Only the canonical form is accepted.

## The chain hash of an unfinished run

A bundle from which all later exclusions were removed equals an honest bundle of another job (bugs/new-chain-hash-omits-pending-exclusion.md), so no check can refuse it.
`verify` said so only in its text output, and `--json` showed plain success. It now warns, and the result has `unconfirmed_from_step`.
