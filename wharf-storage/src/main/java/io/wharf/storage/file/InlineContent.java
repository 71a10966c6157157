package io.wharf.storage.file;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The Parquet bytes of a data file that the log holds. They must not be modified. */
@SuppressWarnings("ArrayRecordComponent") // The methods below compare the content.
public record InlineContent(byte[] bytes) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof InlineContent(byte[] otherBytes) && Arrays.equals(bytes, otherBytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Omits the bytes, which are row values. */
  @Override
  public String toString() {
    return "InlineContent[%d bytes]".formatted(bytes.length);
  }
}
