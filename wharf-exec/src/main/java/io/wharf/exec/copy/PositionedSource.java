package io.wharf.exec.copy;

import io.wharf.exec.pipeline.Batches;
import io.wharf.vector.BatchSource;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Appends two columns that sort the rows of all tasks as they are in the files: the number of the
 * morsel, and the row's index in it.
 *
 * @param source its morsels are consecutive parts of the task's files
 * @param firstFileIndex the index of the task's first file among those of the statement
 */
public record PositionedSource(BatchSource source, int firstFileIndex) implements BatchSource {
  @Override
  public int getMorselCount() {
    return source.getMorselCount();
  }

  @Override
  public Reader openReader() {
    Reader reader = source.openReader();
    return (morselIndex, sink) -> {
      long[] nextRowIndex = {0};
      return reader.read(
          morselIndex,
          batch -> {
            long[] morselNumbers = new long[batch.rowCount()];
            Arrays.fill(morselNumbers, (long) firstFileIndex << Integer.SIZE | morselIndex);
            long[] rowIndexes =
                LongStream.range(nextRowIndex[0], nextRowIndex[0] + batch.rowCount()).toArray();
            nextRowIndex[0] += batch.rowCount();
            return sink.accept(
                Batches.appendColumns(
                    batch,
                    LongColumn.ofUnbounded(morselNumbers, null),
                    LongColumn.ofUnbounded(rowIndexes, null)));
          });
    };
  }
}
