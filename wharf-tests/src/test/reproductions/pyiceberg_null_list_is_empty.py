"""PyIceberg reads a NULL list of rows, and a NULL map of rows, as empty. The control uses scalar elements."""
import subprocess

from harness import IS_CONTROL, TOOLS, Cluster, expect_equal, run_case

READER = """
import sys
from pyiceberg.catalog.rest import RestCatalog
print(RestCatalog("wharf", uri=sys.argv[1]).load_table("public.parcels").scan().to_arrow().to_pylist())
"""


def check_null_collections() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        element = "text" if IS_CONTROL else "row(sku text)"
        connection.execute(f"CREATE TABLE parcels (items {element}[], labels map(text, {element}))")
        connection.execute("INSERT INTO parcels VALUES (NULL, NULL)")
        rows = subprocess.check_output(
            [TOOLS / "pyiceberg/bin/python", "-c", READER, f"http://127.0.0.1:{cluster.port + 50}/iceberg"], text=True)
        expect_equal(rows.strip(), "[{'items': None, 'labels': None}]", "rows in PyIceberg")


run_case(check_null_collections)
