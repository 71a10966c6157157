package io.wharf.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.zip.CRC32;

/**
 * Parquet checksums only its pages. Wharf's files also have a checksum after each page index and a
 * preamble before the footer, in bytes that no offset names, which other readers never see.
 */
final class Checksums {
  /** The footer's checksum, the format version and the magic. */
  static final int PREAMBLE_BYTES = 16;

  private static final int FLAT_VERSION = 1;
  private static final int NESTED_VERSION = 2;
  private static final long PREAMBLE_MAGIC = ByteArrays.getLong("WHARFCRC".getBytes(UTF_8), 0);

  private Checksums() {}

  static int compute(byte[] data, int start, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(data, start, length);
    return (int) checksum.getValue();
  }

  static void verify(String structureName, byte[] data, int start, int length, int expected) {
    int actual = compute(data, start, length);
    if (actual != expected) {
      throw new MalformedDataException(
          "the checksum of %s is %08x instead of %08x", structureName, actual, expected);
    }
  }

  /** Fills the preamble at {@code start}. The footer follows it, up to the end of the output. */
  static void fillPreamble(ByteOutput output, int start, boolean hasNestedColumns) {
    byte[] data = output.getData();
    int versionStart = start + Integer.BYTES;
    ByteArrays.putInt(data, versionStart, hasNestedColumns ? NESTED_VERSION : FLAT_VERSION);
    ByteArrays.putLong(data, versionStart + Integer.BYTES, PREAMBLE_MAGIC);
    ByteArrays.putInt(data, start, compute(data, versionStart, output.getSize() - versionStart));
  }

  /** Verifies the footer in [footerStart, footerEnd), or returns false if it has no preamble. */
  static boolean verifyFooter(String fileName, byte[] data, int footerStart, int footerEnd) {
    int start = footerStart - PREAMBLE_BYTES;
    if (start < 0 || ByteArrays.getLong(data, footerStart - Long.BYTES) != PREAMBLE_MAGIC) {
      return false;
    }
    int versionStart = start + Integer.BYTES;
    verify(
        "the footer", data, versionStart, footerEnd - versionStart, ByteArrays.getInt(data, start));
    int version = ByteArrays.getInt(data, versionStart);
    if (version != FLAT_VERSION && version != NESTED_VERSION) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "data file \"%s\" has format version %d, but this release reads versions up to %d",
          fileName,
          version,
          NESTED_VERSION);
    }
    return true;
  }
}
