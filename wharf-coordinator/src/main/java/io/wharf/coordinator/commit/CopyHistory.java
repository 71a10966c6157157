package io.wharf.coordinator.commit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.table.commit.SourceReads;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Whether the last transaction of each copy on this coordinator had to validate its {@link
 * SourceReads}. A job's next run has a new session, and learns here whether it should reserve them.
 * Thread-safe.
 */
public final class CopyHistory {
  /** The limit of each set, so that frequent unvalidated copies do not evict the validated ones. */
  private static final int MAX_KEY_COUNT = 10_000;

  @GuardedBy("this")
  private final SequencedSet<Integer> validatedKeys = new LinkedHashSet<>();

  @GuardedBy("this")
  private final SequencedSet<Integer> unvalidatedKeys = new LinkedHashSet<>();

  /** Records, by {@link SourceReads#computeCopyKey}, whether each copy was validated. */
  public synchronized void recordCopies(Map<Integer, Boolean> isValidatedByKey) {
    for (Map.Entry<Integer, Boolean> copy : isValidatedByKey.entrySet()) {
      validatedKeys.remove(copy.getKey());
      unvalidatedKeys.remove(copy.getKey());
      SequencedSet<Integer> keys = copy.getValue() ? validatedKeys : unvalidatedKeys;
      keys.add(copy.getKey());
      if (keys.size() > MAX_KEY_COUNT) {
        keys.removeFirst();
      }
    }
  }

  /**
   * Returns whether the copy's last run was validated, or {@code defaultValue} if none is known.
   */
  public synchronized boolean predictValidation(int copyKey, boolean defaultValue) {
    return validatedKeys.contains(copyKey) || (defaultValue && !unvalidatedKeys.contains(copyKey));
  }
}
