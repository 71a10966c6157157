package io.wharf.sql.binder;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The operands whose meaning would change without a cast if an INT96 column became a {@code
 * timestamp}: a literal would lose its offset, and AT TIME ZONE would convert in the other
 * direction.
 *
 * <p>Invariant: those that the first pass of {@link Binder} read as instants remain instants. The
 * casts that this needs are left to {@link Int96Instants}. Not thread-safe.
 */
final class InstantOperands {
  private record Occurrence(Expr.Literal literal, Value value) {}

  private final List<Occurrence> occurrences = new ArrayList<>();

  /** The type of each literal with an offset, and of the operand of each AT TIME ZONE. */
  private final Map<Expr, Type> observedTypes = new HashMap<>();

  private Map<Expr, Type> requiredTypes = Map.of();

  /** Makes {@link #adjustBinding} keep the instants of {@code firstPass}. */
  void inheritTypes(InstantOperands firstPass) {
    requiredTypes = firstPass.observedTypes;
  }

  /** Returns what replaces {@code bound}, the result of binding {@code expression}. */
  Expression adjustBinding(Expr expression, Expression bound) {
    if (expression instanceof Expr.Literal literal && Coercions.isUntypedLiteral(bound)) {
      occurrences.add(new Occurrence(literal, ((Constant) bound).value()));
      Type type = requiredTypes.isEmpty() ? null : requiredTypes.get(literal);
      return type == null ? bound : Coercions.coerce(bound, type, CastContext.IMPLICIT);
    }
    if (expression instanceof Expr.FunctionCall
        && bound instanceof Expression.Call call
        && call.function() == ScalarFunction.TIMEZONE) {
      Expression zone = call.arguments().getFirst();
      Expression value = call.arguments().getLast();
      if (value.type().kind() == TypeKind.TIMESTAMPTZ) {
        observedTypes.put(expression, Type.TIMESTAMPTZ);
      } else if (requiredTypes.containsKey(expression)) {
        // An INT96 value is already in UTC, and so is any that is computed from it.
        return zone instanceof Constant(_, Value name) && name.toString().equalsIgnoreCase("UTC")
            ? value
            : FunctionCatalog.resolveFunction(
                "timezone",
                List.of(zone, Coercions.coerce(value, Type.TIMESTAMPTZ, CastContext.EXPLICIT)));
      }
    }
    return bound;
  }

  /**
   * Records the literals that {@code casts} read as other values than a {@code timestamp} would.
   */
  void observeCasts(List<Expression.Cast> casts, TextCodec utcCodec) {
    // A conversion keeps the literal's Value object, which so identifies it.
    IdentityHashMap<Value, Type> typesByValue = new IdentityHashMap<>();
    for (Expression.Cast cast : casts) {
      if (cast.operand() instanceof Constant(_, Value value)) {
        typesByValue.put(value, Type.of(cast.type().kind()));
      }
    }
    for (Occurrence occurrence : occurrences) {
      Type type = typesByValue.get(occurrence.value());
      if (type != null && hasOffset(occurrence.literal().text(), type, utcCodec)) {
        observedTypes.put(occurrence.literal(), type);
      }
    }
  }

  private static boolean hasOffset(String text, Type type, TextCodec utcCodec) {
    if (Coercions.isRelativeDate(text)) {
      return text.strip().equalsIgnoreCase("now");
    }
    Type localType =
        type.equals(Type.TIMESTAMPTZ) ? Type.TIMESTAMP : Type.of(TypeKind.TIMESTAMP_ARRAY);
    return !utcCodec.parse(type, text).equals(utcCodec.parse(localType, text));
  }
}
