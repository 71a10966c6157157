package io.wharf.exec.copy;

import io.wharf.vector.BatchSink;
import java.util.List;
import io.wharf.memory.MemoryReservation;
import java.io.OutputStream;
import io.wharf.sql.binder.ResultColumn;
import java.time.ZoneId;
/** Writes the output of COPY TO. */
public final class CopyWriter {
  private CopyWriter() {}
  /** Returns a sink that writes to {@code output}. The caller finishes the sink, then closes {@code output}. */
  public static BatchSink open(OutputStream output, List<ResultColumn> columns, CopyOptions options, ZoneId timeZone, MemoryReservation memory) {
    throw new UnsupportedOperationException();
  }
}
