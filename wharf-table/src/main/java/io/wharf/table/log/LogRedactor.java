package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.StoredMaintenance.LogSummary;
import io.wharf.table.format.StoredMaintenance.RedactionProgress;
import io.wharf.table.format.ValueCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Removes column values from the log's history of purged tables, without expiring the history of
 * other tables: the bounds and partition values of files, and the read sets of reservations.
 *
 * <p>Invariant: it changes only files and reservations that ended by a table's watermark, so replay
 * through redacted objects reaches the same state at that watermark, and at every readable version.
 * It replaces only the content that it has read, so a stale redactor never restores a value.
 */
public final class LogRedactor {
  private static final String PROGRESS_NAME = "gc/redaction";
  private static final int ENTRIES_PER_PROGRESS_WRITE = 256;

  private final CommitLog log;
  private final LogSummaries summaries;
  private final LogStore logStore;
  private final Environment environment;
  private final long warehouseHorizon;
  private final Map<Long, Long> horizonSequences;

  /** For each table with a rewritten erasure batch, the snapshot at its watermark. */
  private final Map<Long, Snapshot> horizons = new HashMap<>();

  private LogRedactor(CommitLog log, LogSummaries summaries, Snapshot watermarked)
      throws IOException {
    this.log = log;
    this.summaries = summaries;
    horizonSequences = listHorizons(watermarked);
    logStore = log.getLogStore();
    environment = log.getEnvironment();
    warehouseHorizon = watermarked.getWarehouseWatermark().snapshotSequence();
    for (Map.Entry<Long, Long> horizon : horizonSequences.entrySet()) {
      horizons.put(horizon.getKey(), log.loadSnapshot(horizon.getValue()));
    }
  }

  /** Redacts the log up to the watermarks of all tables with erasures. */
  public static void redact(CommitLog log, LogSummaries summaries) throws IOException {
    byte[] bytes = log.getEnvironment().store().get(PROGRESS_NAME);
    RedactionProgress progress =
        bytes == null
            ? RedactionProgress.getDefaultInstance()
            : Envelope.REDACTION_PROGRESS.unwrap(PROGRESS_NAME, bytes, RedactionProgress.parser());
    LogRedactor redactor = new LogRedactor(log, summaries, log.readToTail());
    redactor.expireEntries();
    redactor.redactObjects(progress);
  }

  /**
   * Leaves out the tables whose history before their watermark has expired with the warehouse's.
   */
  private static Map<Long, Long> listHorizons(Snapshot snapshot) {
    Map<Long, Long> sequences = new TreeMap<>();
    for (long tableId : snapshot.getErasures().keySet()) {
      long horizon = snapshot.getWatermark(tableId).snapshotSequence();
      if (horizon > snapshot.getWarehouseWatermark().snapshotSequence()) {
        sequences.put(tableId, horizon);
      }
    }
    return sequences;
  }

  private void expireEntries() throws IOException {
    if (warehouseHorizon > 0) {
      logStore.ensureCheckpoint(warehouseHorizon);
      logStore.expireEntries(warehouseHorizon);
      logStore.deleteCheckpointsBefore(warehouseHorizon);
    }
  }

  /** Redacts what {@code progress} does not cover, in log order. */
  private void redactObjects(RedactionProgress progress) throws IOException {
    long redactedSequence =
        progress.getRunningHorizonsMap().equals(horizonSequences)
            ? progress.getRedactedSequence()
            : -1;
    long lastSequence = -1;
    Map<Long, Snapshot> previousHorizons = new HashMap<>();
    for (Map.Entry<Long, Snapshot> horizon : horizons.entrySet()) {
      long previous = progress.getCompletedHorizonsOrDefault(horizon.getKey(), 0);
      if (previous == horizon.getValue().getSequence()) {
        previousHorizons.put(horizon.getKey(), horizon.getValue());
        continue;
      }
      lastSequence = Math.max(lastSequence, horizon.getValue().getSequence());
      if (previous > warehouseHorizon) {
        previousHorizons.put(horizon.getKey(), log.loadSnapshot(previous));
      }
    }
    NavigableSet<Long> entries =
        selectEntries(Math.max(redactedSequence, warehouseHorizon), lastSequence, previousHorizons);
    NavigableSet<Long> checkpoints =
        new TreeSet<>(logStore.listCheckpoints().headSet(lastSequence));
    checkpoints.headSet(redactedSequence, true).clear();
    while (!entries.isEmpty() || !checkpoints.isEmpty()) {
      List<Long> group =
          (checkpoints.isEmpty() ? entries : entries.headSet(checkpoints.first(), true))
              .stream().limit(ENTRIES_PER_PROGRESS_WRITE).toList();
      if (group.isEmpty()) {
        redactedSequence = checkpoints.removeFirst();
        redactCheckpoint(redactedSequence);
      } else {
        environment.runInParallel(group, this::redactEntry);
        entries.headSet(group.getLast(), true).clear();
        // The last entry's sequence may also have a checkpoint.
        redactedSequence = group.getLast() - 1;
      }
      writeProgress(
          progress.toBuilder()
              .clearRunningHorizons()
              .putAllRunningHorizons(horizonSequences)
              .setRedactedSequence(redactedSequence));
    }
    writeProgress(RedactionProgress.newBuilder().putAllCompletedHorizons(horizonSequences));
  }

