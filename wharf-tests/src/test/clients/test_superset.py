"""Tests Superset's database layer, without its web server, against the server that the PG* variables name."""

import os
import secrets
import tempfile
import unittest


class SupersetTest(unittest.TestCase):
    def test_describes_table_and_runs_chart_query(self):
        # Superset reads its configuration when it is imported, and its models need an application.
        os.environ["SUPERSET_HOME"] = self.enterContext(tempfile.TemporaryDirectory())
        os.environ["SUPERSET_SECRET_KEY"] = secrets.token_hex()
        from superset.app import create_app
        from superset.extensions import db
        self.enterContext(create_app().test_request_context())
        from superset.connectors.sqla.models import SqlaTable
        from superset.databases.utils import get_table_metadata
        from superset.models.core import Database
        from superset.sql_parse import Table
        Database.metadata.create_all(db.engine)

        database = Database(database_name="wharf", sqlalchemy_uri="postgresql+psycopg2:///wharf")
        with database.get_sqla_engine() as engine, engine.begin() as connection:
            connection.exec_driver_sql("""
                CREATE SCHEMA charts;
                CREATE TABLE charts.scans (id int PRIMARY KEY, scanned timestamp, weight int);
                CREATE INDEX ON charts.scans (weight);
                COMMENT ON TABLE charts.scans IS 'All scans';
                INSERT INTO charts.scans VALUES (1, '2026-01-02', 1), (2, '2026-01-20', 2), (3, '2026-02-01', 4)""")

        self.assertIn("charts", database.get_all_schema_names())
        self.assertEqual(
            ["scans"], [name[0] for name in database.get_all_table_names_in_schema(catalog=None, schema="charts")])
        metadata = get_table_metadata(database, Table("scans", "charts"))
        self.assertEqual("All scans", metadata["comment"])
        self.assertIn(["weight"], [index["column_names"] for index in metadata["indexes"]])
        with database.get_inspector() as inspector:
            self.assertEqual(["id"], inspector.get_pk_constraint("scans", "charts")["constrained_columns"])

        dataset = SqlaTable(table_name="scans", schema="charts", database=database)
        dataset.fetch_metadata()
        result = dataset.query({
            "columns": [{"label": "month", "sqlExpression": "scanned", "columnType": "BASE_AXIS", "timeGrain": "P1M"}],
            "metrics": [{"expressionType": "SQL", "sqlExpression": "sum(weight)", "label": "total"}],
            "filter": [{"col": "id", "op": ">", "val": 0}],
            "is_timeseries": False,
        })
        self.assertEqual({1: 3, 2: 4}, {row.month.month: row.total for row in result.df.itertuples()})


if __name__ == "__main__":
    unittest.main()
