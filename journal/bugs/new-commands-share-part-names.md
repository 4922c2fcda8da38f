# Commands shared the names of parts in an object store

**Found by.** The independent test of dataset format 4, with real commands, 330,000 rows and a proxy.

**Symptoms.** The proxy held one DELETE of a `prepare`, which was then killed. The next `prepare` exited with 0, the DELETE arrived, and the dataset lacked a part.
And a `prepare` that was refused for drift, which is known only after encoding, left all of its parts in the output, with their plain keys.

**Cause.** A part was named by its content alone. So a command could commit an object that another one was deleting, and none could tell which objects were its own.

| Option | Verdict |
|---|---|
| Never delete a part | Plain keys of refused input would stay |
| Delete with `If-Match` | The same content has the same ETag |
| Check the parts again after the commit | It already did; the deletion can come later |
| Derive the names from the previous commit | It stops the loss, but concurrent commands still share names, so a refused one cannot delete any |
| **A random prefix for each command** | Chosen; the others were rejected by reasoning |

**Fix.** The prefix is in the staging directory, so a resumed command keeps it unless another commit came between. A commit deletes only parts that it listed before it stored the manifest.
A command that started before that commit keeps the committed parts instead of its own, and one that started later has new names. A refused command deletes its prefix.

**Cost.** Repeating `prepare` over a complete dataset uploads its parts again instead of only comparing them, and needs room for both until the commit. A store without object metadata shows no second commit, and has only the checks before and after.
A killed command, or one that lost the store, still leaves its parts until the next commit.

Every repeated `prepare` now replaces the parts under running readers, so we read their retries again, and found two gaps. A key file did not reload `parts.json`. And of two threads that reloaded it together, one could keep the old table with the new version.

**Tests.** `tests/object_store/test_dataset_parts.py`. Before the fix, three real machines also trained on parts through two repeated `prepare`s, damaged caches, a kill and an outage: from a store with full and with small caches, from a directory, and from both.
All four ledgers equalled that of one worker. We repeated the run with small caches afterwards.
