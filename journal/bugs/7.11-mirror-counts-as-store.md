# The copy of the history counted as the store

**Found by** the independent review of the shared causes: a coordinator that had led on etcd restarted without `--store`, and answered step 48 after 357.

**Cause.** With a private store, the mirror was taken for the last publication.

**Fix.** Only the record of the store itself counts. The mirror is a witness.

**Test.** `test_mirror_is_no_proof_without_the_store`.

**Cost.** The loss of `store.sqlite` alone now needs every voter, or `retire`.
