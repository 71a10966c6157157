package io.wharf.storage.file;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.DecimalWidths;
import io.wharf.vector.Ordering;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable Parquet file of a table.
 *
 * @param id a random positive number chosen by the writer, and never reused
 * @param partitionSpecId the partitioning of the table that the file was written with
 * @param partitionValues one for each field of that partitioning
 * @param indexedFieldIds the columns that the file's key index covers
 * @param adoption null if Wharf wrote the file; otherwise {@code objectName} is an absolute
 *     location
 * @param inlineContent null unless the log holds the file. No object has {@code objectName} then,
 *     which still carries the table and the start sequence of the statement.
 * @param sortFieldIds the columns by which its writer sorted it; null if that was not recorded
 */
public record DataFile(
    long id,
    String objectName,
    int rowCount,
    long byteSize,
    int partitionSpecId,
    List<Value> partitionValues,
    List<ColumnStatistics> statistics,
    List<Integer> indexedFieldIds,
    @Nullable Adoption adoption,
    @Nullable InlineContent inlineContent,
    @Nullable List<Integer> sortFieldIds) {
  /** Compaction merges files up to this size, and writers end a file soon after it. */
  public static final long TARGET_BYTES = 512L << 20;

  private static final int SHARD_COUNT = Bucketing.MAX_BUCKET_COUNT;

  private static final SecureRandom ID_GENERATOR = new SecureRandom();

  /** Files with equal keys may be merged. */
  public record PartitionKey(int specId, List<Value> values) {}

  public PartitionKey getPartitionKey() {
    return new PartitionKey(partitionSpecId, partitionValues);
  }

  /** Returns the bucket of all its rows, or {@link Bucketing#NO_BUCKET}. */
  public int findBucket(Bucketing bucketing) {
    return hasTrustedStatistics()
        ? bucketing.findBucket(partitionSpecId, partitionValues)
        : Bucketing.NO_BUCKET;
  }

  public DataFile withoutDistinctSketches() {
    List<ColumnStatistics> bounds =
        statistics.stream().map(column -> column.withDistinctSketch(null)).toList();
    return new DataFile(
        id,
        objectName,
        rowCount,
        byteSize,
        partitionSpecId,
        partitionValues,
        bounds,
        indexedFieldIds,
        adoption,
        inlineContent,
        sortFieldIds);
  }

  public DataFile withId(long newId) {
    return new DataFile(
        newId,
        objectName,
        rowCount,
        byteSize,
        partitionSpecId,
        partitionValues,
        statistics,
        indexedFieldIds,
        adoption,
        inlineContent,
        sortFieldIds);
  }

  /** Returns this adopted file with the outcome of its verification. */
  public DataFile withVerification(
      Adoption.Verification outcome,
      Adoption.Verification icebergOutcome,
      List<ColumnStatistics> newStatistics) {
    Adoption old = requireNonNull(adoption);
    return new DataFile(
        id,
        objectName,
        rowCount,
        byteSize,
        partitionSpecId,
        partitionValues,
        newStatistics,
        indexedFieldIds,
        new Adoption(
            old.fieldIds(), old.constants(), old.widenedColumnIndexes(), outcome, icebergOutcome),
        inlineContent,
        sortFieldIds);
  }

  /** Returns false if the statistics in the file's footer may be wrong, and so are ignored. */
  public boolean hasTrustedStatistics() {
    return adoption == null || adoption.verification() == Adoption.Verification.PASSED;
  }

  /**
   * Returns false if the file's statistics may be wrong, or show rows of another partition. A
   * rewrite of a file with wrong statistics can produce the latter.
   */
  public boolean isTrusted(TableDefinition table) {
    return isTrusted(table, _ -> statistics);
  }

  /** {@code selector} returns the statistics of at least the fields whose ids pass its argument. */
  public boolean isTrusted(
      TableDefinition table, Function<IntPredicate, List<ColumnStatistics>> selector) {
    if (adoption != null || partitionValues.isEmpty()) {
      return hasTrustedStatistics();
    }
    List<PartitionField> spec = table.partitionSpecs().getSpec(partitionSpecId);
    for (ColumnStatistics column : selector.apply(fieldId -> hasPartitionField(spec, fieldId))) {
      for (int index = 0; index < spec.size(); index++) {
        PartitionField partition = spec.get(index);
        if (partition.fieldId() == column.fieldId()
            && table.hasField(column.fieldId())
            && contradictsPartition(
                column,
                table.getField(column.fieldId()).type(),
                partition,
                partitionValues.get(index))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean hasPartitionField(List<PartitionField> spec, int fieldId) {
    for (PartitionField partition : spec) {
      if (partition.fieldId() == fieldId) {
        return true;
      }
    }
    return false;
  }

  private boolean contradictsPartition(
      ColumnStatistics column, Type type, PartitionField partition, Value expected) {
    if (column.nullCount() >= 0 && column.nullCount() != (expected.isNull() ? rowCount : 0)) {
      return true;
    }
    if (partition.transform() == PartitionField.Transform.BUCKET
        || expected.isNull()
        || column.minimum().isNull()
        || column.maximum().isNull()) {
      return false;
    }
    if (expected instanceof Value.LongValue) {
      return !partition.applyTransform(type, column.minimum()).equals(expected)
          || !partition.applyTransform(type, column.maximum()).equals(expected);
    }
    ColumnStatistics widest =
        ParquetFooter.truncateBounds(
            type, ColumnStatistics.ofConstant(column.fieldId(), expected, rowCount));
    return (!widest.minimum().isNull()
            && Ordering.compare(type, column.minimum(), widest.minimum()) < 0)
        || (!widest.maximum().isNull()
            && Ordering.compare(type, column.maximum(), widest.maximum()) > 0);
  }

  /** Returns the bytes that this descriptor holds of the file: all or none. */
  public int getInlineBytes() {
    return inlineContent == null ? 0 : inlineContent.bytes().length;
  }

  /** Returns a reader of the file's content, which passes through no cache. */
  public RangeReader openContent(ObjectStore store) {
    return inlineContent == null
        ? RangeReader.of(store, objectName, byteSize)
        : RangeReader.of(objectName, inlineContent.bytes());
  }

  /** Returns a positive id that differs from {@code id} in its shard, which is its low bits. */
  public static long replaceShard(long id, int shard) {
    return Math.max(id & -SHARD_COUNT, SHARD_COUNT) + (shard & (SHARD_COUNT - 1));
  }

  public static long createId() {
    return ID_GENERATOR.nextLong(1, Long.MAX_VALUE);
  }

  /** Reads the footer of {@code content}, and checks that it has this file's row count. */
  public ParquetFooter readFooter(RangeReader content) {
    ParquetFooter footer =
        ParquetFooter.read(
            content,
            adoption == null ? List.of() : adoption.widenedColumnIndexes(),
            hasTrustedStatistics());
    if (footer.getRowCount() != rowCount) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "data file \"%s\" has %d rows, but its table lists %d",
          objectName,
          footer.getRowCount(),
          rowCount);
    }
    return footer;
  }

  /** Returns the value of a field that the file has no column for. */
  public Value getConstant(Field field) {
    return adoption == null
        ? field.initialDefault()
        : DecimalWidths.convertValue(
            adoption.constants().getOrDefault(field.id(), field.initialDefault()),
            field.type().getPhysicalType());
  }
}
