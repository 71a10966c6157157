/**
 * Reads and writes Parquet files. A list, map or struct is one column, of arrays or of jsonb.
 *
 * <pre>
 * ParquetFooter.read(input) -> RowGroup -> ColumnChunk -> PageIndex      immutable, cacheable
 * ColumnReader.open(input, chunk) -> readPage | readRange | readSelected  one thread, reused
 * ParquetWriter.append(batch) -> finish
 * </pre>
 *
 * <p>Malformed bytes fail with SQLSTATE XX001, and failed reads with {@link
 * java.io.UncheckedIOException}.
 */
@NullMarked
package io.wharf.storage.parquet;

import org.jspecify.annotations.NullMarked;
