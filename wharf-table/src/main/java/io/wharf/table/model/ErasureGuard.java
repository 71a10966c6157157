package io.wharf.table.model;

import io.wharf.schema.TableDefinition;
import java.util.Comparator;
import java.util.List;

/**
 * What keeps a table's tombstones from being discarded by a drop or a rename.
 *
 * @param isReleased whether they are only a copy, because LIKE created them or a successor has
 *     taken them over. The next ERASE on the table resets it.
 * @param reservedNames the former names of the table, and of those that passed their erasures to
 *     it. Only a table with its tombstones may take one.
 */
public record ErasureGuard(boolean isReleased, List<Name> reservedNames) {
  public static final ErasureGuard DEFAULT = new ErasureGuard(false, List.of());
  public static final ErasureGuard RELEASED = new ErasureGuard(true, List.of());

  /** The name of a relation. An empty {@code schemaName} is that of the guarded table. */
  public record Name(String schemaName, String name) implements Comparable<Name> {
    private static final Comparator<Name> ORDER =
        Comparator.comparing(Name::schemaName).thenComparing(Name::name);

    public static Name of(TableDefinition table) {
      return new Name(table.schemaName(), table.name());
    }

    @Override
    public int compareTo(Name other) {
      return ORDER.compare(this, other);
    }
  }

  public ErasureGuard {
    reservedNames = reservedNames.stream().distinct().sorted().toList();
  }

  /** Returns this guard of {@code table} with a schema in every name. */
  public ErasureGuard qualifyNames(TableDefinition table) {
    return new ErasureGuard(
        isReleased,
        reservedNames.stream()
            .map(
                name ->
                    name.schemaName().isEmpty() ? new Name(table.schemaName(), name.name()) : name)
            .toList());
  }
}
