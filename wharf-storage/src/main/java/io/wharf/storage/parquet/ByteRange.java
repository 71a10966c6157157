package io.wharf.storage.parquet;

/** Bytes [startOffset, endOffset) of a file. */
public record ByteRange(long startOffset, long endOffset) {
  public long getLength() {
    return endOffset - startOffset;
  }
}
