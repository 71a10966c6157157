package io.wharf.table.backup;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.ReplacedFields;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.schema.TableProperty;
import io.wharf.schema.TombstoneSet;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.DomainIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.TableState;
import io.wharf.table.backup.KeyColumns.KeyColumn;
import io.wharf.table.backup.TableSuccessors.ErasedTarget;
import io.wharf.table.format.Envelope;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.Corruption;
import io.wharf.table.log.LogAudit;
import io.wharf.table.log.SlotNames;
import io.wharf.table.log.TailMarker;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureGuard.Name;
import io.wharf.table.model.SequenceRanges;
import io.wharf.table.model.StatementSummary;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats on a restored snapshot the ERASE statements that followed its backup.
 *
 * <p>Invariant: a table either gets every later erasure, or is reported as unproven.
 */
final class LaterErasures {
  /** The first format whose backups list the originals of their adopted files. */
  static final int FORMAT_WITH_ORIGINALS = 3;

  private final ObjectStore source;
  private final ObjectStore target;
  private final Snapshot saved;
  private final Snapshot newer;
  private final LineageGraph lineage;
  private final KeyColumns keyColumns;

  /** False if the first release, which marks no key assignments, may have continued the log. */
  private final boolean declaresReassignments;

  /** Null if {@code source} is a backup, which has no history. */
  private final @Nullable CommitLog sourceLog;

  private final ReachableObjects addedObjects = new ReachableObjects();
  private final Map<String, String> sourceNames = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final Map<Long, RestoredSet> setsById = new TreeMap<>();
  private final Map<TombstoneSet, RestoredSet> loadedSets = new HashMap<>();
  private final Set<Long> addedDomainIds = new HashSet<>();
  private final Set<String> unprovenCauses = new TreeSet<>();
  private final Set<String> outdatedModelNames = new TreeSet<>();

  private LaterErasures(Snapshot saved, byte[] savedBytes, ObjectStore source, ObjectStore target)
      throws IOException {
    this.saved = saved;
    declaresReassignments =
        !PortableSnapshots.followsFormatOne(savedBytes)
            && !StoreContent.hasFormatOneEntry(
                source, SlotNames.of(saved), saved.getSequence() + 1);
    this.source = source;
    this.target = target;
    StoreContent content = StoreContent.identify(source);
    sourceLog =
        switch (content) {
          case WAREHOUSE -> StoreContent.openLog(source);
          case BACKUP -> null;
          case NOTHING, UNFINISHED_RESTORE ->
              throw content.createError("--erasures-from", "a warehouse or a backup");
        };
    newer = sourceLog == null ? StoreContent.readBackupSnapshot(source) : sourceLog.getLatest();
    lineage = new LineageGraph(saved, newer);
    keyColumns = new KeyColumns(saved, newer.getLineage());
    String divergence = ErasureSources.findDivergence(saved, newer, sourceLog);
    if (divergence != null) {
      unprovenCauses.add("every table may lack erasures, because " + divergence);
    }
    Corruption lostTail =
        sourceLog == null
            ? null
            : LogAudit.findLostTail(source, SlotNames.of(newer), newer.getSequence());
    if (lostTail != null) {
      unprovenCauses.add(
          "every table may lack erasures, because the log of --erasures-from ends at version %d and has lost \"%s\""
              .formatted(newer.getSequence(), lostTail.objectName()));
    } else if (sourceLog != null) {
      addUnloggedErasures();
      long lostSequence = TailMarker.readLostSequence(sourceLog);
      if (lostSequence > saved.getSequence()) {
        unprovenCauses.add(
            "every table may lack erasures, because a coordinator has started on the log of --erasures-from while its last entries, up to version %d, were lost"
                .formatted(lostSequence));
      }
    }
  }

