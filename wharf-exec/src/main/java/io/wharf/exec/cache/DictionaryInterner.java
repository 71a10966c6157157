package io.wharf.exec.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.vector.Dictionary;
import io.wharf.vector.Hashing;
import java.util.Arrays;

/**
 * Makes cached columns with equal dictionaries share one instance. Operators remember their results
 * by a dictionary's identity, and so keep them from one segment or file to the next. Thread-safe.
 *
 * <p>Invariant: references are weak, so a dictionary lives no longer than its columns.
 */
final class DictionaryInterner {
  private static final Cache<Long, Dictionary> DICTIONARIES_BY_HASH =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private DictionaryInterner() {}

  /** Returns a dictionary with the same entries in the same order. */
  static Dictionary internDictionary(Dictionary dictionary) {
    int size = dictionary.getSize();
    int[] offsets = dictionary.getOffsets();
    long hash = size + Hashing.hashBytes(dictionary.getData(), offsets[0], offsets[size]);
    Dictionary known = DICTIONARIES_BY_HASH.get(hash, _ -> dictionary);
    return Arrays.equals(offsets, 0, size + 1, known.getOffsets(), 0, known.getSize() + 1)
            && Arrays.equals(
                dictionary.getData(),
                offsets[0],
                offsets[size],
                known.getData(),
                offsets[0],
                offsets[size])
        ? known
        : dictionary;
  }
}
