package io.wharf.exec.scan;

import io.wharf.vector.BatchSource;
/** One task's share of a scan. */
public final class TableScan implements BatchSource {
  @Override
  public int getMorselCount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Reader openReader() {
    throw new UnsupportedOperationException();
  }

  /** Returns the work of the morsels that have been read. */
  public ScanStatistics getStatistics() {
    throw new UnsupportedOperationException();
  }
}
