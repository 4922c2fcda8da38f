# Retiring the former name of a disk locked out its running machine

**Found by** the independent fault test. Three disks returned under new names, the status listed the old ones as missing, and after `retire` and a restart all workers were refused.

**Cause.** Known machines were indexed by name only, so one disk had two entries. A retirement applies to the disk.

**Fix.** A disk is known only by its last name. The former name is not missing, and `retire` refuses it as unknown.

**Test.** `test_former_names_of_running_disks_are_neither_missing_nor_retired`. **Cost.** None.
