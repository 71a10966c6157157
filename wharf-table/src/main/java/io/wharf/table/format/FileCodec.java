package io.wharf.table.format;

import static io.wharf.table.format.ValueCodec.convertAll;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Interner;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.InlineContent;
import io.wharf.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** The stored form of data files and sets of positions. */
public final class FileCodec {
  private static final Interner<List<Value>> PARTITION_VALUES = Interner.newWeakInterner();
  private static final Interner<List<Integer>> FIELD_IDS = Interner.newWeakInterner();

  /** One Puffin object holds the vectors of many files. */
  private static final Interner<String> VECTOR_OBJECT_NAMES = Interner.newWeakInterner();

  private FileCodec() {}

  /** Returns {@code file} in the form that takes the least memory, which decoded files have. */
  public static DataFile compactFile(DataFile file) {
    return file.statistics() instanceof PackedStatistics ? file : decodeFile(encodeFile(file));
  }

  public static Stored.DataFile encodeFile(DataFile file) {
    Stored.DataFile.Builder stored = Stored.DataFile.newBuilder();
    Adoption adoption = file.adoption();
    if (adoption != null) {
      Stored.Adoption.Builder storedAdoption =
          stored
              .getAdoptionBuilder()
              .addAllFieldIds(adoption.fieldIds())
              .setNonIcebergTypes(adoption.icebergVerification() == Adoption.Verification.FAILED)
              .setIcebergTypes(adoption.icebergVerification() == Adoption.Verification.PASSED)
              .setVerification(Stored.Adoption.Verification.valueOf(adoption.verification().name()))
              .addAllWidenedColumnIndexes(adoption.widenedColumnIndexes());
      new TreeMap<>(adoption.constants())
          .forEach(
              (fieldId, value) ->
                  storedAdoption.putConstants(fieldId, ValueCodec.encodeValue(value)));
    }
    if (file.inlineContent() != null) {
      stored.setInlineContent(UnsafeByteOperations.unsafeWrap(file.inlineContent().bytes()));
    }
    if (file.sortFieldIds() != null) {
      stored.getSortOrderBuilder().addAllFieldIds(file.sortFieldIds());
    }
    return stored
        .setId(file.id())
        .setObjectName(file.objectName())
        .setRowCount(file.rowCount())
        .setByteSize(file.byteSize())
        .setPartitionSpecId(file.partitionSpecId())
        .addAllPartitionValues(convertAll(file.partitionValues(), ValueCodec::encodeValue))
        .setStatistics(encodeStatistics(file.statistics()))
        .addAllIndexedFieldIds(file.indexedFieldIds())
        .build();
  }

  /** Removes what a descriptor holds of its rows' values, except for an adopted file's location. */
  public static Stored.DataFile.Builder clearColumnValues(Stored.DataFile.Builder file) {
    if (file.hasAdoption()) {
      file.getAdoptionBuilder().clearConstants();
    }
    return file.clearStatistics().clearPartitionValues().clearInlineContent();
  }

  public static ByteString encodeStatistics(List<ColumnStatistics> statistics) {
    return PackedStatistics.pack(statistics).getBytes();
  }

  public static List<ColumnStatistics> decodeStatistics(ByteString bytes) {
    return new PackedStatistics(bytes.toByteArray());
  }

  /** Returns the bytes of {@link #encodeFile}'s message for each of {@code files}. */
  public static List<byte[]> serializeFiles(List<DataFile> files) {
    return convertAll(files, file -> encodeFile(file).toByteArray());
  }

