# `check_model.py` rejected correct bundles of numerics version 3

**Found by** the independent test of the audit tools. A pilot table or an output matrix of more than one tile sufficed.

**Cause.** The script cut only `embedding.*` by whole rows.

**Fix.** It follows the table of hashes.md.

**Test.** `test_check_model_accepts_tensors_of_several_chunks` in tests/audit/test_shipped_checks.py, for each numerics version.

**Cost.** None.
