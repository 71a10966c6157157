package io.wharf.table.model;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys that were set outside their write's transaction, and the writes without a
 * key that may belong to one. A connection pool can send the two to different sessions and
 * coordinators, so only the log can tell that such a write is a retry. Immutable and thread-safe.
 */
public final class KeyAnnouncements {
  /** A write that starts later than this after a SET does not belong to it. */
  static final Duration MAX_WRITE_DELAY = Duration.ofMinutes(10);

  static final int MAX_ENTRY_COUNT = 50_000;
  public static final long UNCLAIMED = Long.MAX_VALUE;
  public static final KeyAnnouncements EMPTY =
      new KeyAnnouncements(ExpiringMap.createEmpty(), ExpiringMap.createEmpty());

  /**
   * The SETs of one key.
   *
   * @param firstSequence the first SET that no write has claimed, or else the last SET
   * @param isRetry whether a write may have committed for an earlier SET
   * @param claimSequence when a write reached the session of the last SET, or {@link #UNCLAIMED}
   */
  public record Announcement(
      String name,
      long firstSequence,
      long lastSequence,
      boolean isRetry,
      long claimSequence,
      long timestampMillis)
      implements ExpiringMap.Entry {
    /** Returns whether two writes may belong to different SETs, whichever commits first. */
    boolean separatesWrites(long committedStartSequence, Change.DeclareWrite write) {
      boolean mayBeEarlierRun =
          write.keyName().isEmpty()
              ? followsEarlierSet(write.startSequence())
              : write.startSequence() < lastSequence;
      return followsEarlierSet(committedStartSequence)
          || (mayBeEarlierRun && committedStartSequence >= lastSequence);
    }

    /** Returns whether a write has reached the session of every SET. */
    boolean isFullyClaimed() {
      return firstSequence == lastSequence && claimSequence != UNCLAIMED;
    }

    /** Of two claims after the last SET, one is the late claim of the SET before. */
    Announcement withClaim(long sequence) {
      return new Announcement(
          name,
          claimSequence == UNCLAIMED ? firstSequence : lastSequence,
          lastSequence,
          isRetry,
          sequence,
          timestampMillis);
    }

    private boolean followsEarlierSet(long startSequence) {
      return firstSequence <= startSequence && startSequence < lastSequence;
    }
  }

  /** The last declared commit without a key whose writes have the digest {@code name}. */
  public record KeylessWrite(String name, long startSequence, long timestampMillis)
      implements ExpiringMap.Entry {}

  private final ExpiringMap<Announcement> announcements;
  private final ExpiringMap<KeylessWrite> keylessWrites;

  private KeyAnnouncements(
      ExpiringMap<Announcement> announcements, ExpiringMap<KeylessWrite> keylessWrites) {
    this.announcements = announcements;
    this.keylessWrites = keylessWrites;
  }

  public Collection<Announcement> getAnnouncements() {
    return announcements.entriesByAge();
  }

  public Collection<KeylessWrite> getKeylessWrites() {
    return keylessWrites.entriesByAge();
  }

  public KeyAnnouncements addAnnouncement(Announcement announcement) {
    return new KeyAnnouncements(
        announcements.putEntry(announcement, MAX_ENTRY_COUNT, IdempotencyKeys.RETENTION),
        keylessWrites);
  }

  public KeyAnnouncements addKeylessWrite(KeylessWrite write) {
    return new KeyAnnouncements(
        announcements, keylessWrites.putEntry(write, MAX_ENTRY_COUNT, IdempotencyKeys.RETENTION));
  }

  public KeyAnnouncements removeExpired(long nowMillis) {
    long limitMillis = nowMillis - IdempotencyKeys.RETENTION.toMillis();
    return new KeyAnnouncements(
        announcements.removeOldest(MAX_ENTRY_COUNT, limitMillis),
        keylessWrites.removeOldest(MAX_ENTRY_COUNT, limitMillis));
  }

