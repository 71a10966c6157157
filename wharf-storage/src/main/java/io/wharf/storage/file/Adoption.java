package io.wharf.storage.file;

import com.github.benmanes.caffeine.cache.Interner;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to read a data file that another writer produced. Wharf never deletes such a file.
 *
 * @param fieldIds for each top-level column of the file, the field that it holds, or {@link
 *     NameMapping#NO_FIELD}
 * @param constants by field id, the value of each partition column that the file lacks, and of each
 *     column of Parquet's null type, unless both it and the field's initial default are NULL
 * @param widenedColumnIndexes the decimal columns of up to 18 digits whose field has more
 * @param verification of the file's statistics, by comparing them with its values
 * @param icebergVerification FAILED if Iceberg readers may misread a column, or would use the row
 *     ids that the file stores; PENDING unless {@code verification} is PASSED
 */
public record Adoption(
    List<Integer> fieldIds,
    Map<Integer, Value> constants,
    List<Integer> widenedColumnIndexes,
    Verification verification,
    Verification icebergVerification) {
  /** The outcome of a check of the file. */
  public enum Verification {
    PENDING,
    PASSED,
    FAILED
  }

  private static final Interner<Adoption> INSTANCES = Interner.newWeakInterner();

  /** Returns the column of a file, adopted or not, that holds a field; null if there is none. */
  public static @Nullable ParquetColumn findColumn(
      @Nullable Adoption adoption, ParquetFooter footer, int fieldId) {
    if (adoption == null) {
      return footer.findColumn(fieldId);
    }
    int columnIndex = adoption.fieldIds().indexOf(fieldId);
    return columnIndex < 0 ? null : footer.getColumns().get(columnIndex);
  }

  /** Returns an equal instance that the files of a table share. */
  public Adoption intern() {
    return INSTANCES.intern(this);
  }
}
