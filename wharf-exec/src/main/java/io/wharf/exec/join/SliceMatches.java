package io.wharf.exec.join;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Carries the match flags of probe rows from one slice of a build side to the next. Every slice
 * reads the same probe batches. An additional last column tags each row with the index of its batch
 * (high 32 bits) and its index in that batch (low 32 bits), because a pipeline splits a batch of
 * wide rows into ranges.
 *
 * @param flagsByBatch shared by the slices, which run one after another
 * @param isLastSlice whether the flags are final after this slice
 */
record SliceMatches(List<BitSet> flagsByBatch, boolean isLastSlice) {
  /** Tags {@code probeRows}, which has one batch in each morsel. */
  static BatchSource tagBatches(BatchSource probeRows) {
    return new MorselSource(
        probeRows.getMorselCount(),
        () -> {
          BatchSource.Reader reader = probeRows.openReader();
          long[] tags = new long[Batch.MAX_ROWS];
          return (morsel, sink) -> {
            Arrays.setAll(tags, row -> ((long) morsel << Integer.SIZE) | row);
            return reader.read(
                morsel,
                batch ->
                    sink.accept(Batches.appendColumns(batch, LongColumn.ofUnbounded(tags, null))));
          };
        });
  }

  void loadFlags(Batch probe, boolean[] matched) {
    int firstRow = (int) getFirstTag(probe);
    getFlags(probe).get(firstRow, firstRow + probe.rowCount()).stream()
        .forEach(row -> matched[row] = true);
  }

  void storeFlags(Batch probe, boolean[] matched) {
    BitSet flags = getFlags(probe);
    int firstRow = (int) getFirstTag(probe);
    for (int row = 0; row < probe.rowCount(); row++) {
      flags.set(firstRow + row, matched[row]);
    }
  }

  private BitSet getFlags(Batch probe) {
    return flagsByBatch.get((int) (getFirstTag(probe) >>> Integer.SIZE));
  }

  private static long getFirstTag(Batch probe) {
    return ((LongColumn) probe.getColumn(probe.columns().length - 1)).values()[0];
  }
}
