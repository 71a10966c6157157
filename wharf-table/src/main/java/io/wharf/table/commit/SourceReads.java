package io.wharf.table.commit;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads with which a transaction has filled tables that no other session can see. Like a query,
 * such a statement takes effect at its snapshot, so later writes of its sources are no conflict.
 *
 * <p>Invariant: the reads of a source are still validated if the transaction changes that source,
 * which could lose such a write, if another of its writes must agree with them, or if an ERASE of
 * the source would miss the copied rows.
 */
public final class SourceReads {
  private final NavigableMap<Long, List<ScanRead>> readsBySequence = new TreeMap<>();

  /** By the id of each source, the snapshot of its first read. */
  private final Map<Long, Long> firstSequences = new HashMap<>();

  private int statementCount;

  /** The tables of the transaction's other reads, which are always validated. */
  private final Set<Long> otherReadIds = new HashSet<>();

  private final Map<Integer, Long> sourceIdsByCopyKey = new HashMap<>();

  SourceReads() {}

  /**
   * Returns a hash that is equal in each run of a job. Such a job may give its tables new ids, and
   * number its temporary ones.
   */
  public static int computeCopyKey(TableDefinition source, TableDefinition target) {
    return Objects.hash(source.schemaName(), source.name(), target.name().replaceAll("\\d", ""));
  }

  static boolean isSourceRead(ScanRead read, TableDefinition target, Snapshot base) {
    return TableKind.of(target) == TableKind.USER
        && !isShared(target.id(), base)
        && isShared(read.tableId(), base);
  }

  private static boolean isShared(long tableId, Snapshot base) {
    TableState table = base.findTable(tableId);
    return table != null
        && TableKind.of(table.getDefinition()) == TableKind.USER
        && !TableDefinition.isTemporarySchema(table.getDefinition().schemaName());
  }

  /**
   * Returns whether an ERASE of {@code source} before the commit would leave rows in {@code copy}.
   * A member of the same domain gets its erasures at the commit.
   *
   * @param copy null if the transaction has dropped it
   */
  public static boolean mayMissErasure(TableDefinition source, @Nullable TableDefinition copy) {
    return TableKeys.findEraseKey(source) != null
        && !(copy != null
            && EraseDomains.isMember(source)
            && EraseDomains.isMember(copy)
            && EraseDomains.getDomainId(source) == EraseDomains.getDomainId(copy));
  }

  /** Returns a read that every ERASE of {@code source} conflicts with. */
  public static ScanRead createErasureRead(TableDefinition source) {
    return ScanRead.ofWholeTable(TableKeys.listTombstoneSets(source).getFirst().describeTable());
  }

  boolean isEmpty() {
    return firstSequences.isEmpty();
  }

  /** Adds one statement's {@code reads} in {@code base}, and returns the sources that are new. */
  List<TableDefinition> addReads(List<ScanRead> reads, TableDefinition target, Snapshot base) {
    reads.forEach(read -> addTo(readsBySequence, base.getSequence(), read));
    statementCount += reads.isEmpty() ? 0 : 1;
    List<TableDefinition> newSources = new ArrayList<>();
    for (long sourceId : reads.stream().map(ScanRead::tableId).distinct().toList()) {
      TableDefinition source = Objects.requireNonNull(findDefinition(sourceId, base));
      sourceIdsByCopyKey.put(computeCopyKey(source, target), sourceId);
      if (firstSequences.putIfAbsent(sourceId, base.getSequence()) == null) {
        newSources.add(source);
      }
    }
    return newSources;
  }

  void addOtherReads(List<ScanRead> reads) {
    reads.forEach(read -> otherReadIds.add(read.tableId()));
  }

  /** Returns, by {@link #computeCopyKey}, whether {@code changes} depend on each copy's reads. */
  Map<Integer, Boolean> describeCopies(List<Change> changes, Snapshot base) {
    Map<Integer, Boolean> isValidatedByKey = new HashMap<>();
    Set<Long> validatedIds = collectDependencies(changes, base);
    sourceIdsByCopyKey.forEach(
        (key, sourceId) -> isValidatedByKey.put(key, validatedIds.contains(sourceId)));
    return isValidatedByKey;
  }

