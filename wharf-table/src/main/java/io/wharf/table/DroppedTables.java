package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.table.model.Change;
import io.wharf.table.model.ResidualCopy;
import io.wharf.table.model.Role;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.PSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The dropped tables of the retained history. Nothing records where their rows came from, so each
 * may hold the rows of any ERASE that followed its creation. Immutable.
 *
 * @param idsAfterErasures the tables, live or dropped, since whose creation no other permanent
 *     table has had an ERASE
 * @param byteCount the estimated heap of all entries
 * @param bytesByOwner the same for each result of {@link #getAccountedOwner}
 */
public record DroppedTables(
    PMap<Long, Entry> entriesById,
    PSet<Long> idsAfterErasures,
    long byteCount,
    PMap<String, Long> bytesByOwner) {
  static final DroppedTables EMPTY =
      new DroppedTables(TreePMap.empty(), TreePSet.empty(), 0, TreePMap.empty());

  /** An entry with its tree nodes, and its residual copy during a purge. */
  private static final int ENTRY_BYTES = 512;

  /** A node in each of the two trees. */
  private static final int TREE_NODE_BYTES = 2 * 56;

  static final int FIRST_VERSION_WITH_DEADLINES = 5;

  /** Precedes the digest of the session's user at the end of a temporary schema's name. */
  public static final String TEMPORARY_USER_SEPARATOR = "_user_";

  /** The id of the entry that stands for all tables that log formats 1 and 2 did not record. */
  public static final long UNRECORDED_ID = -1;

  /**
   * A table that the log entry {@code dropSequence} dropped, with its last name and owner.
   *
   * @param purgeDeadlineDays 0 if it had no erasure batch, or before log format 5
   */
  public record Entry(
      long tableId,
      String schemaName,
      String name,
      String ownerName,
      long dropSequence,
      int purgeDeadlineDays) {
    /** Returns the change after which the purges from {@code sequence} on wait for this table. */
    public Change.AddResidualCopies describeAsCopy(long sequence) {
      return new Change.AddResidualCopies(
          ResidualCopies.DROPPED_TABLES_ID, sequence, List.of(toResidualCopy()));
    }

    public ResidualCopy toResidualCopy() {
      return ResidualCopy.ofDroppedTable(
          tableId,
          tableId == UNRECORDED_ID
              ? "any table dropped by version " + dropSequence
              : schemaName + "." + name);
    }
  }

  /**
   * The log records no owner of a temporary table, so it counts for the digest of the user in its
   * schema's name. The schemas of earlier releases have none, and count as one user's.
   */
  public static String getAccountedOwner(String schemaName, String ownerName) {
    if (!TableDefinition.isTemporarySchema(schemaName)) {
      return ownerName;
    }
    int userIndex = schemaName.lastIndexOf(TEMPORARY_USER_SEPARATOR);
    return TableDefinition.TEMPORARY_SCHEMA_PREFIX
        + (userIndex < 0 ? "" : schemaName.substring(userIndex));
  }

  public Collection<Entry> listEntries() {
    return entriesById.values();
  }

  /** Returns null if the table is live, has left the history, or is unrecorded. */
  public @Nullable Entry findEntry(long tableId) {
    return entriesById.get(tableId);
  }

  DroppedTables recordCreation(long tableId) {
    return new DroppedTables(entriesById, idsAfterErasures.plus(tableId), byteCount, bytesByOwner);
  }

  DroppedTables recordDrop(Entry entry) {
    Entry replaced = entriesById.get(entry.tableId());
    return (replaced == null ? this : addBytes(replaced, -1, entriesById, idsAfterErasures))
        .addBytes(entry, 1, entriesById.plus(entry.tableId(), entry), idsAfterErasures);
  }

  /** Returns about the bytes of the entries and the copied tree paths that {@code newer} lacks. */
  long estimateUnsharedBytes(DroppedTables newer) {
    int count = entriesById.size();
    long changedCount = Math.abs(newer.entriesById.size() - count);
    int treeDepth = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    return Math.max(0, byteCount - newer.byteCount)
        + TREE_NODE_BYTES * Math.min(count, changedCount * treeDepth);
  }

  private DroppedTables addBytes(
      Entry entry, int sign, PMap<Long, Entry> nextEntries, PSet<Long> nextIds) {
    long addedBytes =
        sign * ((long) ENTRY_BYTES + entry.schemaName().length() + entry.name().length());
    String owner = getAccountedOwner(entry.schemaName(), entry.ownerName());
    long ownerBytes = bytesByOwner.getOrDefault(owner, 0L) + addedBytes;
    return new DroppedTables(
        nextEntries,
        nextIds,
        byteCount + addedBytes,
        ownerBytes == 0 ? bytesByOwner.minus(owner) : bytesByOwner.plus(owner, ownerBytes));
  }

  DroppedTables recordErasure(TableDefinition table) {
    if (TableDefinition.isTemporarySchema(table.schemaName())) {
      return this;
    }
    return new DroppedTables(
        entriesById,
        idsAfterErasures.contains(table.id()) ? TreePSet.singleton(table.id()) : TreePSet.empty(),
        byteCount,
        bytesByOwner);
  }

  /** Passes the entries of a dropped role to the built-in one, so that no namesake gets them. */
  DroppedTables removeOwner(String roleName) {

    DroppedTables next = this;
    for (Entry entry : listEntries()) {
      if (entry.ownerName().equals(roleName)) {
        next =
            next.recordDrop(
                new Entry(
                    entry.tableId(),
                    entry.schemaName(),
                    entry.name(),
                    Role.BUILT_IN.name(),
                    entry.dropSequence(),
                    entry.purgeDeadlineDays()));
      }
    }
    return next;
  }

  DroppedTables removeEntries(Predicate<Entry> filter) {
    DroppedTables next = this;
    for (Entry entry : listEntries()) {
      if (filter.test(entry)) {
        next =
            next.addBytes(
                entry,
                -1,
                next.entriesById.minus(entry.tableId()),
                next.idsAfterErasures.minus(entry.tableId()));
      }
    }
    return next;
  }
}
