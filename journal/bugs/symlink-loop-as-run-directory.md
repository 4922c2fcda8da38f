# A loop of symbolic links as `--run-dir` gave a traceback

**Found by** an independent test of the command line.

**Cause.** Before Python 3.13, `Path.resolve` raises `RuntimeError` for a loop, not `OSError`.

**Fix.** `load_run_settings` raises an `InputError` that names the option. `--backup` and `--data-dir` still give the traceback; other path options were not checked.

**Test.** `test_a_loop_of_symbolic_links_is_a_usage_error` in `tests/cli/test_unusable_directories.py`. Its case of `--backup` is an expected failure.

**Cost.** None.
