package io.wharf.vector;

import org.jspecify.annotations.Nullable;

/** Byte ranges in any order, so that selecting rows or taking substrings copies no bytes. */
public record FlatBytesColumn(byte[] data, int[] starts, int[] ends, boolean @Nullable [] nulls)
    implements BytesColumn {
  @Override
  public int getStart(int row) {
    return starts[row];
  }

  @Override
  public int getEnd(int row) {
    return ends[row];
  }
}
