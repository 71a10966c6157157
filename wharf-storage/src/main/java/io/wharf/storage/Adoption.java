package io.wharf.storage;

import com.github.benmanes.caffeine.cache.Interner;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;

/**
 * How to read a data file that another writer produced. Wharf never deletes such a file.
 *
 * @param fieldIds for each top-level column of the file, the field that it holds, or {@link
 *     NameMapping#NO_FIELD}
 * @param constants by field id, the non-null value of each partition column that the file lacks
 */
public record Adoption(List<Integer> fieldIds, Map<Integer, Value> constants) {
  private static final Interner<Adoption> INSTANCES = Interner.newWeakInterner();

  /** Returns an equal instance that the files of a table share. */
  public Adoption intern() {
    return INSTANCES.intern(this);
  }
}
