package io.wharf.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.access.LocationGuard;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.schema.Bucketing;
import io.wharf.schema.CopiedKeys;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.schema.TombstoneSet;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Statistics;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.DomainIndex;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.ErasureBatch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One statement's snapshot, as the binder, the optimizer and the scheduler read it. */
public final class SnapshotCatalog implements Catalog, Statistics {
  /** A small residual has at most this many times the bucketed rows of one worker. */
  private static final int MAX_RESIDUAL_SHARE_COUNT = 2;

  private static final int MAX_RESIDUAL_FILE_COUNT = 128;

  private static final int MAX_REASSIGNING_ENTRY_COUNT = 100_000;

  private final CatalogSources services;
  private final Snapshot snapshot;
  private final CatalogLookups lookups;

  /** The one snapshot whose tombstones apply to all past versions; null until one is read. */
  private @Nullable Snapshot erasureSnapshot;

  private final Map<Long, Snapshot> pastSnapshots = new HashMap<>();
  private final Map<ScanVersion.WithinEntry, Snapshot> snapshotsWithinEntries = new HashMap<>();
  private final Map<Selection, TableState> selections = new HashMap<>();

  /** What the statement has changed so far; {@link #snapshot} includes it. */
  private final List<Change> writtenChanges;

  /** Reserves the heap bytes of a difference between two versions, or throws 53200. */
  private final LongConsumer differenceMemory;

  /** The memory limit of the statement's user, or {@link Long#MAX_VALUE}. */
  private final long quotaBytes;

  private record Selection(long tableId, ScanVersion version) {}

  public SnapshotCatalog(
      CatalogSources services,
      Snapshot snapshot,
      CatalogLookups lookups,
      LongConsumer differenceMemory,
      long quotaBytes) {
    this(services, snapshot, lookups, differenceMemory, quotaBytes, List.of());
  }

  private SnapshotCatalog(
      CatalogSources services,
      Snapshot snapshot,
      CatalogLookups lookups,
      LongConsumer differenceMemory,
      long quotaBytes,
      List<Change> writtenChanges) {
    this.quotaBytes = quotaBytes;
    this.differenceMemory = differenceMemory;
    this.lookups = lookups;
    this.writtenChanges = writtenChanges;
    this.services = services;
    this.snapshot = snapshot;
  }

  public SnapshotCatalog withSnapshot(Snapshot newer) {
    return new SnapshotCatalog(services, newer, lookups, differenceMemory, quotaBytes);
  }

  /** Returns the catalog after the statement's own {@code changes}. */
  public SnapshotCatalog withChanges(List<Change> changes) {
    return new SnapshotCatalog(
        services, snapshot.overlay(changes), lookups, differenceMemory, quotaBytes, changes);
  }

  @Override
  public @Nullable TableDefinition findDefinition(long tableId) {
    TableState table = snapshot.findTable(tableId);
    return table == null ? null : table.getDefinition();
  }

  @Override
  public List<TableDefinition> listTables(String schemaName) {
    return snapshot.getTables().stream()
        .map(TableState::getDefinition)
        .filter(
            table -> table.schemaName().equals(schemaName) && TableKind.of(table) == TableKind.USER)
        .toList();
  }

  @Override
  public void recordIndexLookup(String schemaName, String name) {
    lookups.addRead(CatalogRead.IndexName.of(schemaName, name, lookups.committed));
  }

  @Override
  public @Nullable TableDefinition findDomain(String name) {
    lookups.addRead(CatalogRead.EraseDomain.of(name, false, lookups.committed));
    return new DomainIndex(snapshot).findDomain(name);
  }

  @Override
  public List<TableDefinition> listMembers(TableDefinition domain) {
    lookups.addRead(
        CatalogRead.EraseDomain.of(EraseDomains.getDomainName(domain), true, lookups.committed));
    return new DomainIndex(snapshot).listMembers(domain.id());
  }

  @Override
  public boolean hasTombstones(TombstoneSet set) {
    CatalogRead absence = new CatalogRead.NoTombstones(set.describeTable().id());
    if (!absence.holdsIn(snapshot)) {
      return true;
    }
    lookups.addRead(absence);
    return false;
  }

