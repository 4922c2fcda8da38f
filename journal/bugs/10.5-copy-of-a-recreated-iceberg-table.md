# A copy of a recreated Iceberg table gave the dropped table's rows

**Found by** the independent test of table formats. 500 records for 100.

**Cause.** Only the file with the latest modification time had its `table-uuid` compared.

**Fix.** The last file of every history is compared (10.1).

**Test.** `test_copy_of_a_recreated_table_is_refused`.

**Cost.** See 10.1.
