import itertools

import numpy as np
import pytest

from exactring.step.collective.factor_routes import list_factor_frames


@pytest.mark.parametrize("collects_factors", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_every_worker_gets_every_source_once(seed, collects_factors):
    generator = np.random.default_rng(seed)
    sizes = generator.integers(1, 6, generator.integers(1, 10))
    subgroups = [part.tolist() for part in np.split(np.arange(sizes.sum()), sizes.cumsum()[:-1])]
    ranks = range(sizes.sum())
    frames = [list_factor_frames(subgroups, collects_factors, rank) for rank in ranks]
    for rank in ranks:
        available = {(rank, consumer) for consumer in ranks}
        received_sources = [rank]
        for frame in frames[rank]:
            assert frame in frames[frame.sender] and frame in frames[frame.receiver]
            if frame.receiver == rank:
                assert rank in frame.consumers
                available.update(itertools.product(frame.sources, frame.consumers))
                received_sources += frame.sources
        assert sorted(received_sources) == list(ranks)
        for frame in frames[rank]:
            assert available.issuperset(itertools.product(frame.sources, frame.consumers))
        assert len({frame[:3] for frame in frames[rank]}) == len(frames[rank])


def test_two_machines_exchange_one_frame_if_factors_are_collected():
    subgroups = np.arange(128).reshape(16, 8).tolist()
    remote_receivers = [
        frame.receiver // 8
        for rank in subgroups[3]
        for frame in list_factor_frames(subgroups, True, rank)
        if frame.sender == rank and frame.receiver // 8 != 3
    ]
    assert sorted(remote_receivers) == [machine for machine in range(16) if machine != 3]