  /** An ERASE also hides rows from the transactions that began before it. */
  @Override
  public @Nullable Erasures findErasures(long tableId, long sequence) {
    requireReadableHistory(tableId, sequence);
    lookups.addHistory(tableId);
    Snapshot newest = getErasureSnapshot();
    List<ErasureBatch> batches = newest.getErasures(tableId);
    if (batches.isEmpty() || batches.getLast().lastSequence() <= sequence) {
      return null;
    }
    newest.requireRetained(tableId, sequence);
    TableState table = newest.findTable(tableId);
    if (table == null) {
      return null;
    }
    pastSnapshots.put(newest.getSequence(), newest);
    return new Erasures(
        table.getDefinition(),
        newest.getSequence(),
        !newest.getKeyReassignments(tableId, sequence).bounds().isEmpty());
  }

  private void requireReadableHistory(long tableId, long sequence) {
    Snapshot past = getPastSnapshot(sequence);
    TableState state = past.findTable(tableId);
    if (state == null) {
      return;
    }
    TableDefinition table = state.getDefinition();
    Snapshot newest = getErasureSnapshot();
    TableState present = newest.findTable(tableId);
    if ((present == null || !present.getDefinition().name().equals(table.name()))
        && !lookups.ignoresErasures()) {
      if (newest.precedesErasure(tableId) || hasErasedFromOtherTable(tableId)) {
        throw WharfException.format(
            SqlState.SNAPSHOT_TOO_OLD,
            "version %d of table \"%s\" cannot be read, because the table was dropped or renamed, and may hold rows that were erased from another table: a superuser can read it after SET LOCAL wharf.ignore_erasures = on",
            sequence,
            table.name());
      }
      lookups.addRead(new CatalogRead.NoErasure(tableId, table.name()));
    }
  }

  /** Returns whether this transaction has run an ERASE on another permanent table. */
  private boolean hasErasedFromOtherTable(long tableId) {
    return lookups
        .streamErasedTableIds()
        .anyMatch(id -> id != tableId && !snapshot.isTemporaryTable(id));
  }

  private Snapshot getErasureSnapshot() {
    if (erasureSnapshot == null) {
      erasureSnapshot = services.commits().getLastKnownSnapshot();
    }
    return erasureSnapshot;
  }

  public LocationGuard getLocations() {
    return services.locations();
  }

  public CatalogLookups getLookups() {
    return lookups;
  }

