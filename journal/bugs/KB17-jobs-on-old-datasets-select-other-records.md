# A job on a dataset of readers 1 to 3 excluded other records

**Found by** the independent tests of earlier releases. `minimum = 20000` with `maximum = inf` compared text, so it excluded 900 and kept 100000. A key like `202400000000000005.0` excluded its neighbours too. There was only a warning.

**Cause.** The frozen comparison must repeat the runs of those releases, and nothing told such a run from a new one.

**Fix.** Loading a job compares the frozen selection of the numeric keys with the exact one, if a value or end is no short plain number. If they differ, or the key file has rounded the key, the leader refuses the job,
unless the stored run already has those exclusions. It decides after it has read the run from the machines, so a run also resumes without its coordinator's directory. A bundle or backup has the indices, and is not affected.

Selecting exactly for new runs was rejected. The key file has lost the digits of rounded keys, and the stored form of the exclusion, which `rebuild` and later weeks read, would disagree with the selection.

**Test.** `tests/compat/exclusions/test_inexact_jobs.py`.

**Cost.** Two more passes over the key file for such an exclusion. Such a job file no longer begins a new run; `plan` and `samples` warn.
