#!/usr/bin/env python3
"""Prints where the time of a traced scale run went, as Markdown tables. See docs/scaling.md."""
import argparse
import collections
import json
import lzma
import pathlib
import statistics

from sample_machine import COLUMNS as MACHINE_COLUMNS

# The times are logged in tenths of a millisecond, and the counts in thousands. See AttemptTrace.java.
ATTEMPT_COLUMNS = "total admission preparation cpu running queued caller store input push rows store_bytes output_bytes"
Attempt = collections.namedtuple("Attempt", ATTEMPT_COLUMNS)
Task = collections.namedtuple("Task", "host number start duration")
Stage = collections.namedtuple("Stage", "plan_id scans end_epoch_ms name duration attempt_count tasks")

ACTIVITIES = ["computing", "descheduled", "queued", "admission", "descriptors", "store", "input", "pushing", "other", "messages"]


class Trace:
    """The lines of all machines within one period."""

    def __init__(self, paths, start_epoch_ms, end_epoch_ms):
        self.stages = []
        self.attempts = {}
        self.samples = collections.defaultdict(list)
        for path in paths:
            with lzma.open(path, "rt") as lines:
                _, host, role = next(lines).split()
                for line in lines:
                    self.add_line(host, role, line.split(), start_epoch_ms, end_epoch_ms)

    def add_line(self, host, role, words, start_epoch_ms, end_epoch_ms):
        if words[0] == "machine":
            if start_epoch_ms <= 1000 * int(words[1]) <= end_epoch_ms:
                self.samples[role].append((host, int(words[1]), dict(zip(MACHINE_COLUMNS, map(int, words[2:])))))
        elif words[1] == "attempt":
            self.attempts[words[2], int(words[3])] = Attempt(*map(int, words[4:]))
        elif start_epoch_ms <= int(words[4]) <= end_epoch_ms:
            tasks = [Task(node.split(":")[0], *map(int, numbers)) for node, *numbers in (word.split(",") for word in words[8:])]
            self.stages.append(Stage(words[2], words[3], int(words[4]), words[5], int(words[6]), int(words[7]), sorted(tasks, key=get_end)))

    def divide_time(self, stage, task):
        """Returns the time of the task's accepted attempt by activity. A wait counts only while no operator could run."""
        attempt = self.attempts.get((stage.plan_id, task.number))
        if attempt is None:
            return None
        pool_cpu = min(attempt.cpu, attempt.running)
        caller = max(0, attempt.caller - attempt.input) if attempt.caller > attempt.running + attempt.queued else 0
        times = {
            "admission": attempt.admission,
            "descriptors": attempt.preparation,
            "pushing": attempt.push,
            "computing": pool_cpu + caller,
            "descheduled": attempt.running - pool_cpu,
            "queued": attempt.queued,
            "input": attempt.input,
            # The readers of a scan use threads of their own, whose requests are not timed.
            "store": attempt.total if attempt.store_bytes else attempt.store,
            "other": attempt.total,
        }
        remaining = attempt.total
        for activity, time in times.items():
            times[activity] = max(0, min(time, remaining))
            remaining -= times[activity]
        return times | {"messages": max(0, task.duration - attempt.total)}

    def explain_last_task(self, stage):
        """Returns why the stage's last task was last."""
        last = stage.tasks[-1]
        if last.start > last.duration / 4:
            return "second attempt"
        typical = [times for task in stage.tasks[: len(stage.tasks) // 2 + 1][-5:] if (times := self.divide_time(stage, task))]
        times = self.divide_time(stage, last)
        if not times or not typical:
            return "untraced"
        cause = max(ACTIVITIES, key=lambda activity: times[activity] - statistics.median(other[activity] for other in typical))
        if cause != "computing":
            return cause
        rows = [attempt.rows for task in stage.tasks if (attempt := self.attempts.get((stage.plan_id, task.number)))]
        return "more rows" if self.attempts[stage.plan_id, last.number].rows > 1.3 * statistics.median(rows) else "slower computing"


def get_end(task):
    return task.start + task.duration


def get_percentile(values, fraction):
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))]


