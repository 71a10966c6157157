package io.wharf.storage;

import io.wharf.type.ColumnStatistics;
import io.wharf.type.Value;
import java.util.List;

/**
 * An immutable Parquet file of a table.
 *
 * @param id a random positive number chosen by the writer, and never reused
 * @param partitionValues one for each partition field of the table
 * @param indexedFieldIds the columns that the file's key index covers
 */
public record DataFile(
    long id,
    String objectName,
    int rowCount,
    long byteSize,
    List<Value> partitionValues,
    List<ColumnStatistics> statistics,
    List<Integer> indexedFieldIds) {}