  /**
   * Small writes leave no object that reveals a lost end of the log. So the tombstone of an ERASE
   * that began at the log's last version counts as evidence, although it may never have committed.
   */
  private void addUnloggedErasures() throws IOException {
    long tailSequence = newer.getSequence();
    for (TableState table : newer.getTables()) {
      if (TableKind.of(table.getDefinition()) != TableKind.KEY_TOMBSTONES) {
        continue;
      }
      for (ObjectStore.ObjectInfo object :
          source.list(ObjectNames.getTablePrefix(table.getDefinition().id()))) {
        ObjectNames.ParsedName name = ObjectNames.parse(object.name());
        if (name != null
            && name.kind() == ObjectNames.Kind.PARQUET
            && name.startSequence() == tailSequence
            && mayHaveUnloggedHashes(object, table)
            && source.get(SlotNames.of(newer).getName(tailSequence + 1)) == null) {
          unprovenCauses.add(
              "the log of --erasures-from ends at version %d, and has lost the ERASE that wrote \"%s\", unless that is still running or has failed"
                  .formatted(tailSequence, object.name()));
          return;
        }
      }
    }
  }

  /** Returns false for the output of a compaction of {@code tombstones}, which adds no key. */
  private boolean mayHaveUnloggedHashes(ObjectStore.ObjectInfo object, TableState tombstones) {
    try {
      Set<Value> hashes = ErasedRowFinder.readHashes(source, object);
      tombstones
          .getFiles()
          .forEach(version -> hashes.removeAll(ErasedRowFinder.readHashes(source, version.file())));
      return !hashes.isEmpty();
    } catch (WharfException | UncheckedIOException _) {
      return true;
    }
  }

