package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SelectItem;
import io.wharf.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds a SELECT that has {@code pg_cancel_backend} or {@code pg_terminate_backend} as an item. The
 * query returns the argument, and the coordinator makes the call for each row of the result, so a
 * task that runs twice never signals twice.
 */
final class SignalBinder {
  private static final String TERMINATE = "pg_terminate_backend";
  private static final Set<String> FUNCTION_NAMES = Set.of("pg_cancel_backend", TERMINATE);

  private SignalBinder() {}

  /** Returns null unless an item of {@code query} is such a call. */
  static @Nullable BoundStatement findStatement(Query query, BindState state) {
    if (!(query.body() instanceof Query.Select select)) {
      return null;
    }
    for (int index = 0; index < select.items().size(); index++) {
      SelectItem item = select.items().get(index);
      if (item.expression() instanceof Expr.FunctionCall call
          && FUNCTION_NAMES.contains(call.name())
          && call.arguments().size() == 1) {
        List<SelectItem> items = new ArrayList<>(select.items());
        TypeName type = new TypeName("int4", List.of(), false, call.position(), List.of());
        String columnName = ColumnNames.deriveName(item);
        items.set(
            index,
            new SelectItem(
                new Expr.Cast(call.arguments().getFirst(), type, call.position()), columnName));
        BoundStatement.Select rows = Binder.bindWithItems(query, select, items, state);
        List<String> columnNames = rows.query().columnNames();
        if (columnNames.indexOf(columnName) != columnNames.lastIndexOf(columnName)) {
          throw WharfException.format(
              SqlState.AMBIGUOUS_COLUMN,
              "the column of %s needs a name other than \"%s\"",
              call.name(),
              columnName);
        }
        return new BoundStatement.SignalSessions(
            rows, columnNames.indexOf(columnName), call.name().equals(TERMINATE));
      }
    }
    return null;
  }

  /** Throws if {@code functionName}, which is called within an expression, sends signals. */
  static void checkNotNested(String functionName) {
    if (FUNCTION_NAMES.contains(functionName)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s takes one process id, and must be a whole item of the outermost SELECT list, once",
          functionName);
    }
  }
}
