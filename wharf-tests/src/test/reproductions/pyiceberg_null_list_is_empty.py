"""PyIceberg reads a NULL list or map of rows as empty, so the catalog must refuse it that table unless its user accepts that.

Control: the elements are scalars.
"""
import subprocess

from harness import IS_CONTROL, TOOLS, Cluster, expect_equal, run_case

READER = """
import sys
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError
for properties in ({}, {"header.Wharf-Null-Collections": "empty"}):
    try:
        print(RestCatalog("wharf", uri=sys.argv[1], **properties).load_table("public.parcels").scan().to_arrow().to_pylist())
    except BadRequestError as error:
        print("refused" if "header.Wharf-Null-Collections" in str(error) else error)
"""


def check_null_collections() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        element = "text" if IS_CONTROL else "row(sku text)"
        connection.execute(f"CREATE TABLE parcels (items {element}[], labels map(text, {element}))")
        connection.execute("INSERT INTO parcels VALUES (NULL, NULL)")
        rows = subprocess.check_output(
            [TOOLS / "pyiceberg/bin/python", "-c", READER, f"http://127.0.0.1:{cluster.port + 50}/iceberg"], text=True)
        expected = ["[{'items': None, 'labels': None}]"] * 2 if IS_CONTROL else ["refused", "[{'items': [], 'labels': []}]"]
        expect_equal(rows.splitlines(), expected, "rows in PyIceberg, by default and with the header")


run_case(check_null_collections)
