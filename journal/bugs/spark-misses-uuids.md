# Spark's filters on a `uuid` missed rows

**Found by.** An independent model-run test of the connectors.

**Symptom.** `token = '...'` found no row through the catalog.

**Cause.** Iceberg 1.10 compares the bounds of a row group as signed numbers, and Parquet's order is unsigned.

**Fix.** Wharf keeps a chunk's UUID bounds in its key-value metadata, where only Wharf reads them. Omitting only bounds of different
signs would not do, since a range filter's literal can have the other sign. The catalog refuses files that have ordinary bounds, except
to PyIceberg.

**Cost.** Older and adopted files with a `uuid` column must be rewritten before Spark can read the table. A coordinator reads each
footer of such a table once. Other engines cannot skip row groups by a UUID, also in exports.

**Test.** `ReaderDefectsTest`.
