"""Tests ADBC, asyncpg, ibis, psqlODBC and PgBouncer against the server that the PG* variables name."""

import datetime
import decimal
import os
import pathlib
import subprocess
import sys
import tempfile
import unittest
import uuid

import adbc_driver_postgresql.dbapi
import asyncpg
import ibis
import psycopg
import psycopg2
import psycopg2.errors
import pyarrow
import pyodbc

HOST, PORT = os.environ["PGHOST"], int(os.environ["PGPORT"])


class AdbcTest(unittest.TestCase):
    def test_ingests_describes_and_reads_table(self):
        table = pyarrow.table({
            "id": [1, 2],
            "name": ["é", None],
            "weight": [0.5, 1.5],
            "shipped": [datetime.date(2026, 1, 2), None],
            "scanned": [datetime.datetime(2026, 1, 2, 3, 4, 5, 6), None],
        })
        with adbc_driver_postgresql.dbapi.connect("postgresql://") as connection, connection.cursor() as cursor:
            cursor.adbc_ingest("adbc_rows", table)
            connection.commit()
            # The driver's query has no ORDER BY.
            self.assertCountEqual(table.schema, connection.adbc_get_table_schema("adbc_rows"))
            cursor.execute("SELECT * FROM adbc_rows ORDER BY id")
            self.assertEqual(table, cursor.fetch_arrow_table())
            cursor.executemany("DELETE FROM adbc_rows WHERE id = $1", [(1,)])
            cursor.execute("SELECT array_agg(id) FROM adbc_rows")
            self.assertEqual([([2],)], cursor.fetchall())
            cursor.execute("ALTER TABLE adbc_rows ADD UNIQUE (id)")
            (catalog,) = connection.adbc_get_objects(
                db_schema_filter="public", table_name_filter="adbc_rows").read_all().to_pylist()
            (described,) = catalog["catalog_db_schemas"][0]["db_schema_tables"]
            self.assertEqual(
                dict(enumerate(table.column_names, 1)),
                {column["ordinal_position"]: column["column_name"] for column in described["table_columns"]})
            self.assertEqual([["id"]], [key["constraint_column_names"] for key in described["table_constraints"]])


class AsyncpgTest(unittest.IsolatedAsyncioTestCase):
    async def test_pool_copies_and_streams_rows(self):
        async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
            await pool.execute("CREATE TABLE asyncpg_rows (id bigint PRIMARY KEY, name text)")
            await pool.copy_records_to_table("asyncpg_rows", records=[(i, str(i)) for i in range(200)])
            async with pool.acquire() as connection, connection.transaction():
                cursor = connection.cursor("SELECT id FROM asyncpg_rows WHERE name <> ALL($1) ORDER BY id", ["0"])
                self.assertEqual(list(range(1, 200)), [row["id"] async for row in cursor])

    async def test_introspects_array_parameter_types(self):
        connection = await asyncpg.connect()
        self.addAsyncCleanup(connection.close)
        await connection.execute("CREATE TABLE asyncpg_ids AS SELECT id FROM generate_series(1, 9) id")
        rows = await connection.fetch("SELECT id FROM asyncpg_ids WHERE id = ANY($1) ORDER BY id", [7, 2, 11])
        self.assertEqual([2, 7], [row["id"] for row in rows])
        elements_by_type = {
            "smallint": -3,
            "bigint": 2**40,
            "float8": 1.5,
            "boolean": True,
            "varchar": "a,b",
            "bytea": b"\x00\xff",
            "numeric": decimal.Decimal("1.25"),
            "uuid": uuid.UUID(int=7),
            "date": datetime.date(2026, 1, 31),
            "timestamptz": datetime.datetime(2026, 1, 31, 10, tzinfo=datetime.timezone.utc),
        }
        for type_name, element in elements_by_type.items():
            with self.subTest(type_name):
                array = [element, None]
                self.assertEqual(array, await connection.fetchval(f"SELECT $1::{type_name}[]", array))


class IbisTest(unittest.TestCase):
    def test_creates_lists_and_queries_tables(self):
        backend = ibis.postgres.connect(host=HOST, port=PORT)
        self.addCleanup(backend.disconnect)
        table = backend.create_table("ibis_rows", pyarrow.table({"lane": ["a", "a", "b"], "weight": [1, 2, 4]}))
        backend.insert("ibis_rows", table.filter(table.lane == "b"))
        self.assertIn("ibis_rows", backend.list_tables())
        self.assertEqual(ibis.schema({"lane": "string", "weight": "int64"}), backend.table("ibis_rows").schema())
        rows = backend.sql("SELECT * FROM ibis_rows")
        totals = rows.group_by("lane").aggregate(total=rows.weight.sum()).order_by("lane")
        self.assertEqual([3, 8], list(totals.execute().total))
        self.assertEqual([3, 8], totals.to_pyarrow_batches(chunk_size=1).read_all()["total"].to_pylist())


