package io.wharf.storage.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes and reads Iceberg's {@code deletion-vector-v1} blobs in Puffin objects. */
public final class PuffinFiles {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] PUFFIN_MAGIC = "PFA1".getBytes(UTF_8);
  private static final int UNCOMPRESSED_FOOTER_FLAGS = 0;
  private static final int BLOB_MAGIC = 0xD1D33964;
  private static final int UNASSIGNED_SNAPSHOT = -1;

  /** The length, the magic, the bitmap count and the checksum. */
  private static final int FRAME_BYTES = 20;

  /** The deleted positions of one data file. */
  public record Entry(String dataFileName, RoaringBitmap positions) {}

  /** The bytes of a Puffin object, and the location of each of its vectors. */
  public record EncodedObject(List<ByteBuffer> parts, List<DeletionVectorReference> references) {}

  private PuffinFiles() {}

  /** Stores {@code entries} as one object, and returns their locations in the same order. */
  public static List<DeletionVectorReference> write(
      ObjectStore store, String objectName, List<Entry> entries) throws IOException {
    EncodedObject encoded = encodeObject(objectName, entries);
    store.put(objectName, encoded.parts());
    return encoded.references();
  }

  /** Returns the object that {@link #write} stores. */
  public static EncodedObject encodeObject(String objectName, List<Entry> entries) {
    List<ByteBuffer> parts = new ArrayList<>(List.of(ByteBuffer.wrap(PUFFIN_MAGIC)));
    List<DeletionVectorReference> references = new ArrayList<>(entries.size());
    long offset = PUFFIN_MAGIC.length;
    for (Entry entry : entries) {
      ByteBuffer blob = encode(entry.positions());
      parts.add(blob);
      references.add(
          new DeletionVectorReference(
              objectName, offset, blob.remaining(), entry.positions().getCardinality()));
      offset += blob.remaining();
    }
    parts.add(encodeFooter(entries, references));
    return new EncodedObject(parts, references);
  }

  private static ByteBuffer encodeFooter(
      List<Entry> entries, List<DeletionVectorReference> references) {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), payload)) {
      json.writeStartObject().writeArrayPropertyStart("blobs");
      for (int i = 0; i < entries.size(); i++) {
        DeletionVectorReference reference = references.get(i);
        json.writeStartObject()
            .writeStringProperty("type", "deletion-vector-v1")
            .writeArrayPropertyStart("fields")
            .writeNumber(Field.POSITION.id())
            .writeEndArray()
            .writeNumberProperty("snapshot-id", UNASSIGNED_SNAPSHOT)
            .writeNumberProperty("sequence-number", UNASSIGNED_SNAPSHOT)
            .writeNumberProperty("offset", reference.offset())
            .writeNumberProperty("length", reference.length())
            .writeObjectPropertyStart("properties")
            .writeStringProperty("referenced-data-file", entries.get(i).dataFileName())
            .writeStringProperty("cardinality", Integer.toString(reference.cardinality()))
            .writeEndObject()
            .writeEndObject();
      }
      json.writeEndArray().writeEndObject();
    }
    return ByteBuffer.allocate(payload.size() + 2 * PUFFIN_MAGIC.length + 2 * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(PUFFIN_MAGIC)
        .put(payload.toByteArray())
        .putInt(payload.size())
        .putInt(UNCOMPRESSED_FOOTER_FLAGS)
        .put(PUFFIN_MAGIC)
        .flip();
  }

  /** Returns a new bitmap of the vector's positions. */
  public static RoaringBitmap read(ObjectStore store, DeletionVectorReference reference)
      throws IOException {
    return decode(
        store.getRange(reference.objectName(), reference.offset(), reference.length()), reference);
  }

  /** Returns a new bitmap of all positions of {@code deleted}. */
  public static RoaringBitmap read(ObjectStore store, DeletionVector deleted) throws IOException {
    RoaringBitmap positions = deleted.inlinePositions().clone();
    for (DeletionVectorReference reference : deleted.storedVectors()) {
      positions.or(read(store, reference));
    }
    if (positions.getCardinality() != deleted.cardinality()) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "deleted set with vectors %s has %d positions, but %d were expected",
          deleted.storedVectors(),
          positions.getCardinality(),
          deleted.cardinality());
    }
    return positions;
  }

  /** Verifies and decodes {@code blob}, which holds the bytes that {@code reference} names. */
  public static RoaringBitmap decode(byte[] blob, DeletionVectorReference reference) {
    ByteBuffer input = ByteBuffer.wrap(blob);
    int checksumOffset = blob.length - Integer.BYTES;
    if (blob.length < FRAME_BYTES
        || input.getInt() != checksumOffset - Integer.BYTES
        || input.getInt() != BLOB_MAGIC) {
      throw createCorruptionError(reference, "its length or magic is wrong");
    }
    if (input.getInt(checksumOffset) != computeChecksum(blob)) {
      throw createCorruptionError(reference, "its checksum does not match");
    }
    long bitmapCount = input.order(ByteOrder.LITTLE_ENDIAN).getLong();
    RoaringBitmap positions = new RoaringBitmap();
    if (bitmapCount != 0) {
      if (bitmapCount != 1 || input.getInt() != 0) {
        throw createCorruptionError(reference, "it has positions that exceed 32 bits");
      }
      try {
        positions.deserialize(input);
      } catch (IOException e) {
        throw createCorruptionError(reference, e.toString());
      }
    }
    if (positions.getCardinality() != reference.cardinality()) {
      throw createCorruptionError(
          reference,
          "it has %d positions instead of %d"
              .formatted(positions.getCardinality(), reference.cardinality()));
    }
    return positions;
  }

  private static ByteBuffer encode(RoaringBitmap positions) {
    RoaringBitmap compact = positions.clone();
    compact.runOptimize();
    ByteBuffer blob =
        ByteBuffer.allocate(FRAME_BYTES + Integer.BYTES + compact.serializedSizeInBytes());
    blob.putInt(blob.capacity() - 2 * Integer.BYTES).putInt(BLOB_MAGIC);
    // One bitmap, for the positions whose high 32 bits are 0.
    blob.order(ByteOrder.LITTLE_ENDIAN).putLong(1).putInt(0);
    compact.serialize(blob);
    return blob.order(ByteOrder.BIG_ENDIAN).putInt(computeChecksum(blob.array())).flip();
  }

  private static int computeChecksum(byte[] blob) {
    CRC32 checksum = new CRC32();
    checksum.update(blob, Integer.BYTES, blob.length - 2 * Integer.BYTES);
    return (int) checksum.getValue();
  }

  private static WharfException createCorruptionError(
      DeletionVectorReference reference, String cause) {
    return WharfException.format(
        SqlState.DATA_CORRUPTED,
        "deletion vector at offset %d of \"%s\" is corrupt: %s",
        reference.offset(),
        reference.objectName(),
        cause);
  }
}
