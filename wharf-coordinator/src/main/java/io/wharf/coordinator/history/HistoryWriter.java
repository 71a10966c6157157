package io.wharf.coordinator.history;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.schema.HistoryTables;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.StatementSummary;
import io.wharf.type.Value;
import io.wharf.worker.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Collects this coordinator's ended statements and audit events, and appends them to the {@link
 * HistoryTables} in the background. Thread-safe.
 *
 * <p>Invariant: a row is appended at most once. A request whose outcome is unknown is repeated
 * unchanged, and the committer recognizes its statement id. Once the log has refused that id, the
 * rows get a new request.
 */
public final class HistoryWriter {
  private static final String COMMAND_TAG = "RECORD HISTORY";

  /**
   * Statements beyond this are dropped, while the store is down. The pending rows have the same
   * limit.
   */
  private static final long MAX_QUEUED_BYTES = HeapShare.QUERY_HISTORY.getBytes() / 2;

  private static final long MAX_INLINE_FILE_BYTES = 16 << 10;

  /** An HTTP client logs in with each request. */
  private static final long HTTP_LOGIN_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final CommitService commits;
  private final ObjectStore store;
  private final NodeAddress address;
  private final CpuTimes cpuTimes;
  private final StatementQueue statements;
  private final HistorySpool statementSpool;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final HistorySpool auditSpool;
  private final Map<String, Long> httpLoginMillisByClient = new ConcurrentHashMap<>();
  private final AtomicLong droppedRowCount = new AtomicLong();
  private final Semaphore flushRequests = new Semaphore(0);

  /** The rows without values that await their commit, by table. */
  @GuardedBy("this")
  private final Map<TableDefinition, List<List<Value>>> pendingRows = new HashMap<>();

  /** Null unless a commit of the pending rows has an unknown outcome. */
  @GuardedBy("this")
  private @Nullable CommitRequest unresolvedRequest;

  /** Null unless the pending rows are those of an earlier process's request. */
  @GuardedBy("this")
  private HistorySpool.@Nullable RequestId recoveredId;

  /** The statement id of the latest request. Null before the first, and once the log refuses it. */
  private final AtomicReference<@Nullable UUID> unrefusedId = new AtomicReference<>();

  public HistoryWriter(
      CommitService commits,
      Node node,
      Membership membership,
      Monitoring monitoring,
      Path localDirectory) {
    this.commits = commits;
    this.store = node.store();
    this.address = node.rpc().getAddress();
    this.cpuTimes = new CpuTimes(address, membership, monitoring);
    UUID warehouseId = commits.getLastKnownSnapshot().getWarehouseId();
    this.auditSpool =
        new HistorySpool(localDirectory.resolve("audit-" + warehouseId), HistoryTables.AUDIT_LOG);
    this.statementSpool =
        new HistorySpool(
            localDirectory.resolve("statements-" + warehouseId), HistoryTables.QUERY_HISTORY);
    this.statements = new StatementQueue(statementSpool, this::createProvisionalRows);
    recoverBatches();
    monitoring
        .metrics()
        .addCounter(
            "wharf.history.dropped.rows",
            "Rows of the query history and the audit log that did not fit into memory",
            droppedRowCount::get);
    commits.addListener(this::recordRefusals);
  }

  /**
   * A request is sent only after all its batches have its id, so other ids were never committed.
   */
  private synchronized void recoverBatches() {
    Set<Optional<HistorySpool.RequestId>> ids = new HashSet<>();
    for (HistorySpool spool : List.of(auditSpool, statementSpool)) {
      HistorySpool.RecoveredBatch batch = spool.recoverRows();
      if (batch != null && batch.rows().isEmpty()) {
        spool.deleteBatch();
      } else if (batch != null) {
        pendingRows.put(spool.getTable(), batch.rows());
        ids.add(Optional.ofNullable(batch.requestId()));
      }
    }
    recoveredId = ids.size() == 1 ? ids.iterator().next().orElse(null) : null;
  }

  private boolean recordsStatements() {
    return HistoryMaintenance.getRetentionDays(
            commits.getLastKnownSnapshot(), HistoryTables.QUERY_HISTORY)
        > 0;
  }

  private List<List<Value>> createProvisionalRows(List<EndedStatement> ended) {
    HistoryRows rows = new HistoryRows(address, commits.getLastKnownSnapshot().getTime());
    return recordsStatements()
        ? Lists.mapAll(ended, statement -> rows.createRow(statement, null))
        : List.of();
  }

  /** The SQLSTATE does not tell a logged refusal from a failure that leaves the outcome unknown. */
  private void recordRefusals(AppliedEntry entry) {
    for (CommitRecord commit : entry.commits()) {
      if (commit.refusal() != null) {
        unrefusedId.updateAndGet(id -> commit.summary().id().equals(id) ? null : id);
      }
    }
  }

  /** Costs the statement its provisional row, and an unsynced append to a local file. */
  void recordStatement(EndedStatement statement) {
    long byteCount = statement.estimateHeapBytes();
    long totalBytes = queuedBytes.addAndGet(byteCount);
    if (totalBytes > MAX_QUEUED_BYTES) {
      queuedBytes.addAndGet(-byteCount);
      droppedRowCount.incrementAndGet();
      return;
    }
    statements.addStatement(statement);
    if (totalBytes >= MAX_QUEUED_BYTES / 4 && totalBytes - byteCount < MAX_QUEUED_BYTES / 4) {
      flushRequests.release();
    }
  }

  /** Records an event that no commit carries, with the next flush of this process or the next. */
  public void recordEvent(AuditEvent event) {
    HistoryRows rows = new HistoryRows(address, commits.getLastKnownSnapshot().getTime());
    if (!auditSpool.offerRow(event.category(), rows.createRow(event))) {
      droppedRowCount.incrementAndGet();
    }
  }

