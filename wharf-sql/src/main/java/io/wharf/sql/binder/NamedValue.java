package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A column that a query can refer to or returns. */
record NamedValue(String name, Expression value) {
  static List<NamedValue> zip(List<String> names, List<? extends Expression> values) {
    List<NamedValue> columns = new ArrayList<>(values.size());
    for (int index = 0; index < values.size(); index++) {
      columns.add(new NamedValue(names.get(index), values.get(index)));
    }
    return columns;
  }

  static List<String> getNames(List<NamedValue> columns) {
    return Lists.mapAll(columns, NamedValue::name);
  }

  static List<Expression> getValues(List<NamedValue> columns) {
    return Lists.mapAll(columns, NamedValue::value);
  }

  /** Gives the first columns of the relation {@code relationName} the names {@code aliases}. */
  static List<NamedValue> rename(
      List<NamedValue> columns, List<String> aliases, String relationName) {
    if (aliases.size() > columns.size()) {
      throw WharfException.format(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified",
          relationName,
          columns.size(),
          aliases.size());
    }
    List<NamedValue> renamed = new ArrayList<>(columns);
    for (int index = 0; index < aliases.size(); index++) {
      renamed.set(index, new NamedValue(aliases.get(index), columns.get(index).value));
    }
    return renamed;
  }

  /** Returns the value of the only column named {@code name}, or null if there is none. */
  static @Nullable Expression find(List<NamedValue> columns, String name) {
    Expression match = null;
    for (NamedValue column : columns) {
      if (column.name.equals(name)) {
        if (match != null) {
          throw WharfException.format(
              SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", name);
        }
        match = column.requireValue();
      }
    }
    return match;
  }

  /** Returns the placeholder of a column that a view's source no longer has. */
  static NamedValue createMissing(String name, String relationName) {
    return new NamedValue(
        name,
        new Expression.Fail(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of relation \"%s\" no longer exists".formatted(name, relationName),
            Type.UNKNOWN));
  }

  /** Returns the placeholder of this column in a view that was created for {@code expectedType}. */
  NamedValue toMismatched(Type expectedType, String relationName) {
    return new NamedValue(
        name,
        new Expression.Fail(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" of relation \"%s\" has changed from type %s to %s: replace the view"
                .formatted(name, relationName, expectedType, value.type()),
            Type.UNKNOWN));
  }

  /** Returns the value, or throws 42703 or 42804 if the column is a placeholder. */
  Expression requireValue() {
    if (value instanceof Expression.Fail missing && missing.type().equals(Type.UNKNOWN)) {
      throw new WharfException(missing.sqlState(), missing.message());
    }
    return value;
  }
}
