#!/usr/bin/env python3
"""Prints a line of this machine's counters each second, for time_report.py. Usage: sample_machine.py PID

The times are in clock ticks, and each value is the change since the previous line. It ends when the process PID does.
"""
import collections
import pathlib
import re
import sys
import time

# A thread belongs to the first group whose pattern matches its name, which the kernel cuts to 15 characters.
THREAD_GROUPS = {
    "operators": "wharf-cpu",
    "collector": "Z|GC |G1 |VM Thread",
    "compiler": "C[12] Compiler",
    "handlers": "ForkJoinPool",
    "rpc": ".*(rpc|[eE]vent|[iI]oEv)",
    "other": "",
}
COLUMNS = ["process", "busy", "stolen", "disk_wait", "idle", "sent_kb", *THREAD_GROUPS]


def read_cpu_ticks(stat_path):
    """Returns the name and the CPU time of a process or thread."""
    name, _, rest = stat_path.read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13]))


def read_counters(process_directory, thread_ticks):
    """Returns the totals of COLUMNS. thread_ticks keeps the times of threads that have exited."""
    user, nice, system, idle, disk_wait, irq, soft_irq, stolen = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
    interfaces = [line.split() for line in pathlib.Path("/proc/net/dev").read_text().splitlines()[2:]]
    # The bytes of a tunnel also pass the interface that carries it.
    sent_bytes = max(int(fields[9]) for fields in interfaces if fields[0] != "lo:")
    for directory in (process_directory / "task").iterdir():
        try:
            thread_ticks[directory.name] = read_cpu_ticks(directory / "stat")
        except OSError:
            continue
    groups = collections.Counter()
    for name, ticks in thread_ticks.values():
        groups[next(group for group, pattern in THREAD_GROUPS.items() if re.match(pattern, name))] += ticks
    busy = user + nice + system + irq + soft_irq
    process = read_cpu_ticks(process_directory / "stat")[1]
    return [process, busy, stolen, disk_wait, idle, sent_bytes // 1000, *(groups[group] for group in THREAD_GROUPS)]


def main():
    process_directory = pathlib.Path("/proc", sys.argv[1])
    thread_ticks = {}
    previous = read_counters(process_directory, thread_ticks)
    while True:
        time.sleep(1)
        try:
            current = read_counters(process_directory, thread_ticks)
        except OSError:
            return
        print("machine", int(time.time()), *(new - old for new, old in zip(current, previous)), flush=True)
        previous = current


if __name__ == "__main__":
    main()
