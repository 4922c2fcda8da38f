import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import MagicMock

import numpy as np

from exactring.cluster.worker.cancellation import Cancellation
from exactring.cluster.worker.checked_records import CheckedRecords
from exactring.job.arrays import Batch
from exactring.object_store import S3Path


def test_a_check_and_the_next_steps_read_do_not_interleave_on_their_connection():
    records = CheckedRecords(MagicMock(source=None), MagicMock(S3Path), ("", 0), Cancellation())
    requested_steps = []

    def answer_last_request(request):
        requested_steps.append(request.step)
        time.sleep(0.05)
        return Batch(*[np.array(requested_steps[-1:])] * 4)

    def read_step(step):
        return records.open_slice(step, 0, range(1), False)(np.arange(1)).labels[0]

    records._request_records = answer_last_request
    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(read_step, [1, 2, 3])) == [1, 2, 3]
