package io.wharf.table.format;

import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.KeyRun;
import io.wharf.table.model.StoredWrites;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored form of idempotency keys, in log entries, checkpoints and runs. */
public final class IdempotencyCodec {
  private IdempotencyCodec() {}

  public static void encodeKey(IdempotencyKey key, Stored.Statement.Builder statement) {
    statement
        .setIdempotencyKey(key.name())
        .setIdempotencyDigest(key.digest())
        .setIdempotencyAborted(key.aborted());
    if (key.writes() != null) {
      statement.setIdempotencyWrites(encodeWrites(key.writes()));
    }
  }

  /** Returns null if {@code statement} has no key. */
  public static @Nullable IdempotencyKey decodeKey(Stored.Statement statement) {
    return statement.hasIdempotencyKey()
        ? new IdempotencyKey(
            statement.getIdempotencyKey(),
            statement.getIdempotencyDigest(),
            statement.getIdempotencyAborted(),
            statement.hasIdempotencyWrites()
                ? decodeWrites(statement.getIdempotencyWrites())
                : null)
        : null;
  }

  public static void encodeKeys(IdempotencyKeys keys, Stored.Checkpoint.Builder checkpoint) {
    keys.getRecentEntries().forEach(entry -> checkpoint.addResults(encodeEntry(entry)));
    keys.getRuns().forEach(run -> checkpoint.addKeyRuns(encodeRun(run)));
  }

  public static IdempotencyKeys decodeKeys(Stored.Checkpoint checkpoint) {
    IdempotencyKeys keys =
        IdempotencyKeys.ofRuns(
            checkpoint.getKeyRunsList().stream().map(IdempotencyCodec::decodeRun).toList());
    for (Stored.Checkpoint.Result result : checkpoint.getResultsList()) {
      keys = keys.addEntry(decodeEntry(result));
    }
    return keys;
  }

  public static Stored.Checkpoint.Result encodeEntry(IdempotencyKeys.Entry entry) {
    IdempotencyKey key = entry.key();
    Stored.Checkpoint.Result.Builder stored =
        Stored.Checkpoint.Result.newBuilder()
            .setIdempotencyKey(key.name())
            .setDigest(key.digest())
            .setAborted(key.aborted())
            .setSequence(entry.result().sequence())
            .setPosition(entry.result().position())
            .setCommandTag(entry.result().commandTag())
            .setRowCount(entry.result().rowCount())
            .setRunningMillis(entry.runningMillis());
    if (key.writes() != null) {
      stored.setWrites(encodeWrites(key.writes()));
    }
    return stored.build();
  }

  /** A key of formats 1 to 3 has the running time 0, so its retention starts at the upgrade. */
  public static IdempotencyKeys.Entry decodeEntry(Stored.Checkpoint.Result stored) {
    return new IdempotencyKeys.Entry(
        new IdempotencyKey(
            stored.getIdempotencyKey(),
            stored.getDigest(),
            stored.getAborted(),
            stored.hasWrites() ? decodeWrites(stored.getWrites()) : null),
        new CommitOutcome.Committed(
            stored.getSequence(),
            stored.getPosition(),
            stored.getCommandTag(),
            stored.getRowCount()),
        stored.getRunningMillis());
  }

  static Stored.ArchiveKeys encodeChange(Change.ArchiveKeys change) {
    return Stored.ArchiveKeys.newBuilder()
        .setAdded(encodeRun(change.added()))
        .addAllReplacedIds(change.replacedIds())
        .build();
  }

  static Change.ArchiveKeys decodeChange(Stored.ArchiveKeys stored) {
    return new Change.ArchiveKeys(
        decodeRun(stored.getAdded()), List.copyOf(stored.getReplacedIdsList()));
  }

  private static Stored.KeyRun encodeRun(KeyRun run) {
    return Stored.KeyRun.newBuilder()
        .setId(run.id())
        .setStartSequence(run.startSequence())
        .setLastSequence(run.lastSequence())
        .setOldestMillis(run.oldestMillis())
        .setNewestMillis(run.newestMillis())
        .setLevel(run.level())
        .setKeyCount(run.keyCount())
        .setByteCount(run.byteCount())
        .setPartCount(run.partCount())
        .setIndexBytes(run.indexBytes())
        .build();
  }

  private static KeyRun decodeRun(Stored.KeyRun stored) {
    return new KeyRun(
        stored.getId(),
        stored.getStartSequence(),
        stored.getLastSequence(),
        stored.getOldestMillis(),
        stored.getNewestMillis(),
        stored.getLevel(),
        stored.getKeyCount(),
        stored.getByteCount(),
        stored.getPartCount(),
        stored.getIndexBytes());
  }

  private static Stored.Writes encodeWrites(StoredWrites writes) {
    Stored.Writes.Builder stored =
        Stored.Writes.newBuilder()
            .addAllChecksums(writes.checksums())
            .addAllTargetIds(writes.targetIds());
    for (StoredWrites.Result result : writes.results()) {
      stored
          .addResultsBuilder()
          .setEffect(Stored.Writes.Effect.valueOf(result.effect().name()))
          .setText(result.text())
          .addAllSettingNames(result.settingNames())
          .setCopyColumnCount(result.copyColumnCount());
    }
    for (StoredWrites.Repetition repetition : writes.repetitions()) {
      stored.addRepetitionResults(repetition.resultIndex()).addRepetitionCounts(repetition.count());
    }
    for (StoredWrites.Discarded write : writes.discarded()) {
      stored.addDiscardedChecksums(write.checksum()).addDiscardedResults(write.resultIndex());
    }
    return stored.build();
  }

  private static StoredWrites decodeWrites(Stored.Writes stored) {
    return new StoredWrites(
        stored.getResultsList().stream().map(IdempotencyCodec::decodeResult).toList(),
        IntStream.range(0, stored.getRepetitionResultsCount())
            .mapToObj(
                index ->
                    new StoredWrites.Repetition(
                        stored.getRepetitionResults(index), stored.getRepetitionCounts(index)))
            .toList(),
        List.copyOf(stored.getChecksumsList()),
        IntStream.range(0, stored.getDiscardedResultsCount())
            .mapToObj(
                index ->
                    new StoredWrites.Discarded(
                        stored.getDiscardedChecksums(index), stored.getDiscardedResults(index)))
            .toList(),
        List.copyOf(stored.getTargetIdsList()));
  }

  private static StoredWrites.Result decodeResult(Stored.Writes.Result stored) {
    return new StoredWrites.Result(
        StoredWrites.Effect.valueOf(stored.getEffect().name()),
        stored.getText(),
        List.copyOf(stored.getSettingNamesList()),
        stored.getCopyColumnCount());
  }
}
