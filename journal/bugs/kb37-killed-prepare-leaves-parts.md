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

**Left to try.** The independent check of this argument found a way: nobody without the rows can compute the manifest, so a key derived from its bytes could encrypt all the other files. That would close the case, and change no hash.
It is a new dataset format, and I did not build it. The vocabularies, key indices, exclusions, lineage and a small dataset's keys would all differ between a store and a directory. Each reader, checksum, task upload and copy into a bundle would have to decrypt them, and so would other programs.
What stays readable today is accepted input, in the prefix and in the form in which the command was asked to store it.

`test_command_that_loses_the_store_at_its_manifest_leaves_no_readable_key` is the expected failure.
