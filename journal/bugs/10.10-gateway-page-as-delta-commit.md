# A gateway's JSON page was read as an empty Delta commit

**Found by** the independent test of the data pipeline. The right version was recorded with its deleted rows.

**Cause.** deltalake's client has no check for such pages, and ignores unknown actions.

**Fix.** Our client downloads each file at its listed ETag and size (10.9).

**Test.** `test_outage_of_a_commit_file_is_no_defect_of_the_table` and `test_json_page_of_a_gateway_is_no_commit`. The second passed before, by the check of commits that a2d3b870 added.

**Cost.** See 10.9.
