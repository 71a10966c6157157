package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that FROM entries make visible.
 *
 * @param tables what a qualifier can refer to
 * @param columns what an unqualified name can refer to, in the order of {@code *}
 */
record Namespace(List<Table> tables, List<NamedValue> columns) {
  static final Namespace EMPTY = new Namespace(List.of(), List.of());

  /**
   * A FROM entry with a name.
   *
   * @param schemaName null unless the entry is a table or view without an alias
   */
  record Table(
      @Nullable String schemaName, String name, List<NamedValue> columns, RowValue rowValue) {}

  /** What the name of a FROM entry means as a value. */
  sealed interface RowValue {}

  /** A record of all columns. */
  record WholeRow() implements RowValue {}

  /** The result of a function that returns scalars. */
  record OnlyColumn() implements RowValue {}

  /**
   * A record, or NULL in the rows that an outer join adds.
   *
   * @param presence is NULL in exactly those rows
   */
  record NullableRow(Expression presence) implements RowValue {}

  /**
   * Returns this namespace as the side of an outer join that has no row if {@code presence} is
   * NULL.
   */
  Namespace toNullable(Expression presence) {
    return new Namespace(
        Lists.mapAll(
            tables,
            table ->
                table.rowValue instanceof WholeRow
                    ? new Table(
                        table.schemaName, table.name, table.columns, new NullableRow(presence))
                    : table),
        columns);
  }

  /** Returns the namespace of one entry, which is known only by {@code alias} if it has one. */
  static Namespace of(
      @Nullable String schemaName,
      String name,
      List<NamedValue> columns,
      FromItem.@Nullable Alias alias) {
    Table table =
        alias == null
            ? new Table(schemaName, name, columns, new WholeRow())
            : new Table(
                null,
                alias.name(),
                NamedValue.rename(columns, alias.columnNames(), alias.name()),
                new WholeRow());
    return new Namespace(List.of(table), table.columns);
  }

  /** Returns the namespace of a function call. With one column, its name stands for that value. */
  static Namespace ofFunction(
      String name, List<NamedValue> columns, FromItem.@Nullable Alias alias) {
    List<NamedValue> renamed = of(null, name, columns, alias).columns;
    RowValue rowValue = renamed.size() == 1 ? new OnlyColumn() : new WholeRow();
    return new Namespace(List.of(new Table(null, name, renamed, rowValue)), renamed);
  }

  /** Returns the namespace of a subquery or a join, which has no name without {@code alias}. */
  static Namespace of(List<NamedValue> columns, FromItem.@Nullable Alias alias) {
    return alias == null
        ? new Namespace(List.of(), columns)
        : of(null, alias.name(), columns, alias);
  }

  Namespace combineWith(Namespace other) {
    for (Table left : tables) {
      for (Table right : other.tables) {
        boolean differentSchemas =
            left.schemaName != null
                && right.schemaName != null
                && !left.schemaName.equals(right.schemaName);
        if (left.name.equals(right.name) && !differentSchemas) {
          throw WharfException.format(
              SqlState.DUPLICATE_ALIAS, "table name \"%s\" specified more than once", left.name);
        }
      }
    }
    return new Namespace(
        Lists.concatenate(tables, other.tables), Lists.concatenate(columns, other.columns));
  }

  /** Returns null if {@code qualifiers}, as in {@code [[database.]schema.]table}, name no entry. */
  @Nullable Table findTable(List<String> qualifiers) {
    Table match = null;
    for (Table table : tables) {
      if (table.name.equals(qualifiers.getLast())
          && (qualifiers.size() == 1
              || qualifiers.get(qualifiers.size() - 2).equals(table.schemaName))) {
        if (match != null) {
          throw WharfException.format(
              SqlState.AMBIGUOUS_ALIAS, "table reference \"%s\" is ambiguous", table.name);
        }
        match = table;
      }
    }
    return match;
  }

  /** Returns whether a column of this namespace depends on one of {@code variables}. */
  boolean definesAny(Set<Variable> variables) {
    return Stream.concat(columns.stream(), tables.stream().flatMap(table -> table.columns.stream()))
        .anyMatch(column -> Expressions.containsMatch(column.value(), variables::contains));
  }
}
