package io.wharf.table.format;

import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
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