def format_millis(tenths):
    return f"{tenths / 10:,.0f}"


def format_shares(counter, limit):
    total = sum(counter.values()) or 1
    return ", ".join(f"{name} {100 * value / total:.0f}%" for name, value in counter.most_common(limit) if value >= total / 40)


def print_table(header, rows):
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def describe_stages(trace, name, stages):
    """Returns the table row of the runs of one stage of one plan."""
    machine_ends = [sorted({task.host: get_end(task) for task in stage.tasks}.values()) for stage in stages]
    activities = collections.Counter()
    for stage in stages:
        for task in stage.tasks[: max(1, len(stage.tasks) * 9 // 10)]:
            activities.update(trace.divide_time(stage, task) or {})
    attempts = [attempt for stage in stages for task in stage.tasks if (attempt := trace.attempts.get((stage.plan_id, task.number)))]
    return [
        name,
        len(stages),
        f"{statistics.median(len(stage.tasks) for stage in stages):.0f}; {statistics.mean(stage.attempt_count for stage in stages):.0f}",
        "; ".join(format_millis(statistics.median(get_percentile(ends, fraction) for ends in machine_ends)) for fraction in (0.5, 0.9, 1)),
        format_millis(get_percentile([stage.duration for stage in stages], 0.99)),
        format_millis(sum(attempt.cpu for attempt in attempts) / len(stages)),
        "; ".join(f"{sum(getattr(attempt, column) for attempt in attempts) / len(stages) / 1000:,.1f}" for column in ("store_bytes", "output_bytes")),
        format_shares(activities, 6),
        format_shares(collections.Counter(trace.explain_last_task(stage) for stage in stages if len(stage.tasks) > 1), 4),
    ]


def print_plans(trace, min_seconds):
    plans = collections.defaultdict(lambda: collections.defaultdict(list))
    for stage in trace.stages:
        plans[stage.scans][stage.name].append(stage)
    header = ["Stage", "Runs", "Tasks; attempts", "Half; 90%; last machine, ms", "Slowest 1%, ms", "Pool CPU, ms", "Store reads; output, MB"]
    for scans, stages in plans.items():
        runs = [stage for group in stages.values() for stage in group]
        if sum(stage.duration for stage in runs) >= 10_000 * min_seconds:
            print(f"`{scans}`, first at {min(stage.end_epoch_ms - stage.duration // 10 for stage in runs) // 1000}\n")
            print_table([*header, "Tasks up to the 90%", "Why the last was last"], [describe_stages(trace, *item) for item in stages.items()])


def print_machines(trace):
    rows = []
    for role, samples in sorted(trace.samples.items()):
        totals = collections.Counter()
        for _, _, sample in samples:
            totals.update(sample)
        capacity = sum(totals[column] for column in ("busy", "stolen", "disk_wait", "idle"))
        shares = [f"{100 * totals[column] / capacity:.0f}%" for column in MACHINE_COLUMNS if column != "sent_kb"]
        rows.append([role, *shares, f"{totals['sent_kb'] / len(samples) / 1000:.1f}"])
    print_table(["Role", *(column for column in MACHINE_COLUMNS if column != "sent_kb"), "sent, MB/s"], rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=pathlib.Path, help="the JSON results of the run")
    parser.add_argument("traces", type=pathlib.Path, nargs="+", help="the .trace.xz files of all machines")
    parser.add_argument("--start", type=float, default=0, help="the first second of the run to include")
    parser.add_argument("--end", type=float, help="the last second of the run to include")
    parser.add_argument("--min-seconds", type=float, default=2, help="omits plans whose stages took less in all")
    arguments = parser.parse_args()
    results = json.loads(arguments.results.read_text())
    start_epoch_ms = results["start_epoch_ms"]
    trace = Trace(arguments.traces, start_epoch_ms + 1000 * arguments.start, start_epoch_ms + 1000 * (arguments.end or results["run_seconds"]))
    print_machines(trace)
    print_plans(trace, arguments.min_seconds)


if __name__ == "__main__":
    main()
