package io.wharf.coordinator.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of one segment of a file, as one value that records how it was computed.
 *
 * @param scanVersion differs between the attempts of an unrepeatable scan
 * @param key selects the bucket of a hash exchange, and changes in every unrepeatable fragment
 * @param buildDigest a digest of the broadcast rows that it was joined with, or 0
 */
record Row(long segmentId, long scanVersion, long key, long buildDigest) {
  static long toSegmentId(long fileId, int segmentIndex) {
    return fileId * 1000 + segmentIndex;
  }

  /** Differs between the outputs of two attempts of an unrepeatable scan. */
  static long sumScanVersions(List<Row> rows) {
    return rows.stream().mapToLong(Row::scanVersion).sum();
  }

  static byte[] encodePage(List<Row> rows) {
    ByteBuffer page = ByteBuffer.allocate(4 * Long.BYTES * rows.size());
    rows.forEach(
        row ->
            page.putLong(row.segmentId)
                .putLong(row.scanVersion)
                .putLong(row.key)
                .putLong(row.buildDigest));
    return page.array();
  }

  static List<Row> decodePages(List<byte[]> pages) {
    List<Row> rows = new ArrayList<>();
    for (byte[] bytes : pages) {
      for (ByteBuffer page = ByteBuffer.wrap(bytes); page.hasRemaining(); ) {
        rows.add(new Row(page.getLong(), page.getLong(), page.getLong(), page.getLong()));
      }
    }
    return rows;
  }
}
