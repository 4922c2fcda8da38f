# A control store could be created inside a bundle

**Found by** the independent test of the audit tools.

**How it showed.** `coordinator BUNDLE --store sqlite://BUNDLE/store.db` added files to the bundle, which then failed `verify`.

**Cause.** Every other written path was checked against bundles, but this one is given as a URL.

**Fix.** The same check, where `--store` is parsed.

**Test.** `test_a_store_inside_a_bundle_is_refused`.
