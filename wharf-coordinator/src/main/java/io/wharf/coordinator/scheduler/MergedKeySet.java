package io.wharf.coordinator.scheduler;

import io.wharf.exec.scan.KeySet;
import io.wharf.storage.ObjectStore;
import io.wharf.worker.StoredKeySets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The union of the key sets that the tasks of a stage produced.
 *
 * @param objectName the object that holds {@code serialized}, whose name tasks receive instead of
 *     the bytes; null if there is none
 */
public record MergedKeySet(KeySet keys, byte[] serialized, @Nullable String objectName) {
  /** A read set contains serialized key sets up to this size, and names the others. */
  private static final int MAX_INLINE_BYTES = 32 << 10;

  /** Adds this set to the inline or the named key sets of a task or a read predicate. */
  public void addTo(
      int filterId, Map<Integer, byte[]> inlineSets, Map<Integer, String> objectNames) {
    if (objectName == null) {
      inlineSets.put(filterId, serialized);
    } else {
      objectNames.put(filterId, objectName);
    }
  }

  /**
   * Returns this set in its stored format, and with an object name unless it has one or is small
   * enough without.
   */
  public MergedKeySet storeIfLarge(ObjectStore store, long tableId, long startSequence) {
    if (!KeySet.isStorable(serialized)) {
      return new MergedKeySet(keys, keys.serialize(), null)
          .storeIfLarge(store, tableId, startSequence);
    }
    // Nodes cache the chunks of a stored set under its name.
    return objectName != null || (serialized.length <= MAX_INLINE_BYTES && !keys.isStored())
        ? this
        : new MergedKeySet(
            keys, serialized, StoredKeySets.writeKeySet(store, tableId, startSequence, serialized));
  }
}
