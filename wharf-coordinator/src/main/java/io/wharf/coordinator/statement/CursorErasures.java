package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.binder.LaterTombstones;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ResultKeys;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.table.DomainIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies to a suspended query the erasures that follow its snapshot. Confined to the session's
 * thread.
 *
 * <p>Invariant: a fetch that starts after an ERASE returns no value of an erased row, unless the
 * query's transaction has pinned its snapshot and is still open. Result rows that show their key
 * are omitted. Without the key, the fetch fails if a scan of the query matches an erased row. It
 * also fails after an ERASE that cannot be tested, which {@link RebuildErasures} finds.
 */
final class CursorErasures implements AutoCloseable {
  /** The most tombstones that one fetch loads from one set, which is the limit of one ERASE. */
  private static final int MAX_HASH_COUNT = 100_000;

  /** A table of the query, as its scans read it. */
  private record ScannedTable(TableDefinition definition, List<PlanNode.Scan> scans) {}

  /** One set of tombstones, as it applies to one table of the query. */
  private record SetUse(long tableId, long setId) {}

  /** The state of a set when its tombstones were last applied. */
  private record SetPosition(long sequence, long nextRowId) {}

  private final StatementExecutor executor;
  private final StatementScope scope;
  private final PlanNode root;
  private final DistributedPlan plan;

  /** The query's snapshot, without the changes of its transaction. */
  private final Snapshot committed;

  /** Null unless the query's transaction pins its snapshot. */
  private final @Nullable Transaction pinningTransaction;

  private final Map<SetUse, SetPosition> positions = new HashMap<>();
  private final ErasedKeyFilter committedKeys = new ErasedKeyFilter();

  /** The keys that the session's open transaction has erased, which a rollback brings back. */
  private final ErasedKeyFilter uncommittedKeys = new ErasedKeyFilter();

  /** The transaction's writes of tombstones that {@link #uncommittedKeys} reflects. */
  private List<Change.WriteRows> appliedWrites = List.of();

  private long appliedSequence;

  /** Null until the first fetch, so that a query which is never suspended pays nothing. */
  private @Nullable List<ScannedTable> tables;

  /** {@code plan} is that of the bound query {@code root}. */
  CursorErasures(
      StatementExecutor executor, StatementScope scope, PlanNode root, DistributedPlan plan) {
    this.executor = executor;
    this.scope = scope;
    this.root = root;
    this.plan = plan;
    Transaction transaction = scope.transactions().getTransaction();
    pinningTransaction = transaction.pinsSnapshot() ? transaction : null;
    committed = transaction.getBase();
    appliedSequence = committed.getSequence();
  }

  /** Called before each fetch. Throws 72000, or 57P03 if an ERASE cannot be ruled out. */
  @SuppressWarnings("ReferenceEquality")
  void applyNewErasures() {
    TransactionController transactions = scope.transactions();
    if (transactions.isExplicit() && transactions.getTransaction() == pinningTransaction) {
      return;
    }
    if (tables == null) {
      tables = listTables();
    }
    Transaction transaction = transactions.getTransaction();
    List<Change> changes = transaction.listChanges();
    Snapshot known = transactions.getNewestSnapshot(false);
    boolean needsBarrier =
        tables.stream().anyMatch(table -> hasEraseKey(table.definition(), known));
    Snapshot newest = needsBarrier ? transactions.getNewestSnapshot(true) : known;
    tables.forEach(table -> checkRebuild(table.definition(), newest, transaction, changes));
    applyUncommittedErasures(tables, changes);
    if (needsBarrier && newest.getSequence() > appliedSequence) {
      tables.forEach(table -> applyErasures(table, newest));
      appliedSequence = newest.getSequence();
    }
  }

  /** Returns whether an ERASE that follows {@code known} may concern {@code table}. */
  private boolean hasEraseKey(TableDefinition table, Snapshot known) {
    RebuildErasures rebuild = new RebuildErasures(table, committed);
    return !listOwners(table, known).isEmpty()
        || !known.getErasures(table.id()).isEmpty()
        || (rebuild.isReplaced(known) && !rebuild.listSuccessors(known).isEmpty());
  }

  private void checkRebuild(
      TableDefinition table, Snapshot newest, Transaction transaction, List<Change> changes) {
    Snapshot visible =
        changes.isEmpty() ? newest : transaction.beginStatement(transaction.getBase());
    if (new RebuildErasures(table, committed).hasErasure(newest, visible, changes)
        && ResultKeys.hasValues(root, table.id())) {
      throw createError(table, "the table was dropped or renamed, so its rows cannot be tested");
    }
  }

  boolean isErased(Batch batch, int row) {
    return committedKeys.isErased(batch, row) || uncommittedKeys.isErased(batch, row);
  }

  @Override
  public void close() {
    committedKeys.clear();
    uncommittedKeys.clear();
  }

