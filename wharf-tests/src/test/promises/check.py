#!/usr/bin/env python3
"""Checks a record of record.py against the promises, and exits with 1 if one is broken.

A check that finds nothing to examine also fails. See corrupt.py for the test of these checks.
"""

import argparse
import collections
import pathlib
import sys

import availability
import safety
from history import History, load_events

CHECKS = safety.CHECKS + availability.CHECKS


def print_summary(history):
    requests = [event for event in history.events if "statement_count" in event]
    outcomes = collections.Counter(event.get("sqlstate") or event["outcome"] for event in requests)
    faults = history.get_events("fault")
    print(
        f"{len(requests)} requests with {sum(event['statement_count'] for event in requests)} statements: {dict(outcomes)}"
    )
    print(f"{sum('commit' in event and not event.get('is_repetition') for event in requests)} acknowledged commits")
    print(
        f"{sum('is_repetition' in event for event in requests)} repeated keys, {len(history.get_successes('resolve'))} resolved"
    )
    print(f"{len(faults)} faults: {dict(collections.Counter(fault['action'] for fault in faults))}")
    print(
        f"restarts by disk: {dict(collections.Counter(disk for fault in faults for disk in fault['disks'].values()))}"
    )
    print(
        f"plans: {dict(collections.Counter(name for event in history.get_successes('plan') for name in event['result']))}"
    )


def describe_last_fault(history, event):
    faults = [fault for fault in history.get_events("fault") if fault["start"] < event["end"]]
    if not faults:
        return "before the first fault"
    fault = faults[-1]
    start, healed, end = (fault[name] - history.origin for name in ("start", "healed", "end"))
    nodes = fault["disks"] or list(fault["ready_times"])
    return f"last fault: {fault['action']}:{fault['target']} {nodes} from {start:.1f} to {healed:.1f} s, ready at {end:.1f} s"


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
