package io.wharf.schema;

/**
 * The keyed hashes of erased keys under one secret. Hashes under two secrets cannot be merged, so a
 * table may need several sets.
 *
 * @param id that of the table or the erase domain that wrote the set, or a random one
 */
public record TombstoneSet(long id, String secret) {
  /** Returns the table that holds the hashes. */
  public TableDefinition describeTable() {
    return TableKind.KEY_TOMBSTONES.describeTable(id);
  }

  @Override
  public String toString() {
    return "tombstone set " + id;
  }
}
