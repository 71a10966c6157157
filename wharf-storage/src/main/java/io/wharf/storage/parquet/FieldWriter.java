package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.vector.ColumnVector;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/** Encodes one top-level column of a file. */
sealed interface FieldWriter permits ColumnWriter, NestedWriter {
  /** Returns the column's schema in depth-first order. */
  List<SchemaElement> listSchemaElements();

  List<ColumnWriter> listLeaves();

  /**
   * Appends rows [start, start + count). A NULL in a field that is not nullable fails with 23502.
   */
  void append(ColumnVector column, int start, int count);

  /** Returns the size of the values of the next page. */
  long getBufferedBytes();

  void finishPage();

  /** Accounts for rows that another writer has encoded. */
  void addStatistics(ColumnStatistics statistics);

  /** Returns the statistics of all rows, once their chunks are finished. */
  ColumnStatistics getStatistics();

  static WharfException createNullError(Field field) {
    return WharfException.format(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \"%s\" violates not-null constraint",
        field.name());
  }
}
