# A carried text range lapsed when keys were respelled

**Found by.** The review of the fixes to exclusions.

**Symptom.** `L10..L19` silently excluded nothing in a later file with `l12` or `L012`.

**Cause.** A range compared keys as they are written. Variants applied only to values.

**Fix.** A key is also compared in the spelling of the ends: in one case, without separators, and with its first number padded to their width. The first input with a key in the range
decides which of these differences mark other keys: those that occur beside a key that is in the range as written. The decision carries over.

| Rejected option | Why |
|---|---|
| Fold the ends like values | `L001..L020` becomes `L1..L20`, which has `L100` and lacks `L3` |
| Always exclude variants | `A..F` on case-sensitive identifiers would lose every key from `a` to `f` |
| Store each distinct key, as values do | Next week's new keys of a second series would be lost |
| Store a digest of each selected key | It misses new keys in the range, and a range may exceed the limit of digests |
| Decide for each file | The dataset hash would depend on the split into files |

The independent test of this fix found that ranges of `LN/2020/4100` and `L4100-5678` still missed their joined keys. They now use the separator rules of values.

**Limits.** An earlier release stored no decision, and a bundle has no keys. So after an upgrade, an input with `L12` and `l13` may be an unchanged file with two series or a partly respelled one.
`l13` stays, with a warning. Text order also puts `L2` into `L10..L30`; a later `L002` is not in it, since it may have been `L02`. `L1000` is in `L100..L199`, and so is its variant `L01000`.

**Test.** `tests/data/test_range_variants.py` and `tests/data/test_exclusion_histories.py`. Of 300 seeded histories of three weeks, half of them begun by commit e7e2432, 136 missed a key before the fix. Now all select exactly the expected records.

**Cost.** Each distinct key of a column with a text range is compared in up to eight spellings, and the first variant costs one more read of the column.

`prepare` of 1,000,000 keys like `L-0000010` with one range took 8.7, 8.7 and 10.4 s instead of 4.6, 6.3 and 5.8 s, in alternating runs on a busy host.
