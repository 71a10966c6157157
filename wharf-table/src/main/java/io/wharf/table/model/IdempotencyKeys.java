package io.wharf.table.model;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The retained idempotency keys of a snapshot. Immutable and thread-safe.
 *
 * <p>A key is retained for {@link #RETENTION} of log time, whatever garbage collection expires.
 * Above {@link #MAX_COUNT} keys, the user with the most loses their oldest, but none that is
 * younger than {@link #MIN_RETENTION}: that user's new keys are refused instead.
 */
public final class IdempotencyKeys {
  static final Duration RETENTION = Duration.ofDays(7);
  static final Duration MIN_RETENTION = Duration.ofHours(1);
  private static final Duration MAX_CLOCK_STEP = Duration.ofDays(1);
  static final int MAX_COUNT = 200_000;

  public static final IdempotencyKeys EMPTY =
      new IdempotencyKeys(TreePMap.empty(), TreePMap.empty());

  private static final TreePSet<Entry> NO_ENTRIES =
      TreePSet.empty(
          Comparator.comparingLong(Entry::timestampMillis)
              .thenComparingLong(entry -> entry.result().sequence())
              .thenComparing(entry -> entry.key().name()));

  /** A key, and the commit that stored it. */
  public record Entry(IdempotencyKey key, CommitOutcome.Committed result, long timestampMillis) {
    /**
     * Returns whether a transaction with {@code digest} provably repeats this one, which it never
     * does if the key was stored without a digest.
     */
    public boolean isRepeatedBy(String digest) {
      return !key.digest().isEmpty()
          && TransactionDigest.decode(key.digest()).isRepeatedBy(TransactionDigest.decode(digest));
    }

    /** Returns the tables that this transaction may have replaced with {@code tableId}. */
    public List<Long> listPossiblePredecessors(long tableId) {
      return TransactionDigest.decode(key.digest()).listPossiblePredecessors(tableId);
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
      // A true retry can differ too, so this must not advise a new key.
      return WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "idempotency key \"%s\" was committed at version %d with result \"%s\", but %s: this transaction is not applied."
              + " If it is a retry, its first run is committed, as RESOLVE IDEMPOTENCY KEY shows",
          key.getUnqualifiedName(),
          result.sequence(),
          result.commandTag(),
          key.digest().isEmpty()
              ? "by a dropped role or without a digest of its statements"
              : "with different statements, parameters, tables, settings or data");
    }
  }

  private final PMap<String, Entry> entriesByName;

  /** No set is empty. */
  private final PMap<String, TreePSet<Entry>> entriesByOwner;

  private IdempotencyKeys(
      PMap<String, Entry> entriesByName, PMap<String, TreePSet<Entry>> entriesByOwner) {
    this.entriesByName = entriesByName;
    this.entriesByOwner = entriesByOwner;
  }

  /** Returns null if no retained key has the qualified {@code name}. */
  public @Nullable Entry findEntry(String name) {
    return entriesByName.get(name);
  }

  public Collection<Entry> getEntries() {
    return entriesByName.values();
  }

  /** Throws 53400 if the new {@code key} cannot be retained. */
  public void requireCapacity(IdempotencyKey key, long nowMillis) {
    if (entriesByName.size() >= MAX_COUNT) {
      Entry candidate = getEvictionCandidate();
      if (!isOlder(candidate, MIN_RETENTION, nowMillis)
          && candidate.key().getOwnerPrefix().equals(key.getOwnerPrefix())) {
        throw WharfException.format(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "too many idempotency keys: the warehouse retains %d, and this user's are all younger than %d minutes",
            entriesByName.size(),
            MIN_RETENTION.toMinutes());
      }
    }
  }

  /** Adds {@code entry}, which replaces any of the same name. */
  public IdempotencyKeys addEntry(Entry entry) {
    Entry replaced = findEntry(entry.key().name());
    if (replaced != null) {
      return removeEntry(replaced).addEntry(entry);
    }
    String owner = entry.key().getOwnerPrefix();
    return new IdempotencyKeys(
        entriesByName.plus(entry.key().name(), entry),
        entriesByOwner.plus(owner, entriesByOwner.getOrDefault(owner, NO_ENTRIES).plus(entry)));
  }

  /** Makes the keys of the dropped role {@code owner} refuse every write of a later namesake. */
  public IdempotencyKeys removeDigests(Role owner) {
    IdempotencyKeys keys = this;
    for (Entry entry :
        entriesByOwner.getOrDefault(IdempotencyKey.qualifyName(owner, ""), NO_ENTRIES)) {
      IdempotencyKey key = new IdempotencyKey(entry.key().name(), "", entry.key().aborted());
      keys = keys.addEntry(new Entry(key, entry.result(), entry.timestampMillis()));
    }
    return keys;
  }

  /**
   * Accounts for {@code stepMillis} between two log entries. A long step may be a jump of the
   * clock, so keys age by at most {@link #MAX_CLOCK_STEP}.
   */
  public IdempotencyKeys limitAging(long stepMillis) {
    long excessMillis = stepMillis - MAX_CLOCK_STEP.toMillis();
    if (excessMillis <= 0) {
      return this;
    }
    return mapTimestamps(millis -> millis + excessMillis);
  }

  /** After a correction of the clock, the keys' ages are unknown, so they count from it. */
  public IdempotencyKeys restartAging(long nowMillis) {
    return mapTimestamps(_ -> nowMillis);
  }

  private IdempotencyKeys mapTimestamps(LongUnaryOperator mapper) {
    IdempotencyKeys keys = EMPTY;
    for (Entry entry : getEntries()) {
      keys =
          keys.addEntry(
              new Entry(entry.key(), entry.result(), mapper.applyAsLong(entry.timestampMillis())));
    }
    return keys;
  }

  public IdempotencyKeys removeExpired(long nowMillis) {
    IdempotencyKeys keys = this;
    for (TreePSet<Entry> entries : entriesByOwner.values()) {
      for (Entry entry : entries) {
        if (!isOlder(entry, RETENTION, nowMillis)) {
          break;
        }
        keys = keys.removeEntry(entry);
      }
    }
    while (keys.entriesByName.size() > MAX_COUNT
        && isOlder(keys.getEvictionCandidate(), MIN_RETENTION, nowMillis)) {
      keys = keys.removeEntry(keys.getEvictionCandidate());
    }
    return keys;
  }

  private Entry getEvictionCandidate() {
    return Collections.max(entriesByOwner.values(), Comparator.comparingInt(TreePSet::size))
        .first();
  }

  private IdempotencyKeys removeEntry(Entry entry) {
    String owner = entry.key().getOwnerPrefix();
    TreePSet<Entry> remaining = requireNonNull(entriesByOwner.get(owner)).minus(entry);
    return new IdempotencyKeys(
        entriesByName.minus(entry.key().name()),
        remaining.isEmpty() ? entriesByOwner.minus(owner) : entriesByOwner.plus(owner, remaining));
  }

  private static boolean isOlder(Entry entry, Duration age, long nowMillis) {
    return nowMillis - entry.timestampMillis() > age.toMillis();
  }
}
