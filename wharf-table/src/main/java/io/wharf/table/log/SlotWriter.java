package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ReserveFiles;
import io.wharf.table.Environment;
import io.wharf.table.model.StatementSummary;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the store requests of an append. One thread writes at a time.
 *
 * <p>Invariant: a write succeeds only if the store held entry 0 and the previous entry at some time
 * after the write began. In a remote store, that check runs beside the conditional PUT, so an
 * append takes one round trip. A failed check can then leave one entry after a gap, which no node
 * applies.
 */
final class SlotWriter {
  private static final int LOCAL_ATTEMPT_COUNT = 3;
  private static final long LISTING_RETENTION_MILLIS = 2000;

  private record Listing(long highestSequence, long startMillis) {}

  private final CommitLog log;
  private final Environment environment;
  private final ObjectStore store;
  private final LogSlots slots;

  /** Null until this node has tried to become the leader. */
  private volatile @Nullable Listing lastListing;

  SlotWriter(CommitLog log, Environment environment, LogSlots slots) {
    this.log = log;
    this.environment = environment;
    this.store = environment.store();
    this.slots = slots;
  }

  /** Returns the content of the entry's slot after the write. See {@link CommitLog#append}. */
  byte[] writeSlot(AppliedEntry entry) throws IOException {
    long sequence = entry.snapshot().getSequence();
    // A remote store repeats its requests itself, until its own deadline.
    int attemptCount = store.isRemote() ? 1 : LOCAL_ATTEMPT_COUNT;
    IOException failure = null;
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      try {
        // A collision may be with an earlier attempt of this write, so the slot's content decides.
        byte[] winner =
            checkAndPut(entry)
                ? slots.confirmWrite(sequence, entry.bytes())
                : slots.readSlot(sequence);
        if (winner != null) {
          return winner;
        }
      } catch (IOException e) {
        failure = e;
      } catch (WharfException e) {
        if (failure == null) {
          throw e;
        }
      }
    }
    throw new IOException("log entry %d could not be written: %s".formatted(sequence, failure));
  }

  private boolean checkAndPut(AppliedEntry entry) throws IOException {
    long sequence = entry.snapshot().getSequence();
    boolean isTakeover = !entry.snapshot().getCommitter().equals(log.getLatest().getCommitter());
    // A flat name may be that of a slot of a restored warehouse.
    if (store.isRemote()
        && !isTakeover
        && !log.hasLostTail()
        && sequence > slots.getNames().lastFlatSequence()
        && FastPath.CONCURRENT_TAIL_CHECK.tryUse()) {
      return putBesideCheck(entry);
    }
    log.verifyTail();
    // A node that takes over may be far behind, where an absent slot is not the tail.
    if (isTakeover) {
      requireNoGap(sequence);
    }
    return putEntry(entry);
  }

  private boolean putBesideCheck(AppliedEntry entry) throws IOException {
    CompletableFuture<Void> check = environment.startAction(log, CommitLog::verifyTail);
    boolean isCreated = putEntry(entry);
    try {
      Environment.awaitAction(check);
      return isCreated;
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        // The entry is written, and the check's error must not claim otherwise.
        throw new IOException(e.getMessage(), e);
      }
      if (isCreated) {
        throw WharfException.format(
            SqlState.DATA_CORRUPTED,
            "%s. Unless you put the lost entries back, delete the unacknowledged entry \"%s\"",
            e.getMessage(),
            slots.getNames().getName(entry.snapshot().getSequence()));
      }
      throw e;
    }
  }

  private boolean putEntry(AppliedEntry entry) throws IOException {
    String name = slots.getNames().getName(entry.snapshot().getSequence());
    return entry.commits().stream()
            .anyMatch(commit -> commit.summary().commandTag().equals(StatementSummary.VACUUM_TAG))
        ? ReserveFiles.putIfAbsent(store, name, entry.bytes())
        : store.putIfAbsent(name, entry.bytes());
  }

  /** A recent listing is reused, or a busy committer would win every race for a slot. */
  private void requireNoGap(long sequence) throws IOException {
    long nowMillis = environment.clockMillis().getAsLong();
    Listing listing = lastListing;
    if (listing == null
        || sequence <= listing.highestSequence()
        || Math.abs(nowMillis - listing.startMillis()) >= LISTING_RETENTION_MILLIS) {
      lastListing =
          new Listing(LogContinuity.requireNoGap(store, slots.getNames(), sequence), nowMillis);
    }
  }
}
