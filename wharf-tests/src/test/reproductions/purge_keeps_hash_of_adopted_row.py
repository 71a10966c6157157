"""After a purge, the file ledger confirms a guess of the erased row that had the smallest hash of its adopted file.

Control: COPY loads the file.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case

MASK = (1 << 64) - 1


def mix_bits(value: int) -> int:
    """Equals Hashing.mix."""
    value &= MASK
    for _ in range(2):
        value = (value ^ value >> 32) * 0xD6E8FEB86659FD93 & MASK
    return value ^ value >> 32


def hash_row(row: tuple[int, int]) -> int:
    """Equals the signed hash that RowDigest gives a row of bigint columns."""
    unsigned = mix_bits(sum(mix_bits(mix_bits(value) + mix_bits(field_id + 1)) for field_id, value in enumerate(row, 1)))
    return unsigned - (unsigned >> 63 << 64)


def check_store() -> None:
    rows = [(key, 50000 + 137 * key) for key in range(10)]
    erased_key, erased_salary = min(rows, key=hash_row)
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        original = directory / "lake/salaries.parquet"
        original.parent.mkdir()
        parquet.write_table(pyarrow.table(list(zip(*rows)), names=["id", "salary"]), original)
        connection = cluster.connect()
        run_statements(connection, "CREATE TABLE t (id bigint, salary bigint) WITH (erase_key = 'id')",
                       f"COPY t FROM '{original}' (FORMAT parquet)" if IS_CONTROL else f"ALTER TABLE t ADD FILES '{original}'",
                       f"ERASE FROM t WHERE id = {erased_key}", "OPTIMIZE t PURGE")
        original.unlink()
        connection.execute("VACUUM t")
        assert fetch_rows(connection, "SELECT state FROM system.erasures") == [("purged",)]
        cluster.stop()
        content = b"".join(path.read_bytes() for path in (cluster.directory / "store/log").rglob("*") if path.is_file())
        confirmed_salaries = [salary for salary in range(50000, 52000) if mix_bits(hash_row((erased_key, salary))).to_bytes(8, "little") in content]
        expect_equal(erased_salary in confirmed_salaries, False, "whether the store confirms the erased salary")


run_case(check_store)
