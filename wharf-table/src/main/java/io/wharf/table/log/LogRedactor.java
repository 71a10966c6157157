package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.FileCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.format.StoredMaintenance.LogSummary;
import io.wharf.table.format.StoredMaintenance.RedactionProgress;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.Change;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes column values from the log's history of purged tables, without expiring the history of
 * other tables: the bounds, partition values and inline content of files, the locations of adopted
 * files that are no residual copies, and the read sets of reservations.
 *
 * <p>Invariant: it changes only files and reservations that ended by a table's watermark, so replay
 * through redacted objects reaches the same state at that watermark, and at every readable version.
 * It replaces only the content that it has read, so a stale redactor never restores a value.
 */
public final class LogRedactor {
  static final String PROGRESS_NAME = "gc/redaction";
  private static final int ENTRIES_PER_PROGRESS_WRITE = 256;

  private final CommitLog log;
  private final LogSummaries summaries;
  private final LogStore logStore;
  private final Environment environment;
  private final long warehouseHorizon;
  private final Map<Long, Long> horizonSequences;

  /**
   * One table at its watermark. It holds no whole snapshot, since there can be one for each drop.
   *
   * @param table null if it had been dropped
   * @param reservationIds the owners of the reservations that were live
   */
  private record Horizon(long sequence, @Nullable TableState table, Set<UUID> reservationIds) {
    static Horizon of(long sequence, long tableId, Snapshot snapshot) {
      return new Horizon(
          sequence,
          snapshot.findTable(tableId),
          snapshot.getReservations().stream()
              .map(Reservation::ownerId)
              .collect(Collectors.toSet()));
    }
  }

  /** The tables with erasures, the vacuumed ones, and the expired dropped tables. */
  private final Map<Long, Horizon> horizons = new HashMap<>();

  /** For each table with erasures or a horizon, the copies whose locations the log must keep. */
  private final Map<Long, Set<ResidualCopy>> keptCopies = new HashMap<>();

  /** The aliases of the deleted originals, which no table's list of copies may name. */
  private final Set<String> deletedAliases = new HashSet<>();

  private final Snapshot watermarked;
  private final long tailSequence;
  private volatile boolean hasReplacedObject;

  private LogRedactor(CommitLog log, LogSummaries summaries, Set<Long> vacuumedTableIds)
      throws IOException {
    watermarked = log.readToTail();
    tailSequence = watermarked.getSequence();
    this.log = log;
    this.summaries = summaries;
    horizonSequences = listHorizons(watermarked, vacuumedTableIds);
    logStore = log.getLogStore();

    environment = log.getEnvironment();
    warehouseHorizon = watermarked.getWarehouseWatermark().snapshotSequence();
    for (Map.Entry<Long, Long> horizon : horizonSequences.entrySet()) {
      long tableId = horizon.getKey();
      // The tail lacks an expired table too, and no commit is checked against an ended reservation.
      Snapshot snapshot =
          watermarked.isExpiredTable(tableId) ? watermarked : log.loadSnapshot(horizon.getValue());
      horizons.put(tableId, Horizon.of(horizon.getValue(), tableId, snapshot));
    }
    for (Set<Long> tableIds :
        List.of(
            horizons.keySet(),
            watermarked.getErasures().keySet(),
            Set.of(ResidualCopies.DROPPED_TABLES_ID))) {
      tableIds.forEach(
          id ->
              keptCopies.put(
                  id, new HashSet<>(watermarked.getResidualCopies().getSequences(id).keySet())));
    }
  }

  /** Redacts the log up to the watermarks of all tables with erasures. */
  public static void redact(CommitLog log, LogSummaries summaries) throws IOException {
    redactTables(log, summaries, Set.of());
  }

  /** Like {@link #redact}, and also up to the watermarks of {@code vacuumedTableIds}. */
  public static void redactTables(CommitLog log, LogSummaries summaries, Set<Long> vacuumedTableIds)
      throws IOException {
    RedactionProgress progress = readProgress(log.getEnvironment().store());
    LogRedactor redactor = new LogRedactor(log, summaries, vacuumedTableIds);
    redactor.expireEntries();
    log.getLogStore().getSlots().deleteLateSlots();
    redactor.redactObjects(
        progress != null && progress.getCoversAdoptions()
            ? progress
            : RedactionProgress.getDefaultInstance());
  }

