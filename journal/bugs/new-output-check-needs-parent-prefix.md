# `export` to the top of a permitted prefix was denied

**Found by** the existing test `test_the_workflow_needs_only_its_own_prefix`, in a full run of the tests.

**How it showed.** With a policy for `other/*`, `export --output s3://BUCKET/other` exited 1.

**Cause.** The new refusal of an existing object looked up the key `other`, which such a policy does not cover.

**Fix.** A denied look-up of that key counts as no object, for `export` and for `prepare`.
