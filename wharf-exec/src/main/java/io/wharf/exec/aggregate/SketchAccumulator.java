package io.wharf.exec.aggregate;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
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
  private static final int PRECISION = 12;

  private final List<Type> types;

  /** Null for an empty group. */
  private @Nullable UltraLogLog[] sketches = {};

  private long sketchCount;
  private long[] hashes = {};

  SketchAccumulator(List<Type> types) {
    this.types = types;
  }

  @Override
  public void reserveGroups(int groupCount) {
    sketches = States.<@Nullable UltraLogLog>grow(sketches, groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    hashes = Buffers.reserve(hashes, groups.getRowCount());
    Hashing.hashRows(types, arguments, hashes);
    for (int row = 0; row < groups.getRowCount(); row++) {
      // Mixing again removes the bias of rows that an exchange selected by this hash.
      getSketch(ids[row]).add(Hashing.mix(~hashes[row]));
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      getSketch(ids[row]).add(UltraLogLog.wrap(States.copyBytes((BytesColumn) states, row)));
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    UltraLogLog sketch = sketches[group];
    if (sketch == null) {
      output.appendNull();
    } else {
      output.appendBytes(sketch.getState(), 0, sketch.getState().length);
    }
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    UltraLogLog sketch = sketches[group];
    output.appendLong(sketch == null ? 0 : Math.round(sketch.getDistinctCountEstimate()));
  }

  @Override
  public long getRetainedBytes() {
    return 8L * sketches.length + (sketchCount << PRECISION);
  }

  private UltraLogLog getSketch(int group) {
    UltraLogLog sketch = sketches[group];
    if (sketch == null) {
      sketch = UltraLogLog.create(PRECISION);
      sketches[group] = sketch;
      sketchCount++;
    }
    return sketch;
  }
}
