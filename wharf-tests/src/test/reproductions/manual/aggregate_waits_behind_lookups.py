"""While lookups use all task permits of the workers, `count(*)` of one row waits 3 s for admission.

Control: 12 lookup clients, which saturate the CPU but not the permits.
"""
import statistics
import subprocess
import time

from harness import IS_CONTROL, TOOLS, Cluster, Violation, run_case


def check_latency() -> None:
    with Cluster("--threads=1", coordinators=1, workers=2, heap="1500m") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE t AS SELECT g::bigint id, g::bigint * 7919 h FROM generate_series(1, 2000000) g")
        script = cluster.directory / "load.sql"
        script.write_text("\\set key random(1, 3000000)\nSELECT * FROM t WHERE h % 3000017 = :key;\n")

        def measure_median(columns: str) -> float:
            latencies = []
            for key in range(3):
                start_time = time.monotonic()
                connection.execute(f"SELECT {columns} FROM t WHERE id = {key * 700000 + 7}")
                latencies.append(time.monotonic() - start_time)
            print(columns, [round(latency, 2) for latency in latencies])
            return statistics.median(latencies)

        load = subprocess.Popen([TOOLS / "bin/pgbench", "-n", "-h", "127.0.0.1", "-p", str(cluster.port), "-U", "wharf",
                                 "-c", "12" if IS_CONTROL else "100", "-T", "60", "-f", script, "wharf"], stdout=subprocess.DEVNULL)
        try:
            time.sleep(4)
            _, count_seconds, lookup_seconds = measure_median("*"), measure_median("count(*)"), measure_median("*")
        finally:
            load.kill()
        print(f"lookup {lookup_seconds:.2f} s, count {count_seconds:.2f} s")
        if count_seconds > max(2.9, lookup_seconds + 1):
            raise Violation(f"count(*) of one row took {count_seconds:.2f} s, and selecting that row {lookup_seconds:.2f} s")


run_case(check_latency)
