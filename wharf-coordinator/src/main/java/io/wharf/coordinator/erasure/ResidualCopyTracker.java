package io.wharf.coordinator.erasure;

import io.wharf.coordinator.adopt.LinkHistory;
import io.wharf.coordinator.adopt.OriginalDirectories;
import io.wharf.error.WharfException;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the {@link ResidualCopy}s that a purge leaves, and those that are gone since. Thread-safe.
 *
 * <p>Invariant: an adopted file's original is removed from the list only after an eviction that
 * followed its deletion, because until then an old statement can read it into the caches again.
 */
final class ResidualCopyTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResidualCopyTracker.class);

  /** The lowest and the highest purge sequence of some batches of a table. */
  record PurgeRange(long tableId, long firstSequence, long lastSequence) {}

  private final ObjectStore store;
  private final ExternalFiles externalFiles;
  private final CacheEvictor evictor;

  ResidualCopyTracker(ObjectStore store, ExternalFiles externalFiles, CacheEvictor evictor) {
    this.store = store;
    this.externalFiles = externalFiles;
    this.evictor = evictor;
  }

  /** Returns the PURGED batches whose rows a copy may hold, or null if there are none. */
  static @Nullable PurgeRange findIncompleteRange(Snapshot snapshot, long tableId) {
    long lastSequence = ErasureBatch.getLastPurgeSequence(snapshot.getErasures(tableId));
    long firstSequence = snapshot.getResidualCopies().computeFirstSequence(tableId);
    return firstSequence <= lastSequence
        ? new PurgeRange(tableId, firstSequence, lastSequence)
        : null;
  }

  /**
   * Evicts the rows of {@code ranges} on all nodes, and returns the changes to the list of copies.
   */
  List<Change> evictRows(Snapshot snapshot, List<PurgeRange> ranges) {
    AbsenceCheck check = createAbsenceCheck();
    return evictAfterDeletions(
        snapshot,
        ranges,
        ranges.stream().map(range -> findDeletedOriginals(snapshot, range, check)).toList());
  }

  /** Records where the table's originals are, so that their deletion can be proven. */
  void recordOriginals(Snapshot snapshot, long tableId) {
    new OriginalDirectories(store)
        .recordDirectories(
            snapshot.getResidualCopies().getSequences(tableId).keySet().stream()
                .filter(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)
                .map(ResidualCopy::location)
                .toList());
  }

  AbsenceCheck createAbsenceCheck() {
    return new AbsenceCheck(externalFiles::listAbsentLocations);
  }

  /**
   * Returns the changes for the copies of {@code range} that were deleted or can be evicted now.
   */
  List<Change> recheckCopies(Snapshot snapshot, PurgeRange range, AbsenceCheck check) {
    List<Change> changes = new ArrayList<>();
    Change.RemoveResidualCopies cleared = clearDirectories(snapshot, range);
    if (!cleared.copies().isEmpty()) {
      changes.add(cleared);
    }
    Change.RemoveResidualCopies deleted = findDeletedOriginals(snapshot, range, check);
    if (!deleted.copies().isEmpty()) {
      changes.addAll(evictAfterDeletions(snapshot, List.of(range), List.of(deleted)));
    }
    return changes;
  }

  private List<Change> evictAfterDeletions(
      Snapshot snapshot, List<PurgeRange> ranges, List<Change.RemoveResidualCopies> deletions) {
    Set<LocalDirectoryId> missed = listRegisteredDirectories();
    missed.removeAll(
        evictor.evictOnAllNodes(
            ranges.stream()
                .collect(Collectors.toMap(PurgeRange::tableId, PurgeRange::lastSequence)),
            Set.copyOf(missed)));
    List<Change> changes = new ArrayList<>(deletions);
    changes.addAll(planRemovalsFromOtherTables(snapshot, deletions));
    for (PurgeRange range : ranges) {
      changes.add(
          new Change.AddResidualCopies(
              range.tableId(), range.firstSequence(), toCopies(missed.stream())));
    }
    return changes;
  }

  /** A location can hold an erased key, and a rebuilt table inherits those of its predecessor. */
  private static List<Change> planRemovalsFromOtherTables(
      Snapshot snapshot, List<Change.RemoveResidualCopies> deletions) {
    Map<ResidualCopy, String> locationsByAlias = new HashMap<>();
    deletions.forEach(
        deletion ->
            deletion
                .copies()
                .forEach(copy -> locationsByAlias.put(copy.toRedacted(), copy.location())));
    List<Change> changes = new ArrayList<>();
    snapshot
        .getResidualCopies()
        .sequencesByTable()
        .forEach(
            (tableId, sequences) -> {
              Set<ResidualCopy> copies = new TreeSet<>(sequences.keySet());
              copies.removeIf(
                  copy -> {
                    String location = locationsByAlias.get(copy.toRedacted());
                    // A link to one table's live file may still lead to another table's original.
                    return location == null
                        || (tableId != ResidualCopies.DROPPED_TABLES_ID
                            && LinkHistory.isLink(location));
                  });
              deletions.stream()
                  .filter(deletion -> deletion.tableId() == tableId)
                  .forEach(deletion -> deletion.copies().forEach(copies::remove));
              if (!copies.isEmpty()) {
                changes.add(
                    new Change.RemoveResidualCopies(
                        tableId, snapshot.getSequence(), List.copyOf(copies)));
              }
            });
    return changes;
  }

  /** A directory is also clear once an administrator has deleted its registration. */
  private Change.RemoveResidualCopies clearDirectories(Snapshot snapshot, PurgeRange range) {
    List<LocalDirectoryId> directories =
        listLocations(snapshot, range, ResidualCopy.Kind.LOCAL_DIRECTORY).stream()
            .map(LocalDirectoryId::parseObjectName)
            .toList();
    Set<LocalDirectoryId> remaining = listRegisteredDirectories();
    remaining.retainAll(directories);
    Set<LocalDirectoryId> confirmed =
        evictor.evictOnPresentNodes(remaining.stream().map(LocalDirectoryId::address).toList());
    // A node may have returned on another disk than the one that the purge listed under its path.
    Set<NodeAddress> replacedAddresses =
        confirmed.isEmpty()
            ? Set.of()
            : listRegisteredDirectories().stream()
                .filter(directory -> !confirmed.contains(directory))
                .map(LocalDirectoryId::address)
                .collect(Collectors.toSet());
    remaining.removeIf(
        directory ->
            confirmed.contains(directory) && !replacedAddresses.contains(directory.address()));
    return new Change.RemoveResidualCopies(
        range.tableId(),
        range.lastSequence(),
        toCopies(directories.stream().filter(directory -> !remaining.contains(directory))));
  }

  /** Logs a failure, after which the originals count as present. */
  private Change.RemoveResidualCopies findDeletedOriginals(
      Snapshot snapshot, PurgeRange range, AbsenceCheck check) {
    List<ResidualCopy> deleted = new ArrayList<>();
    try {
      List<String> locations =
          resolveAliases(snapshot, listLocations(snapshot, range, ResidualCopy.Kind.ADOPTED_FILE));
      OriginalDirectories directories = new OriginalDirectories(store);
      directories.recordDirectories(locations);
      Set<String> trackedLocations = new HashSet<>();
      Set<String> obsolete =
          new TreeSet<>(
              directories.selectDeleted(
                  check.selectAbsent(locations),
                  Set.copyOf(locations),
                  location -> {
                    if (trackedLocations.isEmpty()) {
                      collectTrackedLocations(snapshot, trackedLocations);
                    }
                    return trackedLocations.contains(location);
                  }));
      obsolete.addAll(LinkHistory.findLinksToLiveFiles(snapshot, range.tableId(), locations));
      for (String location : obsolete) {
        deleted.add(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, location));
      }
    } catch (IOException | UncheckedIOException | WharfException e) {
      LOGGER.warn(
          "could not list the adopted files of the table with id {}: {}",
          range.tableId(),
          e.toString());
    }
    return new Change.RemoveResidualCopies(range.tableId(), range.lastSequence(), deleted);
  }

  /** Adds the live adopted files and the listed copies of all tables to {@code locations}. */
  private static void collectTrackedLocations(Snapshot snapshot, Set<String> locations) {
    for (TableState table : snapshot.getTables()) {
      table.getFiles().stream()
          .filter(version -> version.file().adoption() != null)
          .forEach(version -> locations.add(version.file().objectName()));
    }
    snapshot
        .getResidualCopies()
        .sequencesByTable()
        .values()
        .forEach(copies -> copies.keySet().forEach(copy -> locations.add(copy.location())));
  }

  /** An alias is always absent, so it is replaced by its location if any table lists that. */
  private static List<String> resolveAliases(Snapshot snapshot, List<String> locations) {
    Set<String> resolved = new TreeSet<>(locations);
    if (locations.stream().anyMatch(LocationAliases::isAlias)) {
      for (Map<ResidualCopy, Long> copies :
          snapshot.getResidualCopies().sequencesByTable().values()) {
        for (ResidualCopy copy : copies.keySet()) {
          if (resolved.remove(copy.toRedacted().location())) {
            resolved.add(copy.location());
          }
        }
      }
    }
    return List.copyOf(resolved);
  }

  private Set<LocalDirectoryId> listRegisteredDirectories() {
    try {
      return new HashSet<>(LocalDirectoryId.listRegistered(store));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> listLocations(
      Snapshot snapshot, PurgeRange range, ResidualCopy.Kind kind) {
    return snapshot.getResidualCopies().collectAwaitedCopies(range.tableId()).entrySet().stream()
        .filter(copy -> copy.getKey().kind() == kind && copy.getValue() <= range.lastSequence())
        .map(copy -> copy.getKey().location())
        .toList();
  }

  private static List<ResidualCopy> toCopies(Stream<LocalDirectoryId> directories) {
    return directories
        .map(
            directory ->
                new ResidualCopy(ResidualCopy.Kind.LOCAL_DIRECTORY, directory.getObjectName()))
        .toList();
  }
}
