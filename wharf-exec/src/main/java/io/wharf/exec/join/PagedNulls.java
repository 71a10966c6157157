package io.wharf.exec.join;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.vector.ColumnVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the NULL flags of one column of {@link BuildPages} by row id. Not thread-safe. */
final class PagedNulls {
  private final ColumnVector[] pages;
  private final boolean isNullable;
  private boolean[] flags = {};

  PagedNulls(ColumnVector[] pages) {
    this.pages = pages;
    isNullable = Arrays.stream(pages).anyMatch(page -> page.nulls() != null);
  }

  /** Returns flags that are valid until the next call, or null if no row is NULL. */
  boolean @Nullable [] gather(int[] ids, int count) {
    if (!isNullable) {
      return null;
    }
    flags = Buffers.reserve(flags, count);
    for (int i = 0; i < count; i++) {
      flags[i] = pages[ids[i] >>> BuildPages.ROW_BITS].isNull(ids[i] & BuildPages.ROW_MASK);
    }
    return flags;
  }
}
