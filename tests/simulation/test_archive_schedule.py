"""The default archives: sixteen, or fewer on small disks."""

from dataclasses import replace

import pytest

from exactring.cluster import settings
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.support.jobs import build_job
from tests.support.simulation.correlated_faults import create_world, run_until_step
from tests.support.simulation.large_clusters import restart_coordinator


@pytest.mark.parametrize(("step_count", "interval"), [(40_000, 2500), (40_001, 2501), (2500, 1000)])
def test_a_long_job_has_sixteen_intervals(step_count, interval):
    run = settings.RunSettings(job=build_job(steps=step_count))
    assert settings.build_archive_schedule(run).interval == interval


@pytest.mark.parametrize(
    ("free_save_count", "requested_interval", "interval"),
    [(26, None, 10), (25, None, 20), (10, None, 40), (10, 10, 10)],
)
def test_small_disks_get_fewer_default_archives(
    monkeypatch, free_save_count, requested_interval, interval
):
    monkeypatch.setattr(settings, "MIN_DEFAULT_ARCHIVE_INTERVAL", 1)
    world = create_world(4, step_count=160, archive_interval=interval)
    options = replace(world.run.options, archive_interval=requested_interval)
    world.run = replace(world.run, options=options)
    restart_coordinator(world)
    save_byte_count = 3 * STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count // 4
    world.free_byte_counts = dict.fromkeys(world.workers, free_save_count * save_byte_count)
    run_until_step(world, 50)
    restart_coordinator(world)
    run_until_step(world, 160)
    steps = [item.step for item in world.published.record.archives]
    assert steps == list(range(interval, 161, interval))
