package io.wharf.storage;

import java.util.ArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.zip.CRC32;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;

/** Writes and reads Iceberg's {@code deletion-vector-v1} blobs in Puffin objects. */
public final class DeletionVectors {
  private static final int MAGIC = 0xD1D33964;
  private static final int UNASSIGNED_SNAPSHOT = -1;

  /** The length, the magic, the bitmap count and the checksum. */
  private static final int FRAME_BYTES = 20;

  /** The deleted positions of one data file. */
  public record Entry(String dataFileName, RoaringBitmap positions) {}

  private DeletionVectors() {}

  /** Stores {@code entries} as one object, and returns their locations in the same order. */
  public static List<DeletionVectorReference> write(
      ObjectStore store, String objectName, List<Entry> entries) throws IOException {
    InMemoryOutputFile output = new InMemoryOutputFile(objectName);
    List<DeletionVectorReference> references = new ArrayList<>(entries.size());
    try (PuffinWriter writer = Puffin.write(output).createdBy("Wharf").build()) {
      for (Entry entry : entries) {
        int cardinality = entry.positions().getCardinality();
        BlobMetadata blob =
            writer.write(
                new Blob(
                    StandardBlobTypes.DV_V1,
                    List.of(MetadataColumns.ROW_POSITION.fieldId()),
                    UNASSIGNED_SNAPSHOT,
                    UNASSIGNED_SNAPSHOT,
                    encode(entry.positions()),
                    null,
                    Map.of(
                        "referenced-data-file", entry.dataFileName(),
                        "cardinality", Integer.toString(cardinality))));
        references.add(
            new DeletionVectorReference(
                objectName, blob.offset(), Math.toIntExact(blob.length()), cardinality));
      }
    }
    store.put(objectName, List.of(ByteBuffer.wrap(output.toByteArray())));
    return references;
  }

  /** Returns a new bitmap of the vector's positions. */
  public static RoaringBitmap read(ObjectStore store, DeletionVectorReference reference)
      throws IOException {
    return decode(
        store.getRange(reference.objectName(), reference.offset(), reference.length()), reference);
  }

  /** Returns a new bitmap of all positions of {@code deleted}. */
  public static RoaringBitmap read(ObjectStore store, DeletedSet deleted) throws IOException {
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
        || input.getInt() != MAGIC) {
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
    blob.putInt(blob.capacity() - 2 * Integer.BYTES).putInt(MAGIC);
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
