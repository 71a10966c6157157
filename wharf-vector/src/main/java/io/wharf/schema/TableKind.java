package io.wharf.schema;

import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;

/**
 * What a stored table holds. A user's table with an erase key owns one table of each of the {@link
 * #TOMBSTONE_KINDS}. Those have no name in any schema, and are compacted, cached and validated like
 * all tables.
 *
 * <p>The stored format has no field for the kind: it follows from the schema and name. An owned
 * table's id is its owner's with the bits of a mask inverted. Only this class knows both rules.
 */
public enum TableKind {
  USER("", 0),

  /** The keyed hashes of the erased keys, which bar them from later writes and from history. */
  KEY_TOMBSTONES("tombstones_", Long.MAX_VALUE),

  /** The row ids of erased rows, which hide their past versions with another key. */
  ROW_TOMBSTONES("row_tombstones_", Long.MAX_VALUE - (1L << 32)),

  /** See {@link EraseDomains}. */
  ERASE_DOMAIN("erase_domain_", 0),

  /** See {@link ErasureRequests}. */
  ERASURE_REQUESTS("erasure_requests", 0),

  /** See {@link HistoryTables}. */
  HISTORY("", 0);

  public static final List<TableKind> TOMBSTONE_KINDS = List.of(KEY_TOMBSTONES, ROW_TOMBSTONES);

  static final String SYSTEM_SCHEMA = "system";

  public static TableKind of(TableDefinition table) {
    if (!table.schemaName().equals(SYSTEM_SCHEMA)) {
      return USER;
    }
    if (HistoryTables.findTable(table.id()) != null) {
      return HISTORY;
    }
    for (TableKind kind : List.of(ROW_TOMBSTONES, ERASE_DOMAIN, ERASURE_REQUESTS)) {
      if (table.name().startsWith(kind.namePrefix)) {
        return kind;
      }
    }
    return KEY_TOMBSTONES;
  }

  private final String namePrefix;
  private final long idMask;

  TableKind(String namePrefix, long idMask) {
    this.namePrefix = namePrefix;
    this.idMask = idMask;
  }

  String getNamePrefix() {
    return namePrefix;
  }

  /** Returns the id of the table of this kind that belongs to the user's table {@code ownerId}. */
  public long getTableId(long ownerId) {
    return ownerId ^ idMask;
  }

  /** The inverse of {@link #getTableId}. */
  public long getOwnerId(long tableId) {
    return tableId ^ idMask;
  }

  /** Returns the definition of the tombstone table of this kind, which has one column. */
  public TableDefinition describeTable(long ownerId) {
    Field field =
        switch (this) {
          case USER, ERASE_DOMAIN, ERASURE_REQUESTS, HISTORY ->
              throw new IllegalStateException("a table of kind " + this + " holds no tombstones");
          case KEY_TOMBSTONES -> TableKeys.KEY_HASH;
          case ROW_TOMBSTONES ->
              new Field(1, "row_id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of());
        };
    List<Integer> fieldIds = List.of(field.id());
    return new TableDefinition(
        getTableId(ownerId),
        SYSTEM_SCHEMA,
        namePrefix + ownerId,
        1,
        List.of(field),
        field.id(),
        PartitionSpecs.UNPARTITIONED,
        fieldIds,
        this == KEY_TOMBSTONES ? fieldIds : List.of(),
        Map.of());
  }
}
