package io.wharf.exec.scan;

/**
 * The work of a scan, for EXPLAIN ANALYZE.
 *
 * @param fileCount the files that statistics did not prune
 * @param scannedRowCount the rows that neither bounds nor key indexes excluded
 * @param storeBytes the compressed bytes of the column data that was not in the cache
 */
public record ScanStatistics(long fileCount, long scannedRowCount, long outputRowCount, long storeBytes) {
  public static final ScanStatistics ZERO = new ScanStatistics(0, 0, 0, 0);

  public ScanStatistics add(ScanStatistics other) {
    return new ScanStatistics(
        fileCount + other.fileCount,
        scannedRowCount + other.scannedRowCount,
        outputRowCount + other.outputRowCount,
        storeBytes + other.storeBytes);
  }
}
