# `retire` did not resume the job from three kinds of copy

**Found by** the independent test of the commit protocol. After the loss of all voters, the job stayed at "no connected machine has the ledger".

**Cause.** Only a machine's copy counted, and only if it ended in a published record of the newest revision.

**Fix.** Any copy of the run counts, the coordinator's too, if its revisions are a prefix of the newest record's. Training is deterministic, so an unpublished record has
the same ledger. The exception is an earlier revision's steps past the start of an added exclusion, and such a copy is skipped. The recomputed chain hash is compared as before.
The new record takes only steps and checkpoints from the copy, so it also keeps a stop. If no copy has the newest revision, the job comes from the job file, and the status asks for that file if it differs.

**Tests.** `test_retirement_resumes_from_*` in `tests/simulation/test_head_evidence.py`. **Cost.** None.
