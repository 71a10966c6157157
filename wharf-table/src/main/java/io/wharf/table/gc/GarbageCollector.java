package io.wharf.table.gc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.StoredMaintenance.CollectionProgress;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogStore;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.log.MaintenanceObjects;
import io.wharf.table.model.Change;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.StatementSummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects that no retained snapshot and no future commit can name. Any number may run.
 *
 * <p>Invariant: an object is deleted only after a logged watermark has passed its start sequence.
 * From then on no commit can introduce it, so the roots found after the watermark are complete.
 */
public final class GarbageCollector {
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

  /** A statement that runs longer than this without a reservation is refused. */
  private static final Duration MAX_STATEMENT_AGE = Duration.ofDays(1);

  /** Only a listing finds orphans, which no entry names. */
  private static final Duration LISTING_INTERVAL = Duration.ofDays(1);

  private static final String PROGRESS_NAME = "gc/collection";

  private final CommitLog log;
  private final LogStore logStore;
  private final LogSummaries summaries;
  private final Environment environment;
  private final Consumer<CommitRequest> committer;

  /**
   * Creates a collector.
   *
   * @param committer commits a request and applies it to {@code log}, or throws
   */
  public GarbageCollector(
      CommitLog log, LogSummaries summaries, Consumer<CommitRequest> committer) {
    this.summaries = summaries;
    this.log = log;
    this.committer = committer;
    logStore = log.getLogStore();
    environment = log.getEnvironment();
  }

  /**
   * Expires the snapshots that were replaced more than {@code retention} ago. A retention of zero
   * also refuses every running statement that has no reservation. It lists the table objects, and
   * so also finds orphans.
   *
   * @param tableId empty for the whole warehouse, including dropped tables and the log
   */
  public CollectionReport collect(OptionalLong tableId, Duration retention, boolean dryRun)
      throws IOException {
    return collect(tableId, retention, dryRun, false);
  }

  private CollectionReport collect(
      OptionalLong tableId, Duration retention, boolean dryRun, boolean skipsLiveTables)
      throws IOException {
    Snapshot before = log.readToTail();
    Snapshot watermarked = raiseWatermark(before, tableId, retention, dryRun);
    List<OptionalLong> scopes =
        tableId.isEmpty()
            ? List.of(tableId)
            : PurgedHistory.listCollectedTables(watermarked, tableId.getAsLong()).stream()
                .map(OptionalLong::of)
                .toList();
    List<ObjectStore.ObjectInfo> garbage =
        findGarbage(watermarked, scopes, (dryRun ? before : watermarked).getSequence(), dryRun);
    if (skipsLiveTables) {
      garbage.removeIf(
          object -> {
            ObjectNames.ParsedName name = ObjectNames.parse(object.name());
            return name != null && watermarked.findTable(name.tableId()) != null;
          });
    }
    if (!dryRun) {
      long horizon = watermarked.getWarehouseWatermark().snapshotSequence();
      expireAndDelete(horizon, tableId.isEmpty(), garbage);
      environment.store().removeAbandonedWrites(MAX_STATEMENT_AGE);
      if (tableId.isEmpty() && !skipsLiveTables) {
        completeCollection(horizon, environment.clockMillis().getAsLong());
      }
    }
    return new CollectionReport(getWatermark(watermarked, tableId), garbage);
  }

  /**
   * Deletes in one pass the objects of dropped tables whose logged watermarks have expired them.
   */
  public void collectExpiredTables(Collection<Long> tableIds) throws IOException {
    if (tableIds.isEmpty()) {
      return;
    }
    Snapshot watermarked = log.readToTail();
    Set<Long> collectedIds = new TreeSet<>(tableIds);
    tableIds.stream()
        .filter(watermarked.getErasures()::containsKey)
        .forEach(id -> collectedIds.addAll(PurgedHistory.listCollectedTables(watermarked, id)));
    List<OptionalLong> scopes = collectedIds.stream().map(OptionalLong::of).toList();
    expireAndDelete(
        watermarked.getWarehouseWatermark().snapshotSequence(),
        false,
        findGarbage(watermarked, scopes, watermarked.getSequence(), false));
    environment.store().removeAbandonedWrites(MAX_STATEMENT_AGE);
  }

  /** {@code scopes} has table ids, or one empty element for all tables. */
  private List<ObjectStore.ObjectInfo> findGarbage(
      Snapshot watermarked, List<OptionalLong> scopes, long tailSequence, boolean dryRun)
      throws IOException {
    Candidates candidates = new Candidates(watermarked);
    new PrefixLister(environment, watermarked)
        .listObjects(
            ObjectNames.DATA_PREFIX,
            PrefixLister.formatPrefixes(ObjectNames.DATA_PREFIX, scopes, "/"))
        .forEach(candidates::add);
    List<ObjectStore.ObjectInfo> garbage =
        new ArrayList<>(
            candidates.listUnreachable(summaries, log::loadSnapshot, tailSequence, dryRun));
    Publications.adjustGarbage(log, scopes, watermarked, garbage);
    return garbage;
  }

