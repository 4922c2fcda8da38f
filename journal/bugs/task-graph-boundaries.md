# State that was lost at the boundaries of tasks

Found by the independent test of reader 5 and the task graph.

| Bug | Evidence | Fix |
|---|---|---|
| A checkpoint compared only the sizes of task files | With bits flipped between a kill and the resume, `prepare` exited with 0 and other files | It stores their SHA-256: 0.03 s for 30 MiB, in a command of 15 s. A checksum for each entry would also cost commands that never save a checkpoint |
| A heading was refused if a block or byte range began with it, because the blank line above it was in the previous one | One of 48 generated files with small ranges; then an 8 MiB file with unchanged limits | A block records whether it follows a blank line, and no range begins beside one. Moving the ends of blocks would have changed the chunks of the frozen readers |
| A small object was downloaded for its hash and again for its scan | The test for a remote source named a type that the serializable `Source` no longer has, and no test covered it. A 10 MB file was transferred 4.24 times | 2.23 times; each range is fetched twice by design |

## What held

- About 250 generated tables had one result as one file, several files, small byte ranges and Parquet, and with arbitrary cells in excluded rows.
- About 210 more had a notation of their own in each file, and range exclusions. One showed a fixed point that an excluded cell spoils: its mark keeps its own row included,
  and then contradicts the other rows. That is a refusal, as in commit d4ffc713, and a known issue. Trying the other mark after every refusal would double the time to each such error.
- Five kills at random times, on an input that revises the plan, with other workers, locales and time zones, changed no file. A changed `--exclude-file` started over.
- Bundles of all four releases kept their scores and encodings through a warm start.

The patterns for notes and captions use `\w` and `\d`, which follow Python's Unicode tables. They differ only for characters newer than Unicode 14, and were left unchanged.