  private List<ScannedTable> listTables() {
    Map<Long, Map<Integer, PlanNode.Scan>> scansByTableId = new LinkedHashMap<>();
    plan.fragments().stream()
        .flatMap(fragment -> PlanNodes.collect(fragment.root(), PlanNode.Scan.class).stream())
        .forEach(
            scan ->
                scansByTableId
                    .computeIfAbsent(scan.tableId(), _ -> new LinkedHashMap<>())
                    .putIfAbsent(scan.scanId(), scan));
    List<ScannedTable> scannedTables = new ArrayList<>();
    scansByTableId.forEach(
        (tableId, scansById) -> {
          List<PlanNode.Scan> scans = List.copyOf(scansById.values());
          TableDefinition table = scope.catalog().findDefinition(tableId);
          if (table == null) {
            table = scope.catalog().getTable(scans.getFirst()).getDefinition();
          }
          if (TableKind.of(table) == TableKind.USER) {
            scannedTables.add(new ScannedTable(table, scans));
            for (TombstoneSet set : TableKeys.listTombstoneSets(table)) {
              positions.put(new SetUse(tableId, set.id()), getPosition(committed, set));
            }
          }
        });
    return scannedTables;
  }

  /** Returns the table itself, its domain and the table with its name, if they have tombstones. */
  private static List<TableDefinition> listOwners(TableDefinition table, Snapshot snapshot) {
    return Stream.concat(
            Stream.of(
                    snapshot.findTable(table.id()),
                    snapshot.findTable(table.schemaName(), table.name()))
                .filter(Objects::nonNull)
                .map(TableState::getDefinition),
            Stream.ofNullable(
                EraseDomains.isMember(table)
                    ? new DomainIndex(snapshot).findDomainOf(table)
                    : null))
        .filter(owner -> TableKeys.findEraseKey(owner) != null)
        .toList();
  }

  private static boolean hasSecret(TableDefinition table, TombstoneSet set) {
    return TableKeys.listTombstoneSets(table).stream()
        .anyMatch(own -> own.secret().equals(set.secret()));
  }

  private static boolean hasKeyType(Field column, Field key) {
    return column.type().equals(key.type())
        || EraseDomains.areCompatible(column.type(), key.type());
  }

  private static SetPosition getPosition(Snapshot snapshot, TombstoneSet set) {
    TableState tombstones = snapshot.findTable(set.describeTable().id());
    return new SetPosition(
        snapshot.getSequence(), tombstones == null ? 0 : tombstones.getNextRowId());
  }

  private void applyErasures(ScannedTable scanned, Snapshot newest) {
    TableDefinition table = scanned.definition();
    for (TableDefinition owner : listOwners(table, newest)) {
      for (TombstoneSet set : TableKeys.listTombstoneSets(owner)) {
        SetPosition end = getPosition(newest, set);
        SetPosition known = positions.put(new SetUse(table.id(), set.id()), end);
        SetPosition start = known != null ? known : new SetPosition(0, 0);
        if (end.nextRowId() > start.nextRowId()) {
          LaterTombstones tombstones =
              new LaterTombstones(set, start.sequence(), new ScanVersion.Past(end.sequence()));
          Field key = findKeyColumn(table, owner, set);
          if (applyTombstones(scanned, owner, key, tombstones, List.of(), committedKeys)) {
            checkReassignedRows(scanned, key, tombstones, newest);
          }
        }
      }
    }
  }

