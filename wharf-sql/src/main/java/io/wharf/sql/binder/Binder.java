package io.wharf.sql.binder;

import java.util.List;
import io.wharf.error.SqlState;
import io.wharf.sql.ast.Statement;
import io.wharf.type.Type;
import io.wharf.error.WharfException;
/** Binds statements. */
public final class Binder {
  private Binder() {}

  public static BoundStatement bind(Statement statement, BindContext context) {
    return bind(statement, List.of(), context);
  }

  /**
   * Binds {@code statement} with {@code declaredTypes} for its first parameters. The types of the
   * others, and of those declared as {@link Type#UNKNOWN}, are inferred.
   */
  public static BoundStatement bind(
      Statement statement, List<Type> declaredTypes, BindContext context) {
    throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, statement.toString());
  }
}
