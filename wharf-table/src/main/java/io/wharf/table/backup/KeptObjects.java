package io.wharf.table.backup;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses which of the objects that a backup already has are read again. Each was verified when it
 * was copied, and reading all would cost as much as a new backup.
 *
 * <p>Invariant: an object whose size is wrong or unknown is always chosen.
 */
final class KeptObjects {
  /** A smaller object costs about as much time to read, so it counts as this. */
  private static final long MIN_SAMPLED_OBJECT_BYTES = 1 << 20;

  private KeptObjects() {}

  /** Returns by name the sizes of the table objects in {@code store}. */
  static Map<String, Long> listSizes(ObjectStore store) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    store.list(ObjectNames.DATA_PREFIX).forEach(object -> sizes.put(object.name(), object.size()));
    return sizes;
  }

  /**
   * Returns the names of {@code keptSizes} to verify.
   *
   * @param sampleBytes random objects of the right size are added until they have this many bytes
   */
  static Set<String> selectForVerification(
      ObjectStore source, ReachableObjects objects, Map<String, Long> keptSizes, long sampleBytes)
      throws IOException {
    Map<String, Long> sourceSizes = keptSizes.isEmpty() ? Map.of() : listSizes(source);
    List<Map.Entry<String, Long>> entries = new ArrayList<>(keptSizes.entrySet());
    Collections.shuffle(entries);
    Set<String> names = new HashSet<>();
    long sampledBytes = 0;
    for (Map.Entry<String, Long> kept : entries) {
      DataFile file = objects.findDataFile(kept.getKey());
      long expectedSize =
          file == null ? sourceSizes.getOrDefault(kept.getKey(), -1L) : file.byteSize();
      if (kept.getValue() != expectedSize) {
        names.add(kept.getKey());
      } else if (sampledBytes < sampleBytes) {
        names.add(kept.getKey());
        sampledBytes += Math.max(expectedSize, MIN_SAMPLED_OBJECT_BYTES);
      }
    }
    return names;
  }
}
