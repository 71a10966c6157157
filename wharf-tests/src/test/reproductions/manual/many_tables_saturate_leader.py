"""The leader's background CPU time grows with the square of the number of tables, at one commit a second.

Control: 1,000 tables instead of 12,000.
"""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, Violation, run_case

TABLE_COUNT = 1_000 if IS_CONTROL else 12_000
MAX_CORE_COUNT = 0.7


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def check_background_cpu() -> None:
    with Cluster("--jvm-option=-XX:ActiveProcessorCount=3", coordinators=1, workers=1) as cluster:
        connection = cluster.connect()
        for start in range(0, TABLE_COUNT, 500):
            connection.execute(";".join(f"CREATE TABLE t{index} (id int)" for index in range(start, start + 500)))
        for second_count in (15, 20):  # The first period is a warm-up.
            pid = cluster.get_pid("coordinator-0")
            start_seconds, start_cpu_seconds, latencies = time.monotonic(), read_cpu_seconds(pid), []
            for _ in range(second_count):
                statement_start = time.monotonic()
                connection.execute("INSERT INTO t0 VALUES (1)")
                latencies.append(time.monotonic() - statement_start)
                time.sleep(max(0, 1 - latencies[-1]))
            core_count = (read_cpu_seconds(pid) - start_cpu_seconds) / (time.monotonic() - start_seconds)
        summary = f"{TABLE_COUNT} tables: the leader used {core_count:.2f} of its 3 cores, median INSERT {sorted(latencies)[10] * 1000:.0f} ms"
        print(summary)
        if core_count > MAX_CORE_COUNT:
            raise Violation(f"{summary}; expected under {MAX_CORE_COUNT} cores")


run_case(check_background_cpu)
