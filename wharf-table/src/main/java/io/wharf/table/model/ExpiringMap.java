package io.wharf.table.model;

import java.time.Duration;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** An immutable map by name whose oldest entries expire, by log time. */
record ExpiringMap<E extends ExpiringMap.Entry>(
    PMap<String, E> entriesByName, TreePSet<E> entriesByAge) {
  interface Entry {
    String name();

    long timestampMillis();
  }

  static <E extends Entry> ExpiringMap<E> createEmpty() {
    return new ExpiringMap<>(
        TreePMap.<String, E>empty(),
        TreePSet.empty(
            Comparator.<E>comparingLong(Entry::timestampMillis).thenComparing(Entry::name)));
  }

  @Nullable E findEntry(String name) {
    return entriesByName.get(name);
  }

  /** Replaces any entry of that name, and removes those that are {@code retention} older. */
  ExpiringMap<E> putEntry(E entry, int maxCount, Duration retention) {
    ExpiringMap<E> others =
        removeEntry(entry.name())
            .removeOldest(maxCount - 1, entry.timestampMillis() - retention.toMillis());
    return new ExpiringMap<>(
        others.entriesByName.plus(entry.name(), entry), others.entriesByAge.plus(entry));
  }

  ExpiringMap<E> removeEntry(String name) {
    E entry = findEntry(name);
    return entry == null
        ? this
        : new ExpiringMap<>(entriesByName.minus(name), entriesByAge.minus(entry));
  }

  /** Keeps at most {@code maxCount} entries, and none from before {@code limitMillis}. */
  ExpiringMap<E> removeOldest(int maxCount, long limitMillis) {
    ExpiringMap<E> remaining = this;
    for (E entry : entriesByAge) {
      if (remaining.entriesByName.size() <= maxCount && entry.timestampMillis() >= limitMillis) {
        break;
      }
      remaining = remaining.removeEntry(entry.name());
    }
    return remaining;
  }
}
