"""Edited, repeated and misdirected worker messages, in a simulated run."""

import traceback
from collections import deque
from pathlib import Path
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.chunk_listing import encode_listing
from exactring.system.decoding import DECODE_ERRORS
from tests.fuzz.cases import mutate_bytes, mutate_document
from tests.simulation.coordinator import Coordinator
from tests.simulation.faults import Faults
from tests.simulation.world import STEP_COUNT, Scenario, World, build_reference

EDIT_PROBABILITIES = [0.02, 0.05, 0.2]
RESTART_AT_S = 1.5
DURATION_S = 4


def run_edited_world(random, edit_frames, duration_s=DURATION_S):
    """Deliver edit_frames(message) in place of each message, and return the published steps."""
    world, receive, steps = World(random, Scenario()), Coordinator.receive, []

    def check_publication(history):
        assert history.entries == world.ledger[: history.record.step + 1]
        assert len(history.entries) == history.record.step + 1
        msgspec.msgpack.decode(msgspec.msgpack.encode(history), type=type(history))
        steps.append(history.record.step)

    def receive_edited(coordinator, connection, message):
        if message is None or isinstance(message, protocol.Heartbeat):
            receive(coordinator, connection, message)
            return
        for frame in edit_frames(message):
            try:
                decoded = protocol.decode_worker_message(frame)
            except DECODE_ERRORS:
                decoded = None  # the server closes the connection
            receive(coordinator, connection, decoded)

    # The world's own checks assume true reports.
    world.check_publication, world._check_status = check_publication, lambda *_: None
    world.clock.call_later(RESTART_AT_S, Faults(world).restart_everything)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Coordinator, "receive", receive_edited)
        world.clock.run_until(duration_s)
    return steps


def test_the_leader_survives_edited_messages_and_publishes_only_true_entries(fuzzer):
    def run_case(random):
        recent_frames, edit_probability = deque(maxlen=20), random.choice(EDIT_PROBABILITIES)

        def edit_frames(message):
            recent_frames.append(frame := protocol.encode_message(message))
            if random.random() >= edit_probability:
                return [frame]
            document = mutate_document(random, msgspec.msgpack.decode(frame))
            edits = [
                [random.choice(recent_frames), frame],
                [mutate_bytes(random, frame)],
                [msgspec.msgpack.encode(document)],
            ]
            return random.choices(edits, [2, 1, 4])[0]

        try:
            return "published" if any(run_edited_world(random, edit_frames)) else "idle"
        except (AssertionError, AttributeError, KeyError, TypeError) as error:
            origin = Path(traceback.extract_tb(error.__traceback__)[-1].filename)
            if origin.parent.name != "simulation":
                raise
            return "a simulated worker cannot follow a plan that rests on a false report"

    assert fuzzer.run_cases(30, run_case)["published"] > 5


def list_unknown_chunk(state):
    if state.listing is None:
        return state
    row = encode_listing([(10**6, bytes(32))])
    return replace(state, listing={step: row + rows for step, rows in state.listing.items()})


def raise_epoch(state):
    is_of_first_term = state.published and state.promised_epoch == 1
    return replace(state, promised_epoch=2**62) if is_of_first_term else state


def raise_step(state):
    if state.record is None or state.record.epoch == state.promised_epoch:
        return state
    return replace(state, record=replace(state.record, step=10**6, sequence=10**6))


@pytest.mark.parametrize("edit_state", [list_unknown_chunk, raise_epoch, raise_step])
def test_an_impossible_machine_state_is_not_acted_on(edit_state):
    def edit_frames(message):
        is_state = isinstance(message, protocol.MachineState)
        return [protocol.encode_message(edit_state(message) if is_state else message)]

    runs = [run_edited_world(Random(seed), edit_frames, duration_s=8) for seed in range(4)]
    assert any(runs)


def test_entries_that_were_not_requested_are_ignored():
    ledger = build_reference(STEP_COUNT)[1]

    def edit_frames(message):
        messages = [message]
        if isinstance(message, protocol.FirstStepCompleted):
            messages += [protocol.LedgerPage(ledger[:1]), protocol.EntriesSent(message.generation)]
        return map(protocol.encode_message, messages)

    assert any(run_edited_world(Random(0), edit_frames))
