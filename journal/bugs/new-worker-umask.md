# Files of Dask workers had the workers' umask

**Found by** a lead of the independent test of the data pipeline: vocabularies and parts had mode 0600 beside 0640.

**Cause.** A worker creates them with its own `EXACTRING_UMASK`.

**Fix.** Before the commit, the command gives them the mode of its own files, unless another user owns them.

**Test.** `test_files_of_workers_get_the_mode_of_the_command`.

**Cost.** One `stat` for each file.
