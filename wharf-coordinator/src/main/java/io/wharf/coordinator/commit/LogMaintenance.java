package io.wharf.coordinator.commit;

import io.wharf.rpc.Clock;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.gc.CollectionReport;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.gc.LateObjectSweeper;
import io.wharf.table.gc.LeaseTime;
import io.wharf.table.idempotency.KeyArchiver;
import io.wharf.table.log.Checkpointer;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogRedactor;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.model.Change;
import io.wharf.table.model.StatementSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Keeps the log bounded: checkpoints, the key archive, collection and redaction. Calls block. */
public final class LogMaintenance {
  private static final Duration COLLECTION_INTERVAL = Duration.ofHours(1);
  private static final Duration FIRST_COLLECTION_DELAY = Duration.ofMinutes(1);
  private static final Duration COLLECTION_RETRY_DELAY = Duration.ofMinutes(5);

  /** By their tokens, a node that was away for some time still tells its history from another. */
  private static final long KEPT_STUB_COUNT = 100_000;

  private final CommitLog log;
  private final LogSummaries summaries;
  private final CommitRouter router;
  private final CoordinatorMembership membership;
  private final SlotReclaimer reclaimer;
  private final Clock clock;
  private final GarbageCollector collector;

  /** Its commits have another tag, so that they do not use up the space reserved for VACUUM. */
  private final GarbageCollector automaticCollector;

  private final Checkpointer checkpointer;
  private final KeyArchiver keyArchiver;
  private Deadline nextCollection;

  /** The first collection runs early, and only if the earlier leaders have left it overdue. */
  private boolean isFirstCollection = true;

  LogMaintenance(
      CommitLog log,
      LogSummaries summaries,
      CommitRouter router,
      CoordinatorMembership membership,
      SlotReclaimer reclaimer,
      Clock clock) {
    this.reclaimer = reclaimer;
    this.log = log;
    this.summaries = summaries;
    this.router = router;
    this.membership = membership;
    this.clock = clock;
    collector = new GarbageCollector(log, summaries, router::commit);
    automaticCollector =
        new GarbageCollector(
            log,
            summaries,
            request ->
                router.commit(
                    CommitRequest.of(
                        request.snapshotSequence(),
                        "AUTOVACUUM",
                        request.changes().toArray(Change[]::new))));
    checkpointer = new Checkpointer(log);
    keyArchiver =
        new KeyArchiver(
            log,
            change ->
                router.commit(
                    CommitRequest.of(log.getLatest().getSequence(), "ARCHIVE KEYS", change)));
    nextCollection = Deadline.after(clock, FIRST_COLLECTION_DELAY);
  }

  /**
   * Logs this coordinator's admission, if it is missing, in the space that a full store reserves
   * for VACUUM. A start may not use that space, since repeated starts would exhaust it.
   */
  public void admitForVacuum() {
    membership.tryAdmission(StatementSummary.VACUUM_TAG);
  }

  /** See {@link GarbageCollector#collect}. */
  public CollectionReport collectGarbage(OptionalLong tableId, Duration retention, boolean dryRun) {
    if (!dryRun) {
      membership.requireAdmission();
    }
    return StoreCalls.call(() -> collector.collect(tableId, retention, dryRun));
  }

  /** See {@link GarbageCollector#collectExpiredTables}. */
  public void collectExpiredTables(List<Long> tableIds) {
    membership.requireAdmission();
    StoreCalls.run(() -> collector.collectExpiredTables(tableIds));
  }

  /** See {@link SlotReclaimer#freeSlots}. */
  public void freeSlots(long keptCount) {
    reclaimer.freeSlots(keptCount);
  }

  /** See {@link GarbageCollector#expirePurgedHistory}. */
  public void expirePurgedHistory(OptionalLong tableId, long nowMillis) {
    membership.requireAdmission();
    StoreCalls.run(() -> collector.expirePurgedHistory(tableId, nowMillis));
  }

  /** See {@link GarbageCollector#resumeCollection}. */
  public void resumeCollection() {
    membership.requireAdmission();
    StoreCalls.run(() -> collector.resumeCollection());
  }

  /** See {@link LogRedactor}. */
  public void redactLog() {
    membership.requireAdmission();
    StoreCalls.run(() -> LogRedactor.redact(log, summaries));
  }

  /** Also removes from the log the rows of the expired history of {@code tableId}. */
  public void redactTable(long tableId) {
    membership.requireAdmission();
    StoreCalls.run(() -> LogRedactor.redactTables(log, summaries, Set.of(tableId)));
  }

  /** See {@link LogRedactor#redactLocations}. */
  public void redactLocations(List<Change.RemoveResidualCopies> removals) {
    StoreCalls.run(() -> LogRedactor.redactLocations(log, summaries, removals));
  }

  public LateObjectSweeper createSweeper() {
    return new LateObjectSweeper(log, summaries);
  }

  public LeaseTime readLeaseTime() {
    return LeaseTime.read(log);
  }

  /** Logs an entry without changes, which {@link CommitService#commit} would skip. */
  public void logClockReading() {
    router.commit(CommitRequest.of(log.getLatest().getSequence(), "RECORD CLOCK"));
  }

  void archiveKeysIfDue() {
    log.requireVerifiedTail();
    StoreCalls.run(keyArchiver::archiveIfDue);
  }

  void writeCheckpointIfDue() {
    StoreCalls.call(checkpointer::writeIfDue);
  }

  /** One thread calls this at a time. */
  void collectIfDue() {
    if (log.getClock().needsEntry()) {
      logClockReading();
    }
    if (nextCollection.getRemainingNanos() <= 0) {
      nextCollection = Deadline.after(clock, COLLECTION_RETRY_DELAY);
      StoreCalls.run(this::collectExpired);
      isFirstCollection = false;
      freeSlots(KEPT_STUB_COUNT);
      nextCollection = Deadline.after(clock, COLLECTION_INTERVAL);
    }
    StoreCalls.run(summaries::writeIfDue);
  }

  private void collectExpired() throws IOException {
    if (!isFirstCollection
        || collector.isOverdue(GarbageCollector.DEFAULT_RETENTION, COLLECTION_INTERVAL)) {
      automaticCollector.collectExpired(GarbageCollector.DEFAULT_RETENTION);
    }
  }
}
