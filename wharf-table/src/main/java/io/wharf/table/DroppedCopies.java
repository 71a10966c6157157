package io.wharf.table;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds the purges that had passed when a copy of their table was dropped. {@code CREATE TABLE ...
 * LIKE} records such a copy: both tables have one secret, and the tombstones of that moment. The
 * {@link TableLineage} records the others.
 */
final class DroppedCopies {
  private DroppedCopies() {}

  /** Returns the purge sequence of the first rewritten batch whose rows {@code copy} may hold. */
  static OptionalLong findMissedPurge(TableState copy, SnapshotEditor editor) {
    return LongStream.concat(
            findMissedTombstones(copy.definition, editor.tables, editor.erasures).stream(),
            findCopiedBatch(copy, editor).stream())
        .min();
  }

  /**
   * A batch past its deadline is left out: it would delete the history of {@code copy} at once, so
   * that no RESTORE could undo a mistaken drop.
   */
  private static OptionalLong findCopiedBatch(TableState copy, SnapshotEditor editor) {
    if (EraseDomains.isMember(copy.definition) || editor.erasures.isEmpty()) {
      return OptionalLong.empty();
    }
    Name copyName = TableLineage.getName(copy.definition);
    long firstFileSequence =
        copy.getFiles().stream()
            .mapToLong(FileVersion::dataSequence)
            .filter(sequence -> sequence != FileVersion.UNASSIGNED)
            .reduce(Long.MAX_VALUE, Math::min);
    LongStream.Builder sequences = LongStream.builder();
    editor.erasures.forEach(
        (tableId, batches) -> {
          TableState source = editor.tables.get(tableId);
          Field key = source == null ? null : TableKeys.findEraseKey(source.definition);
          if (source == null || key == null || copy.definition.findField(key.name()) == null) {
            return;
          }
          Name sourceName = TableLineage.getName(source.definition);
          // A compaction gives the files a new sequence.
          long firstSequence = editor.lineage.findCopySequence(sourceName, copyName);
          batches.stream()
              .filter(
                  batch ->
                      !batch.isInLiveFiles()
                          && Math.min(firstSequence, firstFileSequence) <= batch.lastSequence()
                          && editor.time.timestampMillis()
                              < batch.getLatestExpiryMillis(source.definition))
              .findFirst()
              .filter(_ -> editor.lineage.hasPath(sourceName, copyName))
              .ifPresent(batch -> sequences.add(batch.purgeSequence()));
        });
    return sequences.build().min();
  }

  /**
   * Returns the purge sequence of the first rewritten batch whose tombstones {@code copy} lacks.
   */
  private static OptionalLong findMissedTombstones(
      TableDefinition copy, Map<Long, TableState> tables, Map<Long, List<ErasureBatch>> erasures) {
    if (!hasOwnTombstones(copy)) {
      return OptionalLong.empty();
    }
    long firstSequence = Long.MAX_VALUE;
    for (Map.Entry<Long, List<ErasureBatch>> erased : erasures.entrySet()) {
      TableState table = tables.get(erased.getKey());
      if (table == null
          || !hasOwnTombstones(table.definition)
          || !TableKeys.getOwnSet(table.definition)
              .secret()
              .equals(TableKeys.getOwnSet(copy).secret())) {
        continue;
      }
      long missingCount = countTombstones(table.definition, tables) - countTombstones(copy, tables);
      for (ErasureBatch batch : erased.getValue().reversed()) {
        if (missingCount > 0 && !batch.isInLiveFiles()) {
          firstSequence = Math.min(firstSequence, batch.purgeSequence());
        }
        missingCount -= batch.keyCount();
      }
    }
    return firstSequence == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(firstSequence);
  }

  /** A member of a domain gets every later erasure. */
  private static boolean hasOwnTombstones(TableDefinition table) {
    return TableKeys.findEraseKey(table) != null && !EraseDomains.isDomainOrMember(table);
  }

  private static long countTombstones(TableDefinition table, Map<Long, TableState> tables) {
    TableState tombstones = tables.get(TableKeys.describeTombstones(table).id());
    return tombstones == null ? 0 : tombstones.getLiveRowCount();
  }
}
