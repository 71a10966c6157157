package io.wharf.exec.write;

import io.wharf.vector.BatchSink;
import io.wharf.sql.plan.Fragment;
import java.util.List;
import io.wharf.sql.expression.Variable;
/** Collects one task's markers. */
public final class MarkerWriter {
  /** Creates a writer of batches whose columns are {@code inputs}. */
  public MarkerWriter(Fragment.ToMarkers destination, List<Variable> inputs, WriteContext context) {}

  /** Returns a sink for one thread. */
  public BatchSink createSink() {
    throw new UnsupportedOperationException();
  }

  /** Stores large bitmaps and returns the markers. Called once, after every sink has finished. */
  public MarkerResult finish() {
    throw new UnsupportedOperationException();
  }
}
