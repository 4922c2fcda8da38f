# An empty bzip2 stream gave a traceback

**Found by.** The independent test of the input files.

**Symptom.** A file of three streams failed if the second was empty.

**Cause.** Arrow's decompressor fails at an empty stream.

**Fix.** bzip2 uses the reader of xz streams.

**Test.** `test_every_compressed_stream_is_read_or_refused` in `tests/data/test_csv_damage.py`.

**Cost.** None known.