  /**
   * Returns the entries of (start, end] that hold a reservation, or add a file that has ended since
   * its table's snapshot in {@code previousHorizons}.
   */
  private NavigableSet<Long> selectEntries(
      long start, long end, Map<Long, Snapshot> previousHorizons) throws IOException {
    NavigableSet<Long> sequences = new TreeSet<>();
    summaries.visitRange(
        start,
        end,
        Long.MAX_VALUE,
        true,
        summary -> {
          sequences.addAll(summary.getReservationSequencesList());
          for (LogSummary.AddedFiles files : summary.getAddedFilesList()) {
            long sequence = files.getSequence();
            long tableId = files.getTableId();
            for (long fileId : files.getFileIdsList()) {
              if (hasEnded(horizons, sequence, tableId, fileId)
                  && !hasEnded(previousHorizons, sequence, tableId, fileId)) {
                sequences.add(sequence);
              }
            }
          }
        });
    sequences.removeIf(sequence -> sequence <= start || sequence > end);
    return sequences;
  }

  /** Returns whether a file that existed at {@code sequence} is gone from its table's snapshot. */
  private static boolean hasEnded(
      Map<Long, Snapshot> snapshotsByTableId, long sequence, long tableId, long fileId) {
    Snapshot snapshot = snapshotsByTableId.get(tableId);
    if (snapshot == null || sequence > snapshot.getSequence()) {
      return false;
    }
    TableState table = snapshot.findTable(tableId);
    return table == null || table.findFile(fileId) == null;
  }

  private void writeProgress(RedactionProgress.Builder builder) throws IOException {
    RedactionProgress progress = builder.build();
    environment
        .store()
        .put(PROGRESS_NAME, List.of(ByteBuffer.wrap(Envelope.REDACTION_PROGRESS.wrap(progress))));
  }

  private void redactEntry(long sequence) throws IOException {
    updateObject(
        LogStore.getSlotName(sequence),
        Envelope.ENTRY,
        Stored.Entry.parser(),
        entry -> {
          Stored.Entry.Builder redacted = entry.toBuilder();
          for (Stored.Statement.Builder statement : redacted.getStatementsBuilderList()) {
            for (Stored.Change.Builder change : statement.getChangesBuilderList()) {
              redactChange(sequence, change);
            }
          }
          return redacted.build();
        });
  }

  private void redactChange(long sequence, Stored.Change.Builder change) throws IOException {
    switch (change.getKindCase()) {
      case WRITE_ROWS ->
          change
              .getWriteRowsBuilder()
              .getAddedFilesBuilderList()
              .forEach(
                  file -> redactFile(sequence, change.getWriteRowsBuilder().getTableId(), file));
      case REWRITE ->
          change
              .getRewriteBuilder()
              .getOutputsBuilderList()
              .forEach(file -> redactFile(sequence, change.getRewriteBuilder().getTableId(), file));
      case RESERVE -> redactReservation(sequence, change.getReserveBuilder());
      case MANIFEST_NAME -> redactManifest(sequence, change.getManifestName());
      default -> {}
    }
  }

  private void redactManifest(long sequence, String name) throws IOException {
    if (horizons.containsKey(requireNonNull(ObjectNames.parse(name)).tableId())) {
      updateObject(
          name,
          Envelope.MANIFEST,
          Stored.Change.parser(),
          change -> {
            Stored.Change.Builder redacted = change.toBuilder();
            redactChange(sequence, redacted);
            return redacted.build();
          });
    }
  }

  private void redactCheckpoint(long sequence) throws IOException {
    updateObject(
        LogStore.getCheckpointName(sequence),
        Envelope.CHECKPOINT,
        Stored.Checkpoint.parser(),
        checkpoint -> {
          Stored.Checkpoint.Builder redacted = checkpoint.toBuilder();
          for (Stored.Checkpoint.Table.Builder table : redacted.getTablesBuilderList()) {
            // The table may have got its erase key after this checkpoint.
            if (horizons.containsKey(table.getDefinition().getId())) {
              table.clearDistinctSketches();
            }
            table
                .getFilesBuilderList()
                .forEach(
                    file ->
                        redactFile(sequence, table.getDefinition().getId(), file.getFileBuilder()));
          }
          redacted
              .getReservationsBuilderList()
              .forEach(reservation -> redactReservation(sequence, reservation));
          return redacted.build();
        });
  }

  private void redactFile(long sequence, long tableId, Stored.DataFile.Builder file) {
    if (hasEnded(horizons, sequence, tableId, file.getId())) {
      file.clearStatistics().clearPartitionValues();
    }
  }

  /** A reservation's predicate on any table may hold a key, such as that of a staging table. */
  private void redactReservation(long sequence, Stored.Reservation.Builder reservation) {
    UUID ownerId = ValueCodec.decodeUuid(reservation.getOwnerId());
    if (horizons.values().stream()
        .anyMatch(
            horizon ->
                sequence <= horizon.getSequence() && horizon.findReservation(ownerId) == null)) {
      reservation.clearReads();
    }
  }

  private interface Redaction<M> {
    M apply(M original) throws IOException;
  }

  /** Does nothing if the object has been deleted. */
  private <M extends MessageLite> void updateObject(
      String name, Envelope envelope, Parser<M> parser, Redaction<M> redaction) throws IOException {
    ObjectStore store = environment.store();
    for (byte[] bytes = store.get(name); bytes != null; bytes = store.get(name)) {
      M original = envelope.unwrap(name, bytes, parser);
      M redacted = redaction.apply(original);
      if (redacted.equals(original) || store.replaceIfEqual(name, bytes, envelope.wrap(redacted))) {
        return;
      }
    }
  }
}
