package io.wharf.table.gc;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.TableKind;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStore.ObjectInfo;
import io.wharf.table.DroppedTables;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CheckpointParts;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogRedactor;
import io.wharf.table.log.LogStore;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.log.MaintenanceObjects;
import io.wharf.table.log.TailMarker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Deletes or redacts the objects that a delayed write has stored after a purge had passed them.
 * Thread-safe.
 *
 * <p>Invariant: it skips only an object that an earlier sweep found with the same name and size,
 * and did not delete. Redaction changes the size of an object.
 */
public final class LateObjectSweeper {
  private static final List<String> CHECKPOINT_PREFIXES =
      List.of(LogStore.CHECKPOINT_PREFIX, CheckpointParts.PREFIX);

  private final CommitLog log;
  private final LogSummaries summaries;
  private final ObjectStore store;
  private final Map<String, Set<ObjectInfo>> checkedObjectsByPrefix = new ConcurrentHashMap<>();

  public LateObjectSweeper(CommitLog log, LogSummaries summaries) {
    this.log = log;
    this.summaries = summaries;
    store = log.getEnvironment().store();
  }

  /**
   * Checks the checkpoints and the tables' objects, and returns whether it changed one.
   *
   * @param skipsChecked false after a watermark has risen, which outdates earlier checks
   */
  public boolean sweepTables(Set<Long> tableIds, boolean skipsChecked) throws IOException {
    Snapshot snapshot = log.getLatest();
    Map<String, Set<ObjectInfo>> listings = new HashMap<>();
    Set<String> redactedNames = new HashSet<>();
    for (String prefix : CHECKPOINT_PREFIXES) {
      Set<ObjectInfo> objects = Set.copyOf(store.list(prefix));
      listings.put(prefix, objects);
      selectUnchecked(prefix, objects, skipsChecked)
          .forEach(object -> redactedNames.add(object.name()));
    }
    List<ObjectInfo> candidates = new ArrayList<>();
    Map<Long, Set<ObjectInfo>> objectsByTable = listOldObjects(snapshot, tableIds);
    for (long tableId : tableIds) {
      String prefix = ObjectNames.getTablePrefix(tableId);
      Set<ObjectInfo> objects = objectsByTable.getOrDefault(tableId, Set.of());
      List<ObjectInfo> unchecked = selectUnchecked(prefix, objects, skipsChecked);
      candidates.addAll(unchecked);
      unchecked.stream()
          .filter(LateObjectSweeper::isManifest)
          .forEach(object -> redactedNames.add(object.name()));
      listings.put(prefix, objects);
    }
    Set<ObjectInfo> deleted = Set.copyOf(deleteUnreachable(tableIds, candidates));
    listings.replaceAll(
        (_, objects) ->
            objects.stream()
                .filter(object -> !deleted.contains(object))
                .collect(Collectors.toSet()));
    boolean hasRedacted =
        !redactedNames.isEmpty() && LogRedactor.redactAgain(log, summaries, redactedNames);
    checkedObjectsByPrefix.putAll(listings);
    return !deleted.isEmpty() || hasRedacted;
  }

  /** Returns by table id the tables' objects that no future commit can introduce. */
  private Map<Long, Set<ObjectInfo>> listOldObjects(Snapshot snapshot, Set<Long> tableIds)
      throws IOException {
    return new PrefixLister(log.getEnvironment(), snapshot)
            .listObjects(
                ObjectNames.DATA_PREFIX,
                tableIds.stream().map(ObjectNames::getTablePrefix).toList())
            .stream()
            .filter(object -> precedesWatermark(object, snapshot))
            .collect(
                Collectors.groupingBy(object -> parseName(object).tableId(), Collectors.toSet()));
  }

  /** Returns by name the table objects among {@code objects} that no retained version names yet. */
  public Map<String, ObjectNames.ParsedName> findUnreferenced(List<ObjectInfo> objects)
      throws IOException {
    Snapshot snapshot = log.readToTail();
    Candidates candidates = new Candidates(snapshot);
    objects.forEach(object -> candidates.addUnchecked(object, parseName(object)));
    return candidates
        .listUnreachable(summaries, log::loadSnapshot, snapshot.getSequence(), false)
        .stream()
        .collect(Collectors.toMap(ObjectInfo::name, LateObjectSweeper::parseName));
  }

