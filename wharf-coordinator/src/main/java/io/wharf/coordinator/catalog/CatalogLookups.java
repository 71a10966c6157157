package io.wharf.coordinator.catalog;

import io.wharf.protocol.task.FileImport;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.binder.PolicyFilter;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one statement has looked up in its {@link SnapshotCatalog}. Thread-safe, because tasks bind
 * views for the rows of system tables.
 */
public final class CatalogLookups {
  /** The name of a table or view, which need not exist. */
  private record RelationName(String schemaName, String name) {}

  /** The system tables on which pg_catalog and information_schema describe users' relations. */
  private static final Set<String> DEFINITION_TABLE_NAMES =
      Set.of("relations", "columns", "index_columns");

  /** The statement's first snapshot, without the transaction's changes. */
  final Snapshot committed;

  private final Set<RelationName> relationNames = ConcurrentHashMap.newKeySet();
  private final Set<CatalogRead> otherReads = ConcurrentHashMap.newKeySet();
  private final Set<Long> historyTableIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> hiddenConditionTableIds = ConcurrentHashMap.newKeySet();
  private final Queue<PolicyFilter> policyFilters = new ConcurrentLinkedQueue<>();
  private final Set<Long> hiddenBoundTableIds = ConcurrentHashMap.newKeySet();
  private final Set<String> settingNames = ConcurrentHashMap.newKeySet();
  private final Map<String, FileImport> fileImports = new ConcurrentHashMap<>();
  private final Map<String, BatchSource> localInputs = new ConcurrentHashMap<>();
  private volatile boolean listsDefinitions;
  private volatile boolean listsSchemas;
  private volatile boolean ignoresErasures;

  /** The changes of the statement's transaction. */
  private final Supplier<List<Change>> uncommittedChanges;

  public CatalogLookups(Snapshot committed, Supplier<List<Change>> uncommittedChanges) {
    this.committed = committed;
    this.uncommittedChanges = uncommittedChanges;
  }

  /** Records the files of a file function, and returns the name of their source. */
  public String addFileImport(FileImport files) {
    String sourceName = "files " + (fileImports.size() + 1);
    fileImports.put(sourceName, files);
    return sourceName;
  }

  /** Returns the files of the statement's file functions by source name, or null if it has none. */
  public @Nullable Map<String, FileImport> findFileImports() {
    return fileImports.isEmpty() ? null : fileImports;
  }

  /** Records rows that one part of the statement has computed for its later parts. */
  public void putLocalInput(String sourceName, BatchSource rows) {
    localInputs.put(sourceName, rows);
  }

  public @Nullable BatchSource findLocalInput(String sourceName) {
    return localInputs.get(sourceName);
  }

  public void clearLocalInputs() {
    localInputs.clear();
  }

  public List<CatalogRead> listCatalogReads() {
    return Stream.concat(
            relationNames.stream()
                .map(name -> CatalogRead.Relation.of(name.schemaName(), name.name(), committed)),
            otherReads.stream())
        .toList();
  }

  /**
   * Returns the read of all definitions, or of all schemas, if the statement queries the catalog's
   * tables.
   */
  public List<CatalogRead> listDefinitionReads() {
    if (listsDefinitions) {
      return List.of(CatalogRead.Definitions.of(committed));
    }
    return listsSchemas ? List.of(CatalogRead.SchemaNames.of(committed)) : List.of();
  }

  /** Returns the reads of the tombstones that decide which rows of past versions are visible. */
  public List<ScanRead> listTombstoneReads() {
    return historyTableIds.stream()
        .map(
            tableId ->
                ScanRead.ofWholeTable(
                    TableKind.KEY_TOMBSTONES.describeTable(getGrowingSetId(tableId))))
        .distinct()
        .toList();
  }

  /** Returns the set that the next ERASE of the table writes, even if it has no erase key yet. */
  private long getGrowingSetId(long tableId) {
    TableState table = committed.findTable(tableId);
    List<TombstoneSet> sets =
        table == null ? List.of() : TableKeys.listTombstoneSets(table.getDefinition());
    return sets.isEmpty() ? tableId : sets.getFirst().id();
  }

  /** Returns the names of the settings that the statement reads, in ascending order. */
  public List<String> listSettingNames() {
    return settingNames.stream().sorted().toList();
  }

  /**
   * Makes the table's read sets omit the statement's conditions on all but its unique key, unless
   * they can include {@code filter}.
   */
  public void hideReadConditions(long tableId, @Nullable PolicyFilter filter) {
    hiddenConditionTableIds.add(tableId);
    if (filter != null) {
      policyFilters.add(filter);
    }
  }

  /** Returns null unless exactly one filter applies to {@code scan}. */
  public @Nullable PolicyFilter findPolicyFilter(PlanNode.Scan scan) {
    List<PolicyFilter> filters =
        policyFilters.stream().filter(filter -> filter.appliesTo(scan)).distinct().toList();
    return filters.size() == 1 ? filters.getFirst() : null;
  }

  public boolean hidesReadConditions(long tableId) {
    return hiddenConditionTableIds.contains(tableId);
  }

  /**
   * Makes the plan independent of how the statement's conditions compare with the table's bounds.
   * The plan decides which expressions are evaluated, so their errors would reveal that.
   */
  public void hideBounds(long tableId) {
    hiddenBoundTableIds.add(tableId);
  }

  boolean hidesBounds(long tableId) {
    return hiddenBoundTableIds.contains(tableId);
  }

  public void addSetting(String name) {
    settingNames.add(name);
  }

  void addRelation(String schemaName, String name) {
    relationNames.add(new RelationName(schemaName, name));
  }

  void addBuiltinRelation(String schemaName, String name) {
    if (schemaName.equals("system") && DEFINITION_TABLE_NAMES.contains(name)) {
      listsDefinitions = true;
    } else if (schemaName.equals("system") && name.equals("schemas")) {
      listsSchemas = true;
    }
  }

  void addSchema(String name) {
    addRead(new CatalogRead.Schema(name, committed.getSchemaNames().contains(name)));
  }

  void addRead(CatalogRead read) {
    otherReads.add(read);
  }

  /** Lets the statement read dropped and renamed tables that may hold erased rows. */
  public void ignoreErasures() {
    ignoresErasures = true;
  }

  boolean ignoresErasures() {
    return ignoresErasures;
  }

  void addHistory(long tableId) {
    historyTableIds.add(tableId);
  }

  /** Returns the files that the transaction wrote, even if it has deleted all their rows since. */
  List<DataFile> listUncommittedFiles(long tableId) {
    List<DataFile> files = new ArrayList<>();
    for (Change change : uncommittedChanges.get()) {
      if (change instanceof Change.WriteRows write && write.tableId() == tableId) {
        write.addedFiles().stream().filter(file -> file.adoption() == null).forEach(files::add);
      }
    }
    return files;
  }

  /** Returns the tables in which the transaction has erased keys. */
  Stream<Long> streamErasedTableIds() {
    return uncommittedChanges.get().stream()
        .flatMap(
            change ->
                change instanceof Change.Erase erase && erase.keyCount() > 0
                    ? Stream.of(erase.tableId())
                    : Stream.empty());
  }
}
