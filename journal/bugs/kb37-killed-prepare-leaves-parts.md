# A killed `prepare` left plain keys in an `s3://` output (narrowed)

**Found by** the review of part names. The parts stayed until the next commit there, also those of input that the later checks would have refused.

**Cause.** Tasks upload parts to their final names, and a killed process, or one without its store, deletes nothing.

**Fix.** The tasks encrypt the parts of key files. Each part's cipher key is derived from its name and the secret in the work directory, and the commit stores it in `parts.json`. So there is no second pass, a repeated task stores equal bytes, and no hash changes.
A secret in memory alone was no option: the manual promises that a repetition resumes, which needs the parts. The work directory has raw values anyway. The parts of records stay plain: they have no key and no raw category.

**Test.** `test_killed_command_leaves_no_readable_key_and_resumes_from_its_parts` failed before.

**Cost.** AES over the key files, and one more pass over each such part in `TMPDIR`; not timed. Earlier releases refuse the new `parts.json`, and another program that reads `keys-K.txt` from parts must decrypt them.

## What remains

A command that ends during its last uploads, after every check has passed, leaves `parts.json` and the vocabularies. The manifest goes last, so that no reader accepts an incomplete dataset.
Take a command that is killed just before that upload, and one that is not. The second dataset must be readable, and the two prefixes differ only in the manifest. So only the manifest can unlock the rest.
A random secret cannot be in it, because its bytes give the dataset hash. Its metadata could hold one, but a copy to a directory drops that, and some stores keep none.

**The attempt.** The independent check of this argument found a way: keys derived from hashes that only the manifest has. A prototype of 53 lines encrypted the vocabularies, key indices and key files so, and masked the cipher keys in `parts.json`. Readers decrypted what differed from its hash.
No hash changed, and the expected failure passed. Of 53 other tests of stores, two failed, which read the keys of a complete dataset as the manual describes. It was reverted:

- Every complete dataset in a store stays encrypted, to shorten an exposure of a few requests. Release 0.2.0 documents `keys-K.txt` as plain text, and a small dataset has no `parts.json` that could say otherwise. So a program that follows the manual would read random bytes, without an error.
- `exclusions.json` stayed readable, with hashes of up to 3,072 keys, which can be guessed, and the ends of excluded ranges. So did the tables of excluded values. The manifest has no hash of those files.

Decrypting the files after the manifest's upload would restore the format. But a kill in between then leaves an accepted dataset that such programs misread, and 0.2.0 promises that no reader accepts an interrupted output.

**So no fix keeps the released format.** A small dataset with a manifest must have its plain `keys-K.txt`, and a store writes one object at a time. So the keys precede the manifest, and a command that is killed between the two leaves them.
That holds only for this format. A new one could give the encrypted files other names, so that an earlier program fails instead of misreading them, and could encrypt `exclusions.json` too. It was not tried.
What stays readable today is accepted input, in the prefix and in the form in which the command was asked to store it.

`test_command_that_loses_the_store_at_its_manifest_leaves_no_readable_key` is the expected failure. It could not have passed at first, because one of its keys, 20000, was also a count in `lineage.json`.