  /**
   * Returns the tables whose reads are validated even without an erasure. Only one statement may
   * have an earlier snapshot than the commit, so that no two copies disagree.
   */
  private Set<Long> collectDependencies(List<Change> changes, Snapshot base) {
    Set<Long> tableIds = new HashSet<>(otherReadIds);
    for (Change change : changes) {
      if (change instanceof Change.TableChange own && isShared(own.tableId(), base)) {
        tableIds.add(own.tableId());
      }
    }
    if (statementCount > 1) {
      tableIds.addAll(firstSequences.keySet());
    }
    return tableIds;
  }

  /**
   * Returns the reads that the commit must validate, by the last sequence at which each is known to
   * hold.
   *
   * @param end {@code base} with the transaction's {@code changes}
   * @param newest a committed snapshot that is no older
   */
  NavigableMap<Long, List<ScanRead>> selectValidatedReads(
      List<Change> changes, Snapshot base, Snapshot end, Snapshot newest) {
    Set<Long> validatedIds = collectDependencies(changes, base);
    Set<Long> filledIds = new HashSet<>();
    for (Change change : changes) {
      if (change instanceof Change.WriteRows write && !write.addedFiles().isEmpty()) {
        filledIds.add(write.tableId());
      }
    }
    NavigableMap<Long, List<ScanRead>> selected = new TreeMap<>();
    firstSequences.forEach(
        (sourceId, sequence) -> {
          TableDefinition source = findDefinition(sourceId, end);
          if (source == null
              || validatedIds.contains(sourceId)
              || filledIds.stream().noneMatch(id -> mayMissErasure(source, id, end))) {
            return;
          }
          if (hasLaterErasure(sourceId, sequence, newest)) {
            // The erased key's row may have been updated or deleted first, so every write counts.
            validatedIds.add(sourceId);
          } else {
            addTo(selected, end.getSequence(), createErasureRead(source));
          }
        });
    addReadsOf(validatedIds, selected);
    return selected;
  }

  /** Returns the reads of those sources that match {@code isSource} and have since had an ERASE. */
  NavigableMap<Long, List<ScanRead>> selectErasedReads(LongPredicate isSource, Snapshot newest) {
    Set<Long> erasedIds = new HashSet<>();
    firstSequences.forEach(
        (sourceId, sequence) -> {
          if (isSource.test(sourceId) && hasLaterErasure(sourceId, sequence, newest)) {
            erasedIds.add(sourceId);
          }
        });
    NavigableMap<Long, List<ScanRead>> selected = new TreeMap<>();
    addReadsOf(erasedIds, selected);
    return selected;
  }

  private static boolean hasLaterErasure(long tableId, long sequence, Snapshot newest) {
    List<ErasureBatch> batches = newest.getErasures(tableId);
    return !batches.isEmpty() && batches.getLast().lastSequence() > sequence;
  }

  private void addReadsOf(Set<Long> sourceIds, Map<Long, List<ScanRead>> selected) {
    readsBySequence.forEach(
        (sequence, reads) ->
            reads.stream()
                .filter(read -> sourceIds.contains(read.tableId()))
                .forEach(read -> addTo(selected, sequence, read)));
  }

  private static boolean mayMissErasure(TableDefinition source, long filledId, Snapshot end) {
    TableDefinition filled = findDefinition(filledId, end);
    return (filled == null || TableKind.of(filled) == TableKind.USER)
        && mayMissErasure(source, filled);
  }

  private static @Nullable TableDefinition findDefinition(long tableId, Snapshot snapshot) {
    TableState table = snapshot.findTable(tableId);
    return table == null ? null : table.getDefinition();
  }

  private static void addTo(Map<Long, List<ScanRead>> reads, long sequence, ScanRead read) {
    reads.computeIfAbsent(sequence, _ -> new ArrayList<>()).add(read);
  }
}
