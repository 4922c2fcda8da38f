# The list `2,0` merged with the category `2`

Found by the independent test of reader 5, before its release.

Reader 5 read `2,0` as `2` wherever no text showed a decimal mark. Typed floats are no text. So a table with a float column and the lists `2`, `2,0` and `1,2`
had three categories in CSV and two in Parquet, and two dataset hashes. Commit d4ffc713 gave one. Scoring also read a new `2,0` as the known `2` in a column of lists.

| Option | Why not |
|---|---|
| Decide by the separator, as reader 4 does | Quoted codes like `2,0` in a comma-separated file differ from the `2` of their table again |
| Always merge, as for `2.0` | It overrides a decimal point that the file shows |
| Refuse a column with both `2` and `2,0` | It refuses ordinary lists in Parquet |

Chosen: `2,0` stays as written if a cell like `1,2` of its column does, in this input or in training, or if a numeric feature has a value that is not whole.

The first fix asked whether the table has a float or decimal *type*, assuming that its CSV would show a point. It need not: beside `21`, `1.125` or `1.500`, CSV merged `2,0`
and Parquet did not. Testing each float's shortest text would fail too, because writers differ (`21` or `21.0`, `1.5` or `1.500`). So the rule now reads only the parsed values,
which are equal in every format. The cost is that a point in whole numbers, as in `21.0`, no longer keeps `2,0` apart.

A category `2.000` in a comma-separated or Parquet file still scores as a known `2` unless 2000 is known too. That is the documented reading of the same cell
in a numeric column, and a refusal would hit every export of a decimal type with three digits.