  /** Returns whether the newest committed snapshot has the table, whatever this transaction did. */
  public boolean isCommittedTable(long tableId) {
    return services.commits().getLastKnownSnapshot().findTable(tableId) != null;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public boolean hasSchema(String schemaName) {
    lookups.addSchema(schemaName);
    return snapshot.getSchemaNames().contains(schemaName)
        || services.systemTables().findRelations(schemaName) != null;
  }

  @Override
  public @Nullable Relation findRelation(String schemaName, String name) {
    Map<String, Relation> builtins = services.systemTables().findRelations(schemaName);
    if (builtins != null) {
      return builtins.get(name);
    }
    lookups.addRelation(schemaName, name);
    TableState table = snapshot.findTable(schemaName, name);
    if (table != null) {
      StatementProgress.publishTable(table.getDefinition().id());
      return new Table(table.getDefinition());
    }
    ViewDefinition view = snapshot.findView(schemaName, name);
    return view == null ? null : new View(view);
  }

  @Override
  public void recordListing(String schemaName, String name) {
    lookups.addBuiltinRelation(schemaName, name);
  }

  @Override
  public Catalog getVersion(long sequence) {
    Snapshot past = getPastSnapshot(sequence);
    // The names of a past version never change, so their lookups are not validated.
    return new SnapshotCatalog(
        services, past, new CatalogLookups(past, List::of), differenceMemory, quotaBytes);
  }

  @Override
  public boolean mayViolateNotNull(long tableId, ScanVersion version) {
    if (version instanceof ScanVersion.Difference difference) {
      return mayViolateNotNull(tableId, difference.included());
    }
    TableState table = resolveSnapshot(version).findTable(tableId);
    return table != null && table.hasUntrustedFiles();
  }

  @Override
  public List<TableCommit> listCommits(long tableId, long sequence) {
    if (sequence > snapshot.getSequence()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "version %d does not exist in this transaction, whose version is %d",
          sequence,
          snapshot.getSequence());
    }
    if (sequence == 0) {
      return List.of();
    }
    services.commits().getLastKnownSnapshot().requireRetained(tableId, sequence - 1);
    List<TableCommit> commits = new ArrayList<>();
    for (CommitRecord commit : replayCommits(sequence, Integer.MAX_VALUE).commits()) {
      boolean changesRows = false;
      boolean changesDefinition = false;
      boolean erases = false;
      for (Change change : commit.changes()) {
        changesRows |=
            (change instanceof Change.WriteRows write && write.tableId() == tableId)
                || change.equals(new Change.Truncate(tableId));
        changesDefinition |=
            (change instanceof Change.AlterTable alter && alter.tableId() == tableId)
                || (change instanceof Change.CreateTable create
                    && create.definition().id() == tableId);
        erases |= change instanceof Change.Erase erase && erase.tableId() == tableId;
      }
      if (changesDefinition && isFirstWriteOfCopy(commit, tableId, sequence)) {
        changesDefinition = false;
        erases = false;
      }
      if (changesRows || changesDefinition || erases) {
        commits.add(
            new TableCommit(
                commit.position(),
                commit.summary().id(),
                commit.summary().commandTag(),
                changesDefinition,
                erases));
      }
    }
    return commits;
  }

  /** The inverse of such a commit only deletes rows, so it can leave the table in its domain. */
  private boolean isFirstWriteOfCopy(CommitRecord commit, long tableId, long sequence) {
    TableState previous = getPastSnapshot(sequence - 1).findTable(tableId);
    return previous != null
        && previous.getNextRowId() == 0
        && !EraseDomains.isMember(previous.getDefinition())
        && commit.changes().stream()
            .anyMatch(
                change ->
                    change instanceof Change.AlterTable(TableDefinition table)
                        && table.id() == tableId
                        && CopiedKeys.hasJoinedAsCopy(table)
                        && table.fields().equals(previous.getDefinition().fields()));
  }

  private AppliedEntry replayCommits(long sequence, int maxCommitCount) {
    return services
        .commits()
        .getHistory()
        .replayCommits(getPastSnapshot(sequence - 1), maxCommitCount);
  }

  @Override
  public long getSequenceAt(long epochMicroseconds) {
    long epochMillis = Math.floorDiv(epochMicroseconds, 1000);
    Snapshot committed = lookups.committed;
    long lastMillis = committed.getTimestampMillis();
    Instant time = Instant.ofEpochMilli(epochMillis);
    services.commits().getHistory().requireKnownTime(time);
    // Later entries can still get such a timestamp, so only the statement's snapshot is stable.
    Snapshot past =
        epochMillis >= lastMillis
            ? lookups.committed
            : services.commits().getHistory().getSnapshot(time);
    // ALTER SYSTEM RESET CLOCK may have given later entries lower timestamps.
    if (past.getSequence() > committed.getSequence()) {
      past = lookups.committed;
    }
    pastSnapshots.put(past.getSequence(), past);
    return past.getSequence();
  }

  @Override
  public long estimateRowCount(PlanNode.Scan scan, Map<Integer, Domain> domains) {
    return getTable(scan).countLiveRows(selectEstimatedDomains(scan, domains));
  }

  @Override
  public @Nullable ColumnStatistics findColumnStatistics(PlanNode.Scan scan, int fieldId) {
    if (lookups.hidesBounds(scan.tableId())
        && scan.columns().stream()
            .anyMatch(
                column ->
                    column.field().id() == fieldId
                        && Expressions.collectVariables(scan.filter())
                            .contains(column.variable()))) {
      return null;
    }
    return getTable(scan).findColumnStatistics(fieldId);
  }

