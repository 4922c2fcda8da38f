# After an upgrade, a job that repeated its numeric exclusion was refused

**Found by** the independent test of the data fixes. It was a regression of reader version 4.

**Symptom.** A job of commit e7e2432 had `minimum = 10.0` or `values = [7.5]`. With the same lines, next week's warm start exited with code 2: the exclusion
"matches no record" if `prepare` had applied it, and otherwise it counted as dropped.

**Cause.** Stored items were compared literally. Version 3 stored the ends as written and such values as floats; version 4 stores exact digits.

**Fix.** `subtract_items` compares numeric ends by value. A job's values are also compared in their released forms, except as floats from 2**53 on, which stand for neighbouring keys too.

**Test.** `test_job_repeats_its_released_numeric_exclusion` in tests/data/test_released_exclusions.py.

**Cost.** A warm start hashes its job's values up to three more times. Not timed.
