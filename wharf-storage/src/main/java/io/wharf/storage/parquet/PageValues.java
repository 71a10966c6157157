package io.wharf.storage.parquet;

import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import org.apache.parquet.format.Encoding;

/**
 * Buffers the non-null values of one column's next page, and holds the dictionary of its chunk.
 *
 * <p>A chunk uses a dictionary if its first values repeat enough, until the dictionary is full. The
 * limits keep dictionaries small, because a point lookup decodes the whole of one.
 */
sealed interface PageValues permits NumberValues, Int128Values, StringValues {
  int MAX_DICTIONARY_ENTRIES = 16 * 1024;

  /** A page's encoding and bounds. The bounds are NULL if no value has an order. */
  record Summary(Encoding encoding, Value minimum, Value maximum, int nanCount) {
    static final Summary EMPTY = new Summary(Encoding.PLAIN, Value.NULL, Value.NULL, 0);
  }

  /** Appends rows [start, start + count), which are not NULL. */
  void append(ColumnVector column, int start, int count);

  /** Writes the buffered values, at least one, to {@code output}, and empties the buffer. */
  Summary encode(PageEncoder encoder, ByteOutput output);

  /** Writes the chunk's dictionary, returns its entry count, and starts the next chunk. */
  int finishDictionary(ByteOutput output);

  /** Returns the size of the buffered values. */
  long getBufferedBytes();

  long getRetainedBytes();
}
