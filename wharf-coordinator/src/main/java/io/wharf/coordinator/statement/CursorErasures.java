package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.KeyedHash;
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
import io.wharf.sql.plan.Variable;
import io.wharf.table.DomainIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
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
 * are omitted. Without the key, the fetch fails if a scan of the query matches an erased row.
 */
final class CursorErasures implements AutoCloseable {
  /** The most tombstones that one fetch loads from one set, which is the limit of one ERASE. */
  private static final int MAX_HASH_COUNT = 100_000;

  private static final int BYTES_PER_HASH = 96;

  /** A table of the query, as its scans read it. */
  private record ScannedTable(TableDefinition definition, List<PlanNode.Scan> scans) {}

  /** One set of tombstones, as it applies to one table of the query. */
  private record SetUse(long tableId, long setId) {}

  /** The state of a set when its tombstones were last applied. */
  private record SetPosition(long sequence, long nextRowId) {}

  /** The hashes under {@code secret} of the erased values of one result column. */
  private record KeyFilter(int columnIndex, String secret, KeyedHash hasher, Set<Value> hashes) {}

  private final StatementExecutor executor;
  private final StatementScope scope;
  private final PlanNode root;
  private final DistributedPlan plan;

  /** The query's snapshot, without the changes of its transaction. */
  private final Snapshot committed;

  /** Null unless the query's transaction pins its snapshot. */
  private final @Nullable Transaction pinningTransaction;

  private final Map<SetUse, SetPosition> positions = new HashMap<>();
  private final List<KeyFilter> filters = new ArrayList<>();
  private long appliedSequence;

  /** Null until the first fetch, so that a query which is never suspended pays nothing. */
  private @Nullable List<ScannedTable> tables;

  /** Null until a tombstone is loaded. */
  private @Nullable MemoryAccount memory;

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
    Snapshot known = transactions.getNewestSnapshot(false);
    // Only a table with an erase key makes a fetch wait for a read barrier.
    if (tables.stream()
        .map(ScannedTable::definition)
        .allMatch(
            table ->
                listOwners(table, known).isEmpty() && known.getErasures(table.id()).isEmpty())) {
      return;
    }
    Snapshot newest = transactions.getNewestSnapshot(true);
    if (newest.getSequence() > appliedSequence) {
      tables.forEach(table -> applyErasures(table, newest));
      appliedSequence = newest.getSequence();
    }
  }

  boolean isErased(Batch batch, int row) {
    for (int index = 0; index < filters.size(); index++) {
      KeyFilter filter = filters.get(index);
      Value key = batch.getColumn(filter.columnIndex()).getValue(row);
      if (!key.isNull() && filter.hashes().contains(filter.hasher().hashKey(key))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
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

  private static SetPosition getPosition(Snapshot snapshot, TombstoneSet set) {
    TableState tombstones = snapshot.findTable(set.describeTable().id());
    return new SetPosition(
        snapshot.getSequence(), tombstones == null ? 0 : tombstones.getNextRowId());
  }

  private void applyErasures(ScannedTable scanned, Snapshot newest) {
    TableDefinition table = scanned.definition();
    List<TableDefinition> owners = listOwners(table, newest);
    if (owners.isEmpty()
        && newest.getErasures(table.id()).stream()
            .anyMatch(batch -> batch.lastSequence() > appliedSequence)) {
      throw createError(table, "the table was then dropped with its tombstones");
    }
    for (TableDefinition owner : owners) {
      for (TombstoneSet set : TableKeys.listTombstoneSets(owner)) {
        SetPosition end = getPosition(newest, set);
        SetPosition start = positions.put(new SetUse(table.id(), set.id()), end);
        if (end.nextRowId() > (start == null ? 0 : start.nextRowId())) {
          applyTombstones(
              scanned,
              owner,
              new LaterTombstones(set, start == null ? 0 : start.sequence(), end.sequence()));
        }
      }
    }
  }

  private void applyTombstones(
      ScannedTable scanned, TableDefinition owner, LaterTombstones tombstones) {
    TableDefinition table = scanned.definition();
    Field ownerKey = requireNonNull(TableKeys.findEraseKey(owner));
    boolean isSameTable = owner.id() == table.id();
    boolean sharesSecret =
        TableKeys.listTombstoneSets(table).stream()
            .anyMatch(set -> set.secret().equals(tombstones.set().secret()));
    Field key =
        isSameTable && table.hasField(ownerKey.id())
            ? table.getField(ownerKey.id())
            : sharesSecret || EraseDomains.isDomain(owner)
                ? TableKeys.findEraseKey(table)
                : table.findField(ownerKey.name());
    if (key == null
        || !(key.type().equals(ownerKey.type())
            || EraseDomains.areCompatible(key.type(), ownerKey.type()))) {
      throw createError(table, "that version lacks the column of the erase key");
    }
    Set<Variable> outputs = ResultKeys.findKeyOutputs(root, table.id(), key.id());
    if (outputs == null) {
      return;
    }
    // Another table with the name may be unrelated, so its keys never omit a row silently.
    if ((isSameTable || sharesSecret || EraseDomains.isDomain(owner))
        && !outputs.isEmpty()
        && tryAddFilter(root.outputs().indexOf(outputs.iterator().next()), tombstones)) {
      return;
    }
    for (PlanNode.Scan scan : scanned.scans()) {
      if (matchesErasedRow(scan, key, tombstones)) {
        throw createError(
            table, "its result rows cannot be identified by column \"%s\"".formatted(key.name()));
      }
    }
  }

  /** Returns false if there are too many {@code tombstones}. */
  private boolean tryAddFilter(int columnIndex, LaterTombstones tombstones) {
    List<Value> hashes = runQuery(tombstones.bindHashes(MAX_HASH_COUNT + 1, scope.binding()));
    if (hashes.size() > MAX_HASH_COUNT) {
      return false;
    }
    String secret = tombstones.set().secret();
    KeyFilter filter =
        filters.stream()
            .filter(known -> known.columnIndex() == columnIndex && known.secret().equals(secret))
            .findFirst()
            .orElse(null);
    if (filter == null) {
      filter = new KeyFilter(columnIndex, secret, new KeyedHash(secret), new HashSet<>());
      filters.add(filter);
    }
    if (memory == null) {
      memory = new MemoryAccount(scope.session().channel());
    }
    hashes.removeIf(filter.hashes()::contains);
    memory.addBytes((long) BYTES_PER_HASH * hashes.size());
    filter.hashes().addAll(hashes);
    return true;
  }

  /** A file that a purge has deleted, or a filter that fails, proves no absence. */
  private boolean matchesErasedRow(PlanNode.Scan scan, Field key, LaterTombstones tombstones) {
    try {
      return !runQuery(tombstones.bindMatch(scan, key, scope.binding())).isEmpty();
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
  private List<Value> runQuery(LogicalStatement.Query query) {
    StatementScope ownScope = scope.withChanges(List.of());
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
