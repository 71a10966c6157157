package io.wharf.sql.binder;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TombstoneSet;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.plan.ScanVersion;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The schemas and relations of one snapshot, with the system tables. */
public interface Catalog {
  /** What a name in a schema refers to. */
  sealed interface Relation {}

  /** A stored table. */
  record Table(TableDefinition definition) implements Relation {}

  /** A view, stored or built in. */
  record View(ViewDefinition definition) implements Relation {}

  /**
   * A read-only table whose rows the coordinator supplies under {@code sourceName}.
   *
   * @param int96ColumnNames those that {@code read_parquet} has inferred: see {@link Int96Columns}
   */
  record External(
      String sourceName,
      List<ResultColumn> columns,
      long estimatedRowCount,
      Set<String> int96ColumnNames)
      implements Relation {}

  /** A table of {@code pg_catalog} for a kind of object that Wharf does not have. */
  record Empty(List<ResultColumn> columns) implements Relation {}

  boolean hasSchema(String schemaName);

  /** Returns the stored tables of a schema. */
  List<TableDefinition> listTables(String schemaName);

  /** Notes that the statement depends on which tables have an index named {@code name}. */
  default void recordIndexLookup(String schemaName, String name) {}

  /** Returns null if there is no such table. */
  @Nullable TableDefinition findDefinition(long tableId);

  /** Returns null if the schema or the relation does not exist. */
  @Nullable Relation findRelation(String schemaName, String name);

  /** Records that the statement reads the relation, which may be one that lists definitions. */
  default void recordListing(String schemaName, String name) {}

  /** Returns null if there is no such erase domain. */
  @Nullable TableDefinition findDomain(String name);

  /** Returns the members of an erase domain. The statement then conflicts with a change of them. */
  List<TableDefinition> listMembers(TableDefinition domain);

  /**
   * If this returns false, the statement conflicts with the first ERASE that writes {@code set}.
   */
  boolean hasTombstones(TombstoneSet set);

  /** Returns the catalog of the snapshot {@code sequence}, or throws if it is not retained. */
  Catalog getVersion(long sequence);

  /** A table's present definition, and a committed snapshot with all of its known tombstones. */
  record Erasures(TableDefinition table, long sequence, boolean hasReassignedKeys) {}

  /**
   * Returns null if no ERASE on the table has committed after {@code sequence}. All calls answer
   * from one snapshot. Throws 72000 if the table was dropped or renamed, and another has had an
   * ERASE.
   */
  @Nullable Erasures findErasures(long tableId, long sequence);

  /** Returns whether a row of the table in {@code version} may have NULL in a NOT NULL column. */
  boolean mayViolateNotNull(long tableId, ScanVersion version);

  /**
   * A transaction that changed a table.
   *
   * @param position the index of the commit in its log entry
   */
  record TableCommit(
      int position,
      UUID statementId,
      String commandTag,
      boolean changesDefinition,
      boolean erases) {}

  /** Returns the commits of version {@code sequence} that changed the table, except maintenance. */
  List<TableCommit> listCommits(long tableId, long sequence);

  /** Returns the sequence of the newest snapshot at {@code epochMicroseconds}, or throws. */
  long getSequenceAt(long epochMicroseconds);
}
