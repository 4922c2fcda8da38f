# A leave of most voters of an idle job removed them

**Found by** a comparison of the manual with that of the last release. It had promised that a leave from a stopped, finished or paused job removes no voter unless another machine can take its place.
The [fix for replacements](1.17-replacement-while-stopped.md) also removed voters when most left at once, and weakened that sentence. After a shutdown of five machines in two groups, the last two were then the only voters.

**Can a leave both keep the voters and hand over their votes?** No. Let five of seven voters leave a stopped job, with no replacement. Keeping the voters means that any read quorum
resumes the job, so the five do. Handing over the votes means that the other two do. With two coordinators, or a lost store, both groups publish without hearing of each other, and a reader's step moves back.
The released manual decides the case: the rule for idle jobs is its stated exception to the first step of a handover. All data is handed over either way.

**Fix.** The votes of an idle job move only if machines have joined, or if non-voters can take them. The sentence is restored for stopped and finished jobs.

One exception stays. A paused job must resume by itself, which it cannot once most voters have gone, so there the same example contradicts a second promise. The independent test of this fix
showed it with a spot notice for three of five voters. Keeping those voters always needs `retire`, and removing them only after another loss, so a paused job removes them if they leave at once.
Leaving one by one is every rolling shutdown with `--min-workers`, so that keeps them.

**What failed.** The removed rule had hidden two gaps. A new leader saves an idle job's step again, after which replacements no longer counted as such; only a new step now raises `machine_count`.
And a job that ended just after the notice counted as idle; the state at the notice now decides.

**Test.** `tests/simulation/test_overlapping_leaves.py::test_shutdown_of_a_stopped_job_in_two_groups_removes_no_voter`.

**Second fix.** That rule released disks that still had a vote, so an idle job needed `retire` after most voters had left. It became worse when a leader
[without a store began to need every voter](../choosing-the-head.md): one released disk would block it. Always moving the votes was rejected, because a rolling shutdown of three
machines must keep all three (bug 1.18). Now the votes move while three machines stay. Below that they stay too, and the machine is not released, so it keeps its disk.
The tests are `test_stopped_job_needs_no_released_disk_after_most_voters_have_left`, and the two former expected failures of paused and failed jobs.

**Cost.** After a rolling shutdown of eight machines, a restart needs two of the last three, not any six.
