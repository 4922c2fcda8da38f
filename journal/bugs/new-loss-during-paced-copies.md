# A loss during paced copies made the spare save older than a minute

**Found by** the independent check of recorded client requests, as a lead.

**How it showed.** After a crash during those copies, the newest complete spare save was 63 s old.

**Cause.** The pacing could last until 56 s after the previous spare save. That left 4 s to notice a lost source and to repeat its copies.

**Fix.** Once copies are large enough to be paced, they begin and end 6.75 s earlier. With a silent source at 90% of the pacing, the simulator's largest age fell from 11.96 to 10.58 failure timeouts. It was not repeated on separate processes.

**Test.** `test_silent_loss_of_a_source_during_the_pacing_keeps_the_bound[0.9]` in `tests/simulation/test_paced_copies.py` failed before.

**Cost.** With frequent saves of a large state, a spare save every 38 s instead of 45 s.
