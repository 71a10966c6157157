"""Tests psycopg 3, SQLAlchemy and pandas against the server that the PG* variables name."""

import datetime
import decimal
import unittest
import uuid

import pandas
import psycopg
import psycopg.types
import psycopg.types.json
import psycopg.types.numeric
import sqlalchemy


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect())

    def test_values_survive_text_and_binary_formats(self):
        values = (
            True, 2**40, 1.5, decimal.Decimal("12.345"), "é'\"", b"\0\xff", uuid.uuid4(),
            datetime.date(2026, 2, 28), datetime.timedelta(days=1, seconds=2),
            datetime.datetime(2026, 1, 2, 3, 4, 5, 6, datetime.UTC), [1, None, 3],
            [decimal.Decimal("1.5"), decimal.Decimal("2.25")], [datetime.date(2026, 1, 1)],
        )
        for placeholder, binary in (("%t", False), ("%b", True)):
            query = "SELECT " + ", ".join([placeholder] * len(values))
            self.assertEqual(values, self.connection.execute(query, values, binary=binary).fetchone())
        texts = ["a b", "", "NULL", None, '"\\{,}']
        self.assertEqual(
            (texts,), self.connection.execute("SELECT %b::text[]", [texts], binary=True).fetchone())

    def test_json_and_arrays_pass_as_text_and_binary(self):
        cursor = self.connection.cursor()
        jsonb = psycopg.types.json.Jsonb
        instant = datetime.datetime(2026, 1, 2, 3, 4, 5, 6, datetime.UTC)
        row = (jsonb({"é": [1.5]}), psycopg.types.json.Json([1]), [jsonb("a"), None], [instant])
        cursor.execute("CREATE TEMP TABLE nested (a jsonb, b json, c jsonb[], d timestamptz[])")
        cursor.execute("INSERT INTO nested VALUES (%t, %t, %t, %t), (%b, %b, %b, %b)", row + row)
        with cursor.copy("COPY nested FROM STDIN (FORMAT binary)") as copy:
            copy.write_row(row)
        for binary in (False, True):
            self.assertEqual(cursor.execute("TABLE nested", binary=binary).fetchall(),
                             3 * [({"é": [1.5]}, [1], ["a", None], [instant])])

    def test_binary_copy_preserves_values(self):
        cursor = self.connection.cursor()
        types = ["text", "int8", "numeric", "bytea", "timestamptz", "float8"]
        rows = [
            ("\ufeffa\tb\r\n\\N", 2**40, decimal.Decimal("12.34"), b"\0\xff",
             datetime.datetime(2026, 1, 2, 3, 4, 5, 6, datetime.UTC), 0.1),
            ("", None, None, None, None, None),
        ]
        cursor.execute("SET TIME ZONE 'Asia/Tokyo'")
        cursor.execute(
            "CREATE TEMP TABLE copied (a text, b int8, c numeric(9, 2), d bytea, e timestamptz, f float8)")
        with cursor.copy("COPY copied FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(types)
            for row in rows:
                copy.write_row(row)
        with cursor.copy("COPY (SELECT * FROM copied ORDER BY b) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(types)
            self.assertEqual(rows, list(copy.rows()))
        with cursor.copy("COPY copied (a) FROM STDIN (FORMAT binary)") as copy:
            for text in ("", "\\.", ""):
                copy.write_row((text,))
        self.assertEqual(3, cursor.rowcount)
        with self.assertRaises(psycopg.errors.BadCopyFileFormat):
            with cursor.copy("COPY copied FROM STDIN (FORMAT binary)") as copy:
                copy.write_row(("one field",))
        self.connection.rollback()

    def test_named_cursor_streams_rows(self):
        for binary in (False, True):
            with self.connection.cursor("numbers", binary=binary, withhold=True) as cursor:
                cursor.execute("SELECT i, md5(i::text) FROM generate_series(1, %s) i ORDER BY i", [200_000])
                self.connection.commit()
                cursor.scroll(195_000)
                self.assertEqual(list(range(195_001, 200_001)), [row[0] for row in cursor])

    def test_accepts_oid_parameters(self):
        oid = psycopg.types.numeric.Oid(2**32 - 1)
        self.assertEqual((oid, oid), self.connection.execute("SELECT %t, %b", [oid, oid]).fetchone())

    def test_changes_rows_by_list_parameter_and_copy(self):
        cursor = self.connection.cursor()
        cursor.execute("CREATE TABLE psycopg_rows (id bigint, name text)")
        cursor.executemany("INSERT INTO psycopg_rows VALUES (%s, %s)", [(i, f"n{i}") for i in range(8)])
        with cursor.copy("COPY psycopg_rows FROM STDIN") as copy:
            copy.write_row((8, "tab\there"))
        self.connection.commit()
        cursor.execute("DELETE FROM psycopg_rows WHERE id = ANY(%s)", [[0, 1, 2, 3, 4, 99]])
        self.assertEqual(5, cursor.rowcount)
        cursor.execute("DELETE FROM psycopg_rows WHERE name = ANY(%s)", [["n5", "n6"]])
        cursor.execute("DELETE FROM psycopg_rows WHERE id = ANY(%s)", [[]])
        with self.assertRaises(psycopg.errors.DivisionByZero), self.connection.transaction():
            cursor.execute("UPDATE psycopg_rows SET id = 1 / (id - 7)")
        self.assertEqual(
            [(7, "n7"), (8, "tab\there")], cursor.execute("SELECT * FROM psycopg_rows ORDER BY id").fetchall())

    def test_looks_up_types_and_changes_settings(self):
        self.assertEqual(1007, psycopg.types.TypeInfo.fetch(self.connection, "integer").array_oid)
        self.assertIsNone(psycopg.types.TypeInfo.fetch(self.connection, "hstore"))
        self.connection.execute("SELECT set_config('TimeZone', %s, false)", ["Asia/Tokyo"])
        self.assertEqual("Asia/Tokyo", self.connection.info.parameter_status("TimeZone"))


class SqlAlchemyTest(unittest.TestCase):
    def setUp(self):
        self.engine = sqlalchemy.create_engine("postgresql+psycopg://")
        self.addCleanup(self.engine.dispose)

    def test_reflects_tables_and_views(self):
        with self.engine.begin() as connection:
            connection.exec_driver_sql(
                "CREATE SCHEMA reflected;"
                "CREATE TABLE reflected.orders (id bigint PRIMARY KEY, price numeric(12, 2) DEFAULT 1.5, code varchar(8));"
                "CREATE INDEX ON reflected.orders (code, price);"
                "CREATE VIEW reflected.prices AS SELECT price FROM reflected.orders")
        metadata = sqlalchemy.MetaData(schema="reflected")
        metadata.reflect(self.engine, views=True)
        orders = metadata.tables["reflected.orders"]
        self.assertEqual(
            [("id", "BIGINT", False), ("price", "NUMERIC(12, 2)", True), ("code", "VARCHAR(8)", True)],
            [(column.name, str(column.type), column.nullable) for column in orders.columns])
        self.assertEqual(["id"], orders.primary_key.columns.keys())
        self.assertEqual([["code", "price"]], [index.columns.keys() for index in orders.indexes])
        self.assertEqual("1.5", str(orders.c.price.server_default.arg))
        self.assertEqual(["price"], metadata.tables["reflected.prices"].columns.keys())
        inspector = sqlalchemy.inspect(self.engine)
        self.assertIn("reflected", inspector.get_schema_names())
        self.assertIn("orders", inspector.get_view_definition("prices", "reflected"))

    def test_data_frame_survives_to_sql_and_read_sql(self):
        frame = pandas.DataFrame({
            "id": range(3000),
            "Mixed Case": [f"name {i}" for i in range(3000)],
            "weight": [i / 4 if i % 3 else None for i in range(3000)],
            "shipped": pandas.date_range("2026-01-01", periods=3000, freq="h", tz="UTC"),
        })
        frame.head(5).to_sql("frames", self.engine)
        frame.to_sql("frames", self.engine, index=False, if_exists="replace", method="multi", chunksize=1000)
        for source in ("frames", "SELECT * FROM frames"):
            loaded = pandas.read_sql(source, self.engine).sort_values("id", ignore_index=True)
            pandas.testing.assert_frame_equal(frame, loaded, check_dtype=False)


if __name__ == "__main__":
    unittest.main()
