# One key with a point switched off the refusal of changed keys

**Found by** the independent test of input. After one `102100.1` or `N.A.` among integer keys, or with keys like `100021.01`, a week of `LN-100063`, hashes or blanks was accepted, and the erased borrower trained again.

**Cause.** A column of numbers counted as amounts, which have no shape, if any earlier pattern had a point. The profile keeps a pattern for good.

**Fix.** Only the patterns of fractions count, and in a key only above the share of stray keys. A key with excluded values has identifiers even then if its keys had one size, which amounts lose with their trailing zeros, or if they turn into text.
The first fix compared all such columns like keys. The independent test of it found that every week was then refused after `--exclude-value duration=0`. The check of keys that a float has rounded uses the same share.

**Test.** `test_key_with_a_point_does_not_make_identifiers_amounts` in `tests/ingest/keys/test_changes.py`.

Its second test found that a counter like `2021.00050` has several sizes too, and that weights were taken for keys. So the role decides as well: a weight or target has amounts like a feature, and a column that is only a `--key` is compared whenever an exclusion selects fewer records.
A third test found that an ignored column of mostly zeros was still refused. It has amounts if most rows have one digit, and most others a fraction. Comparing the fractions' rows with the distinct keys failed for a panel, and after a few weeks.

**Cost.** Such a `--key` of real amounts may then be refused.

**What remains.** In an ignored column, or as copies beside the originals, fractional keys of several sizes that change to other numbers look like new amounts, unless they [extend an excluded one](new-extended-fraction-escapes.md).
