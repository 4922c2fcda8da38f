# A slow write of a long ledger ended the term

**Found by** a measurement with 990,000 ledger entries (KB34). The check of a long list of keys at the start of a term (KB35) had the same timeout, by reading.

**Cause.** The coordinator's timeout covered a whole operation, so a slow disk looked like a stuck one.

**Fix.** It counts from the last block of a ledger or a blob that was read or written. The publication watchdog does not count such a write either.

**Not changed.** The times themselves: about a minute for `--resume` of such a ledger, and 14 s for each GB of a list before the first publication. They are speed.

**Tests.** `test_slow_write_of_the_ledger_keeps_the_term`, `test_slow_check_of_a_long_list_keeps_the_term`.

**Cost.** A coordinator with a very slow disk no longer yields to another.
