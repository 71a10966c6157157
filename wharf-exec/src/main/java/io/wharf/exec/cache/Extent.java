package io.wharf.exec.cache;

import io.wharf.storage.LocalFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive bytes of a cached object, which one file of the {@link DiskCache} holds: a checksum
 * for each block, and then the bytes.
 *
 * <p>Invariant: a checksum covers the file's name and the block's index as well as its bytes, so a
 * read of a corrupt, truncated or foreign file fails.
 *
 * @param objectHash see {@link DiskCache#hashObjectName}
 * @param contentHash identifies the warehouse, and the version or derived form of the object
 */
record Extent(long objectHash, long contentHash, long offset, int length)
    implements Comparable<Extent> {
  private static final int BLOCK_BYTES = 8192;

  private static final String SUFFIX = ".extent";
  private static final Pattern FILE_NAME =
      Pattern.compile(
          "([0-9a-f]{16})-([0-9a-f]{16})-([0-7][0-9a-f]{15})-([0-7][0-9a-f]{7})"
              + Pattern.quote(SUFFIX));
  private static final Comparator<Extent> ORDER =
      Comparator.comparingLong(Extent::objectHash)
          .thenComparingLong(Extent::contentHash)
          .thenComparingLong(Extent::offset)
          .thenComparingInt(Extent::length);

  /** Returns null if {@code fileName} is not a result of {@link #getFileName}. */
  static @Nullable Extent parseFileName(String fileName) {
    Matcher matcher = FILE_NAME.matcher(fileName);
    return matcher.matches()
        ? new Extent(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)),
            HexFormat.fromHexDigitsToLong(matcher.group(3)),
            HexFormat.fromHexDigits(matcher.group(4)))
        : null;
  }

  String getFileName() {
    HexFormat hex = HexFormat.of();
    return String.join(
            "-",
            hex.toHexDigits(objectHash),
            hex.toHexDigits(contentHash),
            hex.toHexDigits(offset),
            hex.toHexDigits(length))
        + SUFFIX;
  }

  long getEndOffset() {
    return offset + length;
  }

  @Override
  public int compareTo(Extent other) {
    return ORDER.compare(this, other);
  }

  /** Creates the extent's file from the first {@code length} bytes of {@code content}. */
  void writeFile(Path directory, byte[] content) throws IOException {
    String fileName = getFileName();
    ByteBuffer checksums = ByteBuffer.allocate(getHeaderBytes());
    for (int block = 0; checksums.hasRemaining(); block++) {
      checksums.putInt(computeChecksum(fileName, block, content, block * BLOCK_BYTES));
    }
    try (OutputStream output = new FileOutputStream(directory.resolve(fileName).toFile())) {
      output.write(checksums.array());
      output.write(content, 0, length);
    }
  }

  /**
   * Copies bytes [startOffset, endOffset) of the object to {@code target} at {@code targetIndex}.
   */
  void readFile(Path directory, long startOffset, long endOffset, byte[] target, int targetIndex)
      throws IOException {
    String fileName = getFileName();
    int start = (int) (startOffset - offset);
    int end = (int) (endOffset - offset);
    int firstBlock = start / BLOCK_BYTES;
    int endBlock = Math.ceilDiv(end, BLOCK_BYTES);
    ByteBuffer checksums = ByteBuffer.allocate((endBlock - firstBlock) * Integer.BYTES);
    try (FileChannel file = FileChannel.open(directory.resolve(fileName))) {
      LocalFiles.readFully(
          file, (long) firstBlock * Integer.BYTES, checksums.array(), 0, checksums.capacity());
      LocalFiles.readFully(file, (long) getHeaderBytes() + start, target, targetIndex, end - start);
      for (int block = firstBlock; block < endBlock; block++) {
        int blockStart = block * BLOCK_BYTES;
        int blockEnd = blockStart + getBlockLength(block);
        int checksum;
        if (blockStart >= start && blockEnd <= end) {
          checksum = computeChecksum(fileName, block, target, targetIndex + blockStart - start);
        } else {
          byte[] content = new byte[blockEnd - blockStart];
          LocalFiles.readFully(
              file, (long) getHeaderBytes() + blockStart, content, 0, content.length);
          checksum = computeChecksum(fileName, block, content, 0);
          int copyStart = Math.max(start, blockStart);
          System.arraycopy(
              content,
              copyStart - blockStart,
              target,
              targetIndex + copyStart - start,
              Math.min(end, blockEnd) - copyStart);
        }
        if (checksum != checksums.getInt()) {
          throw new IOException(
              "block %d of %s does not match its checksum".formatted(block, fileName));
        }
      }
    }
  }

  private int getHeaderBytes() {
    return Math.ceilDiv(length, BLOCK_BYTES) * Integer.BYTES;
  }

  private int getBlockLength(int block) {
    return Math.min(BLOCK_BYTES, length - block * BLOCK_BYTES);
  }

  private int computeChecksum(String fileName, int block, byte[] content, int start) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, start, getBlockLength(block));
    return (int) checksum.getValue() ^ (fileName.hashCode() + block);
  }
}
