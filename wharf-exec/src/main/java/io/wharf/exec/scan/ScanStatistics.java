package io.wharf.exec.scan;

/**
 * The work of a scan, for EXPLAIN ANALYZE.
 *
 * @param fileCount the files that statistics did not prune
 * @param scannedRowCount the live rows that neither page bounds nor key indexes excluded
 * @param storeBytes the bytes that were read from the store
 * @param cachedFileCount the files whose partial results came from the cache
 * @param updatedFileCount those of them from whose results newly deleted rows were removed
 * @param sliceCount the {@link BucketSlice}s that were read instead of files
 * @param fetchedSliceCount those of them that were not cached
 * @param sliceBytes what all of them weigh in the cache, if the scan loads them
 */
public record ScanStatistics(
    long fileCount,
    long scannedRowCount,
    long outputRowCount,
    long storeBytes,
    long cachedFileCount,
    long updatedFileCount,
    long sliceCount,
    long fetchedSliceCount,
    long sliceBytes) {
  public static final ScanStatistics ZERO = new ScanStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0);

  public ScanStatistics add(ScanStatistics other) {
    return new ScanStatistics(
        fileCount + other.fileCount,
        scannedRowCount + other.scannedRowCount,
        outputRowCount + other.outputRowCount,
        storeBytes + other.storeBytes,
        cachedFileCount + other.cachedFileCount,
        updatedFileCount + other.updatedFileCount,
        sliceCount + other.sliceCount,
        fetchedSliceCount + other.fetchedSliceCount,
        sliceBytes + other.sliceBytes);
  }
}
