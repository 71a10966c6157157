package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code approx_count_distinct}, with a standard error of about 1.2%. */
final class SketchAccumulator implements Accumulator {

  private final List<Type> types;

  /** Null for an empty group. */
  private @Nullable SparseSketch[] sketches = {};

  private long sketchBytes;
  private long[] hashes = {};

  SketchAccumulator(List<Type> types) {
    this.types = types;
  }

  @Override
  public void reserveGroups(int groupCount) {
    sketches = States.<@Nullable SparseSketch>grow(sketches, groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    hashes = Buffers.reserve(hashes, groups.getRowCount());
    Hashing.hashRows(types, arguments, hashes);
    long[] values = hashes;
    int rowCount = groups.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      // Mixing again removes the bias of rows that an exchange selected by this hash.
      values[row] = Hashing.mix(~values[row]);
    }
    for (int start = 0, end = 1; start < rowCount; start = end++) {
      while (end < rowCount && ids[end] == ids[start]) {
        end++;
      }
      SparseSketch sketch = getSketch(ids[start]);
      sketchBytes -= sketch.getRetainedBytes();
      sketch.addHashes(values, start, end);
      sketchBytes += sketch.getRetainedBytes();
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      SparseSketch sketch = getSketch(ids[row]);
      sketchBytes -= sketch.getRetainedBytes();
      sketch.addState((BytesColumn) states, row);
      sketchBytes += sketch.getRetainedBytes();
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    SparseSketch sketch = sketches[group];
    if (sketch == null) {
      output.appendNull();
    } else {
      sketch.appendState(output);
    }
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    SparseSketch sketch = sketches[group];
    output.appendLong(sketch == null ? 0 : sketch.estimateCount());
  }

  @Override
  public long getRetainedBytes() {
    return 8L * sketches.length + sketchBytes;
  }

  private SparseSketch getSketch(int group) {
    SparseSketch sketch = sketches[group];
    if (sketch == null) {
      sketch = new SparseSketch();
      sketches[group] = sketch;
      sketchBytes += sketch.getRetainedBytes();
    }
    return sketch;
  }
}