  private static ObjectNames.ParsedName parseName(ObjectInfo object) {
    return requireNonNull(ObjectNames.parse(object.name()));
  }

  /** See {@link MaintenanceObjects#deleteLostWrites}. */
  public void deleteLostWrites(List<ObjectInfo> objects) throws IOException {
    MaintenanceObjects.deleteLostWrites(log, objects);
  }

  /** See {@link TailMarker#readLostSequence}. */
  public long readLostSequence() throws IOException {
    return TailMarker.readLostSequence(log);
  }

  /**
   * Returns the lowest start sequence of those {@code objects} that only the history of an
   * unrecorded table names, or {@link Long#MAX_VALUE}. Log format 3 did not record the drops of
   * temporary tables, so there are none once its history has expired.
   */
  public long findUnrecordedHistory(List<ObjectInfo> objects) throws IOException {
    Snapshot snapshot = log.getLatest();
    DroppedTables dropped = snapshot.getDroppedTables();
    if (snapshot.getWarehouseWatermark().snapshotSequence()
            >= snapshot.getFormat().lastFlatSequence()
        || dropped.findEntry(DroppedTables.UNRECORDED_ID) != null) {
      return Long.MAX_VALUE;
    }
    Set<Long> knownIds = new HashSet<>(dropped.entriesById().keySet());
    for (TableKind kind : TableKind.TOMBSTONE_KINDS) {
      dropped.entriesById().keySet().forEach(id -> knownIds.add(kind.getTableId(id)));
    }
    Map<String, ObjectInfo> unknown = new HashMap<>();
    for (ObjectInfo object : objects) {
      ObjectNames.ParsedName name = ObjectNames.parse(object.name());
      if (name != null
          && name.kind() == ObjectNames.Kind.PARQUET
          && snapshot.findTable(name.tableId()) == null
          && !knownIds.contains(name.tableId())) {
        unknown.put(object.name(), object);
      }
    }
    RetainedObjects.visitCurrent(snapshot, unknown::remove);
    unknown.keySet().removeAll(findUnreferenced(List.copyOf(unknown.values())).keySet());
    return unknown.values().stream()
        .mapToLong(object -> parseName(object).startSequence())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Frees the memory of the checks of all tables but {@code tableIds}. */
  public void retainTables(Set<Long> tableIds) {
    Set<String> prefixes = new HashSet<>(CHECKPOINT_PREFIXES);
    tableIds.forEach(tableId -> prefixes.add(ObjectNames.getTablePrefix(tableId)));
    checkedObjectsByPrefix.keySet().retainAll(prefixes);
  }

  private List<ObjectInfo> selectUnchecked(
      String prefix, Set<ObjectInfo> objects, boolean skipsChecked) {
    Set<ObjectInfo> checked =
        skipsChecked ? checkedObjectsByPrefix.getOrDefault(prefix, Set.of()) : Set.of();
    return objects.stream().filter(object -> !checked.contains(object)).toList();
  }

  private List<ObjectInfo> deleteUnreachable(Set<Long> tableIds, List<ObjectInfo> objects)
      throws IOException {
    if (objects.isEmpty()) {
      return List.of();
    }
    Snapshot snapshot = log.readToTail();
    Candidates candidates = new Candidates(snapshot);
    objects.forEach(candidates::add);
    List<ObjectInfo> garbage =
        new ArrayList<>(
            candidates.listUnreachable(
                summaries, log::loadSnapshot, snapshot.getSequence(), false));
    Publications.adjustGarbage(
        log, tableIds.stream().map(OptionalLong::of).toList(), snapshot, garbage);
    GarbageCollector.deleteObjects(log.getEnvironment(), garbage);
    return garbage;
  }

  private static boolean precedesWatermark(ObjectInfo object, Snapshot snapshot) {
    ObjectNames.ParsedName name = ObjectNames.parse(object.name());
    return name != null
        && name.startSequence() < snapshot.getWatermark(name.tableId()).statementSequence();
  }

  static boolean isManifest(ObjectInfo object) {
    ObjectNames.ParsedName name = ObjectNames.parse(object.name());
    return name != null && name.kind() == ObjectNames.Kind.MANIFEST;
  }
}
