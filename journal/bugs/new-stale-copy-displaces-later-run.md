# An outdated copy of a deleted run displaced a later run of its job

**Found by** the independent test of the fixes to data directories. With an empty store, readers got step 165 after step 1709.

**Cause.** A leader without a store adopts the first run of its job that it hears of. The [fix for returning machines](new-deleted-run-refuses-returning-machine.md) counted a deleted run as one that a machine
had served, so the holders of the later run were switched away from it. Before that they were refused, but a machine with both runs in `runs/` chose by name.

**Fix.** A run that a machine has deleted counts as a previous job if some machine has another run of this job that nobody has deleted. The leader then gives it up. A deletion permits only a switch away from the deleted run.

**Test.** `test_copy_of_a_deleted_run_does_not_displace_a_later_run_of_its_job`. The reproduction scripts pass.

**What failed.** The independent test of this fix read that a deleted run which was continued since would yield too. A run that a machine has deleted and [then continued](new-handed-over-vote-revives-deleted-run.md) no longer does (`test_revived_runs.py`; not shown with real processes).
If a job has two such live runs, a leader without a store takes the first that it hears of, as before.
