package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.ExternalFiles;
import io.wharf.storage.RangeReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * What identifies a Parquet file under any path.
 *
 * @param contentDigest of its size and its last 64 KiB, or its whole footer if that is longer
 * @param isWrittenByWharf whether any release of Wharf wrote it
 * @param exporterId the id of the warehouse whose COPY TO wrote it, or null if the footer has none
 */
public record ParquetIdentity(
    UUID contentDigest, boolean hasRows, boolean isWrittenByWharf, @Nullable UUID exporterId) {
  static final String EXPORTER_KEY = "wharf.warehouse_id";

  private static final int MIN_DIGESTED_BYTES = 64 << 10;
  private static final int TRAILER_BYTES = 8;
  private static final int CONCURRENT_FILE_COUNT = 16;

  /** Returns the identities of {@code files}, in their order. */
  public static List<ParquetIdentity> readAll(
      ExternalFiles externalFiles, List<ExternalFiles.ExternalFile> files) {
    return files.stream()
        .gather(
            Gatherers.mapConcurrent(CONCURRENT_FILE_COUNT, file -> read(externalFiles.open(file))))
        .toList();
  }

  /** Reads the end of {@code input}, with one range read unless its footer exceeds 64 KiB. */
  public static ParquetIdentity read(RangeReader input) {
    BufferedTail tail = new BufferedTail(input, readTail(input, MIN_DIGESTED_BYTES));
    return ParquetFooter.readMetadata(
        tail,
        (metadata, writtenByWharf) -> {
          int footerBytes = ByteArrays.getInt(readTail(tail, TRAILER_BYTES), 0) + TRAILER_BYTES;
          byte[] digested = readTail(tail, Math.max(MIN_DIGESTED_BYTES, footerBytes));
          return new ParquetIdentity(
              UUID.nameUUIDFromBytes(
                  ByteBuffer.allocate(Long.BYTES + digested.length)
                      .putLong(input.getSize())
                      .put(digested)
                      .array()),
              requireNonNull(metadata.getRow_groups()).stream()
                  .anyMatch(group -> group.getNum_rows() != 0),
              writtenByWharf,
              findExporterId(metadata));
        });
  }

  private static byte[] readTail(RangeReader input, int maxLength) {
    int length = (int) Math.min(input.getSize(), maxLength);
    // The array that readRange returns has padding.
    return Arrays.copyOf(
        ByteArrays.readRange(input, input.getSize() - length, length, new byte[0]), length);
  }

  /** Other engines may copy the key into the files that they derive from an export. */
  private static @Nullable UUID findExporterId(FileMetaData metadata) {
    for (KeyValue entry :
        Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      if (EXPORTER_KEY.equals(entry.getKey())) {
        try {
          return UUID.fromString(String.valueOf(entry.getValue()));
        } catch (IllegalArgumentException _) {
          return null;
        }
      }
    }
    return null;
  }

  /** Serves the reads within the last bytes of {@code input} from {@code tail}. */
  private record BufferedTail(RangeReader input, byte[] tail) implements RangeReader {
    @Override
    public String getName() {
      return input.getName();
    }

    @Override
    public long getSize() {
      return input.getSize();
    }

    @Override
    public void read(long offset, int length, byte[] target) throws IOException {
      long tailOffset = offset - (getSize() - tail.length);
      if (tailOffset < 0) {
        input.read(offset, length, target);
      } else {
        System.arraycopy(tail, (int) tailOffset, target, 0, length);
      }
    }
  }
}