  /** Like {@link #recordEvent}, but skips the repetitions of a successful login. */
  public void recordHttpLogin(AuditEvent event) {
    String client = event.actor().clientAddress() + " " + event.actor().roleName();
    if (event.failure() != null
        || httpLoginMillisByClient.putIfAbsent(client, event.timeMillis()) == null) {
      recordEvent(event);
    }
  }

  /**
   * Returns the change that adds {@code auditEvents} to the commit of a request, without a store
   * request.
   */
  public Change createAuditChange(List<AuditEvent> auditEvents, long snapshotSequence) {
    TableDefinition table = HistoryTables.AUDIT_LOG;
    HistoryRows rows = new HistoryRows(address, commits.getLastKnownSnapshot().getTime());
    return new Change.WriteRows(
        table.id(),
        table.schemaVersion(),
        HistoryFiles.encodeRows(
            table, Lists.mapAll(auditEvents, rows::createRow), snapshotSequence),
        Map.of());
  }

  /** Returns once {@code event} is durable. */
  void commitEvent(AuditEvent event, Runnable cancellationCheck) {

    long sequence = commits.getLastKnownSnapshot().getSequence();
    // The record precedes the VACUUM's deletions, so it too may use the space that is reserved.
    String tag = event.action().equals(StatementSummary.VACUUM_TAG) ? event.action() : COMMAND_TAG;
    commits.commit(
        CommitRequest.of(sequence, tag, createAuditChange(List.of(event), sequence)),
        Duration.ZERO,
        cancellationCheck);
  }

  /** Waits for {@code interval}, or until a quarter of the queue is full, and flushes. */
  void flushWhenDue(Duration interval) throws InterruptedException {
    boolean _ = flushRequests.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS);
    flushRequests.drainPermits();
    flush();
  }

  /**
   * Appends what was recorded before this call, except for uncommitted writes, or throws and keeps
   * it.
   */
  public synchronized void flush() {
    long nowMillis = System.currentTimeMillis();
    httpLoginMillisByClient
        .values()
        .removeIf(millis -> Math.abs(nowMillis - millis) > HTTP_LOGIN_INTERVAL_MILLIS);
    commitPendingRows();
    convertQueuedRecords();
    commitPendingRows();
  }

  @GuardedBy("this")
  private void convertQueuedRecords() {
    StatementQueue.Batch batch = statements.startBatch(MAX_QUEUED_BYTES / 8);
    batch.statements().forEach(statement -> queuedBytes.addAndGet(-statement.estimateHeapBytes()));
    if (!recordsStatements() || (batch.statements().isEmpty() && batch.recoveredRows().isEmpty())) {
      statementSpool.deleteBatch();
    } else {
      HistoryRows rows = new HistoryRows(address, commits.getLastKnownSnapshot().getTime());
      cpuTimes.fetchTimes();
      pendingRows.put(
          HistoryTables.QUERY_HISTORY,
          Lists.concatenate(
              batch.recoveredRows(),
              Lists.mapAll(
                  batch.statements(),
                  statement ->
                      rows.createRow(statement, cpuTimes.sumNanos(statement.progress())))));
      cpuTimes.retainTimes(statements::listProgress);
    }

    List<List<Value>> auditRows = auditSpool.startBatch();
    if (!auditRows.isEmpty()) {
      pendingRows.put(HistoryTables.AUDIT_LOG, auditRows);
    }
  }

  @GuardedBy("this")
  private void commitPendingRows() {
    if (pendingRows.isEmpty()) {
      return;
    }
    commits.requireAdmission();
    CommitRequest request = unresolvedRequest;
    if (request == null || unrefusedId.get() == null) {
      request = createRequest();
      HistorySpool.RequestId id =
          new HistorySpool.RequestId(request.summary().id(), request.snapshotSequence());
      auditSpool.recordRequest(id);
      statementSpool.recordRequest(id);
      unrefusedId.set(request.summary().id());
    }
    try {
      commits.commit(request, Duration.ZERO);
    } catch (WharfException e) {
      boolean isRefused =
          e.getSqlState() == SqlState.SERIALIZATION_FAILURE
              || e.getSqlState() == SqlState.SNAPSHOT_TOO_OLD
              // The log may hold a refusal from before this process, which has seen none.
              || (recoveredId != null
                  && e.getSqlState() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN
                  && e.getSqlState() != SqlState.CANNOT_CONNECT_NOW);
      if (isRefused || unrefusedId.get() == null) {
        recoveredId = null;
      }
      unresolvedRequest = isRefused ? null : request;
      throw e;
    }
    unresolvedRequest = null;
    recoveredId = null;
    pendingRows.clear();
    auditSpool.deleteBatch();
    statementSpool.deleteBatch();
  }

  @GuardedBy("this")
  private CommitRequest createRequest() {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    List<Change> changes = new ArrayList<>();
    pendingRows.forEach(
        (table, rows) ->
            changes.add(
                new Change.WriteRows(
                    table.id(),
                    HistoryMaintenance.getDefinition(snapshot, table).schemaVersion(),
                    Lists.mapAll(
                        HistoryFiles.encodeRows(table, rows, snapshot.getSequence()),
                        file ->
                            file.byteSize() > MAX_INLINE_FILE_BYTES
                                ? HistoryFiles.storeFile(file, store)
                                : file),
                    Map.of())));
    HistorySpool.RequestId id =
        recoveredId != null
            ? recoveredId
            : new HistorySpool.RequestId(UUID.randomUUID(), snapshot.getSequence());
    return CommitRequest.of(
        new StatementSummary(id.statementId(), COMMAND_TAG, 0, null),
        Math.min(id.snapshotSequence(), snapshot.getSequence()),
        changes);
  }
}
