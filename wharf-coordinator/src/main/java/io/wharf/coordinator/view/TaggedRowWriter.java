package io.wharf.coordinator.view;

import io.wharf.exec.pipeline.Batches;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;

/** Coalesces changed rows into batches of some fields and a tag, for a sink that reads them all. */
final class TaggedRowWriter {
  private final List<Field> fields;
  private final BatchSink sink;
  private final BatchBuilder values;
  private final long[] tags = new long[Batch.MAX_ROWS];
  private final int[] columnIndexes;

  /** The fields that {@code columnIndexes} refers to. */
  private List<Field> sourceFields = List.of();

  TaggedRowWriter(List<Field> fields, BatchSink sink) {
    this.fields = fields;
    this.sink = sink;
    this.values = new BatchBuilder(Lists.mapAll(fields, Field::type));
    this.columnIndexes = new int[fields.size()];
  }

  /** Writes {@code rows} of {@code source}, which must have all fields. */
  void writeRows(ChangeScanner.Rows source, int[] rows, long tag) {
    if (!source.fields().equals(sourceFields)) {
      sourceFields = source.fields();
      // A view keeps its fields when their name, default or nullability changes.
      List<Integer> sourceIds = Lists.mapAll(sourceFields, Field::id);
      Arrays.setAll(columnIndexes, index -> sourceIds.indexOf(fields.get(index).id()));
    }
    for (int offset = 0; offset < rows.length; ) {
      int start = values.getRowCount();
      int count = Math.min(rows.length - offset, Batch.MAX_ROWS - start);
      values.appendSelected(source.batch().selectColumns(columnIndexes), rows, offset, count);
      Arrays.fill(tags, start, start + count, tag);
      offset += count;
      if (start + count == Batch.MAX_ROWS || values.getStringBytes() > Batch.MAX_STRING_BYTES) {
        flush();
      }
    }
  }

  void flush() {
    if (values.getRowCount() > 0) {
      LongColumn column =
          Batches.computeBounds(LongColumn.ofUnbounded(tags, null), values.getRowCount());
      sink.accept(Batches.appendColumns(values.getView(), column));
      values.reset();
    }
  }
}
