package io.wharf.table.model;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The idempotency keys of a snapshot: the recent ones, and the runs in the store that hold all
 * others. Immutable and thread-safe.
 *
 * <p>Invariant: for {@link #RETENTION} of running time after its commit, a key is recent, or is in
 * a run whose last sequence is at least that of the commit.
 */
public final class IdempotencyKeys {
  public static final Duration RETENTION = Duration.ofDays(7);

  /** Reached only while no run can be written. */
  static final int MAX_RECENT_BYTES = 16 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 32;

  public static final IdempotencyKeys EMPTY = ofRuns(List.of());

  /** A key, and the commit that stored it at the running time {@code runningMillis}. */
  public record Entry(IdempotencyKey key, CommitOutcome.Committed result, long runningMillis) {
    public boolean isRetainedAt(long nowMillis) {
      return isRetained(runningMillis, nowMillis);
    }

    /** Returns whether a transaction with {@code digest} has the same writes as this one. */
    public boolean isRepeatedBy(String digest) {
      return !digest.isEmpty() && key.digest().equals(digest);
    }

    /** Returns the error for a transaction that has this key, but does not repeat this one. */
    public WharfException createReuseError() {
      if (key.aborted()) {
        return WharfException.format(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "idempotency key \"%s\" was resolved as not committed at version %d: this transaction is not applied, and needs a new key",
            key.getUnqualifiedName(),
            result.sequence());
      }
      return createRetryError(
          key.writes() == null
              ? "the results of its statements are not stored, because an earlier release ran them or they exceed %d bytes"
                  .formatted(StoredWrites.MAX_BYTES)
              : "with different statements, parameters, tables, roles, settings or data");
    }

    /** A true retry can get this error too, so it must not advise a new key. */
    public WharfException createRetryError(String cause) {
      return WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "idempotency key \"%s\" is already committed at version %d with result \"%s\", but %s: this transaction is not applied."
              + " If it is a retry, its first run is committed, as RESOLVE IDEMPOTENCY KEY shows",
          key.getUnqualifiedName(),
          result.sequence(),
          result.commandTag(),
          cause);
    }

    /** Returns the approximate length of the stored form. */
    private int estimateBytes() {
      return ENTRY_OVERHEAD_BYTES
          + key.name().length()
          + key.digest().length()
          + result.commandTag().length()
          + (key.writes() == null ? 0 : key.writes().estimateBytes());
    }
  }

  private final PMap<String, Entry> recentEntries;
  private final long recentBytes;

  /** In ascending order of their last sequences. */
  private final List<KeyRun> runs;

  private IdempotencyKeys(PMap<String, Entry> recentEntries, long recentBytes, List<KeyRun> runs) {
    this.recentEntries = recentEntries;
    this.recentBytes = recentBytes;
    this.runs = runs;
  }

  public static IdempotencyKeys ofRuns(List<KeyRun> runs) {
    return new IdempotencyKeys(TreePMap.empty(), 0, runs);
  }

  /** Returns null if no recent key has the qualified {@code name}; a run may still hold it. */
  public @Nullable Entry findRecentEntry(String name, long runningMillis) {
    Entry entry = recentEntries.get(name);
    return entry != null && entry.isRetainedAt(runningMillis) ? entry : null;
  }

  public Collection<Entry> getRecentEntries() {
    return recentEntries.values();
  }

  /** Returns the approximate stored size of the recent keys. */
  public long getRecentBytes() {
    return recentBytes;
  }

  public List<KeyRun> getRuns() {
    return runs;
  }

  /** Returns the runs that may hold a key that was committed after {@code sequence}. */
  public List<KeyRun> listRunsAfter(long sequence) {
    int start = runs.size();
    while (start > 0 && runs.get(start - 1).lastSequence() > sequence) {
      start--;
    }
    return runs.subList(start, runs.size());
  }

  public List<String> listObjectNames() {
    return runs.stream().flatMap(run -> run.listPartNames().stream()).toList();
  }

  /** Throws 53400 if no further key fits into the snapshot. */
  public void requireCapacity() {
    if (recentBytes >= MAX_RECENT_BYTES) {
      throw WharfException.format(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "%d idempotency keys wait to be archived in the store: retry, or see the coordinator's log for the cause",
          recentEntries.size());
    }
  }

  /** Adds {@code entry}, which replaces an expired one of the same name. */
  public IdempotencyKeys addEntry(Entry entry) {
    Entry replaced = recentEntries.get(entry.key().name());
    return new IdempotencyKeys(
        recentEntries.plus(entry.key().name(), entry),
        recentBytes + entry.estimateBytes() - (replaced == null ? 0 : replaced.estimateBytes()),
        runs);
  }

  /** Concurrent archivers can add runs with the same keys, which is harmless. */
  public IdempotencyKeys addRun(Change.ArchiveKeys change) {
    List<KeyRun> next = new ArrayList<>(runs);
    next.removeIf(run -> change.replacedIds().contains(run.id()));
    if (runs.size() - next.size() < change.replacedIds().size()) {
      return this;
    }
    next.add(change.added());
    next.sort(Comparator.comparingLong(KeyRun::lastSequence));
    return removeEntries(
        entry -> entry.result().sequence() <= change.added().lastSequence(), List.copyOf(next));
  }

  public IdempotencyKeys removeExpired(long runningMillis) {
    return removeEntries(
        entry -> !entry.isRetainedAt(runningMillis),
        runs.stream().filter(run -> isRetained(run.newestMillis(), runningMillis)).toList());
  }

  private IdempotencyKeys removeEntries(Predicate<Entry> filter, List<KeyRun> nextRuns) {
    PMap<String, Entry> remaining = recentEntries;
    long byteCount = recentBytes;
    for (Entry entry : recentEntries.values()) {
      if (filter.test(entry)) {
        remaining = remaining.minus(entry.key().name());
        byteCount -= entry.estimateBytes();
      }
    }
    return new IdempotencyKeys(remaining, byteCount, nextRuns);
  }

  private static boolean isRetained(long commitMillis, long nowMillis) {
    return nowMillis - commitMillis <= RETENTION.toMillis();
  }
}