  /** Returns null before the first redaction. */
  static @Nullable RedactionProgress readProgress(ObjectStore store) throws IOException {
    return MaintenanceObjects.findIntact(
        store, PROGRESS_NAME, Envelope.REDACTION_PROGRESS, RedactionProgress.parser());
  }

  /** Redacts the locations of the deleted originals that {@code removals} are about to log. */
  public static void redactLocations(
      CommitLog log, LogSummaries summaries, List<Change.RemoveResidualCopies> removals)
      throws IOException {
    LogRedactor redactor = new LogRedactor(log, summaries, Set.of());
    for (Change.RemoveResidualCopies removal : removals) {
      for (ResidualCopy copy : removal.copies()) {
        redactor.keptCopies.getOrDefault(removal.tableId(), new HashSet<>()).remove(copy);
        redactor.deletedAliases.add(copy.toRedacted().location());
      }
    }
    redactor.expireEntries();
    log.getLogStore().getSlots().deleteLateSlots();
    // A table that has been dropped since may have listed the locations too.
    redactor.redactEntries(
        summary -> summary.getAdoptionsList().stream().map(LogSummary.AddedFiles::getSequence));
    redactor.redactCheckpoints(redactor.logStore.listCheckpoints());
    redactor.redactParts(_ -> true);
  }

  /**
   * Redacts checkpoints, their parts and manifests whatever the recorded progress, since a delayed
   * write can store one after a redaction. Returns whether it replaced an object.
   */
  public static boolean redactAgain(CommitLog log, LogSummaries summaries, Set<String> objectNames)
      throws IOException {
    LogRedactor redactor = new LogRedactor(log, summaries, Set.of());
    if (objectNames.stream().anyMatch(name -> ObjectNames.parse(name) != null)) {
      redactor.redactEntries(
          summary ->
              summary.getObjectsList().stream()
                  .filter(object -> objectNames.contains(object.getName()))
                  .map(LogSummary.Object::getSequence));
    }
    NavigableSet<Long> checkpoints = redactor.logStore.listCheckpoints();
    checkpoints.removeIf(sequence -> !objectNames.contains(LogStore.getCheckpointName(sequence)));
    redactor.redactCheckpoints(checkpoints);
    if (objectNames.stream().anyMatch(name -> name.startsWith(CheckpointParts.PREFIX))) {
      redactor.expireEntries();
      redactor.redactParts(objectNames::contains);
    }
    return redactor.hasReplacedObject;
  }

  private void redactEntries(Function<LogSummary, Stream<Long>> selector) throws IOException {
    NavigableSet<Long> sequences = new TreeSet<>();
    summaries.visitRange(
        warehouseHorizon,
        tailSequence,
        Long.MAX_VALUE,
        true,
        summary -> selector.apply(summary).forEach(sequences::add));
    environment.runInParallel(
        List.copyOf(sequences.subSet(warehouseHorizon, false, tailSequence, true)),
        this::redactEntry);
  }

  private void redactCheckpoints(NavigableSet<Long> sequences) throws IOException {
    if (sequences.lower(warehouseHorizon) != null) {
      // These may hold the files of a table whose horizon the warehouse's has passed.
      expireEntries();
      hasReplacedObject = true;
    }
    for (long sequence : sequences.subSet(warehouseHorizon, true, tailSequence, true)) {
      redactCheckpoint(sequence);
    }
  }

  /**
   * Leaves out the tables whose history before their watermark has expired with the warehouse's.
   */
  private static Map<Long, Long> listHorizons(Snapshot snapshot, Set<Long> vacuumedTableIds) {
    Map<Long, Long> sequences = new TreeMap<>();
    Set<Long> tableIds = new HashSet<>(snapshot.getErasures().keySet());
    tableIds.addAll(vacuumedTableIds);
    snapshot.getDroppedTables().entriesById().keySet().stream()
        .filter(snapshot::isExpiredTable)
        .forEach(tableIds::add);
    for (long tableId : tableIds) {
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
      logStore.getSlots().expireEntries(warehouseHorizon);
      if (logStore.deleteCheckpointsBefore(warehouseHorizon)) {
        hasReplacedObject = true;
      }
    }
  }

