# Faults in the first version of reader 6

**Found by** the independent test of the fixes to exclusions, before their release.

| What happened | Cause | Fix |
|---|---|---|
| After `$1007.50` became `USD 1007.50`, the excluded record returned with exit code 0 | Another currency made the cell text, and amounts skip the check of shapes | A number with a mark and no hyphen is an amount in any currency. A new shape with letters is checked among amounts too |
| A range on amounts was refused after an empty first week, for `EUR -12.50`, and with two currencies | The currency was stored without evidence; a space and a minus sign counted as a hyphen; only a profile of integers was dropped | Each is corrected |
| A feature of `USD -1001.50` became categorical | That space and minus sign | The same correction |
| A week without codes lost the chance to convert `CAD-5007` of reader 5 | It stored a currency | A column with such earlier values stays undecided |
| `evaluate` kept `00001007` beside an excluded integer key 1007 | It did not know the model's key type | It takes the type from the manifest |
| `evaluate` dropped `7` for `007` in a feature that was numeric only without `007` | A stored feature counted as amounts | For a padded value, all cells decide, as for an inferred feature. Scoring does not read the model's distinct keys, so for any other numeric feature it now keeps that `7`, where `prepare --preprocessing` and 20c8de82 exclude it. That is an expected failure |
| Lifting a month of an excluded quarter lifted a separately excluded day | The fallback took every row of those days | It takes only those of periods |
| A month of reader 5 that was repeated stayed after its lift | Only the new rows were lifted | Single days go too, if they cover the whole period |

A second test found five faults in those fixes:

| What happened | Fix |
|---|---|
| `$1007` after `USD 1007` escaped its exclusion, and one `inf` turned on the check of shapes | The check for new letters is gone. A column whose first dataset has fractions drops any currency. Among other amounts, only a new currency is refused |
| `evaluate` refused local midnights in a key of days, which `prepare` accepts (a lead of that test) | It takes that type too, unless the input has other times |
| `EUR 1007.01` was excluded for the key `USD 1007.01` | A `--key` of amounts is refused once it has several currencies. Restated, it is text |
| One currency code dropped the profile of upgraded integers, which hid changed keys | Without the profile, any lost record is a refusal |
| A month of reader 5 could not be lifted after one of its days | A lifted day leaves every period. A period takes its single days if over half of them are excluded, so that many separate days go with it too |

**Not fixed.** A warm start refuses a dataset that restates `CAD-1007` of a job of reader 5 without being prepared from its bundle. The bundle has only the digest of -1007. Preparing from the bundle works, as the error says.

**Tests.** Those from `test_amount_stays_excluded_in_another_spelling_of_its_currency` on in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** None measured.
