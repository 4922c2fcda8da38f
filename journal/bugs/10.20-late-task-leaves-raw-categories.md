# A late task stored raw categories in a complete dataset

**Found by** the independent test of the data pipeline. An object with e-mail addresses stayed below `.exactring-tasks/`.

**Cause.** The directory was deleted once, and a losing copy is not awaited.

**Fix.** The command removes a marker before it lists the directory, and a task that finds none after its upload discards its object. That fails if the worker dies in between, so the sections are also encrypted, with a key that only the work directory stores. Awaiting the copy would wait for a silent worker.

**Test.** `test_late_upload_is_discarded` and `test_object_that_cannot_be_discarded_has_no_readable_value`.

**Cost.** One more request for each task object, and AES and an HMAC over it. Not timed.
