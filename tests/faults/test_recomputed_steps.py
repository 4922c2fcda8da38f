"""The main scenarios again, with the default, under which second workers recompute every step."""

# ruff: noqa: F401
import pytest

from tests.faults.test_correlated_failures import (
    test_every_machine_is_replaced_half_at_a_time_after_sigterm,
)
from tests.faults.test_crashes import (
    test_every_machine_is_replaced_one_by_one,
    test_everything_is_killed_and_resumed_on_another_worker_count,
    test_exclusion_is_added_while_workers_are_ahead_of_the_head,
    test_train_survives_kills_and_resumes_on_another_worker_count,
)
from tests.faults.test_determinism import (
    test_fewer_samples_than_workers,
    test_version_2_has_the_one_worker_ledger,
)
from tests.faults.test_gray_failures import (
    test_machine_that_omits_a_frame_is_blamed,
    test_machine_that_runs_a_tenth_of_the_time_stays_out_until_it_recovers,
    test_thread_blocks_or_fails_in_mid_run,
)
from tests.faults.test_integrity import test_step_that_differs_from_the_ledger_once_is_recomputed
from tests.faults.test_local_worker_faults import (
    test_one_worker_fails_while_the_others_of_its_machine_continue,
)
from tests.faults.test_mixed_faults import test_three_zones_through_every_fault_and_a_total_loss
from tests.faults.test_object_store_faults import (
    test_flipped_bits_in_prefetched_pages_are_not_taken_for_an_altered_dataset,
    test_machines_fail_during_outages_of_the_store,
)
from tests.faults.test_overflow import test_overflow_stops_every_worker_count_at_the_same_step
from tests.faults.test_partitions import test_single_link_between_machines_is_cut
from tests.faults.test_random_faults import test_random_faults
from tests.faults.test_threaded_workers import test_machines_are_killed_and_paused_at_random_times
from tests.faults.test_wrong_values import (
    test_bit_flip_in_one_holder_is_never_published,
    test_machine_with_altered_data_is_left_out,
    test_recomputed_step_that_differs_fails_the_job_and_overwrites_nothing,
)

pytestmark = pytest.mark.slow


@pytest.fixture
def recompute_options():
    return ()
