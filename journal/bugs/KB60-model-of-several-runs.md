# The model of several runs had no faults

**Found by** the review of [new-adoption-trusts-another-run.md](new-adoption-trusts-another-run.md), a step back that the model had missed.

**Cause.** Its transitions for unpublished records left no room for more within a search of seconds.

**Fix.** `tests/model_check/cluster_fault_model.py` publishes in one transition, and has retirements, tombstones, zones, and an empty or old disk. It found no error of the product, and finds four weakened rules.
Two of those went unnoticed at first: four machines are too few for a stale quorum, and withholding hid the other.
`test_random_faults_of_two_running_coordinators` adds `retire` and two running private stores to the campaign of real processes.

**Limit.** No configuration has an unpublished record and one of these faults together; the model of one run has those.
