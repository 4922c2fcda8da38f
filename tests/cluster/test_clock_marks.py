"""The age of a stored moment, after a step of the wall clock and after a reboot."""

import time

import pytest
from msgspec.structs import replace

from exactring.system.clock_marks import create_clock_mark, measure_age_s


@pytest.mark.parametrize("step_s", [-1e9, 1e9])
def test_step_of_the_wall_clock_changes_no_age(step_s):
    mark = create_clock_mark(age_s=1000)
    assert 1000 <= measure_age_s(replace(mark, unix_s=mark.unix_s + step_s)) < 2000


def test_age_after_a_reboot_is_at_least_the_uptime():
    mark, uptime_s = create_clock_mark(age_s=1e9), time.clock_gettime(time.CLOCK_BOOTTIME)
    assert measure_age_s(replace(mark, boot_id="other", boot_s=0)) >= 1e9
    assert measure_age_s(replace(mark, boot_id="other", unix_s=time.time() + 60)) >= uptime_s
