# A backup that differed from the edited run hung it

**Found by.** The independent test of the connectors.

**Symptom.** With a backup past the step at which the run had diverged, the job stayed in `starting` and ignored
SIGTERM.

**Cause.** The leader joined two ledgers into one with a broken link.

**Fix.** The [same comparison](3.1-bundle-of-earlier-revision.md) refuses the backup. Steps that both ledgers have
must be equal.

**Test.** `test_origin_of_an_earlier_revision_never_supplies_a_differing_step` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** None.
