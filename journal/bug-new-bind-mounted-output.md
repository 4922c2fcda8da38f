# `predict` cannot write to a bind-mounted file

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** After scoring, it exited with 2: "Device or resource busy".

**Cause.** An output is replaced by a rename, which a mount point refuses.

**Not fixed.** Writing in place would leave a partial file after a crash. Mount the file's directory instead.

**Test.** `test_predict_writes_to_a_bind_mounted_file` injects that error, and is expected to fail.
