package io.wharf.coordinator.view;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.Batches;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import java.util.Arrays;
import java.util.List;

/** Rows of a table with their addresses: some fields, then the file id and the position. */
public final class CapturedRows {
  private static final long MAX_STRING_BYTES = 8 << 20;

  final List<Field> fields;
  private final BatchBuilder rows;

  CapturedRows(List<Field> fields) {
    this.fields = fields;
    this.rows = new BatchBuilder(Lists.mapAll(listColumns(fields), Field::type));
  }

  static List<Field> listColumns(List<Field> fields) {
    return Lists.concatenate(fields, List.of(Field.FILE_ID, Field.POSITION));
  }

  /** Returns false once the strings exceed their limit. */
  boolean appendRows(Batch batch) {
    rows.append(batch);
    return rows.getStringBytes() <= MAX_STRING_BYTES;
  }

  long getRetainedBytes() {
    return Batches.getRetainedBytes(rows.getView());
  }

  /** Appends the rows of {@code other}, unless it lacks one of the fields. */
  void appendRowsOf(CapturedRows other) {
    int[] indexes =
        listColumns(fields).stream().mapToInt(listColumns(other.fields)::indexOf).toArray();
    if (Arrays.stream(indexes).allMatch(index -> index >= 0)) {
      rows.append(other.getRows().selectColumns(indexes));
    }
  }

  /** Throws 54000 if the strings have exceeded their limit. */
  Batch getRows() {
    if (rows.getStringBytes() > MAX_STRING_BYTES) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the changed strings exceed %d bytes", MAX_STRING_BYTES);
    }
    return rows.getView();
  }
}
