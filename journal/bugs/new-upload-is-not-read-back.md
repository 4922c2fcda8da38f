# A damaged upload counted as an export

**Found by** the independent test of the operator's tools.

**How it showed.** One bit of a PUT flipped. `export` exited with 0, the bundle failed `verify`, and the machines later deleted the run.

**Cause.** Only the local copy was verified, and SeaweedFS stores a body that does not have the signed hash.

**Fix.** Every object of a bundle, a dataset or a single output file is read back before the next one is written, and uploaded again if it differs.

**Test.** `tests/data/test_object_store_damage.py`; seen to fail without the fix. The reproduction script passes.

**Cost.** Each output is downloaded once.
