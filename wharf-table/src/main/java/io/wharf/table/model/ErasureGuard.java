package io.wharf.table.model;

import java.util.List;

/**
 * What keeps a table's tombstones from being discarded by a drop or a rename.
 *
 * @param isReleased whether they are only a copy, because LIKE created them or a successor has
 *     taken them over. The next ERASE on the table resets it.
 * @param reservedNames the former names in its schema that only a table with its tombstones may
 *     take
 */
public record ErasureGuard(boolean isReleased, List<String> reservedNames) {
  public static final ErasureGuard DEFAULT = new ErasureGuard(false, List.of());
  public static final ErasureGuard RELEASED = new ErasureGuard(true, List.of());

  public ErasureGuard {
    reservedNames = reservedNames.stream().distinct().sorted().toList();
  }
}
