"""Print what each generation change of a running cluster has cost, from its event log."""

import argparse
import json
import statistics
from pathlib import Path

from benchmarks import observation
from benchmarks.observation import read_events, wait_until
from exactring.cluster.client import CoordinatorClient


def print_changes(client: CoordinatorClient) -> None:
    """Print the cost of each generation change so far.

    The stop runs from the old generation's end to the end of the new one's first step, less one
    median step. On average half a step that was in flight is lost as well.
    """
    saves = wait_until(lambda: [s for s in read_events(client, "saved") if s["step_durations_s"]])
    step_s = statistics.median(value for save in saves for value in save["step_durations_s"])
    print(f"median step {step_s:.3f} s\n| At | Reason | Machines | To plan | Stop | Prepared in |")
    print("|---|---|---|---|---|---|")
    events = [json.loads(line) for line in client.read_events().splitlines()]
    latest: dict[str, observation.Event] = {}
    ended = None
    for event in events:
        latest[event["event"]] = event
        if event["event"] == "generation_ended":
            ended = ended or event
        elif event["event"] == "training_resumed" and ended:
            started, preparation_text = latest["generation_started"], ""
            if finished := latest.pop("preparation_finished", None):
                preparation_s = finished["time"] - latest["preparation_started"]["time"]
                preparation_text = f"{preparation_s:.1f} s"
            print(
                f"| {ended['time'] - events[0]['time']:.0f} s | {ended['reason']} "
                f"| {started['machine_count']} | {started['time'] - ended['time']:.2f} s "
                f"| {event['time'] - ended['time'] - step_s:.2f} s | {preparation_text} |"
            )
            ended = None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="of the coordinator")
    parser.add_argument("--credentials", type=Path)
    options = parser.parse_args()
    print_changes(CoordinatorClient(options.url, options.credentials))


if __name__ == "__main__":
    main()
