package io.wharf.vector;

import org.jspecify.annotations.Nullable;

/** Indexes into a dictionary, which usually outlives many batches. */
public record DictionaryColumn(Dictionary dictionary, int[] codes, boolean @Nullable [] nulls)
    implements BytesColumn {
  @Override
  public byte[] data() {
    return dictionary.getData();
  }

  @Override
  public int getStart(int row) {
    return dictionary.getOffsets()[codes[row]];
  }

  @Override
  public int getEnd(int row) {
    return dictionary.getOffsets()[codes[row] + 1];
  }
}
