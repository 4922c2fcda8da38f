# Limits that only warn or are silent

The manual listed inputs that are read with a warning or with none. Each was checked with one question: can a correct input have the same bytes?
If so, any refusal also refuses ordinary use, and no heuristic was added.

## Fixed

Identical files, and `_temporary` beside `_SUCCESS`, are refused (bugs/4.29-copies-and-failed-jobs.md). So is a copy in another format (bugs/4.28-compressed-copy.md).

## A correct input has the same bytes

| Limit | The correct input |
|---|---|
| Other files are skipped | `a.csv` beside `README.txt`, the resource fork `._a.csv`, or a `_rejected.csv` that Spark also hides. The last now gets a warning. |
| Text below a table is skipped | A complete export that ends with `Source Ver`, where no record starts so |
| Summaries above their groups, medians under an unknown caption | `North,500,0`: a loan of the branch North |
| Summaries in memory or inside a Parquet file | `Total,30,0` after 10 and 20: a loan of an employer named Total |
| `--footer-rows 0` | The user has said that every line is a record. |
| Sentinels near other values, small ones, a single one, open dates | The ages 97, 98 and 99; -2 days overdue; one loan of 9999; a contract that ends on `9999-12-31` |
| Fewer than 10 bad values, a small rise, a stability index | Nine applications from a new branch; the applications of one region |
| `--validate` refuses no feature; later times | A later period, which is what validation and scoring are for |
| Equal rows in two files of under 32 rows, with other names | `part-0.csv` and `part-1.parquet`, each with the one loan `RENT,36,0` |
| Personal data | A column `phone` with the number of the lender's branch |
| A column that predicts the label | `days_overdue` at the start of the period, in a model of default within the next month |
| A holdout that is a source file | A report on the training fit, which the page labels as such |
| A code that is declared for another column | `score,balance` with `-999,-999` and `--missing-value score=-999`: an overdraft of 999 |
| No limit if over 90% were missing or unknown in training | 100 applicants without a bankruptcy date, which 99% lacked in training |
| Format 1 refuses nothing; a unit below a factor of 32 without histograms | The smallest loans of a skewed portfolio, or a region whose employers were all too rare for the vocabulary |
| The raw-column graph needs canonical keys | `Rent` after training on `RENT`, as a product that is really new |
| Dates as spreadsheet serials | 45000 as an amount. The levels have the same order either way. |

## The information does not exist

- Format 1 stores no ranges, and the first release no histograms. Their bundles are immutable, so drift checks and reasons have nothing more to compare with.
  A new dataset has both.
- The raw-column graph gets numbers and keys, not cells, and has no means to refuse them. An unknown key is also a correct input.
- Floating-point agreement, Shapley values above 7 columns and confidence intervals are stated approximations, not readings of input.

## Files saved in other ways

74 variants of a CSV file, 25 of a job file and 11 of an exclusion file were written as spreadsheets, editors and Windows save them.
Each gave the same result or a refusal with its cause, unless the variant changed the content: serial dates, another column, other values or an empty exclusion file.