  public boolean isAnnounced(String keyName) {
    return announcements.findEntry(keyName) != null;
  }

  /** Returns null unless the key's last SET may be a retry. */
  public @Nullable Announcement findRetry(String keyName) {
    Announcement announcement = announcements.findEntry(keyName);
    return announcement != null && announcement.isRetry() ? announcement : null;
  }

  /** Returns the announcements to which a write of that user without a key may belong. */
  public Stream<Announcement> streamCandidates(
      String ownerPrefix, long startSequence, long startMillis) {
    return announcements.entriesByAge().descendingSet().stream()
        .takeWhile(
            announcement ->
                startMillis - announcement.timestampMillis() <= MAX_WRITE_DELAY.toMillis())
        .filter(
            announcement ->
                startSequence < announcement.claimSequence()
                    && IdempotencyKey.getOwnerPrefix(announcement.name()).equals(ownerPrefix));
  }

  /**
   * Returns the start sequence of the user's last declared write with {@code digest} and no key, or
   * -1.
   */
  public long findKeylessSequence(String ownerPrefix, String digest) {
    KeylessWrite write = keylessWrites.findEntry(DigestBuilder.computeDigest(ownerPrefix, digest));
    return write == null ? -1 : write.startSequence();
  }

  /** A retry's announcement outlives the commit, because its first run may still be in flight. */
  public KeyAnnouncements commitKey(String keyName) {
    return findRetry(keyName) != null
        ? this
        : new KeyAnnouncements(announcements.removeEntry(keyName), keylessWrites);
  }

  /** Returns the state after {@code change}, or throws 55000 if it declares a separated retry. */
  public KeyAnnouncements applyChange(
      Change.IdempotencyChange change, IdempotencyKeys committed, long sequence, long nowMillis) {
    return switch (change) {
      case Change.AnnounceKey(String name, boolean followsFailedWrite) -> {
        Announcement earlier = followsFailedWrite ? findRetry(name) : announcements.findEntry(name);
        yield addAnnouncement(
            new Announcement(
                name,
                earlier == null || earlier.isFullyClaimed() ? sequence : earlier.firstSequence(),
                sequence,
                earlier != null || committed.findEntry(name) != null,
                UNCLAIMED,
                nowMillis));
      }
      case Change.ClaimKey(String name) -> {
        Announcement announcement = announcements.findEntry(name);
        yield announcement == null ? this : addAnnouncement(announcement.withClaim(sequence));
      }
      case Change.DeclareWrite write -> {
        requireFirstRun(write, committed);
        yield write.keyName().isEmpty()
            ? addKeylessWrite(
                new KeylessWrite(
                    DigestBuilder.computeDigest(write.ownerPrefix(), write.digest()),
                    write.startSequence(),
                    nowMillis))
            : this;
      }
    };
  }

  private void requireFirstRun(Change.DeclareWrite write, IdempotencyKeys committed) {
    Stream<Announcement> retries =
        write.keyName().isEmpty()
            ? streamCandidates(write.ownerPrefix(), write.startSequence(), write.startMillis())
                .filter(Announcement::isRetry)
            : Stream.ofNullable(findRetry(write.keyName()));
    long earlierStart = findKeylessSequence(write.ownerPrefix(), write.digest());
    for (Announcement retry : retries.toList()) {
      IdempotencyKeys.Entry entry = committed.findEntry(retry.name());
      if (entry != null
          ? write.keyName().isEmpty() && entry.key().coversWrites(write.digest())
          : retry.separatesWrites(earlierStart, write)) {
        throw WharfException.format(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "this write may already be applied, because it and the SET of idempotency key \"%s\" reached"
                + " different sessions: behind a connection pool, use SET LOCAL in the write's transaction",
            retry.name().substring(IdempotencyKey.getOwnerPrefix(retry.name()).length()));
      }
    }
  }
}
