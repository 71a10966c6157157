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
 */
public record DroppedTables(PMap<Long, Entry> entriesById, PSet<Long> idsAfterErasures) {
  static final DroppedTables EMPTY = new DroppedTables(TreePMap.empty(), TreePSet.empty());

  static final int FIRST_VERSION_WITH_DEADLINES = 5;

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

  public Collection<Entry> listEntries() {
    return entriesById.values();
  }

  /** Returns null if the table is live, has left the history, or is unrecorded. */
  public @Nullable Entry findEntry(long tableId) {
    return entriesById.get(tableId);
  }

  DroppedTables recordCreation(long tableId) {
    return new DroppedTables(entriesById, idsAfterErasures.plus(tableId));
  }

  DroppedTables recordDrop(Entry entry) {
    return new DroppedTables(entriesById.plus(entry.tableId(), entry), idsAfterErasures);
  }

  DroppedTables recordErasure(TableDefinition table) {
    if (TableDefinition.isTemporarySchema(table.schemaName())) {
      return this;
    }
    return new DroppedTables(
        entriesById,
        idsAfterErasures.contains(table.id()) ? TreePSet.singleton(table.id()) : TreePSet.empty());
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
    Collection<Long> ids = listEntries().stream().filter(filter).map(Entry::tableId).toList();
    return new DroppedTables(entriesById.minusAll(ids), idsAfterErasures.minusAll(ids));
  }
}
