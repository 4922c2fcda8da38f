# A retirement that was given up counted in the next term

**Found by** the independent test of the fixes for the saved step: a replaced coordinator resumed during an outage of the backup, and answered step 2553 after 3306.

**Cause.** The fence wrote its record before it read the backup, and resigned. The next term took that record for a published retirement, and retiring the skipped voters ended the withholding.

**Fix.** The fence reads first. A record that only the backup has adds voters to hear, but retires nobody, and no unconfirmed voter is retired automatically.

**Test.** `test_retirement_that_was_given_up_does_not_count_in_the_next_term`. **Cost.** One more read of the backup for each takeover and retirement.
