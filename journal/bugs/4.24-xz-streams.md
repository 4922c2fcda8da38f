# Later streams of an xz file were dropped

**Found by.** The independent test of the input files.

**Symptom.** A padded or damaged second stream ended the file without an error.

**Cause.** Python's `lzma.open` ignores whatever follows a stream if it does not decompress.

**Fix.** `MultiStreamReader` skips padding, and requires every other byte to belong to an intact stream. Versions 1 to 3 keep `lzma.open`.

**Test.** `test_every_compressed_stream_is_read_or_refused` in `tests/data/test_csv_damage.py`.

**Cost.** Other trailing bytes are refused.
