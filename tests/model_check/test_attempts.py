import pytest
from msgspec.structs import replace

from exactring.cluster.control.membership import restore
from tests.model_check.attempt_model import AttemptModel
from tests.model_check.model import InvariantError, search_model


@pytest.mark.slow
def test_no_history_of_attempts_commits_a_wrong_update_or_loses_a_step():
    """That includes a result that reaches only some workers, and the loss of rank 0."""
    assert search_model(AttemptModel(step_count=2, attempt_count=3)) > 10_000


def test_checker_finds_a_result_that_is_accepted_from_an_older_attempt():
    with pytest.raises(InvariantError):
        search_model(AttemptModel(step_count=1, attempt_count=3, fences_frames=False))


@pytest.mark.parametrize(
    ("change_memory", "message"),
    [
        (lambda memory: replace(memory, pending_generation=None), "has lost step 1"),
        (
            lambda memory: replace(
                memory, step_generation=0, pending_generation=memory.pending_generation and 0
            ),
            "has committed the updates",
        ),
    ],
    ids=["pending updates are dropped", "a pending update of any attempt is committed"],
)
def test_checker_finds_a_wrong_rule_for_pending_updates(monkeypatch, change_memory, message):
    describe_memory = restore.describe_memory
    monkeypatch.setattr(
        restore,
        "describe_memory",
        lambda step, memories: describe_memory(step, list(map(change_memory, memories))),
    )
    with pytest.raises(InvariantError, match=message):
        search_model(AttemptModel(step_count=1, attempt_count=3))
