# A transient read error failed a parallel replay

**Found by** the independent test of the operator's tools. After 2 s of EIO on the dataset, the workers and the coordinator exited with 2.

**Cause.** An interval waited only for the coordinator and the object store, and did not use the common classification of errors.

**Fix.** It repeats a read after every transient error. An interval that makes no progress already gets a copy on another machine.

**Test.** `tests/audit/test_interval_read_errors.py`.
