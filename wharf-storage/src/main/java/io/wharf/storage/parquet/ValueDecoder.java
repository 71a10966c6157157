package io.wharf.storage.parquet;

import io.wharf.vector.ColumnVector;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.LongColumn;
import org.apache.parquet.format.Encoding;

/**
 * Decodes the non-null values of a page, in any encoding but dictionary codes, to the vector of
 * their {@link StoredType}. A result is valid until the next call, and may refer to the input.
 */
final class ValueDecoder {
  private long[] longs = {};
  private int[] starts = {};
  private int[] ends = {};
  private byte[] bytes = {};

  ColumnVector decode(ColumnFormat format, Encoding encoding, ByteInput input, int count) {
    StoredType type = format.storedType();
    if (encoding == Encoding.PLAIN) {
      return decodePlain(format, input, count);
    }
    if (encoding == Encoding.DELTA_BINARY_PACKED
        && (type == StoredType.INT32 || type == StoredType.INT64)) {
      return decodeDeltas(input, count, type == StoredType.INT32);
    }
    if (encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY && type == StoredType.BYTE_ARRAY) {
      return decodeLengthsAndBytes(input, count);
    }
    if (encoding == Encoding.DELTA_BYTE_ARRAY && type.isBinary()) {
      return decodePrefixesAndSuffixes(input, count, format.byteWidth());
    }
    if (encoding == Encoding.BYTE_STREAM_SPLIT && format.byteWidth() > 0) {
      return decodePlain(format, interleaveStreams(input, count, format.byteWidth()), count);
    }
    if (encoding == Encoding.RLE && type == StoredType.BOOLEAN) {
      starts = ByteArrays.reserve(starts, count);
      HybridEncoding.decode(input.readSlice(input.readInt()), 1, starts, count);
      return widenBooleans(count);
    }
    throw new MalformedDataException("encoding %s is not valid for type %s", encoding, type);
  }

  private ColumnVector decodePlain(ColumnFormat format, ByteInput input, int count) {
    byte[] data = input.getData();
    int width = format.byteWidth();
    int start = input.consume((long) count * width);
    return switch (format.storedType()) {
      case BOOLEAN -> {
        input.consume(BitPacking.computeByteCount(count, 1));
        starts = ByteArrays.reserve(starts, count);
        BitPacking.unpack(data, start, 1, starts, 0, count);
        yield widenBooleans(count);
      }
      case INT32, FLOAT -> {
        long[] values = reserveLongs(count);
        for (int i = 0; i < count; i++) {
          values[i] = ByteArrays.getInt(data, start + i * Integer.BYTES);
        }
        yield LongColumn.ofUnbounded(values, null);
      }
      case INT64, DOUBLE -> {
        long[] values = reserveLongs(count);
        for (int i = 0; i < count; i++) {
          values[i] = ByteArrays.getLong(data, start + i * Long.BYTES);
        }
        yield LongColumn.ofUnbounded(values, null);
      }
      case INT96, FIXED_LEN_BYTE_ARRAY -> {
        reserveRanges(count);
        for (int i = 0; i < count; i++) {
          starts[i] = start + i * width;
          ends[i] = starts[i] + width;
        }
        yield new FlatBytesColumn(data, starts, ends, null);
      }
      case BYTE_ARRAY -> {
        input.require((long) count * Integer.BYTES);
        reserveRanges(count);
        for (int i = 0; i < count; i++) {
          starts[i] = input.consume(input.readInt());
          ends[i] = input.getPosition();
        }
        yield new FlatBytesColumn(data, starts, ends, null);
      }
    };
  }

  private LongColumn widenBooleans(int count) {
    long[] values = reserveLongs(count);
    for (int i = 0; i < count; i++) {
      values[i] = starts[i];
    }
    return LongColumn.ofUnbounded(values, null);
  }

  private LongColumn decodeDeltas(ByteInput input, int count, boolean narrow) {
    long[] values = reserveLongs(count);
    DeltaEncoding.decode(input, values, count);
    if (narrow) {
      for (int i = 0; i < count; i++) {
        values[i] = (values[i] << Integer.SIZE) >> Integer.SIZE;
      }
    }
    return LongColumn.ofUnbounded(values, null);
  }

  private FlatBytesColumn decodeLengthsAndBytes(ByteInput input, int count) {
    long[] lengths = reserveLongs(count);
    DeltaEncoding.decode(input, lengths, count);
    reserveRanges(count);
    int[] valueStarts = starts;
    int[] valueEnds = ends;
    long position = input.getPosition();
    for (int i = 0; i < count; i++) {
      valueStarts[i] = (int) position;
      position += lengths[i] & 0xFFFF_FFFFL;
      valueEnds[i] = (int) position;
    }
    input.consume(position - input.getPosition());
    return new FlatBytesColumn(input.getData(), valueStarts, valueEnds, null);
  }

  /** Decodes DELTA_BYTE_ARRAY. A {@code fixedLength} of 0 allows values of any length. */
  private FlatBytesColumn decodePrefixesAndSuffixes(ByteInput input, int count, int fixedLength) {
    long[] prefixLengths = ByteArrays.reserve(new long[0], count);
    DeltaEncoding.decode(input, prefixLengths, count);
    decodeLengthsAndBytes(input, count);
    long totalLength = 0;
    long previousLength = 0;
    for (int i = 0; i < count; i++) {
      long prefixLength = prefixLengths[i] & 0xFFFF_FFFFL;
      long length = prefixLength + ends[i] - starts[i];
      totalLength += length;
      if (prefixLength > previousLength
          || (fixedLength != 0 && length != fixedLength)
          || totalLength > ByteArrays.MAX_BYTES) {
        throw new MalformedDataException(
            "a value of %d bytes shares %d with one of %d", length, prefixLength, previousLength);
      }
      previousLength = length;
    }
    bytes = ByteArrays.reserve(bytes, (int) totalLength);
    int previousStart = 0;
    int position = 0;
    for (int i = 0; i < count; i++) {
      int prefixLength = (int) prefixLengths[i];
      int suffixLength = ends[i] - starts[i];
      System.arraycopy(bytes, previousStart, bytes, position, prefixLength);
      System.arraycopy(input.getData(), starts[i], bytes, position + prefixLength, suffixLength);
      previousStart = position;
      position += prefixLength + suffixLength;
      starts[i] = previousStart;
      ends[i] = position;
    }
    return new FlatBytesColumn(bytes, starts, ends, null);
  }

  /** Returns the PLAIN form of BYTE_STREAM_SPLIT values. */
  private ByteInput interleaveStreams(ByteInput input, int count, int width) {
    int start = input.consume((long) count * width);
    byte[] data = input.getData();
    bytes = ByteArrays.reserve(bytes, count * width);
    for (int stream = 0; stream < width; stream++) {
      for (int i = 0; i < count; i++) {
        bytes[i * width + stream] = data[start + stream * count + i];
      }
    }
    return new ByteInput(bytes, 0, count * width);
  }

  private long[] reserveLongs(int count) {
    longs = ByteArrays.reserve(longs, count);
    return longs;
  }

  private void reserveRanges(int count) {
    starts = ByteArrays.reserve(starts, count);
    ends = ByteArrays.reserve(ends, count);
  }
}
