# A row that only the right notation excludes decided the notation

Found by the independent test of reader 5, before its release.

A file with decimal commas began with `3.500;1.5`, and the range `2000..5000` excluded that row. The draft took the point from `1.5`. With a point, the amount is 3.5,
so the row was included and confirmed the point. The plan was a fixed point, and every other row was refused. Day and month had the same fault.

| Option | Why not |
|---|---|
| Let the majority of cells decide | A range may exclude most rows |
| Scan again with the other mark, and keep the plan without errors | It doubles for each file and date column |

Chosen: if a file has invalid cells, and a compared cell depends on the notation, the rows that *every* notation includes give their evidence first. Any other
notation would refuse those rows, so no accepted input changes. It costs one more pass, and only for a file whose scan failed.