  /**
   * Returns {@code saved}, whose objects are in {@code target}, with the erasures of {@code
   * source}. Copies their tombstones, and adds them to {@code storedNames}.
   *
   * @param savedBytes the stored form of {@code saved}
   * @param allowsUnproven false to throw 0A000 if a table may lack an erasure
   * @param warnings receives a line for each relation that the result lacks, and one for its models
   */
  static Snapshot apply(
      Snapshot saved,
      byte[] savedBytes,
      ObjectStore source,
      ObjectStore target,
      Set<String> storedNames,
      boolean allowsUnproven,
      List<String> warnings)
      throws IOException {
    LaterErasures erasures = new LaterErasures(saved, savedBytes, source, target);
    List<TableState> storedViews = new ArrayList<>();
    for (TableState table : saved.getTables()) {
      if (StoredViews.isStoredView(table.getDefinition())) {
        storedViews.add(table);
      } else if (TableKind.of(table.getDefinition()) == TableKind.USER) {
        erasures.addChanges(table);
      } else if (EraseDomains.isDomain(table.getDefinition())) {
        erasures.addDomain(table.getDefinition());
      }
    }
    storedViews.forEach(view -> erasures.addStoredView(view, warnings));
    erasures.addTombstoneFiles();
    if (!allowsUnproven && !erasures.unprovenCauses.isEmpty()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s\nRestore a newer backup. Or add --allow-unproven-erasures, and repeat these tables' erasures from your own records before you admit clients",
          String.join("\n", erasures.unprovenCauses));
    }
    if (!erasures.outdatedModelNames.isEmpty()) {
      warnings.add(
          "these tables are in no erase domain and were recomputed after the backup, so they may have rows of customers who were erased since: %s. Recompute or drop them before you admit clients"
              .formatted(String.join(", ", erasures.outdatedModelNames)));
    }
    Snapshot complete =
        Envelope.getVersion(savedBytes) < FORMAT_WITH_ORIGINALS
            ? PortableSnapshots.addOriginals(saved, erasures.newer)
            : saved;
    if (erasures.changes.isEmpty()) {
      return complete;
    }
    List<Corruption> corruptions =
        new ObjectPass(source)
            .copyObjects(erasures.addedObjects, erasures.sourceNames, target, storedNames);
    if (!corruptions.isEmpty()) {
      throw ObjectPass.createCorruptionError("restore", corruptions);
    }
    // The tombstones' names hold the source's sequences, which the new log must not be behind.
    Snapshot base =
        PortableSnapshots.rebase(
            complete,
            saved.getWarehouseId(),
            Math.max(saved.getSequence(), erasures.newer.getSequence()));
    // Every later ERASE follows the backup, so a deadline that counts from it misses none of
    // theirs.
    SnapshotEditor editor = SnapshotEditor.beginEntry(base, saved.getTimestampMillis(), "");
    editor.applyStatement(
        0, new StatementSummary(UUID.randomUUID(), "ERASE", 0, null), erasures.changes);
    return editor.build();
  }

  /**
   * Drops {@code view} if one of its tables gets an erase key, as the source had to. It may hold
   * the erased rows, and no REFRESH could run.
   */
  private void addStoredView(TableState view, List<String> warnings) {
    TableDefinition definition = view.getDefinition();
    try {
      for (Change change : changes) {
        if (change instanceof Change.AlterTable(TableDefinition table)) {
          StoredViews.checkSource(definition, table);
        }
      }
    } catch (WharfException conflict) {
      changes.addFirst(new Change.DropTable(definition.id()));
      warnings.add(
          "materialized view \"%s.%s\" is not restored, because one of its tables has got an erase key since the backup: %s"
              .formatted(definition.schemaName(), definition.name(), conflict.getMessage()));
      return;
    }
    addChanges(view);
  }

  private void addChanges(TableState table) {
    TableSuccessors successors =
        new TableSuccessors(table.getDefinition(), saved, newer, lineage, keyColumns);
    TableDefinition definition = adoptEraseKey(table.getDefinition());
    long tableId = definition.id();
    boolean isMember = EraseDomains.isMember(definition);
    if (isMember) {
      addDomain(definition);
    }
    List<RestoredSet> sets =
        TableKeys.listTombstoneSets(definition).stream().map(this::getSet).toList();
    if (isMember) {
      sets.forEach(RestoredSet::addLaterFiles);
    }
    TableState present = newer.findTable(tableId);
    if (present != null) {
      addTombstones(definition, sets, present.getDefinition());
    }
    Field key = TableKeys.findEraseKey(definition);
    KeptKeyFinder keptKeys = new KeptKeyFinder(table, key, sets, target, this::loadSet);
    Predicate<TableDefinition> mayKeepErasedRows =
        owner -> {
          // Without a column to test, a row may have got its key from a join.
          List<KeyColumn> columns = successors.listKeyColumns(owner);
          return columns.isEmpty()
              || columns.stream().anyMatch(column -> keptKeys.mayKeepErasedKey(column, owner));
        };
    checkSuccessors(definition, successors, mayKeepErasedRows);
    for (TableDefinition owner : successors.listErasedTables()) {
      if (!successors.isPlainCopy(owner) || mayKeepErasedRows.test(owner)) {
        addTombstones(definition, sets, owner);
      }
    }
    if (!successors.hasKeptName()) {
      checkTargets(
          definition,
          successors,
          keptKeys,
          successors.listErasedCopyTargets(),
          successors::listKeyColumns,
          "was rebuilt without keys that were erased from a table that got its rows");
    } else if (mayLackValues(requireNonNull(present), table)) {
      checkChangedTable(definition, successors, keptKeys);
    }
    checkTargets(
        definition,
        successors,
        keptKeys,
        successors.listErasedReloadTargets(),
        _ -> KeyColumns.listAll(table.getDefinition()),
        "lost its name, and a client may have moved its rows to a table that has erased their keys");
    if (present == null && !StoredViews.isStoredView(definition)) {
      checkReplacedTable(definition, successors, keptKeys);
    }
    long addedKeyCount =
        sets.stream().mapToLong(set -> set.countKeysOutside(table.getDefinition())).sum();
    if (addedKeyCount > 0) {
      definition = adoptEarliestDeadline(definition);
    }
    if (!definition.equals(table.getDefinition()) && (isMember || addedKeyCount > 0)) {
      changes.add(new Change.AlterTable(definition));
    }
    // The wrong statistics of an adopted file may have hidden a row from an earlier ERASE.
    if (sets.stream().allMatch(set -> set.getHashes().isEmpty())) {
      return;
    }
    ErasedRowFinder finder = new ErasedRowFinder(definition, sets);
    if (addedKeyCount > 0) {
      checkKeyColumn(table.getDefinition());
      if (key != null && successors.hasMovedKey(key)) {
        addUnprovenCause(definition, "was replaced by a table with another erase key column");
      }
      readReassignments(definition, finder);
      if (successors.hasUntrackedReassignments()) {
        addUnprovenCause(
            definition, "was dropped or replaced, and its rows may have got other erase keys");
      }
    }
    Map<Long, DeletionVector> positionDeletes = finder.findRows(target, table);
    if (addedKeyCount == 0 && positionDeletes.isEmpty()) {
      return;
    }
    changes.add(
        new Change.WriteRows(tableId, definition.schemaVersion(), List.of(), positionDeletes));
    changes.add(Change.Erase.of(tableId, Math.max(1, addedKeyCount)));
    if (!getReassignments(tableId).bounds().isEmpty()) {
      // The restored warehouse lacks that history, which it must report as a source of erasures.
      changes.add(new Change.ReassignEraseKey(tableId));
    }
  }

  /**
   * Adds {@code cause} if {@code restored} may bring back a key that one of {@code targets} erased.
   *
   * @param columnFinder returns the columns that may have filled the erase key of a target
   */
  private void checkTargets(
      TableDefinition restored,
      TableSuccessors successors,
      KeptKeyFinder keptKeys,
      List<ErasedTarget> targets,
      Function<ErasedTarget, List<KeyColumn>> columnFinder,
      String cause) {
    for (ErasedTarget other : targets) {
      for (KeyColumn column : columnFinder.apply(other)) {
        if (!repeatsErasures(restored, column, other)
            && keptKeys.mayReviveErasedKey(
                column, other.owner(), source, () -> successors.findLiveColumns(column, other))) {
          addUnprovenCause(
              restored,
              "%s, \"%s.%s\": check column \"%s\"%s"
                  .formatted(
                      cause,
                      other.name().schemaName(),
                      other.name().name(),
                      column.field().name(),
                      column.isComputed() ? ", from which those keys may have been computed" : ""));
          return;
        }
      }
    }
  }

  /** Tests a table that the source still has, without some of its values. */
  private void checkChangedTable(
      TableDefinition restored, TableSuccessors successors, KeptKeyFinder keptKeys) {
    if (StoredViews.isStoredView(restored)) {
      reportModel(restored, successors);
      return;
    }
    checkTargets(
        restored,
        successors,
        keptKeys,
        successors.listErasedRelatives(),
        successors::listCopiedColumns,
        "lost rows whose keys were erased from a table that got its rows");
    checkLostValues(restored, successors, keptKeys, successors.findDroppedTarget());
  }

  /**
   * A client or a join can give rows a key that none of their columns has. So beside an erasure of
   * such keys, a table that the source no longer has may keep only the values that are still live.
   * Each run of a model removes values, so a model is only reported.
   */
  private void checkReplacedTable(
      TableDefinition restored, TableSuccessors successors, KeptKeyFinder keptKeys) {
    if (successors.isModel()) {
      reportModel(restored, successors);
      return;
    }
    checkLostValues(
        restored,
        successors,
        keptKeys,
        successors.findUntracedTarget(other -> repeatsLaterErasures(restored, other)));
  }

  private void reportModel(TableDefinition restored, TableSuccessors successors) {
    if (!EraseDomains.isMember(restored) && successors.hasAnyErasedTable()) {
      outdatedModelNames.add("\"%s.%s\"".formatted(restored.schemaName(), restored.name()));
    }
  }

  /** A member may have erasures of its own from before the backup. */
  private boolean repeatsLaterErasures(TableDefinition restored, ErasedTarget other) {
    return EraseDomains.isMember(restored)
        && EraseDomains.listMissingSets(restored, other.owner()).stream()
            .allMatch(set -> loadSet(set).getAddedFiles().isEmpty());
  }

  /** Refuses the values that the source has lost, unless {@code target} is null. */
  private void checkLostValues(
      TableDefinition restored,
      TableSuccessors successors,
      KeptKeyFinder keptKeys,
      @Nullable Name target) {
    if (target == null) {
      return;
    }
    restored.fields().stream()
        .filter(field -> !isPointInTime(field.type()))
        .filter(
            field ->
                keptKeys.mayReviveValue(field, source, () -> successors.findLiveColumns(field)))
        .findFirst()
        .ifPresent(
            field ->
                addUnprovenCause(
                    restored,
                    "was dropped or has lost values of column \"%s\", and its rows may have reached \"%s.%s\" under keys that were erased there"
                        .formatted(field.name(), target.schemaName(), target.name())));
  }

  /** A rebuilt calendar or time of loading changes these values, and they identify no customer. */
  private static boolean isPointInTime(Type type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  /**
   * Returns false if {@code present} has all rows and columns of {@code table}, in the same files.
   */
  private static boolean mayLackValues(TableState present, TableState table) {
    return !table.getDefinition().fields().stream()
            .allMatch(field -> present.getDefinition().hasField(field.id()))
        || table.getFiles().stream()
            .anyMatch(
                version -> {
                  FileVersion live = present.findFile(version.file().id());
                  return live == null || !live.deleted().equals(version.deleted());
                });
  }

  /** Returns whether the restore erases all keys of {@code other} from {@code column} anyway. */
  private static boolean repeatsErasures(
      TableDefinition restored, KeyColumn column, ErasedTarget other) {
    return EraseDomains.isMember(restored)
        && !column.isComputed()
        && column.field().equals(TableKeys.findEraseKey(restored))
        && EraseDomains.listMissingSets(restored, other.owner()).isEmpty();
  }

  /** Returns all tombstones of {@code set}, without adding them to the restored warehouse. */
  private RestoredSet loadSet(TombstoneSet set) {
    RestoredSet loaded =
        loadedSets.computeIfAbsent(set, _ -> new RestoredSet(set, saved, target, newer, source));
    loaded.addLaterFiles();
    return loaded;
  }

  /**
   * Adds to {@code sets}, which are those of {@code table}, what {@code owner} has in {@code
   * newer}.
   */
  private void addTombstones(TableDefinition table, List<RestoredSet> sets, TableDefinition owner) {
    boolean isMember = EraseDomains.isMember(table);
    for (TombstoneSet ownerSet :
        isMember
            ? EraseDomains.listMissingSets(table, owner)
            : TableKeys.listTombstoneSets(owner)) {
      for (DataFile file : RestoredSet.listFiles(newer, ownerSet)) {
        Set<Value> hashes = ErasedRowFinder.readHashes(source, file);
        hashes.removeIf(hash -> sets.stream().anyMatch(set -> set.getHashes().contains(hash)));
        if (hashes.isEmpty()) {
          continue;
        }
        if (owner.id() != table.id()) {
          addUnprovenCause(
              table,
              "probably was replaced by a table that has erasures, \"%s.%s\""
                  .formatted(owner.schemaName(), owner.name()));
        }
        if (!isMember && !sets.isEmpty() && sets.getFirst().getSecret().equals(ownerSet.secret())) {
          sets.getFirst().addFile(file, hashes);
        } else if (owner.id() == table.id()) {
          addUnprovenCause(table, "got the column of its erase key");
        }
      }
    }
  }

  /**
   * Gives the restored warehouse the domain of {@code table}, which is that domain or a member, as
   * in {@code newer}.
   */
  private void addDomain(TableDefinition table) {
    TableDefinition domain = new DomainIndex(newer).findDomainOf(table);
    if (domain == null) {
      if (EraseDomains.isMember(table)) {
        addUnprovenCause(table, "was dropped, with its erase domain");
      }
      return;
    }
    if (!addedDomainIds.add(domain.id())) {
      return;
    }
    TableState known = saved.findTable(domain.id());
    if (known == null) {
      changes.add(new Change.CreateTable(domain));
    } else if (!EraseDomains.listMissingSets(known.getDefinition(), domain).isEmpty()) {
      changes.add(
          new Change.AlterTable(
              EraseDomains.addSets(known.getDefinition(), TableKeys.listTombstoneSets(domain))));
    }
    TableKeys.listTombstoneSets(domain).forEach(set -> getSet(set).addLaterFiles());
  }

  private RestoredSet getSet(TombstoneSet set) {
    return setsById.computeIfAbsent(
        set.id(), _ -> new RestoredSet(set, saved, target, newer, source));
  }

  /** Follows the changes that create the sets. */
  private void addTombstoneFiles() {
    setsById.forEach(
        (id, set) -> {
          if (!set.getAddedFiles().isEmpty()) {
            TableDefinition tombstones = TableKind.KEY_TOMBSTONES.describeTable(id);
            changes.add(
                new Change.WriteRows(
                    tombstones.id(),
                    tombstones.schemaVersion(),
                    set.getAddedFiles().stream().map(file -> addTombstoneFile(id, file)).toList(),
                    Map.of()));
            // The tables that use the set have their own batches.
            changes.add(Change.Erase.of(tombstones.id(), 0));
          }
        });
  }

  /** The backup may hold the keys in the column that the erase key's column has replaced. */
  private void checkKeyColumn(TableDefinition table) {
    TableState present = newer.findTable(table.id());
    Field key = present == null ? null : TableKeys.findEraseKey(present.getDefinition());
    Field savedKey = TableKeys.findEraseKey(table);
    if (present == null || key == null || (savedKey != null && savedKey.id() == key.id())) {
      return;
    }
    // Log formats 1 to 4 recorded no replacement, so a column of the key's name counts too.
    Field namesake = table.findField(key.name());
    if ((namesake != null && namesake.id() != key.id())
        || ReplacedFields.findPredecessor(present.getDefinition(), key, table) != null) {
      addUnprovenCause(table, "had the column of its erase key replaced");
    }
  }

  /** Returns the source's entries that may have changed the erase key of a row of the backup. */
  private SequenceRanges getReassignments(long tableId) {
    return declaresReassignments || newer.getSequence() <= saved.getSequence()
        ? newer.getKeyReassignments(tableId, saved.getSequence())
        : new SequenceRanges(List.of(saved.getSequence() + 1, newer.getSequence()));
  }

  /**
   * Returns {@code table} with the erase key and secret that it has in {@code newer}. They change
   * only while a table has no tombstones, so the backup has none under another secret. A member
   * gets all sets of its domain, even if it has been dropped.
   */
  private TableDefinition adoptEraseKey(TableDefinition table) {
    TableState present = newer.findTable(table.id());
    if (present == null) {
      TableDefinition domain =
          EraseDomains.isMember(table) ? new DomainIndex(newer).findDomainOf(table) : null;
      return domain == null
          ? table
          : EraseDomains.addSets(table, TableKeys.listTombstoneSets(domain));
    }
    List<TombstoneSet> sets = TableKeys.listTombstoneSets(present.getDefinition());
    if (sets.equals(TableKeys.listTombstoneSets(table))) {
      return table;
    }
    Field key = TableKeys.findEraseKey(present.getDefinition());
    if (key == null || !table.hasField(key.id())) {
      return table;
    }
    Map<String, String> properties = new HashMap<>(table.properties());
    for (String name : List.of(TableKeys.ERASE_FIELD_ID, TableKeys.ERASE_SECRET)) {
      properties.put(name, requireNonNull(present.getDefinition().properties().get(name)));
    }
    if (EraseDomains.isMember(present.getDefinition())) {
      String domainName = EraseDomains.getDomainName(present.getDefinition());
      TableDefinition namesake = new DomainIndex(saved).findDomain(domainName);
      if (namesake != null && namesake.id() != sets.getFirst().id()) {
        addUnprovenCause(table, "joined an erase domain that replaced another of its name");
        return table;
      }
      EraseDomains.putMembership(
          properties, domainName, sets, EraseDomains.isCopy(present.getDefinition()));
    }
    return table.withProperties(properties);
  }

  /** The repeated erasures must not be purged later than in the table or in its replacement. */
  private TableDefinition adoptEarliestDeadline(TableDefinition table) {
    int savedDays = table.getProperty(TableProperty.PURGE_DEADLINE_DAYS);
    int days =
        Stream.of(newer.findTable(table.id()), newer.findTable(table.schemaName(), table.name()))
            .filter(Objects::nonNull)
            .map(owner -> owner.getDefinition().getProperty(TableProperty.PURGE_DEADLINE_DAYS))
            .reduce(savedDays, Math::min);
    if (days == savedDays) {
      return table;
    }
    Map<String, String> properties = new HashMap<>(table.properties());
    properties.put(TableProperty.PURGE_DEADLINE_DAYS.name(), Integer.toString(days));
    return table.withProperties(properties);
  }

  private void checkSuccessors(
      TableDefinition table,
      TableSuccessors successors,
      Predicate<TableDefinition> mayKeepErasedRows) {
    if (successors.hasDroppedErasures()) {
      addUnprovenCause(
          table,
          "was dropped with later tombstones, or its rows may have gone to a table that was");
    }
    if (successors.hasForeignDomainErasures(table, mayKeepErasedRows)) {
      addUnprovenCause(
          table,
          "was dropped or replaced, and its rows may have been in an erase domain with later erasures");
    }
  }

  /**
   * A row of the backup may have got an erased key later, which only the source's history shows.
   */
  private void readReassignments(TableDefinition table, ErasedRowFinder finder) {
    long oldestSequence = newer.getWatermark(table.id()).snapshotSequence();
    // A restore drops the history, so this source did not descend from the backup.
    if (!newer.getWarehouseId().equals(saved.getWarehouseId())
        && oldestSequence < saved.getSequence()
        && !newer.getKeyReassignments(table.id(), oldestSequence).bounds().isEmpty()) {
      addUnprovenCause(table, "had erase keys assigned in another warehouse, whose row ids differ");
      return;
    }
    SequenceRanges sequences = getReassignments(table.id());
    if (sequences.bounds().isEmpty()) {
      return;
    }
    if (oldestSequence > saved.getSequence()) {
      addUnprovenCause(
          table, "had erase keys assigned in versions that --erasures-from no longer holds");
    }
    if (sourceLog == null) {
      return;
    }
    try {
      for (long sequence : sequences.removeUpTo(oldestSequence).streamSequences().toArray()) {
        // A transaction may have updated a row several times, so the order of its changes counts.
        for (Change change : sourceLog.readChanges(sequence).changes()) {
          if (change instanceof Change.WriteRows write && write.tableId() == table.id()) {
            write.addedFiles().stream()
                .filter(file -> file.adoption() == null)
                .forEach(file -> finder.addReassignments(source, file));
          }
        }
      }
      TableState present = newer.findTable(table.id());
      if (present != null) {
        finder.clearKeysOfDeletedRows(source, present);
      }
    } catch (IOException | WharfException | UncheckedIOException e) {
      addUnprovenCause(
          table, "had erase keys assigned in a version that is unreadable: " + e.getMessage());
    }
  }

  /**
   * Returns {@code file} under the table's own prefix, whose watermark garbage collection applies.
   */
  private DataFile addTombstoneFile(long tableId, DataFile file) {
    String name =
        ObjectNames.getTablePrefix(TableKind.KEY_TOMBSTONES.getTableId(tableId))
            + file.objectName().substring(file.objectName().lastIndexOf('/') + 1);
    sourceNames.put(name, file.objectName());
    sourceNames.put(ObjectNames.getIndexName(name), ObjectNames.getIndexName(file.objectName()));
    DataFile copy =
        new DataFile(
            DataFile.createId(),
            name,
            file.rowCount(),
            file.byteSize(),
            file.partitionSpecId(),
            file.partitionValues(),
            file.statistics(),
            file.indexedFieldIds(),
            null,
            file.inlineContent(),
            file.sortFieldIds());
    addedObjects.acceptFile(copy);
    return copy;
  }

  private void addUnprovenCause(TableDefinition table, String cause) {
    unprovenCauses.add(
        "cannot repeat the erasures of table \"%s.%s\": since the backup it %s"
            .formatted(table.schemaName(), table.name(), cause));
  }
}
