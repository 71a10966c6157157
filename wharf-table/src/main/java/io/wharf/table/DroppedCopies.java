package io.wharf.table;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the purges that had passed when a copy of their table was dropped. {@code CREATE TABLE ...
 * LIKE} records such a copy: both tables have one secret, and the tombstones of that moment. The
 * {@link TableLineage} records the others: the tables in which any column has got values of the
 * erased one.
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
    Set<Name> sourceNames =
        new ColumnSources(editor.lineage, 0, _ -> true)
                .findSources(copyName, copy.definition.fields().stream().map(Field::name).toList())
                .stream()
                .map(ColumnSources.Source::table)
                .collect(Collectors.toSet());
    // A compaction gives the files a new sequence.
    long firstSequence = Math.min(firstFileSequence, editor.lineage.findFillSequence(copyName));
    List<ErasureBatch> ownBatches = editor.erasures.getOrDefault(copy.definition.id(), List.of());
    LongStream.Builder sequences = LongStream.builder();
    for (Name sourceName : sourceNames) {
      Set<Name> laterNames = editor.lineage.findTargetNames(sourceName, Kind.RENAME);
      List<TableDefinition> holders = listKeyedTables(laterNames, editor);
      editor.erasures.forEach(
          (tableId, batches) -> {
            boolean isDropped = !editor.tables.containsKey(tableId);
            // A rebuild has the key and the deadline of its dropped predecessor.
            TableDefinition source =
                holders.stream()
                    .filter(holder -> isDropped || holder.id() == tableId)
                    .findFirst()
                    .orElse(null);
            if (source == null && !isDropped) {
              return;
            }
            batches.stream()
                .filter(batch -> !batch.isInLiveFiles() && firstSequence <= batch.lastSequence())
                .filter(batch -> !repeatsOnly(batch, ownBatches))
                .filter(batch -> precedesDeadline(batch, tableId, source, editor))
                .filter(batch -> !isDropped || wasDroppedUnder(laterNames, tableId, batch, editor))
                .findFirst()
                .ifPresent(batch -> sequences.add(batch.purgeSequence()));
          });
    }
    return sequences.build().min();
  }

  /** Returns whether {@code batch} is among {@code ownBatches}, or a rebuild's copy of them. */
  private static boolean repeatsOnly(ErasureBatch batch, List<ErasureBatch> ownBatches) {
    return ownBatches.stream().anyMatch(own -> own.originSequence() == batch.originSequence())
        && batch.keyCount() <= ownBatches.stream().mapToLong(ErasureBatch::keyCount).sum();
  }

  private static List<TableDefinition> listKeyedTables(Set<Name> names, SnapshotEditor editor) {
    return names.stream()
        .sorted()
        .map(name -> new RelationNames.RelationName(name.schemaName(), name.name()))
        .flatMap(name -> Stream.ofNullable(editor.namespace.tableIds().get(name)))
        .flatMap(tableId -> Stream.ofNullable(editor.tables.get(tableId)))
        .map(table -> table.definition)
        .filter(table -> TableKeys.findEraseKey(table) != null)
        .toList();
  }

  /** A batch has only its table's name. The schema is in the drop's entry, or in its events. */
  private static boolean wasDroppedUnder(
      Set<Name> names, long tableId, ErasureBatch batch, SnapshotEditor editor) {
    DroppedTables.Entry dropped = editor.droppedTables.findEntry(tableId);
    return dropped != null
        ? names.contains(new Name(dropped.schemaName(), dropped.name()))
        : names.stream().anyMatch(name -> name.name().equals(batch.tableName()))
            && editor.lineage.mayHaveDroppedErasures(names, batch.originSequence());
  }

  /** {@code source} is null if the table {@code tableId} was dropped without a rebuild. */
  private static boolean precedesDeadline(
      ErasureBatch batch, long tableId, @Nullable TableDefinition source, SnapshotEditor editor) {
    DroppedTables.Entry dropped = editor.droppedTables.findEntry(tableId);
    long nowMillis = editor.time.timestampMillis();
    return nowMillis < batch.getLatestExpiryMillis(source)
        && (dropped == null
            || dropped.purgeDeadlineDays() == 0
            || nowMillis + ErasureBatch.EXPIRY_LEAD.toMillis()
                < batch.getDeadlineMillis(dropped.purgeDeadlineDays()));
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
