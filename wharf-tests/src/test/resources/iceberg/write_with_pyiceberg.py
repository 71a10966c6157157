"""Usage: DIRECTORY. Writes a table that is partitioned by a fixed column, with DIRECTORY/v1.metadata.json."""

import sys

import pyarrow
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import load_file_io
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.serializers import ToOutputFile
from pyiceberg.table import Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import FixedType, LongType, NestedField

schema = Schema(NestedField(1, "id", LongType()), NestedField(2, "code", FixedType(4)))
spec = PartitionSpec(PartitionField(2, 1000, IdentityTransform(), "code"))
location = f"file://{sys.argv[1]}"
metadata_location = f"{location}/v1.metadata.json"
file_io = load_file_io(location=location)
metadata = new_table_metadata(schema, spec, UNSORTED_SORT_ORDER, location, {})
# An uncommitted transaction needs no catalog, and so no database driver.
transaction = Table(("source",), metadata, metadata_location, file_io, NoopCatalog("none")).transaction()
transaction.append(pyarrow.table({"id": [1, 2, 3], "code": [b"ab\x00\xff", b"\x08xyz", None]}, schema=schema.as_arrow()))
ToOutputFile.table_metadata(transaction.table_metadata, file_io.new_output(metadata_location))