  /**
   * Like {@link #collect} for the warehouse, but examines only the objects of the history that has
   * expired since the last collection. It lists the table objects once a day.
   *
   * @return the number of objects that it deleted
   */
  public int collectExpired(Duration retention) throws IOException {
    CollectionProgress progress = readProgress();
    if (progress == null || needsListing(progress)) {
      return collect(OptionalLong.empty(), retention, false).objects().size();
    }
    Snapshot watermarked = raiseWatermark(log.readToTail(), OptionalLong.empty(), retention, false);
    long horizon = watermarked.getWarehouseWatermark().snapshotSequence();
    List<ObjectStore.ObjectInfo> garbage = new ArrayList<>();
    boolean hasExpiredEntries = horizon > progress.getCollectedSequence();
    if (hasExpiredEntries) {
      garbage.addAll(findExpiredObjects(progress.getCollectedSequence(), watermarked));
      expireLog(horizon, true);
    }
    Publications.adjustGarbage(log, List.of(OptionalLong.empty()), watermarked, garbage);
    deleteObjects(environment, garbage);
    if (hasExpiredEntries) {
      completeCollection(horizon, progress.getListingMillis());
    }
    return garbage.size();
  }

  /**
   * Expires the log and deletes the dropped tables for a collection that has raised the warehouse's
   * watermark, but may not have deleted. It skips live tables, so that a purge does not wait for
   * another table's undeletable object.
   */
  public void resumeCollection() throws IOException {
    CollectionProgress progress = readProgress();
    if ((progress == null ? 0 : progress.getCollectedSequence())
        < log.getLatest().getWarehouseWatermark().snapshotSequence()) {
      CollectionReport _ = collect(OptionalLong.empty(), DEFAULT_RETENTION, false, true);
    }
  }

  /**
   * Returns whether {@link #collectExpired} has had work for at least {@code delay}, or must list.
   */
  public boolean isOverdue(Duration retention, Duration delay) throws IOException {
    CollectionProgress progress = readProgress();
    Snapshot snapshot = log.readToTail();
    GcWatermark current = snapshot.getWarehouseWatermark();
    long runningMillis = log.getClock().readTime().runningMillis() - delay.toMillis();
    return (progress != null && needsListing(progress))
        || !current.raiseTo(chooseWatermark(snapshot, retention, runningMillis)).equals(current);
  }

  /** Returns a snapshot with the watermark of {@code retention}, which a dry run does not log. */
  private Snapshot raiseWatermark(
      Snapshot before, OptionalLong tableId, Duration retention, boolean dryRun)
      throws IOException {
    if (retention.isNegative()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "retention %s is negative", retention);
    }
    GcWatermark target =
        Publications.list(log, List.of(tableId), before)
            .limitWatermark(
                chooseWatermark(before, retention, log.getClock().readTime().runningMillis()));
    GcWatermark current = getWatermark(before, tableId);
    Snapshot watermarked = before;
    List<Change> changes = new ArrayList<>();
    if (dryRun) {
      // A VACUUM calls expirePurgedHistory first.
      changes.addAll(
          PurgedHistory.planExpiry(before, tableId, environment.clockMillis().getAsLong()));
    }
    if (!current.raiseTo(target).equals(current)) {
      changes.add(
          new Change.RaiseWatermark(tableId.isPresent() ? tableId.getAsLong() : null, target));
    }
    if (!changes.isEmpty()) {
      StatementSummary summary = new StatementSummary(environment.createId(), "VACUUM", 0, null);
      if (dryRun) {
        SnapshotEditor editor = SnapshotEditor.beginEntry(before, 0, "");
        editor.applyStatement(0, summary, changes);
        watermarked = editor.build();
      } else {
        committer.accept(CommitRequest.of(summary, before.getSequence(), changes));
        watermarked = log.getLatest();
      }
    }

