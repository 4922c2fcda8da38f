# An outage during the read of a Delta log gave exit code 2

**Found by** the independent test of the data pipeline. The error said that the table did not exist.

**Cause.** deltalake took a gateway's page for an empty listing.

**Fix.** Only our client sends requests (10.9).

**Test.** `test_outage_of_a_commit_file_is_no_defect_of_the_table`.

**Cost.** See 10.9.
