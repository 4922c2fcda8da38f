# An 18-digit key with a zero fraction excluded its neighbours

**Found by.** The independent test of input files.

**Symptom.** One listed key excluded 23 records.

**Cause.** One point in a list made all of its values float64.

**Fix.** Numbers are compared by their digits. A carried float digest cannot be turned back into its key, so a cell from 2^53 on that matches one is
refused until the key is lifted and excluded again. A job on a released dataset keeps its records, with a warning.

**Test.** The cases with `LONG_KEYS` in `tests/data/test_exact_exclusions.py`.

**Cost.** That refusal.

**Why jobs on released datasets stay as they are.** A new job and a released one can have the same job file and the same dataset, byte for byte. Neither records which release loads it, and the released one must keep its hashes.
A new job key could only be an option, which leaves every job file without it as it is. `test_job_on_a_released_dataset_compares_exactly` is expected to fail.
