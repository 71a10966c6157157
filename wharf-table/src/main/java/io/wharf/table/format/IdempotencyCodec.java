package io.wharf.table.format;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.KeyAnnouncements;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored form of idempotency keys, in log entries and in checkpoints. */
public final class IdempotencyCodec {
  private IdempotencyCodec() {}

  public static void encodeKey(IdempotencyKey key, Stored.Statement.Builder statement) {
    statement
        .setIdempotencyKey(key.name())
        .setIdempotencyDigest(key.digest())
        .setIdempotencyAborted(key.aborted());
  }

  /** Returns null if {@code statement} has no key. */
  public static @Nullable IdempotencyKey decodeKey(Stored.Statement statement) {
    return statement.hasIdempotencyKey()
        ? new IdempotencyKey(
            statement.getIdempotencyKey(),
            statement.getIdempotencyDigest(),
            statement.getIdempotencyAborted())
        : null;
  }

  static Stored.IdempotencyChange encodeChange(Change.IdempotencyChange change) {
    Stored.IdempotencyChange.Builder stored = Stored.IdempotencyChange.newBuilder();
    return (switch (change) {
          case Change.AnnounceKey(String keyName, boolean followsFailedWrite) ->
              stored.setKeyName(keyName).setAnnounceKey(followsFailedWrite);
          case Change.ClaimKey(String keyName) -> stored.setKeyName(keyName).setClaimKey(true);
          case Change.DeclareWrite write ->
              stored
                  .setKeyName(write.keyName())
                  .setDeclareWrite(
                      Stored.IdempotencyChange.DeclareWrite.newBuilder()
                          .setOwnerPrefix(write.ownerPrefix())
                          .setDigest(write.digest())
                          .setStartSequence(write.startSequence())
                          .setStartMillis(write.startMillis()));
        })
        .build();
  }

  static Change.IdempotencyChange decodeChange(Stored.IdempotencyChange stored) {
    Stored.IdempotencyChange.DeclareWrite write = stored.getDeclareWrite();
    return switch (stored.getKindCase()) {
      case ANNOUNCE_KEY -> new Change.AnnounceKey(stored.getKeyName(), stored.getAnnounceKey());
      case CLAIM_KEY -> new Change.ClaimKey(stored.getKeyName());
      case DECLARE_WRITE ->
          new Change.DeclareWrite(
              write.getOwnerPrefix(),
              stored.getKeyName(),
              write.getDigest(),
              write.getStartSequence(),
              write.getStartMillis());
      case KIND_NOT_SET ->
          throw new WharfException(
              SqlState.DATA_CORRUPTED, "stored idempotency change has no kind");
    };
  }

  public static Stored.KeyAnnouncements encodeAnnouncements(KeyAnnouncements state) {
    Stored.KeyAnnouncements.Builder stored = Stored.KeyAnnouncements.newBuilder();
    for (KeyAnnouncements.Announcement announcement : state.getAnnouncements()) {
      stored
          .addAnnouncementsBuilder()
          .setKeyName(announcement.name())
          .setFirstSequence(announcement.firstSequence())
          .setLastSequence(announcement.lastSequence())
          .setRetry(announcement.isRetry())
          .setClaimSequence(announcement.claimSequence())
          .setTimestampMillis(announcement.timestampMillis());
    }
    for (KeyAnnouncements.KeylessWrite write : state.getKeylessWrites()) {
      stored
          .addKeylessWritesBuilder()
          .setDigest(write.name())
          .setStartSequence(write.startSequence())
          .setTimestampMillis(write.timestampMillis());
    }
    return stored.build();
  }

  public static KeyAnnouncements decodeAnnouncements(Stored.KeyAnnouncements stored) {
    KeyAnnouncements state = KeyAnnouncements.EMPTY;
    for (Stored.KeyAnnouncements.Announcement entry : stored.getAnnouncementsList()) {
      state =
          state.addAnnouncement(
              new KeyAnnouncements.Announcement(
                  entry.getKeyName(),
                  entry.getFirstSequence(),
                  entry.getLastSequence(),
                  entry.getRetry(),
                  entry.getClaimSequence(),
                  entry.getTimestampMillis()));
    }
    for (Stored.KeyAnnouncements.KeylessWrite write : stored.getKeylessWritesList()) {
      state =
          state.addKeylessWrite(
              new KeyAnnouncements.KeylessWrite(
                  write.getDigest(), write.getStartSequence(), write.getTimestampMillis()));
    }
    return state;
  }

  public static List<Stored.Checkpoint.Result> encodeKeys(IdempotencyKeys keys) {
    return keys.getEntries().stream()
        .map(
            entry ->
                Stored.Checkpoint.Result.newBuilder()
                    .setIdempotencyKey(entry.key().name())
                    .setDigest(entry.key().digest())
                    .setAborted(entry.key().aborted())
                    .setSequence(entry.result().sequence())
                    .setPosition(entry.result().position())
                    .setCommandTag(entry.result().commandTag())
                    .setRowCount(entry.result().rowCount())
                    .setTimestampMillis(entry.timestampMillis())
                    .build())
        .toList();
  }

  /** A key without a timestamp is retained as if it was committed at {@code checkpointMillis}. */
  public static IdempotencyKeys decodeKeys(
      List<Stored.Checkpoint.Result> results, long checkpointMillis) {
    IdempotencyKeys keys = IdempotencyKeys.EMPTY;
    for (Stored.Checkpoint.Result result : results) {
      keys =
          keys.addEntry(
              new IdempotencyKeys.Entry(
                  new IdempotencyKey(
                      result.getIdempotencyKey(), result.getDigest(), result.getAborted()),
                  new CommitOutcome.Committed(
                      result.getSequence(),
                      result.getPosition(),
                      result.getCommandTag(),
                      result.getRowCount()),
                  result.hasTimestampMillis() ? result.getTimestampMillis() : checkpointMillis));
    }
    return keys;
  }
}
