package io.wharf.table;

import io.wharf.storage.file.DataFile;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ColumnBounds} of up to 64 slots, each built when a filter first needs it. Most columns
 * are never filtered, and so cost neither memory nor time at start-up. Thread-safe.
 */
final class LazyBounds {
  private static final int MIN_PARALLEL_CHUNK_COUNT = 32;

  private final Function<KeyRanges, ColumnBounds> builder;

  /** A race only builds a column again. */
  private volatile ColumnBounds[] columns = {};

  private LazyBounds(Function<KeyRanges, ColumnBounds> builder) {
    this.builder = builder;
  }

  /** Takes ownership of {@code files}, in which a free slot is null. */
  static LazyBounds ofFiles(@Nullable DataFile[] files) {
    return new LazyBounds(column -> ColumnBounds.ofFiles(column, files));
  }

  static LazyBounds ofChunks(List<LazyBounds> chunks) {
    return new LazyBounds(
        column -> {
          // After a restart, the first filter on a column decodes the statistics of every file.
          boolean isParallel =
              chunks.stream().filter(chunk -> chunk.findColumn(column) == null).count()
                  >= MIN_PARALLEL_CHUNK_COUNT;
          return ColumnBounds.ofChunks(
              column.source(),
              StreamSupport.stream(chunks.spliterator(), isParallel)
                  .map(chunk -> chunk.getColumn(column))
                  .toList());
        });
  }

  /** Returns the slots of {@code candidates} that may match all {@code filters}. */
  long filter(long candidates, List<KeyRanges> filters) {
    long mask = candidates;
    for (int i = 0; i < filters.size() && mask != 0; i++) {
      mask = getColumn(filters.get(i)).filter(mask, filters.get(i));
    }
    return mask;
  }

  private @Nullable ColumnBounds findColumn(KeyRanges column) {
    for (ColumnBounds bounds : columns) {
      if (bounds.source.equals(column.source())) {
        return bounds;
      }
    }
    return null;
  }

  private ColumnBounds getColumn(KeyRanges column) {
    ColumnBounds bounds = findColumn(column);
    if (bounds != null) {
      return bounds;
    }
    ColumnBounds[] known = columns;
    ColumnBounds[] next = Arrays.copyOf(known, known.length + 1);
    next[known.length] = builder.apply(column);
    columns = next;
    return next[known.length];
  }
}
