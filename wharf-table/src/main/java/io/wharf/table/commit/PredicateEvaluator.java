package io.wharf.table.commit;

import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.ScanRead;
import java.util.List;

/** Decides what statistics and bitmaps cannot. Thread-safe; calls block. */
public interface PredicateEvaluator {
  /**
   * Returns whether any live row of {@code files} matches {@code read}. The files are distinct and
   * not marked as committed, since their deletion vectors only select the rows to test.
   */
  boolean matchesAnyRow(ScanRead read, List<FileVersion> files);

  /** May also stop early, once {@code cancellationCheck} throws. */
  default boolean matchesAnyRow(
      ScanRead read, List<FileVersion> files, Runnable cancellationCheck) {
    return matchesAnyRow(read, files);
  }
}
