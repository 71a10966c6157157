package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.text.DateOrder;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.ColumnBuilder;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Reads PostgreSQL's binary COPY format, and returns its rows in the text format. */
final class BinaryCopyReader extends InputStream {
  static final String SIGNATURE = "PGCOPY\n\377\r\n\0";

  private static final int MAX_ROW_BYTES = 16 << 20;

  private final DataInputStream input;
  private final List<Type> types;
  private final RowCodec codec;
  private final TextCodec textCodec;
  private final Map<PhysicalType, ColumnBuilder> builders = new EnumMap<>(PhysicalType.class);
  private final TextBuffer rowText = new TextBuffer();
  private final TextBuffer fieldText = new TextBuffer();
  private ByteBuffer row = ByteBuffer.allocate(0);
  private long rowCount;
  private boolean isFinished;

  BinaryCopyReader(InputStream input, List<Type> types) {
    this.input = new DataInputStream(input);
    this.types = types;
    this.codec = new RowCodec(ZoneOffset.UTC, DateOrder.UNSPECIFIED);
    this.textCodec = new TextCodec(ZoneOffset.UTC);
  }

  @Override
  public int read() throws IOException {
    return fillRow() ? row.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = 0;
    while (byteCount < length && fillRow()) {
      int copiedCount = Math.min(length - byteCount, row.remaining());
      row.get(target, offset + byteCount, copiedCount);
      byteCount += copiedCount;
    }
    return byteCount == 0 && length > 0 ? -1 : byteCount;
  }

  private boolean fillRow() throws IOException {
    if (row.hasRemaining() || isFinished) {
      return !isFinished;
    }
    try {
      if (rowCount++ == 0) {
        readHeader();
      }
      // As in PostgreSQL, the data may end without the trailer.
      int firstByte = input.read();
      int fieldCount = firstByte < 0 ? -1 : (short) ((firstByte << 8) | input.readUnsignedByte());
      isFinished = fieldCount == -1;
      if (!isFinished) {
        row = readRow(fieldCount);
      } else if (input.read() >= 0) {
        throw createFormatError("data follows the trailer");
      }
      return !isFinished;
    } catch (EOFException e) {
      throw new WharfException(
          SqlState.BAD_COPY_FILE_FORMAT, "binary COPY data ends within row " + rowCount, e);
    }
  }

  private void readHeader() throws IOException {
    if (!new String(input.readNBytes(SIGNATURE.length()), StandardCharsets.ISO_8859_1)
        .equals(SIGNATURE)) {
      throw createFormatError("the signature is not recognized");
    }
    if ((input.readInt() >>> 16) != 0) {
      throw createFormatError("the header has unsupported flags");
    }
    input.skipNBytes(Integer.toUnsignedLong(input.readInt()));
  }

  private ByteBuffer readRow(int fieldCount) throws IOException {
    if (fieldCount != types.size()) {
      throw createFormatError(
          "it has %d fields, but %d are expected".formatted(fieldCount, types.size()));
    }
    rowText.reset();
    for (int index = 0; index < fieldCount; index++) {
      int length = input.readInt();
      if (length < -1 || length > MAX_ROW_BYTES - rowText.getLength()) {
        throw createFormatError(
            "field %d has length %d, but a row has 0 to %d bytes"
                .formatted(index + 1, length, MAX_ROW_BYTES));
      }
      if (length == -1) {
        rowText.append("\\N");
      } else {
        byte[] data = new byte[length];
        input.readFully(data);
        Constant value = codec.decodeParameter(types.get(index), true, data, 0, length, builders);
        formatField(value);
        appendEscapedField();
      }
      rowText.appendByte(index == fieldCount - 1 ? '\n' : '\t');
    }
    return ByteBuffer.wrap(rowText.getData(), 0, rowText.getLength());
  }

  private void formatField(Constant value) {
    ColumnBuilder builder =
        builders.computeIfAbsent(
            value.type().getPhysicalType(), _ -> new ColumnBuilder(value.type()));
    builder.reset();
    builder.appendValue(value.value());
    fieldText.reset();
    textCodec.format(value.type(), builder.getView(), 0, fieldText);
  }

  /** The stream's first byte is escaped too, so that it cannot be taken for a byte order mark. */
  private void appendEscapedField() {
    for (int index = 0; index < fieldText.getLength(); index++) {
      int octet = fieldText.getData()[index] & 0xFF;
      if (octet < ' ' || octet == '\\' || (rowCount == 1 && rowText.getLength() == 0)) {
        rowText.appendByte('\\');
        for (int shift = 6; shift >= 0; shift -= 3) {
          rowText.appendByte('0' + ((octet >> shift) & 7));
        }
      } else {
        rowText.appendByte(octet);
      }
    }
  }

  private WharfException createFormatError(String cause) {
    return WharfException.format(
        SqlState.BAD_COPY_FILE_FORMAT, "invalid binary COPY data at row %d: %s", rowCount, cause);
  }
}
