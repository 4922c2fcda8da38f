# A final record stayed beside `--output` after an ordinary end

**Found by** a lead of the independent test of the last cluster fixes. A run began with `--output`, got `--backup` later, and a machine joined after the last step. `.bundle.coordination/voters/RUN-final.json` was never deleted.

We found no wrong result. The record is true of its run, and a new run of the same job at that `--output` finished with the same chain hash.

**Cause.** A backup gets each change of voters, also after the end, and such a run wrote each record to both locations. A record with the last step looks like that of a leader without proof, which must stay.

**Fix.** A change of voters after the last step goes only to the backup.

**Test.** `test_change_of_voters_after_the_last_step_is_recorded_only_in_the_backup`.

**Cost.** None.
