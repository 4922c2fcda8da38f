# `predict --scheduler` could not commit a part above 5 GB

**Found by** a lead of the independent test of the data pipeline, by reading. One compressed CSV file is one part.

**Cause.** S3 limits one `CopyObject` to 5 GB.

**Fix.** A larger part is copied in parts.

**Test.** `test_part_above_the_limit_of_one_copy_is_copied_in_parts`, with the limit lowered. No object of that size was copied.

**Cost.** None.
