# Two `predict --scheduler` commands left a readable third of the rows

**Found by** the independent test of the data pipeline. The first command's delayed deletion removed the second one's marker.

**Cause.** `incomplete.parquet` had no owner.

**Fix.** The marker's name has its writer (10.15).

**Test.** `test_delayed_request_leaves_a_complete_or_refused_output`.

**Cost.** The marker is now `WRITER-incomplete.parquet`.
