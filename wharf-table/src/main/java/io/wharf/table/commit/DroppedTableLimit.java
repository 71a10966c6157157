package io.wharf.table.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.schema.TableDefinition;
import io.wharf.table.DroppedTables;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the {@link DroppedTables} that every coordinator holds until their history expires.
 *
 * <p>Invariant: only the creation of a table is refused, and never a drop. The last quarter of the
 * limit is left to the owners of few dropped tables, so one user cannot block the others. A user's
 * temporary tables count as those of a separate owner.
 */
final class DroppedTableLimit {
  private static final int SMALL_OWNER_RATIO = 64;

  private DroppedTableLimit() {}

  /** Throws 54000 if {@code changes} create a table for an owner who has reached the limit. */
  static void requireSpace(Snapshot base, List<Change> changes) {
    requireSpace(base.getDroppedTables(), changes, HeapShare.DROPPED_TABLES.getBytes());
  }

  static void requireSpace(DroppedTables dropped, List<Change> changes, long limitBytes) {
    if (dropped.byteCount() <= limitBytes / 4 * 3) {
      return;
    }
    Map<Securable, String> ownersByNewTable = new HashMap<>();
    for (Change change : changes) {
      if (change instanceof Change.CreateTable create) {
        ownersByNewTable.put(
            Securable.of(create.definition()),
            DroppedTables.getAccountedOwner(
                create.definition().schemaName(), Role.BUILT_IN.name()));
      } else if (change instanceof Change.SetOwner set) {
        ownersByNewTable.replace(set.object(), set.ownerName());
      }
    }
    for (String ownerName : Set.copyOf(ownersByNewTable.values())) {
      long ownerBytes = dropped.bytesByOwner().getOrDefault(ownerName, 0L);
      if (ownerBytes > limitBytes / SMALL_OWNER_RATIO || isExhausted(dropped, limitBytes)) {
        throw WharfException.format(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "cannot create a table, because the %d dropped tables of the retained history take %d bytes, %d of them %s, and the coordinator's heap allows %d: reuse tables with TRUNCATE, expire the history with VACUUM RETAIN, or enlarge the heap",
            dropped.entriesById().size(),
            dropped.byteCount(),
            ownerBytes,
            TableDefinition.isTemporarySchema(ownerName)
                ? "this user's temporary tables"
                : "those of \"%s\"".formatted(ownerName),
            limitBytes);
      }
    }
  }

  /**
   * An owner can pass three quarters of {@code limitBytes} by dropping its live tables. That excess
   * is bounded by {@link DefinitionLimit}, and does not count against the others.
   */
  private static boolean isExhausted(DroppedTables dropped, long limitBytes) {
    long excessBytes = Collections.max(dropped.bytesByOwner().values()) - limitBytes / 4 * 3;
    return dropped.byteCount() - Math.max(0, excessBytes) > limitBytes;
  }
}
