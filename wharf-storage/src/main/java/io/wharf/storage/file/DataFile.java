package io.wharf.storage.file;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Value;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable Parquet file of a table.
 *
 * @param id a random positive number chosen by the writer, and never reused
 * @param partitionValues one for each partition field of the table
 * @param indexedFieldIds the columns that the file's key index covers
 * @param adoption null if Wharf wrote the file; otherwise {@code objectName} is an absolute
 *     location
 */
public record DataFile(
    long id,
    String objectName,
    int rowCount,
    long byteSize,
    List<Value> partitionValues,
    List<ColumnStatistics> statistics,
    List<Integer> indexedFieldIds,
    @Nullable Adoption adoption) {
  /** Compaction merges files up to this size, and writers end a file soon after it. */
  public static final long TARGET_BYTES = 512L << 20;

  private static final SecureRandom ID_GENERATOR = new SecureRandom();

  /** Describes a file that Wharf wrote. */
  public DataFile withoutDistinctSketches() {
    List<ColumnStatistics> bounds =
        statistics.stream().map(column -> column.withDistinctSketch(null)).toList();
    return new DataFile(
        id, objectName, rowCount, byteSize, partitionValues, bounds, indexedFieldIds, adoption);
  }

  public DataFile withId(long newId) {
    return new DataFile(
        newId,
        objectName,
        rowCount,
        byteSize,
        partitionValues,
        statistics,
        indexedFieldIds,
        adoption);
  }

  /** Returns this adopted file with the outcome of its verification. */
  public DataFile withVerification(
      Adoption.Verification outcome, List<ColumnStatistics> newStatistics) {
    Adoption old = requireNonNull(adoption);
    return new DataFile(
        id,
        objectName,
        rowCount,
        byteSize,
        partitionValues,
        newStatistics,
        indexedFieldIds,
        new Adoption(old.fieldIds(), old.constants(), old.widenedColumnIndexes(), outcome));
  }

  /** Returns false if the statistics in the file's footer may be wrong, and so are ignored. */
  public boolean hasTrustedStatistics() {
    return adoption == null || adoption.verification() == Adoption.Verification.PASSED;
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
  public Value getConstant(int fieldId) {
    return adoption == null ? Value.NULL : adoption.constants().getOrDefault(fieldId, Value.NULL);
  }
}
