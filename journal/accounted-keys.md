# Accounting for exclusions

**Problem.** Week 1 excludes `4107`, week 2 writes `LN4107`, and that borrower trains the model again with exit code 0.
Reader 4 had a rule for each spelling that an independent test had found, and each round of tests found more.

**Decision.** Matching keeps the documented variants. A separate check compares each file's included keys with a profile of all
earlier weeks: shapes, a sample of 1,024 hashes, and the most records that each exclusion has selected. That check can only refuse.
It never selects a record, so none of its thresholds is part of a hash, and a later release may change them.

## Options

These were rejected on a counterexample, without being built.

| Option | Counterexample |
|---|---|
| Refuse whenever an exclusion selects fewer records | A deletion upstream is the usual result of an erasure request |
| Refuse whenever most sampled keys are gone | A file of new records |
| Check only if an exclusion or the sample lost something | A monthly panel whose newest file alone has changed keys loses nothing |
| Refuse every new shape | A counter that passes 9999; a new product's series; any column of addresses |
| Shapes alone | `LN4107` to `ID4107`, and 4107 rounded to 4110, keep their shape |

So `changes.py` combines direct evidence with shapes. Direct evidence is a new key that contains an excluded key's number, lost sample keys
whose digits reappear, or a rise in round or short keys. The sample is ordered by the hash of a key's digits, so `A7` and `B7` are
sampled together, and a lookalike that always existed is no evidence.

## What the tests changed

`test_weekly_properties.py` has nine kinds of keys, four kinds of ordinary weeks, and eleven changes in all rows, one file or 30% of the rows.
Its oracle knows each row's borrower.

| Version | Result | Cause and fix |
|---|---|---|
| First | 2 of 30 seeds returned a record | Keys near 99,999 with a check digit looked like a growing counter. A counter must now fill the leading digits on its way |
| Second | 4 of 360 | Two more such cases, and two with changed rows among UUIDs and addresses |
| Third | 3 of 450 | We guessed that an increment had lowered the stored count, and stored its maximum. That fixed none. Among identifiers of varying shape, lost sample keys now suffice |
| Final | 0 of 360 new seeds | |

No version refused an ordinary week of that test. A second trial, with ten other kinds of keys, found what it had missed: 4 of 60 ordinary
weeks were refused, and 31 of 240 changes were accepted. Most of those were truncations into a size that the column already had. Storing the rows of
each shape and the lengths of affixes gave 0 of 60 and 9 of 240, before the last fix of the table. Eight of the nine add a file of changed keys beside intact ones, and all are
truncations to a known size or changes of short random codes. They remain the documented limit.

## What the independent test changed

Its list was written before it read the code: 16 kinds of keys, 12 to 3,000 of them, and 31 changes in eight parts of the input, such as one month of a
panel or only the excluded rows. It called `prepare` in one process. The rules were fitted to these same cases, so the last row is optimistic.

| Version | Wrong records, of 3,599 changed weeks | Refused, of 1,406 ordinary weeks |
|---|---|---|
| Before | 580 | 219 |
| With the first five rows below | 249 | 107 |
| Final | 235 | 91 |

| Failure | Cause and fix |
|---|---|
| A hashed or rounded month of a panel passed | A file with any earlier key was trusted. A frequent new shape is now refused unless it is a series |
| Affixes on UUIDs passed, and new random codes were refused | Their runs of letters and digits vary by chance. Such columns now compare the written length and the first punctuation mark |
| Changes of 12 keys passed | Under 20 keys were categories. Now only keys that repeat are |
| Backfills were refused | A counter could only grow. It may now continue downward, at its density |
| `MG-000008` beside an excluded `LN-000008` depended on the length of its prefix | It is accepted if its numbers are consecutive, and neither replace nor repeat the earlier ones |
| A new product, or a term of 120 beside an excluded 12, was refused in 31 of 32 weeks | Any fall in the count was a loss. Now the share must halve: 1 of 32. A new state code is now refused in 3 of 16 weeks, and was in none |
| The first week after an upgrade refused any deletion | The profile now comes from the dataset's key file. A bundle has none, so half of its values must match, among keys of one form |
| It could also refuse an unchanged file, if reader 3 had excluded a number below 1,000 | The added spelling `7.000` counted as an unmatched value |
| The category `25/05/1980` kept its embedding row, and a released text date was compared after a swap of day and month | Reader 4 had a rule for each. Now such a column loses its unused keys, and the stored order is compared |

