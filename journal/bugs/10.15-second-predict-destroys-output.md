# A second `predict --scheduler` destroyed a confirmed output

**Found by** the independent test of the data pipeline. The second command marked the output as incomplete, deleted its parts, and failed.

**Cause.** All commands shared one directory of parts and one marker, and a commit deleted before it copied.

**Fix.** Each command has its own directory, and each commit its own marker and part names. The order is: write the marker, list the other markers, delete the other commands' sources, list the parts, copy, check, delete the listed parts, then the markers. A command whose sources are gone removes its own objects. An output with the same ETags is left alone. `DirectoryUpload` was no option: its claim is an object that stays, and a Parquet reader reads every object. One shared marker would need a conditional deletion, which not all stores have.

**Test.** `tests/object_store/test_prediction_writers.py`.

**Cost.** The client copies, on 32 threads, instead of the workers. Both sets of parts exist for a moment. After an outage during the commit, readers refuse the output until the command is repeated.
