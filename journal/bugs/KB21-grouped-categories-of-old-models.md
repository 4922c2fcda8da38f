# The category `2.000` scored as a known `2`

**Found by** the independent tests of categories and of earlier releases.

**Fixed.**

- A model of reader 4 now refuses such a cell in a file with semicolons whose numbers show no mark, as later readers do.
- For a model of readers 1 to 3, `--decimal-mark COLUMN=,` now makes it 2000 even if that key is unknown. Without the option, a file with decimal commas gets a warning that names it. Both were silent before.
- `prepare --preprocessing` after such a model, and scoring with the result, warn of `2.000` and `2,0` beside decimal commas. The frozen readers stay as they are, since they only repeat stored datasets.

**No fix for the rest.**

| Case | Two histories with the same bytes |
|---|---|
| A comma-separated or Parquet file in which no number shows a mark | `2.000` is the number 2 of a decimal type with three digits, or 2000 with a grouping point. The first is the usual export, and must score as `2` |
| A model of readers 1 to 3, beside decimal commas | Training on the code `2.000` and on the number `2` gives the same dataset hash, and no shapes were stored. For the first model the new cell is its known category, and for the second it is an unknown 2000 |
| A later dataset of such a model | The same two vocabularies. Reading the cell as 2000 would take the first model's trained row from it, and merging `2,0` with `2` would drop one of two trained rows |

**Attempt.** A later dataset was made to apply the decimal mark. On the unchanged training file with the categories `2,0`, `2`, `1,5`, `2.000`, `1.234` and `A`, four of the six lost their trained rows, and three of those became new keys.
A cell `2,0` that the vocabulary lacks is no safer: in a column of lists like `1,5` it is a new list, and those models read such a column as lists.

**Tests.** Those from `test_model_of_reader_4_refuses_a_grouped_category_that_would_be_a_known_one` to `test_later_dataset_of_reader_3_names_the_categories_that_ignore_the_mark` in `tests/ingest/test_undecided_categories.py`.

**Cost.** That refusal, which `--decimal-mark` ends.
