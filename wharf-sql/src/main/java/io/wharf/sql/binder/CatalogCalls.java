package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.CastContext;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expands the functions of {@link BuiltinCatalog}, and the casts to {@code regclass} and its
 * relatives. Such a cast is an OID, and becomes the object's name where it is displayed or
 * converted to text.
 */
final class CatalogCalls {
  private static final Set<String> REFERENCE_TYPES =
      Set.of("regclass", "regtype", "regnamespace", "regproc");

  /**
   * A function with this first parameter reads the memberships and privileges of that role only.
   */
  private static final String INQUIRED_ROLE_PARAMETER = "login";

  /** A function with this parameter of type regclass reads the privileges on that relation only. */
  private static final String INQUIRED_RELATION_PARAMETER = "object";

  private CatalogCalls() {}

  static boolean isReferenceType(TypeName type) {
    return !type.array() && REFERENCE_TYPES.contains(type.name());
  }

  static Expression expand(
      BuiltinCatalog.SqlFunction function, List<Expression> arguments, BindState state) {
    List<NamedValue> parameters = new ArrayList<>();
    for (Definition.ColumnDefinition parameter : function.parameters()) {
      Expression argument = arguments.get(parameters.size());
      Expression value =
          isReferenceType(parameter.type())
              ? convertToOid(argument, parameter.type().name(), state)
              : state.coerce(
                  argument, TypeResolver.resolveType(parameter.type()), CastContext.ASSIGNMENT);
      parameters.add(new NamedValue(parameter.name(), state.getSharedOperands().share(value, 1)));
    }
    Scope scope = Scope.createRoot(state).createChild(Namespace.of(parameters, null), Clause.WHERE);
    RelationResolver relations = state.getRelations();
    String inquiredRoleName =
        !parameters.isEmpty()
                && parameters.getFirst().name().equals(INQUIRED_ROLE_PARAMETER)
                && arguments.getFirst() instanceof Expression.Constant(_, Value.BytesValue roleName)
            ? roleName.toString()
            : null;
    Supplier<Expression> bodyBinder =
        () ->
            state
                .getAccess()
                .bindRoleInquiry(
                    inquiredRoleName,
                    () -> relations.bindWithoutRecording(() -> scope.bind(function.body())));
    List<Catalog.Relation> inquiredRelations = findInquiredRelations(function, arguments, state);
    Supplier<Expression> binder =
        inquiredRelations == null
            ? bodyBinder
            : () -> state.getAccess().bindRelationInquiry(inquiredRelations, bodyBinder);
    Expression body =
        function.equals(BuiltinCatalog.findFunction("to_regclass", 1))
                && arguments.getFirst() instanceof Expression.Constant(_, Value.BytesValue name)
                && relations.lookUpRelationName(name.toString())
            ? relations.bindWithoutListing(binder)
            : binder.get();
    state.getSharedOperands().countRepeatedTree(body, 1);
    return body;
  }

