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
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reads with which a transaction has filled tables that no other session can see. Like a query,
 * such a statement takes effect at its snapshot, so later writes of its sources are no conflict.
 *
 * <p>Invariant: the reads of a source are still validated if the transaction changes that source,
 * which could lose such a write, or if an ERASE of it would miss the copied rows.
 */
public final class SourceReads {
  private final NavigableMap<Long, List<ScanRead>> readsBySequence = new TreeMap<>();

  /** By the id of each source, the snapshot of its first read. */
  private final Map<Long, Long> firstSequences = new HashMap<>();

  SourceReads() {}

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

  /** Returns whether {@code read} is the first of its table. */
  boolean addRead(ScanRead read, long sequence) {
    addTo(readsBySequence, sequence, read);
    return firstSequences.putIfAbsent(read.tableId(), sequence) == null;
  }

  /**
   * Returns the reads that the commit must validate, by the last sequence at which each is known to
   * hold.
   *
   * @param end the transaction's last snapshot, with its {@code changes}
   * @param newest a committed snapshot that is no older
   */
  NavigableMap<Long, List<ScanRead>> selectValidatedReads(
      List<Change> changes, Snapshot end, Snapshot newest) {
    Set<Long> validatedIds = new HashSet<>();
    Set<Long> filledIds = new HashSet<>();
    for (Change change : changes) {
      if (change instanceof Change.TableChange tableChange) {
        validatedIds.add(tableChange.tableId());
      }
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
          List<ErasureBatch> batches = newest.getErasures(sourceId);
          if (!batches.isEmpty() && batches.getLast().lastSequence() > sequence) {
            // The erased key's row may have been updated or deleted first, so every write counts.
            validatedIds.add(sourceId);
          } else {
            addTo(selected, end.getSequence(), createErasureRead(source));
          }
        });
    readsBySequence.forEach(
        (sequence, reads) ->
            reads.stream()
                .filter(read -> validatedIds.contains(read.tableId()))
                .forEach(read -> addTo(selected, sequence, read)));
    return selected;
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
