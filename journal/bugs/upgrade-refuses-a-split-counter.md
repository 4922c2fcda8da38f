# The first week after an upgrade refused unchanged keys in several files

**Found by** the independent test of tables and targets.

**How it showed.** A bundle of reader version 4 excluded the key 77 of 0 to 19,999. The same rows as one file were accepted by `prepare --preprocessing`. As two files, split at 9,000,
they were refused: `keys like '10000' of a shape that no earlier dataset had`.

**Cause.** Such a bundle has no key profile, so the files in which an exclusion matches stand in for it. That profile exists only after the scan, which therefore marked every affix as unknown,
and only a known affix can continue a counter.

**Fix.** If the profile has all the affixes of the input, each is known. With a stored profile, that was already so.

**Test.** `test_first_week_after_an_upgrade_accepts_a_counter_in_several_files`, which failed without the fix. A check digit and a new prefix in the second file are still refused.