  /**
   * Applies the tombstones that the session's open transaction has written since the query began.
   */
  private void applyUncommittedErasures(List<ScannedTable> scannedTables, List<Change> changes) {
    Snapshot snapshot = scope.catalog().getSnapshot();
    Set<Long> setTableIds = new HashSet<>();
    for (ScannedTable scanned : scannedTables) {
      TableDefinition table = scanned.definition();
      TableKeys.listTombstoneSets(table).forEach(set -> setTableIds.add(set.describeTable().id()));
      if (TableKeys.findEraseKey(table) == null
          && snapshot.getErasures(table.id()).isEmpty()
          && hasErasure(changes, table.id())) {
        throw createError(table, "that version has no erase key");
      }
    }
    List<Change.WriteRows> writes = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.WriteRows write && setTableIds.contains(write.tableId())) {
        TableState tombstones = snapshot.findTable(write.tableId());
        if (tombstones != null
            && write.addedFiles().stream()
                .anyMatch(file -> tombstones.findFile(file.id()) == null)) {
          writes.add(write);
        }
      }
    }
    if (Collections.indexOfSubList(writes, appliedWrites) != 0) {
      uncommittedKeys.clear();
      appliedWrites = List.of();
    }
    List<Change> newWrites = List.copyOf(writes.subList(appliedWrites.size(), writes.size()));
    Set<Long> changedTableIds = new HashSet<>();
    writes.stream()
        .skip(appliedWrites.size())
        .forEach(write -> changedTableIds.add(write.tableId()));
    appliedWrites = writes;
    for (ScannedTable scanned : scannedTables) {
      TableDefinition table = scanned.definition();
      for (TombstoneSet set : TableKeys.listTombstoneSets(table)) {
        if (changedTableIds.contains(set.describeTable().id())
            && applyTombstones(
                scanned,
                table,
                findKeyColumn(table, table, set),
                new LaterTombstones(set, 0, new ScanVersion.Written()),
                newWrites,
                uncommittedKeys)
            && changes.contains(new Change.ReassignEraseKey(table.id()))) {
          throw createError(table, "this transaction has also changed erase keys");
        }
      }
    }
  }

  static boolean hasErasure(List<Change> changes, long tableId) {
    return changes.stream()
        .anyMatch(change -> change instanceof Change.Erase erase && erase.tableId() == tableId);
  }

  /** Returns the column of {@code table} that holds the keys of {@code owner}'s {@code set}. */
  private Field findKeyColumn(TableDefinition table, TableDefinition owner, TombstoneSet set) {
    Field ownerKey = requireNonNull(TableKeys.findEraseKey(owner));
    Field key =
        owner.id() == table.id() && table.hasField(ownerKey.id())
            ? table.getField(ownerKey.id())
            : hasSecret(table, set) || EraseDomains.isDomain(owner)
                ? TableKeys.findEraseKey(table)
                : table.findField(ownerKey.name());
    if (key == null || !hasKeyType(key, ownerKey)) {
      throw createError(table, "that version lacks the column of the erase key");
    }
    return key;
  }

  /**
   * Returns false if the table gives the result no values.
   *
   * @param writes the uncommitted writes that {@code tombstones} reads
   */
  private boolean applyTombstones(
      ScannedTable scanned,
      TableDefinition owner,
      Field key,
      LaterTombstones tombstones,
      List<Change> writes,
      ErasedKeyFilter filter) {
    TableDefinition table = scanned.definition();
    Set<Variable> outputs = ResultKeys.findKeyOutputs(root, table.id(), key.id());
    if (outputs == null) {
      return false;
    }
    // Another table with the name may be unrelated, so its keys never omit a row silently.
    if ((owner.id() == table.id()
            || hasSecret(table, tombstones.set())
            || EraseDomains.isDomain(owner))
        && !outputs.isEmpty()) {
      List<Value> hashes =
          runQuery(tombstones.bindHashes(MAX_HASH_COUNT + 1, scope.binding()), writes);
      if (hashes.size() <= MAX_HASH_COUNT) {
        filter.addHashes(
            root.outputs().indexOf(outputs.iterator().next()),
            tombstones.set().secret(),
            hashes,
            scope.session().channel());
        return true;
      }
    }
    for (PlanNode.Scan scan : scanned.scans()) {
      if (mayReturnRow(tombstones.bindMatch(scan, key, scope.binding()), writes)) {
        throw createError(
            table, "its result rows cannot be identified by column \"%s\"".formatted(key.name()));
      }
    }
    return true;
  }

  /** The result shows a row's earlier key, so no filter can omit a row that got an erased one. */
  private void checkReassignedRows(
      ScannedTable scanned, Field key, LaterTombstones tombstones, Snapshot newest) {
    TableDefinition table = scanned.definition();
    TableState present = newest.findTable(table.id());
    if (present == null
        || !TableKeys.listTombstoneSets(present.getDefinition()).contains(tombstones.set())) {
      return;
    }
    for (PlanNode.Scan scan : scanned.scans()) {
      ScanVersion.Past start =
          scan.version() instanceof ScanVersion.Past past
              ? past
              : new ScanVersion.Past(committed.getSequence());
      ScanVersion.Reassigned range = new ScanVersion.Reassigned(start, tombstones.end());
      if (!newest.getKeyReassignments(table.id(), start.sequence()).bounds().isEmpty()
          && mayReturnRow(
              tombstones.bindReassignedMatch(
                  scan, key, present.getDefinition(), range, scope.binding()),
              List.of())) {
        throw createError(table, "one of its rows has got an erased key since");
      }
    }
  }

  /** A file that a purge has deleted, or a filter that fails, proves no absence. */
  private boolean mayReturnRow(LogicalStatement.Query query, List<Change> writes) {
    try {
      return !runQuery(query, writes).isEmpty();
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.UNDEFINED_FILE || e.getSqlState().isExpressionFailure()) {
        return true;
      }
      throw e;
    }
  }

  /**
   * Returns the only column. The query's own catalog would retain each snapshot that this reads.
   */
  private List<Value> runQuery(LogicalStatement.Query query, List<Change> writes) {
    StatementScope ownScope = scope.withChanges(writes);
    List<Value> values = new ArrayList<>();
    try (Execution execution = executor.executeQuery(ownScope, ownScope.plan(query))) {
      Results.ofExecution(List.of(), execution, _ -> "")
          .drain(
              batch -> {
                for (int row = 0; row < batch.rowCount(); row++) {
                  values.add(batch.getColumn(0).getValue(row));
                }
              });
    }
    return values;
  }

  private WharfException createError(TableDefinition table, String cause) {
    return WharfException.format(
        SqlState.SNAPSHOT_TOO_OLD,
        "snapshot too old: rows of table \"%s\" were erased after version %d, which this cursor reads, and %s: run the query again, select the erase key, or use a REPEATABLE READ transaction",
        table.name(),
        committed.getSequence(),
        cause);
  }
}
