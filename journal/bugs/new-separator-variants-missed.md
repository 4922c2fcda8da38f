# Some keys escaped their exclusion without their separators

**Found by.** The independent test of the clients and connectors.

**Symptom.** An excluded `4100-5678` or `LN/2020/4100` was silently included as `41005678` or `LN20204100`. Commit e7e2432 does the same.

**Cause.** Folding kept a separator between fewer than 9 digits, and every point, slash and brace.

**Fix.** Two groups like `4100-5678` also have their joined form. Points and slashes between long groups of digits count as hyphens, and a GUID loses its braces.

The independent test of this fix found a regression: a released exclusion of `41005678` gained the `4100-5678` beside it. A key that only a new form makes a variant now stays if its file has the released key.

**Rejected.** Removing all punctuation would join `192.168.1.11` and `192.168.11.1`, two e-mail addresses, or the subaccount `12345-6` and the account `123456`.

**Earlier releases** stored only the digests of their own forms: see `new-released-key-misses-joined-form.md`.

**Test.** `tests/data/test_respelled_keys.py`.

**Cost.** One more pattern for each distinct key of a column with such characters.
Together with the other fixes of variants, `prepare` of 1,000,000 keys with one excluded value took 9.9, 8.9 and 9.0 s instead of 8.1, 8.2 and 8.4 s, in alternating runs on a busy host.
