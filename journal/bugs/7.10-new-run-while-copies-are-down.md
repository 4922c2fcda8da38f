# A new run began while the copies of the old one were down

**Found by** the independent test of machines and their runs: the holders of week 1 were replaced under their names, and had handed it to two machines that were rebooting.

**Cause.** An empty disk with the name of a holder counted as that holder.

**Fix.** Holders count by disk id. An adoption stores their current ids, so a run that was removed by hand still begins anew.

**Test.** `test_new_run_begins_only_if_the_holders_own_disks_lack_a_copy`.

**Cost.** If no copy is left, the new run needs `retire --accept-unknown-saves`, as it did with other names.
