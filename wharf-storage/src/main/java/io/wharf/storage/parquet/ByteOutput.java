package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** A growable, reusable array. It is a stream, without locks, for the Thrift library. */
final class ByteOutput extends OutputStream {
  private static final byte[] EMPTY = {};

  private byte[] data = EMPTY;
  private int size;

  /** A function of {@code org.apache.parquet.format.Util} that writes one structure. */
  interface ThriftWriter<T> {
    void write(T structure, OutputStream output) throws IOException;
  }

  byte[] getData() {
    return data;
  }

  int getSize() {
    return size;
  }

  void truncate(int newSize) {
    size = newSize;
  }

  /**
   * Appends {@code length} unspecified bytes, and returns the index of the first. A whole word can
   * be loaded or stored at any index up to the new size.
   */
  int extend(long length) {
    long required = size + length + Long.BYTES;
    if (required > data.length) {
      grow(required);
    }
    int start = size;
    size += (int) length;
    return start;
  }

  private void grow(long required) {
    if (required > ByteArrays.MAX_BYTES) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "Parquet page of %d bytes exceeds the limit of %d",
          required,
          ByteArrays.MAX_BYTES);
    }
    data = Arrays.copyOf(data, ByteArrays.computeCapacity(data.length, (int) required));
  }

  void writeInt(int value) {
    int start = extend(Integer.BYTES);
    ByteArrays.putInt(data, start, value);
  }

  void writeVarLong(long value) {
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      write((int) remainder | 0x80);
    }
    write((int) remainder);
  }

  void writeZigZag(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  <T> void writeThrift(T structure, ThriftWriter<T> writer) {
    try {
      writer.write(structure, this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void write(int value) {
    int start = extend(1);
    data[start] = (byte) value;
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    int start = extend(length);
    if (length == 1) {
      data[start] = source[offset];
    } else {
      System.arraycopy(source, offset, data, start, length);
    }
  }

  byte[] toArray() {
    return Arrays.copyOf(data, size);
  }
}
