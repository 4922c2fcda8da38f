# `scripts/test` failed in a fresh clone

**Found by** running the README's test command in a fresh clone on two cores.

**Symptom.** 4,738 tests passed in 32 minutes on a busy host, but `test_two_weeks.py` could not be collected, so the command failed.

**Cause.** That file imported a path from a benchmark that imports PyTorch. Only `.ci/run` installs PyTorch, so CI passed.

**Fix.** The paths of the public data have a module without dependencies.

**Test.** `tests/benchmarks/test_optional_packages.py` collects all tests while the packages of `requirements-peer.txt` cannot be imported. It failed before.
