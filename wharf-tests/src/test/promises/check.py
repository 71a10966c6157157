#!/usr/bin/env python3
"""Checks a record of record.py against the promises, and exits with 1 if one is broken.

A check that finds nothing to examine also fails. See corrupt.py for the test of these checks.
"""

import argparse
import collections
import pathlib
import sys

import availability
import interaction_safety
import safety
from history import History, load_events

CHECKS = safety.CHECKS + interaction_safety.CHECKS + availability.CHECKS


def count_values(values):
    return dict(collections.Counter(values).most_common())


def print_summary(history):
    requests = [event for event in history.events if "statement_count" in event]
    faults = history.get_events("fault")
    worker_losses = [fault for fault in faults if any(name.startswith("w") for name in fault["ready_times"])]
    figures = {
        "requests": len(requests),
        "statements": sum(event["statement_count"] for event in requests),
        "outcomes": count_values(event.get("sqlstate") or event["outcome"] for event in requests),
        "acknowledged commits": sum("commit" in event and "is_repetition" not in event for event in requests),
        "repeated keys": sum("is_repetition" in event for event in requests),
        "resolved keys": len(history.get_successes("resolve")),
        "faults": count_values(fault["action"] for fault in faults),
        "restarts by disk": count_values(disk for fault in faults for disk in fault["disks"].values()),
        "sampled plans": count_values(name for event in history.get_successes("plan") for name in event["result"]),
        "successes during which a worker was lost": count_values(
            event["kind"]
            for event in history.get_successes("large_result", "export", "optimize", "shipment_write")
            if any(event["start"] < fault["start"] < event["end"] for fault in worker_losses)
        ),
    }
    for name, value in figures.items():
        print(f"{name}: {value}")


def describe_last_fault(history, event):
    faults = [fault for fault in history.get_events("fault") if fault["start"] < event["end"]]
    if not faults:
        return "before the first fault"
    fault = faults[-1]
    start, healed, end = (fault[name] - history.origin for name in ("start", "healed", "end"))
    nodes = fault["disks"] or list(fault["ready_times"])
    return f"last fault: {fault['action']} {nodes} from {start:.1f} to {healed:.1f} s, ready at {end:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("--examples", type=int, default=5, help="the violations to print for each check")
    options = parser.parse_args()
    history = History(load_events(options.directory))
    print_summary(history)
    has_failed = False
    for check in CHECKS:
        results = list(check(history))
        violations = [(event, violation) for event, violation in results if violation]
        is_passed = results and not violations
        has_failed |= not is_passed
        print(
            f"{'pass' if is_passed else 'FAIL'} {check.__name__}: {len(results)} examined, {len(violations)} violations"
        )
        for event, violation in violations[: options.examples]:
            print(
                f"    {violation}\n      {history.describe_event(event)}\n      {describe_last_fault(history, event)}"
            )
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
