# The export needed the host's own name to resolve

**Found by** the independent test of unattended jobs.

**How it showed.** With `--listen '*:7400'` on a host whose name does not resolve, the job trained, and each export failed.

**Cause.** The child processes connected to the advertised URL, which is meant for other coordinators.

**Fix.** The export and the validation use the listener's own address, as the liveness monitor does.

**Test.** `test_the_export_and_the_validation_do_not_use_the_advertised_address`.
