package io.wharf.coordinator.commit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.table.commit.SourceReads;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The copies whose last transaction on this coordinator had to validate their {@link SourceReads}.
 * A job's next run has a new session, and learns here that it should reserve them. Thread-safe.
 */
public final class CopyHistory {
  private static final int MAX_KEY_COUNT = 10_000;

  @GuardedBy("this")
  private final SequencedSet<Integer> validatedKeys = new LinkedHashSet<>();

  /** Records, by {@link SourceReads#computeCopyKey}, whether each copy was validated. */
  public synchronized void recordCopies(Map<Integer, Boolean> isValidatedByKey) {
    for (Map.Entry<Integer, Boolean> copy : isValidatedByKey.entrySet()) {
      validatedKeys.remove(copy.getKey());
      if (copy.getValue()
          && validatedKeys.add(copy.getKey())
          && validatedKeys.size() > MAX_KEY_COUNT) {
        validatedKeys.removeFirst();
      }
    }
  }

  public synchronized boolean wasValidated(int copyKey) {
    return validatedKeys.contains(copyKey);
  }
}