  /** Redacts what {@code progress} does not cover, in log order. */
  private void redactObjects(RedactionProgress progress) throws IOException {
    long redactedSequence =
        progress.getRunningHorizonsMap().equals(horizonSequences)
            ? progress.getRedactedSequence()
            : -1;
    long lastSequence = -1;
    Map<Long, Horizon> previousHorizons = new HashMap<>();
    for (Map.Entry<Long, Horizon> horizon : horizons.entrySet()) {
      long previous = progress.getCompletedHorizonsOrDefault(horizon.getKey(), 0);
      if (previous == horizon.getValue().sequence()) {
        previousHorizons.put(horizon.getKey(), horizon.getValue());
        continue;
      }
      lastSequence = Math.max(lastSequence, horizon.getValue().sequence());
      if (previous > warehouseHorizon) {
        previousHorizons.put(
            horizon.getKey(), Horizon.of(previous, horizon.getKey(), log.loadSnapshot(previous)));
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
    if (lastSequence >= 0) {
      redactParts(_ -> true);
    }
    // The next VACUUM of a table that this redaction did not cover resumes from its horizon.
    Map<Long, Long> completedHorizons = new TreeMap<>(progress.getCompletedHorizonsMap());
    completedHorizons.values().removeIf(sequence -> sequence <= warehouseHorizon);
    completedHorizons.putAll(horizonSequences);
    writeProgress(RedactionProgress.newBuilder().putAllCompletedHorizons(completedHorizons));
  }

  /**
   * Returns the entries of (start, end] that hold a reservation, or add a file that has ended since
   * its table's snapshot in {@code previousHorizons}.
   */
  private NavigableSet<Long> selectEntries(
      long start, long end, Map<Long, Horizon> previousHorizons) throws IOException {
    NavigableSet<Long> sequences = new TreeSet<>();
    summaries.visitRange(
        start,
        end,
        Long.MAX_VALUE,
        true,
        summary -> {
          sequences.addAll(summary.getReservationSequencesList());
          summary.getAdoptionsList().stream()
              .filter(adoption -> horizons.containsKey(adoption.getTableId()))
              .forEach(adoption -> sequences.add(adoption.getSequence()));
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
      Map<Long, Horizon> horizonsByTableId, long sequence, long tableId, long fileId) {
    Horizon horizon = horizonsByTableId.get(tableId);
    if (horizon == null || sequence > horizon.sequence()) {
      return false;
    }
    TableState table = horizon.table();
    return table == null || table.findFile(fileId) == null;
  }

  private void writeProgress(RedactionProgress.Builder builder) throws IOException {
    RedactionProgress progress = builder.setCoversAdoptions(true).build();
    environment
        .store()
        .put(PROGRESS_NAME, List.of(ByteBuffer.wrap(Envelope.REDACTION_PROGRESS.wrap(progress))));
  }

  private void redactEntry(long sequence) throws IOException {
    updateObject(
        logStore.getSlots().getNames().getName(sequence),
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
      case RECORD_VERIFICATION ->
          change
              .getRecordVerificationBuilder()
              .getFilesBuilderList()
              .forEach(
                  file ->
                      redactFile(
                          sequence, change.getRecordVerificationBuilder().getTableId(), file));
      case ADD_RESIDUAL_COPIES -> redactCopies(change.getAddResidualCopiesBuilder());
      case REMOVE_RESIDUAL_COPIES -> redactCopies(change.getRemoveResidualCopiesBuilder());
      case CREATE_SCHEMA,
          DROP_SCHEMA,
          CREATE_TABLE,
          ALTER_TABLE,
          DROP_TABLE,
          CREATE_VIEW,
          DROP_VIEW,
          REPLACE_VIEW,
          TRUNCATE,
          FOLD,
          REPLACE_INDEXES,
          RELEASE,
          RAISE_FENCE,
          PROPOSE_COORDINATORS,
          ACTIVATE_COORDINATORS,
          SET_COORDINATORS,
          ADVANCE_PURGE,
          ACCESS,
          ERASE,
          IDEMPOTENCY,
          ARCHIVE_KEYS,
          REASSIGN_ERASE_KEY,
          COPY_ROWS,
          SET_ERASURE_GUARD,
          RESET_CLOCK,
          RECORD_ADOPTION,
          EDIT_ADOPTIONS,
          ADD_LEDGER_DIGESTS,
          COMPLETE_LEDGER_UPGRADE -> {}
      case KIND_NOT_SET ->
          throw WharfException.format(
              SqlState.FEATURE_NOT_SUPPORTED,
              "the purge is incomplete, because log entry %d has a change of an unknown kind",
              sequence);
    }
  }

  private void redactManifest(long sequence, String name) throws IOException {
    if (!deletedAliases.isEmpty()
        || keptCopies.containsKey(requireNonNull(ObjectNames.parse(name)).tableId())) {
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
          redacted.getResidualCopiesBuilderList().forEach(this::redactCopies);
          return redacted.build();
        });
  }

  /**
   * A checkpoint names only parts whose files are all live, so no readable version loses a value.
   */
  private void redactParts(Predicate<String> nameFilter) throws IOException {
    List<CheckpointParts.PartName> names =
        new CheckpointParts(environment)
            .listParts().stream()
                .filter(
                    part ->
                        nameFilter.test(part.name())
                            && part.hasDescriptors()
                            && part.sequence() < horizonSequences.getOrDefault(part.tableId(), 0L))
                .toList();
    environment.runInParallel(
        names,
        name ->
            updateObject(
                name.name(),
                Envelope.CHECKPOINT_PART,
                Stored.CheckpointPart.parser(),
                part -> {
                  Stored.CheckpointPart.Builder redacted = part.toBuilder();
                  redacted
                      .getFilesBuilderList()
                      .forEach(
                          file ->
                              redactFile(name.sequence(), name.tableId(), file.getFileBuilder()));
                  return redacted.getFilesList().equals(part.getFilesList())
                      ? part
                      : redacted.clearStatistics().build();
                }));
  }

  private void redactFile(long sequence, long tableId, Stored.DataFile.Builder file) {
    if (hasEnded(horizons, sequence, tableId, file.getId())) {
      FileCodec.clearColumnValues(file);
      if (file.hasAdoption()) {
        file.setObjectName(redactLocation(tableId, file.getObjectName()));
      }
    }
  }

  private void redactCopies(Stored.ResidualCopies.Builder copies) {
    for (Stored.ResidualCopies.Copy.Builder copy : copies.getCopiesBuilderList()) {
      if (copy.getKind().equals(ResidualCopy.Kind.ADOPTED_FILE.name())) {
        copy.setLocation(
            isUnlisted(copies.getTableId(), copy.getLocation())
                ? LocationAliases.createAlias(copy.getLocation())
                : redactLocation(copies.getTableId(), copy.getLocation()));
      }
    }
  }

  /** The list of a dropped table is empty, but a RESTORE inherits that of a past version. */
  private boolean isUnlisted(long tableId, String location) {
    return deletedAliases.contains(LocationAliases.createAlias(location))
        || (watermarked.findTable(tableId) != null
            && !watermarked
                .getResidualCopies()
                .getSequences(tableId)
                .containsKey(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, location)));
  }

  private String redactLocation(long tableId, String name) {
    Set<ResidualCopy> kept = keptCopies.get(tableId);
    ResidualCopy original = new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, name);
    return kept == null
            || !ExternalFiles.isLocation(name)
            || kept.contains(original)
            || keptCopies
                .getOrDefault(ResidualCopies.DROPPED_TABLES_ID, Set.of())
                .contains(original)
        ? name
        : LocationAliases.createAlias(name);
  }

  /** A reservation's predicate on any table may hold a key, such as that of a staging table. */
  private void redactReservation(long sequence, Stored.Reservation.Builder reservation) {
    UUID ownerId = ValueCodec.decodeUuid(reservation.getOwnerId());
    if (horizons.values().stream()
        .anyMatch(
            horizon ->
                sequence <= horizon.sequence() && !horizon.reservationIds().contains(ownerId))) {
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
      if (redacted.equals(original)) {
        return;
      }
      hasReplacedObject = true;
      if (store.replaceIfEqual(name, bytes, envelope.wrapReplacement(bytes, redacted))) {
        return;
      }
    }
  }
}
