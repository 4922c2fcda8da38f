# A respelled key entered a carried text range

**Found by.** A lead of the review of text ranges.

**Symptom.** `L10..` silently excluded `L05` once it was exported as `l05`. So did `L100..L199` with `L015` as `L15`, and `L001..L020` with `L100` as `L0100`.

**Cause.** Variants only added keys to a range. A key that lies in it as written was never compared in the spelling of the ends.

**Fix.** The first input of a range also records whether it had a key that is inside as written, and outside in the spelling of the ends. If it had none, such a key is refused later, unless another exclusion selects its record.

**Rejected.** Keeping the record: the key may be of a new series, which the order of text puts into the range.

**Test.** `test_key_that_is_in_a_range_only_by_its_new_spelling_is_refused` in `tests/data/test_range_variants.py`.

**Cost.** The keys inside a text range are respelled once more; not measured. After an upgrade the first input decides, since an earlier release stored nothing about its keys.
