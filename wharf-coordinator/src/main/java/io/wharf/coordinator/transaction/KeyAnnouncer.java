package io.wharf.coordinator.transaction;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.KeyAnnouncements;
import io.wharf.table.model.Role;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Logs what {@link KeyAnnouncements} needs to know of one session's idempotency keys and writes.
 * Confined to the session's thread.
 */
final class KeyAnnouncer {
  private final CommitService commits;

  /** The key of the session's last write, unless a key was announced since. */
  private String attemptedKeyName = "";

  /** Null unless the session has announced a key, and no write has claimed it. */
  private @Nullable String unclaimedKeyName;

  private long startSequence;
  private long startMillis;

  /**
   * The writes without a key that follow a write with one in autocommit mode.
   *
   * @param firstRunSequence the commit of the key
   * @param currentRunSequence the same, or the newest sequence when this session repeated that
   *     commit
   */
  private record Script(long firstRunSequence, long currentRunSequence) {}

  /**
   * Null unless the session has used a key in autocommit mode, and has not set or reset it since.
   */
  private @Nullable Script script;

  KeyAnnouncer(CommitService commits) {
    this.commits = commits;
  }

  /** Logs that {@code keyName} outlives the transaction that set it. */
  void announceKey(String keyName) {
    commitChange(new Change.AnnounceKey(keyName, keyName.equals(attemptedKeyName)));
    attemptedKeyName = "";
    unclaimedKeyName = keyName;
  }

  /** Lets the client repeat the write of {@code keyName}, which it has reset, without a key. */
  void releaseKey(String keyName) {
    if (commits.getLastKnownSnapshot().getIdempotencyKeys().findEntry(keyName) != null) {
      claimKey(keyName);
    }
  }

  /** Notes a transaction's first durable write, whose {@code keyName} is empty if it has no key. */
  void beginWrite(String keyName) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    startSequence = snapshot.getSequence();
    startMillis = snapshot.getTimestampMillis();
    attemptedKeyName = keyName;
    claimKey(keyName);
  }

  /** Notes that the session has committed or repeated {@code keyName} in autocommit mode. */
  void beginScript(String keyName, boolean isRepeated) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    IdempotencyKeys.Entry entry = snapshot.getIdempotencyKeys().findEntry(keyName);
    script =
        new Script(
            isRepeated && entry != null ? entry.result().sequence() : snapshot.getSequence(),
            snapshot.getSequence());
  }

  void endScript() {
    script = null;
  }

  /**
   * Returns the change that the transaction must commit with, or null if no key may concern it.
   *
   * @throws WharfException 55000 if it repeats a write that followed the first run of the session's
   *     key
   */
  Change.@Nullable DeclareWrite declareWrite(Role owner, String keyName, WriteDigest digest) {
    if (keyName.isEmpty() && digest.isIdempotent()) {
      return null;
    }

    KeyAnnouncements announcements = commits.getLastKnownSnapshot().getKeyAnnouncements();
    String ownerPrefix = IdempotencyKey.qualifyName(owner, "");
    if (script != null && keyName.isEmpty()) {
      long sequence = announcements.findKeylessSequence(ownerPrefix, digest.all());
      if (script.firstRunSequence() <= sequence && sequence < script.currentRunSequence()) {
        throw WharfException.format(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "this write has already run at version %d, after the first run of the session's idempotency key:"
                + " RESET wharf.idempotency_key to apply it again",
            sequence);
      }
    }
    // The retry of an announced key may overtake this commit.
    boolean isDeclared =
        keyName.isEmpty()
            ? script != null
                || announcements
                    .streamCandidates(ownerPrefix, startSequence, startMillis)
                    .findAny()
                    .isPresent()
            : announcements.isAnnounced(keyName);
    return isDeclared
        ? new Change.DeclareWrite(ownerPrefix, keyName, digest.all(), startSequence, startMillis)
        : null;
  }

  private void claimKey(String keyName) {
    KeyAnnouncements.Announcement retry =
        commits.getLastKnownSnapshot().getKeyAnnouncements().findRetry(keyName);
    if (keyName.equals(unclaimedKeyName)
        || (retry != null && retry.claimSequence() == KeyAnnouncements.UNCLAIMED)) {
      commitChange(new Change.ClaimKey(keyName));
      unclaimedKeyName = null;
    }
  }

  /** No row depends on the outcome, so an unknown one is reported as a failure. */
  private void commitChange(Change.IdempotencyChange change) {
    try {
      commits.commit(
          CommitRequest.of(commits.getLastKnownSnapshot().getSequence(), "SET", change),
          Duration.ZERO);
    } catch (WharfException e) {
      throw e.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          ? new WharfException(
              SqlState.IO_ERROR, "could not log the idempotency key: " + e.getMessage(), e)
          : e;
    }
  }
}