  private Map<Integer, Domain> selectEstimatedDomains(
      PlanNode.Scan scan, Map<Integer, Domain> domains) {
    return lookups.hidesBounds(scan.tableId()) ? Map.of() : domains;
  }

  @Override
  public @Nullable BucketLayout findBucketLayout(
      PlanNode.Scan scan, Map<Integer, Domain> scanDomains) {
    Map<Integer, Domain> domains = selectEstimatedDomains(scan, scanDomains);
    TableState table = getTable(scan);
    Bucketing bucketing = services.scheduler().findPlacement(table.getDefinition());
    if (bucketing == null) {
      return null;
    }
    long residualRowCount = table.countUnbucketedRows(domains, bucketing);
    long bucketedRowCount = table.countLiveRows(domains) - residualRowCount;
    if (residualRowCount >= bucketedRowCount) {
      return null;
    }
    return new BucketLayout(
        bucketing,
        residualRowCount * getWorkerCount() <= MAX_RESIDUAL_SHARE_COUNT * bucketedRowCount
            && table.listUnbucketedFiles(domains, bucketing).size() <= MAX_RESIDUAL_FILE_COUNT);
  }

  @Override
  public long getMaxSetBytes() {
    return HeapShare.DISTINCT_SETS.computeBytes(Math.min(HeapShare.HEAP_BYTES, quotaBytes));
  }

  @Override
  public int getWorkerCount() {
    return Math.max(1, services.scheduler().getWorkerCount());
  }

  /** Returns the files that statistics do not exclude from {@code scan}. */
  public List<FileVersion> listFiles(PlanNode.Scan scan) {
    return getTable(scan).prune(DomainExtractor.extract(scan));
  }

  public TableState getTable(PlanNode.Scan scan) {
    long tableId = scan.tableId();
    return switch (scan.version()) {
      case ScanVersion.Current _,
          ScanVersion.Unvalidated _,
          ScanVersion.Past _,
          ScanVersion.WithinEntry _ ->
          requireNonNull(findTable(tableId, scan.version()));
      case ScanVersion.Written written ->
          selections.computeIfAbsent(
              new Selection(tableId, written), _ -> selectWrittenFiles(tableId));
      case ScanVersion.Reassigned reassigned ->
          selections.computeIfAbsent(
              new Selection(tableId, reassigned), _ -> selectReassignedRows(tableId, reassigned));
      case ScanVersion.Reinserted reinserted ->
          selections.computeIfAbsent(
              new Selection(tableId, reinserted),
              _ -> selectReinsertedRows(tableId, reinserted.start()));
      case ScanVersion.Difference difference ->
          selections.computeIfAbsent(
              new Selection(tableId, difference), _ -> subtractRows(tableId, difference));
      case ScanVersion.Deleted _ ->
          throw new IllegalArgumentException(
              "no statement scans the deleted rows of table " + tableId);
    };
  }

  /** Throws 72000 if a snapshot of this statement has expired for some table. */
  public void requireRetained(boolean hasUncommittedFiles) {
    Snapshot newest = services.commits().getFreshSnapshot();
    long oldestSequence = pastSnapshots.keySet().stream().reduce(snapshot.getSequence(), Math::min);
    for (TableState table : snapshot.getTables()) {
      long id = table.getDefinition().id();
      newest.requireRetained(id, oldestSequence);
      if (hasUncommittedFiles
          && newest.getWatermark(id).statementSequence()
              > snapshot.getWatermark(id).statementSequence()) {
        throw WharfException.format(
            SqlState.SNAPSHOT_TOO_OLD,
            "snapshot too old: garbage collection since version %d has deleted uncommitted files",
            snapshot.getSequence());
      }
    }
  }

  /** Returns null if the table does not exist in {@code version}, which is current or past. */
  private @Nullable TableState findTable(long tableId, ScanVersion version) {
    if (version instanceof ScanVersion.Past(long sequence)) {
      services.commits().getLastKnownSnapshot().requireRetained(tableId, sequence);
    }
    if (version instanceof ScanVersion.WithinEntry within) {
      services.commits().getLastKnownSnapshot().requireRetained(tableId, within.sequence() - 1);
    }
    return resolveSnapshot(version).findTable(tableId);
  }