  /** Decodes the bytes of {@link #encodeFile}'s message. */
  public static DataFile parseFile(byte[] bytes) {
    try {
      return decodeFile(Stored.DataFile.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new WharfException(SqlState.DATA_CORRUPTED, "file descriptor is invalid", e);
    }
  }

  public static DataFile decodeFile(Stored.DataFile file) {
    DataFile decoded =
        new DataFile(
            file.getId(),
            file.getObjectName(),
            file.getRowCount(),
            file.getByteSize(),
            file.getPartitionSpecId(),
            PARTITION_VALUES.intern(
                convertAll(file.getPartitionValuesList(), ValueCodec::decodeValue)),
            decodeStatistics(file.getStatistics()),
            FIELD_IDS.intern(List.copyOf(file.getIndexedFieldIdsList())),
            file.hasAdoption() ? decodeAdoption(file.getAdoption()) : null,
            file.hasInlineContent()
                ? new InlineContent(file.getInlineContent().toByteArray())
                : null,
            file.hasSortOrder()
                ? FIELD_IDS.intern(List.copyOf(file.getSortOrder().getFieldIdsList()))
                : null);
    return decoded.hasTrustedStatistics() ? decoded : removeFooterStatistics(decoded);
  }

  /** Keeps the statistics of the fields that an adopted file has no column for. */
  private static DataFile removeFooterStatistics(DataFile file) {
    Adoption adoption = requireNonNull(file.adoption());
    return file.withVerification(
        adoption.verification(),
        adoption.icebergVerification(),
        PackedStatistics.pack(
            convertAll(
                file.statistics(),
                column ->
                    adoption.fieldIds().contains(column.fieldId())
                        ? new ColumnStatistics(
                            column.fieldId(),
                            Value.NULL,
                            Value.NULL,
                            ColumnStatistics.UNKNOWN_COUNT,
                            ColumnStatistics.UNKNOWN_COUNT,
                            null)
                        : column)));
  }

  private static Adoption decodeAdoption(Stored.Adoption stored) {
    Map<Integer, Value> constants = new HashMap<>();
    stored
        .getConstantsMap()
        .forEach((fieldId, value) -> constants.put(fieldId, ValueCodec.decodeValue(value)));
    return new Adoption(
            List.copyOf(stored.getFieldIdsList()),
            Map.copyOf(constants),
            List.copyOf(stored.getWidenedColumnIndexesList()),
            switch (stored.getVerification()) {
              case PENDING, UNRECOGNIZED -> Adoption.Verification.PENDING;
              case PASSED -> Adoption.Verification.PASSED;
              case FAILED -> Adoption.Verification.FAILED;
            },
            stored.getNonIcebergTypes()
                ? Adoption.Verification.FAILED
                : stored.getIcebergTypes()
                    ? Adoption.Verification.PASSED
                    : Adoption.Verification.PENDING)
        .intern();
  }

  public static Stored.Positions encodePositions(long fileId, DeletionVector positions) {
    Stored.Positions.Builder stored =
        Stored.Positions.newBuilder()
            .setFileId(fileId)
            .setInlineBitmap(ValueCodec.encodeBitmap(positions.inlinePositions()));
    positions.storedVectors().forEach(vector -> stored.addVectors(encodeVector(vector)));
    return stored.build();
  }

  public static DeletionVector decodePositions(Stored.Positions stored) {
    RoaringBitmap inlinePositions = ValueCodec.decodeBitmap(stored.getInlineBitmap());
    int cardinality = inlinePositions.getCardinality();
    for (Stored.VectorReference vector : stored.getVectorsList()) {
      cardinality += vector.getCardinality();
    }
    return cardinality == 0
        ? DeletionVector.EMPTY
        : new DeletionVector(
            cardinality,
            convertAll(stored.getVectorsList(), FileCodec::decodeVector),
            inlinePositions);
  }

  static List<Stored.Positions> encodePositionDeletes(Map<Long, DeletionVector> positionDeletes) {
    return convertAll(
        positionDeletes.entrySet(), entry -> encodePositions(entry.getKey(), entry.getValue()));
  }

  static Map<Long, DeletionVector> decodePositionDeletes(List<Stored.Positions> stored) {
    Map<Long, DeletionVector> positionDeletes = HashMap.newHashMap(stored.size());
    stored.forEach(
        positions -> positionDeletes.put(positions.getFileId(), decodePositions(positions)));
    return positionDeletes;
  }

  static Stored.VectorReference encodeVector(DeletionVectorReference vector) {
    return Stored.VectorReference.newBuilder()
        .setObjectName(vector.objectName())
        .setOffset(vector.offset())
        .setLength(vector.length())
        .setCardinality(vector.cardinality())
        .build();
  }

  static DeletionVectorReference decodeVector(Stored.VectorReference vector) {
    return new DeletionVectorReference(
        VECTOR_OBJECT_NAMES.intern(vector.getObjectName()),
        vector.getOffset(),
        vector.getLength(),
        vector.getCardinality());
  }
}
