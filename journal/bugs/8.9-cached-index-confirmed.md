# A receiver confirmed a chunk file whose index was damaged

**Found by** the independent test of disk faults.

**How it showed.** One bit flipped on the device. The sender exited with 0, and one usable copy remained.

**Cause.** The index was cached by the file's change time.

**Fix.** `find_durable_chunks` evicts a file from the page cache, and reads its index and states again. After a failure it renews the change time, so that no process lists the file. The history's files are evicted likewise.

**Test.** `test_receiver_reads_an_index_that_it_has_cached` in `tests/cluster/test_handover_release.py` failed before.

**Cost.** A confirmation reads from the device, also what was just written. Not measured.