    return watermarked;
  }

  /**
   * Gives up the history of each table before those of its purges that have expired, so that the
   * next collection deletes the files that held erased rows.
   *
   * @param tableId empty for all tables
   */
  public void expirePurgedHistory(OptionalLong tableId, long nowMillis) throws IOException {
    Snapshot snapshot = log.readToTail();
    List<Change> changes = PurgedHistory.planExpiry(snapshot, tableId, nowMillis);
    if (!changes.isEmpty()) {
      committer.accept(
          CommitRequest.of(
              new StatementSummary(environment.createId(), "VACUUM", 0, null),
              snapshot.getSequence(),
              changes));
    }
  }

  private static GcWatermark getWatermark(Snapshot snapshot, OptionalLong tableId) {
    return tableId.isPresent()
        ? snapshot.getWatermark(tableId.getAsLong())
        : snapshot.getWarehouseWatermark();
  }

  private GcWatermark chooseWatermark(Snapshot snapshot, Duration retention, long runningMillis)
      throws IOException {
    long sequence = snapshot.getSequence();
    if (retention.isZero()) {
      return new GcWatermark(sequence + 1, sequence);
    }
    long oldestRetained =
        findSequenceAtAge(
            snapshot,
            runningMillis,
            retention,
            snapshot.getWarehouseWatermark().snapshotSequence());
    return new GcWatermark(
        findSequenceAtAge(snapshot, runningMillis, MAX_STATEMENT_AGE, oldestRetained),
        oldestRetained);
  }

  /** Ages are differences of running time, so no wall clock expires anything. */
  private long findSequenceAtAge(
      Snapshot snapshot, long runningMillis, Duration age, long minSequence) throws IOException {
    return logStore
        .getSlots()
        .findSequenceAtRunningTime(
            runningMillis - age.toMillis(), minSequence, snapshot.getSequence());
  }

  /**
   * Returns the unreachable objects of the history from {@code collectedSequence} to the
   * warehouse's watermark, with a size of 0, and writes the checkpoint at that watermark.
   */
  private List<ObjectStore.ObjectInfo> findExpiredObjects(
      long collectedSequence, Snapshot watermarked) throws IOException {
    long horizon = watermarked.getWarehouseWatermark().snapshotSequence();
    Set<String> names = new LinkedHashSet<>();
    RetainedObjects.visitCurrent(logStore.loadSnapshot(collectedSequence), names::add);
    summaries.visitRange(
        collectedSequence,
        horizon,
        Long.MAX_VALUE,
        true,
        summary ->
            summary.getObjectsList().stream()
                .filter(object -> object.getSequence() <= horizon)
                .forEach(object -> names.add(object.getName())));
    Snapshot oldest = log.loadSnapshot(horizon);
    if (!logStore.listCheckpoints().contains(horizon)) {
      logStore.writeCheckpoint(oldest);
    }
    oldest.getTables().forEach(table -> ObjectReferences.visitTable(table, names::remove));
    Candidates candidates = new Candidates(watermarked);
    names.forEach(name -> candidates.add(new ObjectStore.ObjectInfo(name, 0)));
    return candidates.listUnreachable(
        summaries,
        sequence -> sequence == horizon ? oldest : log.loadSnapshot(sequence),
        watermarked.getSequence(),
        false);
  }

  /** A listing also completes a collection that failed after it had begun to expire entries. */
  private boolean needsListing(CollectionProgress progress) throws IOException {
    return Math.abs(environment.clockMillis().getAsLong() - progress.getListingMillis())
            >= LISTING_INTERVAL.toMillis()
        || logStore.getSlots().hasStubsAfter(progress.getCollectedSequence());
  }

  /** Returns null before the first complete collection of the warehouse. */
  private @Nullable CollectionProgress readProgress() throws IOException {
    return MaintenanceObjects.findIntact(
        environment.store(),
        PROGRESS_NAME,
        Envelope.COLLECTION_PROGRESS,
        CollectionProgress.parser());
  }

  /** Throws the error of a refused deletion after the other objects are deleted. */
  static void deleteObjects(Environment environment, List<ObjectStore.ObjectInfo> garbage) {
    try {
      environment.store().deleteAll(garbage.stream().map(ObjectStore.ObjectInfo::name).toList());
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private void completeCollection(long horizon, long listingMillis) throws IOException {
    logStore.deleteCheckpointsBefore(horizon);
    summaries.deleteUpTo(horizon);
    CollectionProgress progress =
        CollectionProgress.newBuilder()
            .setCollectedSequence(horizon)
            .setListingMillis(listingMillis)
            .build();
    environment
        .store()
        .put(PROGRESS_NAME, List.of(ByteBuffer.wrap(Envelope.COLLECTION_PROGRESS.wrap(progress))));
  }

  /** In a full store, the deletions make space for the checkpoint, whose replay needs manifests. */
  private void expireAndDelete(
      long horizon, boolean writesStubs, List<ObjectStore.ObjectInfo> garbage) throws IOException {
    if (!tryExpireLog(horizon, writesStubs)) {
      deleteObjects(
          environment,
          garbage.stream().filter(object -> !LateObjectSweeper.isManifest(object)).toList());
      if (!tryExpireLog(horizon, writesStubs)) {
        freeLogSpace(horizon, writesStubs);
        expireLog(horizon, writesStubs);
      }
    }
    deleteObjects(environment, garbage);
  }

  /** Returns false if the store is full. */
  private boolean tryExpireLog(long horizon, boolean writesStubs) throws IOException {
    try {
      expireLog(horizon, writesStubs);
      return true;
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.DISK_FULL) {
        throw e;
      }
      return false;
    }
  }

  /** The entries up to an existing checkpoint need space only for their stubs. */
  private void freeLogSpace(long horizon, boolean writesStubs) throws IOException {
    environment.store().releaseReservedSpace();
    Long checkpointSequence = logStore.listCheckpoints().floor(horizon);
    if (checkpointSequence != null) {
      expireLog(checkpointSequence, writesStubs);
    }
  }

  /** The checkpoint replaces the older entries and their manifests. */
  private void expireLog(long horizon, boolean writesStubs) throws IOException {
    if (horizon == 0) {
      return;
    }
    logStore.ensureCheckpoint(horizon);
    if (writesStubs) {
      logStore.getSlots().expireEntries(horizon);
    }
  }
}
