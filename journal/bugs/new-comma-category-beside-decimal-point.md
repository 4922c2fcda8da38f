# A key changed with the other cells of its file

**Found by.** The independent test of the last fixes.

**Symptom.** Week 1 had decimal commas, and excluded the category `1,4`. Week 2 had the same cell and an age of `31.5`: it excluded nothing, and scored the row as unknown.
Likewise an excluded `5,6` that matched nothing missed a later file with decimal commas, the key `5.500` returned, and `7.5` missed `$7.50` once most of the column was text.

**Cause.** Other columns decided a key's decimal mark, and other rows its column's kind, anew in each file.

**Fix.** Two rules replace the earlier special case.

1. A column keeps the mark of its first cells of each shape (`key_shapes.py`), across files and weeks.
2. An exclusion also compares a cell as its values, the cells that it selected and the key file were read (`cell_readings.py`).

The independent test of this fix found that an excluded `2.5` still missed `2,5` where no column shows a mark. Each is now a variant of the other.
A cell like `1.500`, which only an undecided comma would exclude, is refused. One case stays open, with an expected failure: without any mark, a file's separator decides whether `2,0` is `2`.

| Rejected | Why |
|---|---|
| One mark for each column | An export that changes its notation writes `5.500` as `5,500`, which would become 5.5 |
| Always read `1,4` as 1.4 | `1,10` and `1,1` may be lists of codes |
| A second digest of each value as written | Lifting `5500` cannot find the digest of `5.500` |
| Score `2.000` as whichever reading is a known category | An unknown 2000 would score as 2. So the file still decides `1.234` and `1,234` if training had no such cell |

**Test.** `test_unchanged_cell_keeps_its_key_and_exclusion_beside_any_other_cells` in `tests/data/test_exclusion_properties.py`, whose reference compares cells as strings, and `tests/data/test_key_readings.py`.

**Cost.** Text columns with such cells are parsed one by one, and key files take more pattern matches. If a column really changes the meaning of `5.000`, it needs `--decimal-mark COLUMN=MARK`.