  private Snapshot resolveSnapshot(ScanVersion version) {
    if (version instanceof ScanVersion.WithinEntry within) {
      return snapshotsWithinEntries.computeIfAbsent(
          within, _ -> replayCommits(within.sequence(), within.commitCount()).snapshot());
    }
    return version instanceof ScanVersion.Past(long sequence)
        ? getPastSnapshot(sequence)
        : snapshot;
  }

  private TableState selectReassignedRows(long tableId, ScanVersion.Reassigned range) {
    return countTombstones(tableId, range.start()) == countTombstones(tableId, range.end())
        ? requireNonNull(findTable(tableId, range.end())).selectFiles(List.of())
        : selectWrites(
            tableId,
            range,
            resolveSnapshot(range.end())
                .getKeyReassignments(tableId, range.start().sequence())
                .streamSequences());
  }

  /** An entry from before log format 4 does not tell whether it reinserted a row. */
  private TableState selectReinsertedRows(long tableId, ScanVersion.Past start) {
    long lastUnmarkedSequence =
        Math.min(snapshot.getFormat().lastFlatSequence(), snapshot.getSequence());
    return selectWrites(
        tableId,
        new ScanVersion.Reassigned(start, new ScanVersion.Unvalidated()),
        LongStream.concat(
            LongStream.rangeClosed(start.sequence() + 1, lastUnmarkedSequence),
            snapshot
                .getKeyReassignments(tableId, Math.max(start.sequence(), lastUnmarkedSequence))
                .streamSequences()));
  }

  /** Returns all rows that the entries {@code marked}, which are in {@code range}, wrote. */
  private TableState selectWrites(long tableId, ScanVersion.Reassigned range, LongStream marked) {
    TableState table = requireNonNull(findTable(tableId, range.end()));
    List<Long> sequences = marked.limit(MAX_REASSIGNING_ENTRY_COUNT + 1).boxed().toList();
    if (sequences.size() > MAX_REASSIGNING_ENTRY_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "cannot hide the erased rows of %s, because more than %d later commits may have changed an erase key of table \"%s\"",
          range.start(),
          MAX_REASSIGNING_ENTRY_COUNT,
          table.getDefinition().name());
    }
    List<DataFile> files =
        new ArrayList<>(services.commits().getHistory().readWrittenFiles(tableId, sequences));
    if (!(range.end() instanceof ScanVersion.Past)) {
      files.addAll(lookups.listUncommittedFiles(tableId));
    }
    return table.selectDataFiles(files);
  }

  private long countTombstones(long tableId, ScanVersion version) {
    Snapshot resolved = resolveSnapshot(version);
    TableState table = resolved.findTable(tableId);
    return table == null
        ? 0
        : new DomainIndex(resolved)
            .countTombstones(TableKeys.listTombstoneSets(table.getDefinition()));
  }

  private TableState selectWrittenFiles(long tableId) {
    TableState table = requireNonNull(snapshot.findTable(tableId));
    List<FileVersion> files = new ArrayList<>();
    for (Change change : writtenChanges) {
      if (change instanceof Change.WriteRows write) {
        write.addedFiles().stream()
            .map(file -> table.findFile(file.id()))
            .filter(Objects::nonNull)
            .forEach(files::add);
      }
    }
    return table.selectFiles(files);
  }

  private TableState subtractRows(long tableId, ScanVersion.Difference difference) {
    TableState included = findTable(tableId, difference.included());
    TableState excluded = findTable(tableId, difference.excluded());
    if (included == null) {
      return requireNonNull(excluded).selectFiles(List.of());
    }
    if (excluded == null) {
      return included;
    }
    differenceMemory.accept(HeapSizes.estimateDifference(included, excluded));
    return services.commits().subtractRows(included, excluded);
  }

  public Snapshot getPastSnapshot(long sequence) {
    return pastSnapshots.computeIfAbsent(sequence, services.commits().getHistory()::getSnapshot);
  }
}
