package io.wharf.storage.parquet;

import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.InputStream;

/** A bounds-checked cursor over an array. It is a stream, without locks, for the Thrift library. */
final class ByteInput extends InputStream {
  private final byte[] data;
  private final int limit;
  private int position;

  /** A function of {@code org.apache.parquet.format.Util} that reads one structure. */
  interface ThriftReader<T> {
    T read(InputStream input) throws IOException;
  }

  ByteInput(byte[] data, int start, int limit) {
    this.data = data;
    this.position = start;
    this.limit = limit;
  }

  byte[] getData() {
    return data;
  }

  int getPosition() {
    return position;
  }

  @Override
  public int available() {
    return limit - position;
  }

  /** Moves past {@code length} bytes, and returns the index of the first. */
  int consume(long length) {
    require(length);
    int start = position;
    position += (int) length;
    return start;
  }

  void require(long length) {
    if (length < 0 || length > available()) {
      throw new MalformedDataException("expected %d bytes, but %d remain", length, available());
    }
  }

  /** Moves past {@code length} bytes, and returns a cursor over them. */
  ByteInput readSlice(long length) {
    int start = consume(length);
    return new ByteInput(data, start, position);
  }

  /** Returns an independent cursor over the remaining bytes. */
  ByteInput duplicate() {
    return new ByteInput(data, position, limit);
  }

  int readUnsignedByte() {
    return data[consume(1)] & 0xFF;
  }

  int readInt() {
    return ByteArrays.getInt(data, consume(Integer.BYTES));
  }

  long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readUnsignedByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("a variable-length integer exceeds 64 bits");
  }

  long readZigZag() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  <T> T readThrift(String structureName, ThriftReader<T> reader) {
    try {
      return reader.read(this);
    } catch (WharfException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new MalformedDataException(structureName, e);
    }
  }

  @Override
  public int read() {
    return position < limit ? data[position++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (position == limit) {
      return length == 0 ? 0 : -1;
    }
    if (length == 1) {
      target[offset] = data[position++];
      return 1;
    }
    int count = Math.min(length, available());
    System.arraycopy(data, position, target, offset, count);
    position += count;
    return count;
  }
}
