package io.wharf.table;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.ResidualCopy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The {@link ResidualCopy}s of all tables. Immutable.
 *
 * @param sequencesByTable for each copy, the lowest {@link ErasureBatch#purgeSequence} of a batch
 *     whose rows it may hold
 * @param firstDroppedSequence the lowest of those under {@link #DROPPED_TABLES_ID}
 */
public record ResidualCopies(
    PMap<Long, PMap<ResidualCopy, Long>> sequencesByTable, long firstDroppedSequence) {
  /** The id under which the originals of dropped tables are listed. Every table waits for them. */
  public static final long DROPPED_TABLES_ID = 0;

  static final ResidualCopies EMPTY = new ResidualCopies(TreePMap.empty(), Long.MAX_VALUE);

  public Map<ResidualCopy, Long> getSequences(long tableId) {
    return getCopies(tableId);
  }

  /** Returns the table's own copies, and the originals of dropped tables. */
  public Map<ResidualCopy, Long> collectAwaitedCopies(long tableId) {
    Map<ResidualCopy, Long> copies = new TreeMap<>(getCopies(tableId));
    getCopies(DROPPED_TABLES_ID)
        .forEach((copy, sequence) -> copies.merge(copy, sequence, Math::min));
    return copies;
  }

  /** Returns the lowest sequence of {@link #collectAwaitedCopies}, or {@link Long#MAX_VALUE}. */
  public long computeFirstSequence(long tableId) {
    return getCopies(tableId).values().stream().reduce(firstDroppedSequence, Math::min);
  }

  /**
   * Returns the lowest sequence of the copies under {@code tableId} that are not dropped tables.
   */
  public long computeFirstFileSequence(long tableId) {
    return getCopies(tableId).entrySet().stream()
        .filter(copy -> copy.getKey().kind() != ResidualCopy.Kind.DROPPED_TABLE)
        .mapToLong(Map.Entry::getValue)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /**
   * Throws 72000 if {@code changes} list a dropped table that has expired since they were planned.
   * Its collection may have ended, after which the entry would reopen purged batches.
   */
  public static void requireRetainedTables(Snapshot snapshot, List<Change> changes) {
    for (Change change : changes) {
      if (change instanceof Change.AddResidualCopies added
          && added.copies().stream().anyMatch(copy -> isExpiredTable(snapshot, copy))) {
        throw new WharfException(
            SqlState.SNAPSHOT_TOO_OLD, "a dropped table expired during the purge's completion");
      }
    }
  }

  /** Returns whether {@code copy} is a dropped table without a retained version. */
  public static boolean isExpiredTable(Snapshot snapshot, ResidualCopy copy) {
    return copy.kind() == ResidualCopy.Kind.DROPPED_TABLE
        && (snapshot.getDroppedTables().findEntry(copy.parseDroppedTableId()) == null
            || snapshot.isExpiredTable(copy.parseDroppedTableId()));
  }

  /** Returns whether {@code location} is the original of a file that has left some table. */
  public boolean hasOriginal(String location) {
    ResidualCopy copy = new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, location);
    ResidualCopy alias = copy.toRedacted();
    return sequencesByTable.values().stream()
        .anyMatch(copies -> copies.containsKey(copy) || copies.containsKey(alias));
  }

  /** Returns the changes that remove the original at {@code location}, or those below it. */
  public List<Change.RemoveResidualCopies> planDismissal(String location) {
    String directory = location.endsWith("/") ? location : location + "/";
    List<Change.RemoveResidualCopies> changes = new ArrayList<>();
    sequencesByTable.forEach(
        (tableId, copies) -> {
          List<ResidualCopy> originals =
              copies.keySet().stream()
                  .filter(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)
                  .filter(
                      copy ->
                          copy.location().equals(location) || copy.location().startsWith(directory))
                  .toList();
          if (!originals.isEmpty()) {
            changes.add(new Change.RemoveResidualCopies(tableId, Long.MAX_VALUE, originals));
          }
        });
    return changes;
  }

  /**
   * Makes all tables wait for the originals of {@code dropped}, whose rows any of them may have
   * copied. That excludes the files that one of {@code liveTables} still reads.
   */
  ResidualCopies addDroppedOriginals(
      TableState dropped, Collection<TableState> liveTables, FileLedger ledger, long sequence) {
    Set<ResidualCopy> originals = listAllOriginals(dropped);
    if (originals.isEmpty()) {
      return this;
    }
    Set<UUID> digests =
        originals.stream()
            .map(copy -> LocationAliases.computeDigest(copy.location()))
            .collect(Collectors.toSet());
    Set<ResidualCopy> liveAliases =
        liveTables.stream()
            .filter(table -> containsAny(ledger.getLoads(table.definition.id()).digests(), digests))
            .flatMap(table -> listLiveOriginals(table).stream())
            .map(ResidualCopy::toRedacted)
            .collect(Collectors.toSet());
    originals.removeIf(copy -> liveAliases.contains(copy.toRedacted()));
    return addCopies(
        new Change.AddResidualCopies(DROPPED_TABLES_ID, sequence, List.copyOf(originals)));
  }

  /** Reads the smaller of the two sets. */
  private static boolean containsAny(DigestSet loaded, Set<UUID> digests) {
    return loaded.getSize() < digests.size()
        ? loaded.listDigests().stream().anyMatch(digests::contains)
        : digests.stream().anyMatch(loaded::contains);
  }

  ResidualCopies addCopies(Change.AddResidualCopies change) {
    PMap<ResidualCopy, Long> copies = getCopies(change.tableId());
    for (ResidualCopy copy : change.copies()) {
      copies =
          copies.plus(copy, Math.min(change.sequence(), copies.getOrDefault(copy, Long.MAX_VALUE)));
    }
    // A purge has one change for each dropped table, so none may visit all copies.
    return change.copies().isEmpty()
        ? this
        : new ResidualCopies(
            sequencesByTable.plus(change.tableId(), copies),
            change.tableId() == DROPPED_TABLES_ID
                ? Math.min(firstDroppedSequence, change.sequence())
                : firstDroppedSequence);
  }

  /** A copy stays for the batches that were purged after those which {@code change} covers. */
  ResidualCopies removeCopies(Change.RemoveResidualCopies change, long lastPurgeSequence) {
    PMap<ResidualCopy, Long> copies = getCopies(change.tableId());
    for (ResidualCopy copy : listAllForms(change.tableId(), change.copies())) {
      if (copies.getOrDefault(copy, Long.MAX_VALUE) <= change.sequence()) {
        copies =
            lastPurgeSequence > change.sequence()
                ? copies.plus(copy, change.sequence() + 1)
                : copies.minus(copy);
      }
    }
    return withCopies(change.tableId(), copies);
  }

  /** Adds the adopted ones among {@code removedFiles}, which left the table at {@code sequence}. */
  ResidualCopies addOriginals(long tableId, Stream<DataFile> removedFiles, long sequence) {
    List<ResidualCopy> originals = listOriginals(removedFiles);
    return originals.isEmpty()
        ? this
        : addCopies(new Change.AddResidualCopies(tableId, sequence, originals));
  }

  /** Removes the locations that {@code addedFiles} adopt again, also as those of dropped tables. */
  ResidualCopies removeOriginals(long tableId, List<DataFile> addedFiles) {
    List<ResidualCopy> originals = listOriginals(addedFiles.stream());
    return originals.isEmpty()
        ? this
        : removeAllForms(tableId, originals).removeAllForms(DROPPED_TABLES_ID, originals);
  }

  private ResidualCopies removeAllForms(long tableId, List<ResidualCopy> copies) {
    return sequencesByTable.containsKey(tableId)
        ? withCopies(tableId, getCopies(tableId).minusAll(listAllForms(tableId, copies)))
        : this;
  }

  ResidualCopies removeTable(long tableId) {
    return withCopies(tableId, TreePMap.empty());
  }

  /** Returns the changes that lead from {@link #EMPTY} to this state. */
  List<Change.AddResidualCopies> describeAsChanges() {
    List<Change.AddResidualCopies> changes = new ArrayList<>();
    sequencesByTable.forEach(
        (tableId, copies) -> {
          Map<Long, List<ResidualCopy>> groups = new TreeMap<>();
          copies.forEach(
              (copy, sequence) ->
                  groups.computeIfAbsent(sequence, _ -> new ArrayList<>()).add(copy));
          groups.forEach(
              (sequence, group) ->
                  changes.add(new Change.AddResidualCopies(tableId, sequence, group)));
        });
    return changes;
  }

  /** Returns the originals of the live files of {@code table}, and of those that have left it. */
  Set<ResidualCopy> listAllOriginals(TableState table) {
    Set<ResidualCopy> originals = new TreeSet<>(getCopies(table.definition.id()).keySet());
    originals.removeIf(copy -> copy.kind() != ResidualCopy.Kind.ADOPTED_FILE);
    originals.addAll(listLiveOriginals(table));
    return originals;
  }

  static List<ResidualCopy> listLiveOriginals(TableState table) {
    return listOriginals(table.getFiles().stream().map(FileVersion::file));
  }

  static List<ResidualCopy> listOriginals(Stream<DataFile> files) {
    return files
        .map(DataFile::objectName)
        .filter(ExternalFiles::isLocation)
        .map(location -> new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, location))
        .toList();
  }

  /** Returns {@code copies} with and without the aliases under which the table may list them. */
  private Set<ResidualCopy> listAllForms(long tableId, List<ResidualCopy> copies) {
    Set<ResidualCopy> forms = new HashSet<>(copies);
    copies.forEach(copy -> forms.add(copy.toRedacted()));
    if (copies.stream().anyMatch(copy -> LocationAliases.isAlias(copy.location()))) {
      forms.addAll(
          getCopies(tableId).keySet().stream()
              .filter(copy -> forms.contains(copy.toRedacted()))
              .toList());
    }
    return forms;
  }

  private PMap<ResidualCopy, Long> getCopies(long tableId) {
    return sequencesByTable.getOrDefault(tableId, TreePMap.empty());
  }

  @SuppressWarnings("ReferenceEquality") // A removal of absent copies keeps the instance.
  private ResidualCopies withCopies(long tableId, PMap<ResidualCopy, Long> copies) {
    if (copies == sequencesByTable.get(tableId)) {
      return this;
    }
    return new ResidualCopies(
        copies.isEmpty() ? sequencesByTable.minus(tableId) : sequencesByTable.plus(tableId, copies),
        tableId == DROPPED_TABLES_ID
            ? copies.values().stream().reduce(Long.MAX_VALUE, Math::min)
            : firstDroppedSequence);
  }

  /**
   * Returns the changes after which purges from {@code sequence} on also wait for the file behind
   * {@code location}, which has left the table. Log formats 1 and 2 stored a path with its symbolic
   * links, and its absence after a link has moved does not prove that the file is gone.
   */
  public static List<Change> planLinkTarget(long tableId, String location, long sequence) {
    String realPath = ExternalFiles.resolveLinks(location);
    return realPath.equals(location)
        ? List.of()
        : List.of(
            new Change.AddResidualCopies(
                tableId,
                sequence,
                List.of(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, realPath))));
  }
}