class OdbcTest(unittest.TestCase):
    def open_cursor(self, options=""):
        connection = pyodbc.connect(
            f"Driver={sys.prefix}/lib/psqlodbcw.so;Server={HOST};Port={PORT};Database=wharf;UID=wharf;{options}")
        self.addCleanup(connection.close)
        return connection.cursor()

    def test_describes_and_writes_table(self):
        cursor = self.open_cursor()
        cursor.execute("CREATE TABLE odbc_rows (price numeric(9, 2), id int, lane varchar(8), PRIMARY KEY (lane, id))")
        cursor.executemany("INSERT INTO odbc_rows VALUES (?, ?, ?)", [(decimal.Decimal("1.25"), i, "é") for i in (1, 2)])
        cursor.commit()
        self.assertEqual(
            decimal.Decimal("2.50"), cursor.execute("SELECT sum(price) FROM odbc_rows WHERE lane = ?", "é").fetchval())
        self.assertEqual(["odbc_rows"], [row.table_name for row in cursor.tables("odbc%", tableType="TABLE")])
        self.assertEqual(
            [("price", "numeric", 9), ("id", "int4", 10), ("lane", "varchar", 8)],
            [(row.column_name, row.type_name, row[6]) for row in cursor.columns("odbc_rows")])
        self.assertEqual(["lane", "id"], [row.column_name for row in cursor.primaryKeys("odbc_rows")])
        self.assertEqual(["lane", "id"], [row.column_name for row in cursor.statistics("odbc_rows")])
        self.assertEqual([], cursor.foreignKeys(foreignTable="odbc_rows").fetchall())

    def test_streams_rows_with_declare_and_fetch(self):
        for autocommit in (False, True):
            cursor = self.open_cursor("UseDeclareFetch=1;Fetch=700")
            cursor.connection.autocommit = autocommit
            cursor.execute("SELECT i FROM generate_series(1, ?) i ORDER BY i", 5000)
            self.assertEqual(1, cursor.fetchval())
            cursor.commit()
            self.assertEqual(list(range(2, 5001)), [row.i for row in cursor])


class PgBouncerTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.port = int(os.environ["WHARF_SPARE_PORT"])
        configuration = pathlib.Path(directory.name, "pgbouncer.ini")
        configuration.write_text(f"""
[databases]
wharf = host={HOST} port={PORT} user=wharf pool_size=1
[pgbouncer]
listen_addr = {HOST}
listen_port = {self.port}
unix_socket_dir =
auth_type = any
pool_mode = transaction
""")
        user_options = ["--user=nobody"] if os.geteuid() == 0 else []
        process = subprocess.Popen(
            ["pgbouncer", *user_options, configuration], stderr=subprocess.PIPE, text=True,
            env={"PATH": os.environ["PATH"] + ":/usr/sbin"})
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        self.assertTrue(any("process up" in line for line in process.stderr))

    def open_connection(self):
        connection = psycopg2.connect(port=self.port)
        self.addCleanup(connection.close)
        return connection

    def test_key_outside_its_transaction_disconnects_only_its_client(self):
        # After a FATAL error, psycopg2 reports only that the connection was closed.
        job, other = psycopg.connect(port=self.port), self.open_connection()
        self.addCleanup(job.close)
        job.autocommit = other.autocommit = True
        other.cursor().execute("CREATE TABLE keyed_rows (id int)")
        with self.assertRaisesRegex(psycopg.Error, "BEGIN; SET LOCAL"):
            job.cursor().execute("SET wharf.idempotency_key = 'job-1'")
        with self.assertRaises(psycopg.OperationalError):
            job.cursor().execute("INSERT INTO keyed_rows VALUES (1)")
        with other.cursor() as cursor:
            cursor.execute("INSERT INTO keyed_rows VALUES (2); TABLE keyed_rows")
            self.assertEqual([(2,)], cursor.fetchall())

    def test_clients_share_one_session_in_transaction_mode(self):
        first, second = self.open_connection(), self.open_connection()
        with first, first.cursor() as cursor:
            cursor.execute("SET TIME ZONE 'Asia/Tokyo'; SET LOCAL app.tenant = 'first'")
            cursor.execute("CREATE TABLE pooled_rows (id int PRIMARY KEY); INSERT INTO pooled_rows VALUES (1)")
            cursor.execute("SELECT pg_backend_pid()")
            (process_id,) = cursor.fetchone()
        with self.assertRaises(psycopg2.errors.UniqueViolation), second, second.cursor() as cursor:
            cursor.execute("INSERT INTO pooled_rows VALUES (2), (1)")
        for connection, time_zone in ((second, "UTC"), (first, "Asia/Tokyo")):
            with connection, connection.cursor("pooled") as cursor:
                cursor.execute(
                    "SELECT id, pg_backend_pid(), current_setting('TimeZone'), current_setting('app.tenant')"
                    " FROM pooled_rows")
                self.assertEqual([(1, process_id, time_zone, "")], cursor.fetchall())


if __name__ == "__main__":
    unittest.main()
