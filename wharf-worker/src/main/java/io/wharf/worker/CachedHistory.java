package io.wharf.worker;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.log.LogPosition;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The newest log entry on which a node's caches may depend. They identify a file's deleted rows by
 * their number, which holds only within one history. Thread-safe.
 */
final class CachedHistory {
  private final AtomicReference<@Nullable LogPosition> newest = new AtomicReference<>();
  private volatile boolean isRolledBack;

  /** Returns null before the first task. */
  @Nullable LogPosition getPosition() {
    return newest.get();
  }

  /** Does nothing if {@code position} is null. */
  void recordPosition(@Nullable LogPosition position) {
    if (position != null) {
      newest.updateAndGet(
          known ->
              known == null
                      || known.sequence() < position.sequence()
                      || (known.sequence() == position.sequence() && known.writerToken() == null)
                  ? position
                  : known);
    }
  }

  /** Throws XX001 if {@code store} has lost that entry. */
  void requireStored(ObjectStore store) throws IOException {
    LogPosition position = newest.get();
    try {
      if (position != null) {
        position.requireStored(store);
      }
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.DATA_CORRUPTED) {
        isRolledBack = true;
      }
      throw e;
    }
  }

  /** Returns whether {@link #requireStored} has failed, so that the caches must be discarded. */
  boolean isRolledBack() {
    return isRolledBack;
  }
}
