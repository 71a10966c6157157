package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.FunctionCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one statement that have the types {@code regproc} and {@code int2vector} in
 * PostgreSQL's catalog. They are OIDs and arrays, and take those types' text where they are
 * returned or cast to text. It also tracks {@code atttypid}, whose {@code array_agg} is an {@code
 * oid[]}. Not thread-safe.
 */
final class CatalogColumns {
  private static final String OID = "oid";
  private static final String VECTOR = "int2vector";
  private static final Map<String, String> TYPE_NAMES_BY_COLUMN_NAME =
      Map.of(
          "atttypid",
          OID,
          "typinput",
          "regproc",
          "typreceive",
          "regproc",
          "indkey",
          VECTOR,
          "indoption",
          VECTOR,
          "indclass",
          VECTOR,
          "indcollation",
          VECTOR);

  private final Map<Expression, String> typeNamesByVariable = new HashMap<>();

  /** Records the columns of a view of {@code pg_catalog}. */
  void registerColumns(List<NamedValue> columns) {
    for (NamedValue column : columns) {
      String typeName = TYPE_NAMES_BY_COLUMN_NAME.get(column.name());
      if (typeName != null) {
        typeNamesByVariable.put(column.value(), typeName);
      }
    }
  }

  /** Returns null unless {@code value} is one of these columns. */
  @Nullable String findTypeName(Expression value) {
    return value instanceof Variable ? typeNamesByVariable.get(value) : null;
  }

  boolean isOid(Expression value) {
    return OID.equals(findTypeName(value));
  }

  boolean isVector(Expression value) {
    return VECTOR.equals(findTypeName(value));
  }

  /** Adds {@code offset} to {@code subscript} if the subscripts of {@code array} start at 0. */
  Expression shiftSubscript(Expression array, Expression subscript, int offset) {
    return isVector(array)
        ? FunctionCatalog.resolveOperator(
            "+", List.of(subscript, PlanBuilders.createInteger(offset)))
        : subscript;
  }

  void registerCopy(Expression value, Variable copy) {
    String typeName = findTypeName(value);
    if (typeName != null) {
      typeNamesByVariable.put(copy, typeName);
    }
  }
}