  /**
   * Returns null unless the call inquires about the privileges on a relation with a constant name.
   */
  private static @Nullable List<Catalog.Relation> findInquiredRelations(
      BuiltinCatalog.SqlFunction function, List<Expression> arguments, BindState state) {
    for (int index = 0; index < function.parameters().size(); index++) {
      Definition.ColumnDefinition parameter = function.parameters().get(index);
      if (parameter.name().equals(INQUIRED_RELATION_PARAMETER)
          && parameter.type().name().equals("regclass")
          && arguments.get(index) instanceof Expression.Constant(_, Value.BytesValue name)) {
        List<Catalog.Relation> candidates =
            state.getRelations().findCandidateRelations(name.toString());
        return candidates != null
                && candidates.stream()
                    .allMatch(
                        relation ->
                            relation instanceof Catalog.Table || relation instanceof Catalog.View)
            ? candidates
            : null;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code select} reads {@code pg_roles}, and keeps only the rows for which {@code
   * pg_has_role} holds for the current user. No other role can then affect its result.
   */
  static boolean selectsOwnRoles(Query.Select select) {
    if (select.from().size() != 1
        || !(select.from().getFirst() instanceof FromItem.Named(var name, _, var alias))
        || !name.name().equals("pg_roles")
        || (alias != null && !alias.columnNames().isEmpty())) {
      return false;
    }
    String qualifier = alias == null ? name.name() : alias.name();
    return (select.where() instanceof Expr.Logical logical && logical.conjunction()
            ? logical.operands().stream()
            : Stream.ofNullable(select.where()))
        .anyMatch(conjunct -> testsOwnMembership(conjunct, qualifier));
  }

  private static boolean testsOwnMembership(Expr condition, String qualifier) {
    if (!(condition instanceof Expr.FunctionCall call) || !call.name().equals("pg_has_role")) {
      return false;
    }
    List<Expr> arguments = call.arguments();
    return (arguments.size() == 2
            || (arguments.size() == 3
                && arguments.getFirst() instanceof Expr.FunctionCall user
                && user.name().equals("current_user")))
        && arguments.get(arguments.size() - 2) instanceof Expr.ColumnReference column
        && Set.of("oid", "rolname").contains(column.name())
        && (column.qualifiers().isEmpty() || column.qualifiers().getLast().equals(qualifier));
  }

  static Expression bindCast(Expr.Cast cast, Scope scope) {
    if (isReferenceType(cast.type())) {
      return convertToOid(scope.bind(cast.operand()), cast.type().name(), scope.state());
    }
    if (cast.type().array()
        && cast.type().name().equals("bpchar")
        && cast.type().modifiers().isEmpty()) {
      return ArrayBinder.bindCharacterArrayCast(cast, scope);
    }
    if (cast.operand() instanceof Expr.ArrayConstructor constructor && cast.type().array()) {
      return ArrayBinder.bindTypedConstructor(constructor, cast.type(), scope);
    }
    Expression operand = scope.bind(cast.operand());
    return TypeResolver.castTo(
        TypeResolver.resolveType(cast.type()).isString()
            ? formatCatalogColumn(display(cast.operand(), operand, scope.state()), scope.state())
            : operand,
        cast.type());
  }

  /** Binds an expression whose value is displayed or converted to text. */
  static Expression bindDisplayed(Expr expression, Scope scope) {
    return display(expression, scope.bind(expression), scope.state());
  }

  /** Returns what the client receives for the result column {@code value}. */
  static Expression convertResultColumn(Expression value, BindState state) {
    return state.getCatalogColumns().isVector(value)
        ? new Expression.Cast(value, value.type().withVariant(Type.Variant.INT2VECTOR), true)
        : formatCatalogColumn(value, state);
  }

  /** Returns the text of {@code value} if it is one of the {@link CatalogColumns}, else itself. */
  private static Expression formatCatalogColumn(Expression value, BindState state) {
    String typeName = state.getCatalogColumns().findTypeName(value);
    return typeName == null || state.getCatalogColumns().isOid(value)
        ? value
        : call(typeName + "out", value, state);
  }

  private static Expression display(Expr expression, Expression bound, BindState state) {
    String typeName =
        switch (expression) {
          case Expr.Cast cast when isReferenceType(cast.type()) -> cast.type().name();
          case Expr.FunctionCall call when call.name().startsWith("to_reg") ->
              call.name().substring("to_".length());
          default ->
              state.getCatalogColumns().isVector(bound) || state.getCatalogColumns().isOid(bound)
                  ? null
                  : state.getCatalogColumns().findTypeName(bound);
        };
    if ("regclass".equals(typeName)
        && findOperand(expression) instanceof Expr.Literal name
        && state.getRelations().lookUpRelationName(name.text())) {
      return state.getRelations().bindWithoutListing(() -> call("regclassout", bound, state));
    }
    return typeName == null ? bound : call(typeName + "out", bound, state);
  }

  /** Returns null unless {@code expression} is a cast or a call with an argument. */
  private static @Nullable Expr findOperand(Expr expression) {
    return switch (expression) {
      case Expr.Cast cast -> cast.operand();
      case Expr.FunctionCall call when !call.arguments().isEmpty() -> call.arguments().getFirst();
      default -> null;
    };
  }

  private static Expression convertToOid(Expression operand, String typeName, BindState state) {
    if (operand.type().isInteger()
        || (operand instanceof Expression.Constant(_, Value.BytesValue digits)
            && digits.toString().matches("\\d+"))) {
      return state.coerce(operand, Type.BIGINT, CastContext.EXPLICIT);
    }
    Expression name = state.coerce(operand, Type.TEXT, CastContext.IMPLICIT);
    String quotedName =
        name instanceof Expression.Constant constant ? " \"" + constant.value() + "\"" : "";
    boolean relation = typeName.equals("regclass");
    Expression missing =
        new Expression.Fail(
            relation ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT,
            (relation ? "relation" : typeName.substring("reg".length()))
                + quotedName
                + " does not exist",
            Type.BIGINT);
    Expression failure =
        PlanBuilders.createCase(
            List.of(
                new Expression.When(
                    new Expression.IsNull(name), PlanBuilders.createNull(Type.BIGINT))),
            missing);
    return new Expression.Coalesce(
        List.of(call("to_" + typeName, name, state), failure), Type.BIGINT);
  }

  static Expression call(String name, Expression argument, BindState state) {
    return expand(
        Objects.requireNonNull(BuiltinCatalog.findFunction(name, 1)), List.of(argument), state);
  }
}
