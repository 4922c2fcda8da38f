# A kill right after the bundle left the run unexported

**Found by** the independent test of the operator's tools. The machines kept the run for good.

**Cause.** The record of an export follows the bundle, and needs a leader. A repeated command that found the bundle only released the workers. One that completed the backup led, but did not write that record either.

**Fix.** If a read quorum of voters waits whose record lacks the export, the command leads one term and writes it. After 6T or any error it releases the workers without that, and still exits with 0.

**Rejected.** Writing the record first: a machine could delete a run that no bundle has. A mark on each machine: the lists of other runs take the export from the record.

**Tests.** `tests/cluster/coordinator/test_export_record.py`.

**Cost.** Such a repetition takes one term longer, and a voter without the record gets its end T/2 later.