All 91 refusals are of a new series that starts at 1 or reuses earlier numbers. `MG7` beside `7` cannot be told from the problem above.
Most of the 235 keep a shape of the column, or change one or two rows. 30 changed weeks and 6 ordinary ones became worse, half of them with 12 addresses.
Refusing a new padded width would find a check digit after `LN-0012`, but also refuse new records with another padding, so it was not built.
Another seed, which changes the excluded keys and the sampled cases, gave 169 of 2,469 and 93 of 1,408.
The profile of a padded code now takes 250 to 267 ns, and took 171 to 205 (three alternating runs on 65,536 keys), beyond the table below.

## Other decisions

- **A variant beside its key** (`007` and `7`) is decided over the whole input. Refusing it only across files would have made the result depend on the split.
- **A day against times with an offset** is refused if UTC and the cell's zone select differently. Refusing only local midnights would have left `00:30+01:00` silent.
- **`--allow-unmatched` learns nothing.** Otherwise one use would accept the changed keys forever ([unexplained-key-layouts](unexplained-key-layouts.md)).
- **A deleted borrower's keys** are erased only if the input also has half as many rows as the largest earlier one. The sample alone takes an increment for a snapshot in a column like the state.
- **The digests are those of formats 1 to 3**, since bundles have no plain values to hash again.

## Long lists

Values are rows of 16 bytes in one sorted file, which is mapped and searched by interpolation. A form has 96 bits: with 64, 2 billion rows and 200 million values
would give a false exclusion in 2% of weeks. One file for each week would avoid rewriting, but cost 100 searches for each key at the limit.

`python -m benchmarks.erasure_lists`: 4 million rows, padded keys, 4 threads, one run each on a busy host. Memory includes the mapped table.

| | Given | Carried | Carried, and 2 million more | Stored |
|---|---|---|---|---|
| Reader 4, 2 million | 50.5 s, 1.6 GB | 31.4 s, 1.4 GB | 92.5 s, 2.5 GB | 85 MB |
| Reader 5, 2 million | 10.4 s, 1.0 GB | 4.8 s, 0.7 GB | 10.9 s, 1.1 GB | 32 MB |
| Reader 5, 20 million | 62.0 s, 4.7 GB | 5.6 s, 1.3 GB | 13.6 s, 1.7 GB | 320 MB |

With 1 million rows, 4 and 16 million given values took 12.8 and 41.4 CPU seconds and 1.1 and 3.2 GB, against 3 to 4 s and 0.5 GB without any. A file of 200,000,001 lines was refused in 2.2 s and 68 MB.
200 million were not run. A given list is Python strings on one thread, so that many at once would need about 45 GB.

| Keys, all distinct | ns a row, without exclusions | With 2 million values |
|---|---|---|
| Integers | 386 | 947 |
| Padded codes | 412 | 1,033 |
| UUIDs | 1,658 | 2,463 |

The profile is the cost of a `--key` without exclusions: the whole command took 5.4 to 6.4 CPU seconds, against 4.5 with reader 4. A job may exclude by any key
column, so it cannot wait for the first exclusion.

## What did not improve

The code is hardly shorter: about 3,600 lines against 3,900. Dates, ranges, missing values, lifting and the documented variants take most of it.
Many spellings that reader 4 matched are now refused, and their tests are in `tests/compat/exclusions/`. [unexplained-key-layouts](unexplained-key-layouts.md) later replaced most of the rules for new shapes.

Three shared scripts flip a byte of the base64 digests in a lineage, which no longer has them, so their set-up fails: `preprocessing_ignores_checksums`,
`altered_lineage_drops_exclusion` and `damaged_lineage_drops_exclusion`. `test_weekly_bundles.py` damages a bundle's lineage and table, and
`tests/cli/test_job_edits.py` the lineage of a run.
