"""Loads a record, and derives which keyed transactions committed, and when."""

import collections
import dataclasses
import json
import math


@dataclasses.dataclass
class Commit:
    """A keyed transaction. It took effect between start and end, as `version` and `position`."""

    version: int
    position: int
    start: float
    end: float
    request: dict
    attempts: list


def load_events(directory):
    events = [json.loads(line) for path in (directory / "record").glob("*.jsonl") for line in path.open()]
    return sorted(events, key=lambda event: event["start"])


def get_reported_commit(event):
    """Returns the (version, position) that an attempt or a RESOLVE reported, or None."""
    if event["outcome"] != "ok":
        return None
    if event["kind"] != "resolve":
        return tuple(event["commit"])
    is_committed, version, position = event["result"][0][:3]
    return (version, position) if is_committed else None


class History:
    def __init__(self, events):
        self.events = events
        self.origin = events[0]["start"]
        self.events_by_kind = collections.defaultdict(list)
        self.attempts_by_key = collections.defaultdict(list)
        for event in events:
            self.events_by_kind[event["kind"]].append(event)
            if "key" in event:
                self.attempts_by_key[event["key"]].append(event)
        self.commits = []
        for attempts in self.attempts_by_key.values():
            if reply := next(filter(get_reported_commit, attempts), None):
                commit = Commit(*get_reported_commit(reply), attempts[0]["start"], reply["end"], attempts[0], attempts)
                self.commits.append(commit)
        self.commits.sort(key=lambda commit: (commit.version, commit.position))

    def get_events(self, *kinds):
        return [event for kind in kinds for event in self.events_by_kind[kind]]

    def get_successes(self, *kinds):
        return [event for event in self.get_events(*kinds) if event["outcome"] == "ok"]

    def get_commits(self, kind):
        return [commit for commit in self.commits if commit.request["kind"] == kind]

    def describe_event(self, event):
        fields = event | {"start": round(event["start"] - self.origin, 3), "end": round(event["end"] - self.origin, 3)}
        return json.dumps({name: value for name, value in fields.items() if len(str(value)) < 600})


def get_latest_effect_time(event):
    """Returns the time after which a write can no longer take effect."""
    return math.inf if event["outcome"] == "unknown" else event["end"]
