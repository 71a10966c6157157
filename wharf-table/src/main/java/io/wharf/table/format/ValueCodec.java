package io.wharf.table.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.file.DeletionVector;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The stored form of scalars, types and bitmaps. */
public final class ValueCodec {
  private ValueCodec() {}

  public static Stored.Uuid encodeUuid(UUID id) {
    return Stored.Uuid.newBuilder()
        .setHigh(id.getMostSignificantBits())
        .setLow(id.getLeastSignificantBits())
        .build();
  }

  public static UUID decodeUuid(Stored.Uuid id) {
    return new UUID(id.getHigh(), id.getLow());
  }

  /** Returns the length-prefixed values of {@code row}, followed by their CRC-32C. */
  public static byte[] serializeRow(List<Value> row) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (Value value : row) {
      encodeValue(value).writeDelimitedTo(output);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(output.toByteArray());
    new DataOutputStream(output).writeInt((int) checksum.getValue());
    return output.toByteArray();
  }

  /** The inverse of {@link #serializeRow}. Returns null unless an intact row follows. */
  public static @Nullable List<Value> tryReadRow(InputStream input, int valueCount)
      throws IOException {
    CheckedInputStream checked = new CheckedInputStream(input, new CRC32C());
    List<Stored.Value> values = new ArrayList<>();
    try {
      while (values.size() < valueCount) {
        Stored.Value value = Stored.Value.parseDelimitedFrom(checked);
        if (value == null) {
          return null;
        }
        values.add(value);
      }
      return new DataInputStream(input).readInt() == (int) checked.getChecksum().getValue()
          ? convertAll(values, ValueCodec::decodeValue)
          : null;
    } catch (InvalidProtocolBufferException | EOFException _) {
      return null;
    }
  }

  static Stored.Value encodeValue(Value value) {
    Stored.Value.Builder builder = Stored.Value.newBuilder();
    return (switch (value) {
          case Value.NullValue() -> builder;
          case Value.LongValue(long number) -> builder.setLongValue(number);
          case Value.DoubleValue(double number) -> builder.setDoubleValue(number);
          case Value.Int128Value(long high, long low) ->
              builder.setInt128Value(Stored.Uuid.newBuilder().setHigh(high).setLow(low));
          case Value.BytesValue(byte[] bytes) -> builder.setBytesValue(ByteString.copyFrom(bytes));
        })
        .build();
  }

  static Value decodeValue(Stored.Value value) {
    return switch (value.getKindCase()) {
      case KIND_NOT_SET -> Value.NULL;
      case LONG_VALUE -> new Value.LongValue(value.getLongValue());
      case DOUBLE_VALUE -> new Value.DoubleValue(value.getDoubleValue());
      case INT128_VALUE ->
          new Value.Int128Value(value.getInt128Value().getHigh(), value.getInt128Value().getLow());
      case BYTES_VALUE -> new Value.BytesValue(value.getBytesValue().toByteArray());
    };
  }

  static Stored.Type encodeType(Type type) {
    return Stored.Type.newBuilder()
        .setKind(type.kind().name())
        .setPrecision(type.precision())
        .setScale(type.scale())
        .setVariant(type.variant() == Type.Variant.DECLARED ? "" : type.variant().name())
        .addAllMembers(
            convertAll(
                type.members(),
                member ->
                    Stored.Member.newBuilder()
                        .setName(member.name())
                        .setType(encodeType(member.type()))
                        .build()))
        .build();
  }

  static Type decodeType(Stored.Type type) {
    return new Type(
        decodeTypeName(TypeKind.class, type.getKind()),
        type.getPrecision(),
        type.getScale(),
        type.getVariant().isEmpty()
            ? Type.Variant.DECLARED
            : decodeTypeName(Type.Variant.class, type.getVariant()),
        convertAll(
            type.getMembersList(),
            member -> new Type.Member(member.getName(), decodeType(member.getType()))));
  }

  private static <T extends Enum<T>> T decodeTypeName(Class<T> enumClass, String name) {
    try {
      return Enum.valueOf(enumClass, name);
    } catch (IllegalArgumentException e) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "stored type " + name + " is from a newer release", e);
    }
  }

  public static ByteString encodeBitmap(RoaringBitmap bitmap) {
    if (bitmap.isEmpty()) {
      return ByteString.EMPTY;
    }
    byte[] bytes = new byte[bitmap.serializedSizeInBytes()];
    bitmap.serialize(ByteBuffer.wrap(bytes));
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public static RoaringBitmap decodeBitmap(ByteString bytes) {
    if (bytes.isEmpty()) {
      return DeletionVector.EMPTY.inlinePositions();
    }
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(bytes.asReadOnlyByteBuffer());
    } catch (IOException e) {
      throw new WharfException(SqlState.DATA_CORRUPTED, "stored bitmap is invalid", e);
    }
    return bitmap;
  }

  static <T, R> List<R> convertAll(Collection<T> items, Function<T, R> converter) {
    List<R> converted = new ArrayList<>(items.size());
    for (T item : items) {
      converted.add(converter.apply(item));
    }
    return List.copyOf(converted);
  }
}
