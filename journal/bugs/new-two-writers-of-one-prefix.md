# Two writers of one prefix both succeeded, with a mixed result

**Found by** the comparison of the manual's promises. It promised one writer, but only a lock in `TMPDIR` enforced that for `s3://`.

**How it showed.** With one request of a dataset's or bundle's upload delayed while a second upload ran, both returned, and the
prefix had objects of both. An exclusive single file, as `init` writes it, was replaced in the same way.

**Cause.** The check of the output and the uploads were separate, unconditional requests.

**Fix.** Each object has its writer's random id as metadata, and the writer of the first object owns the prefix.

- An upload reads the object's ETag, confirms the ownership, and is conditional on that ETag.
- A writer claims the prefix and then looks for the completing object. It writes that object and then looks at the claim. So of two
  writers at least one sees the other. One that claimed too late restores the first object.
- A former owner deletes an extra object that its delayed upload created.
- A store that answers a condition with 501, or with 412 for an unchanged object, gets the upload without it.

| Option not taken | Why |
|---|---|
| A lock object | Inside the prefix it is an extra file of a bundle, beside it a policy may deny it, and releasing it needs `DeleteObject`. |
| A lease, so that the first writer wins | A command after a killed one would wait, and a paused writer needs the conditions anyway. |
| A placeholder at the completing object's name | Programs take that name's existence as completion. |

**Limits.** An ETag is a hash of the content. If an interrupted third command left an object with exactly the winner's bytes, a
delayed upload or deletion of the loser can still hit it. The loser fails, and readers refuse the output by its hashes.

**"Complete or absent"** was wrong in the document for an object store, a mount point and a directory under a read-only parent. None has
an operation that makes several names appear at once: S3 has no rename, and such a directory cannot be renamed over. The
name that readers need appears last, and a lock already gave the two local cases one writer.

**Test.** `tests/data/test_object_store_writers.py` delays each request in turn; seen to fail without the fix.

**Cost.** About five small requests more for each object.
