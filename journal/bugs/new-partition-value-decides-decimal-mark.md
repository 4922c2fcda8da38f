# The directory `coupon=4.5` gave its files a decimal point

**Found by** the independent test of input in the round after commit 20c8de82. `52.345` in a German file was read as a fraction, with exit code 0.

**Cause.** Partition values counted as cells of the file.

**Fix.** A partition column has its own mark, and no vote for the file's.

**Test.** `test_partition_value_does_not_decide_the_decimal_mark` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** Reader version 6.
