package io.wharf.table;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.table.model.ErasureBatch;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Finds the purges that had passed when a copy of their table was dropped. {@code CREATE TABLE ...
 * LIKE} records such a copy: both tables have one secret, and the tombstones of that moment.
 */
final class DroppedCopies {
  private DroppedCopies() {}

  /**
   * Returns the purge sequence of the first rewritten batch whose tombstones {@code copy} lacks.
   */
  static OptionalLong findMissedPurge(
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
