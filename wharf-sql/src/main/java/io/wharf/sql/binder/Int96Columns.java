package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The inferred INT96 columns of one statement. INT96 does not say whether it is an instant, so COPY
 * loads it into {@code timestamptz} and into {@code timestamp} without the session's time zone.
 *
 * <p>Invariant: no cast of a data change moves such a value by that zone, or compares it with a
 * column that it has moved. {@link Binder} tries {@code timestamptz}, then {@code timestamp} for
 * the columns that would move, then for all, and otherwise refuses the statement.
 */
final class Int96Columns {
  /** The columns, and the dates and times that are computed from them, with the columns' names. */
  private final Map<Variable, Set<String>> originsByVariable = new HashMap<>();

  /** The columns of other sources that an implicit cast has moved by the session's time zone. */
  private final Set<Variable> movedVariables = new HashSet<>();

  private final Set<String> shiftedNames = new HashSet<>();
  private final Int96Instants instants = new Int96Instants();
  private final InstantOperands instantOperands = new InstantOperands();
  private final List<Expression.Cast> instantCasts = new ArrayList<>();
  private Predicate<String> omitsZone = _ -> false;

  /** Gives the top-level columns of later sources the type {@code timestamp}, by their names. */
  void omitZone(Predicate<String> nameFilter, Int96Columns firstPass) {
    omitsZone = nameFilter;
    if (!firstPass.shiftedNames.isEmpty()) {
      instantOperands.inheritTypes(firstPass.instantOperands);
    }
  }

  /** See {@link InstantOperands#adjustBinding}. */
  Expression adjustBinding(Expr expression, Expression bound) {
    return instantOperands.adjustBinding(expression, bound);
  }

  /** Returns the values of the {@code columns} of a source, whose INT96 has {@code int96Names}. */
  List<Expression> bindColumns(List<Variable> columns, Set<String> int96Names) {
    List<Expression> values = new ArrayList<>();
    for (Variable column : columns) {
      Expression value = column;
      if (int96Names.contains(column.name())) {
        originsByVariable.put(column, Set.of(column.name()));
        if (omitsZone.test(column.name()) && column.type().equals(Type.TIMESTAMPTZ)) {
          value = convertInUtc(column);
          instants.addValue(value);
        }
      }
      values.add(value);
    }
    return values;
  }

  /** Converts a {@code timestamptz} to a {@code timestamp}, or the reverse. */
  static Expression convertInUtc(Expression value) {
    return FunctionCatalog.resolveFunction(
        "timezone", List.of(PlanBuilders.createText("UTC"), value));
  }

  /** See {@link Int96Instants#markStored}. */
  Expression markStored(Expression value) {
    return instants.markStored(value);
  }

  /** See {@link Int96Instants}. */
  BoundStatement restoreInstants(BoundStatement statement) {
    return instants.rewriteStatement(statement);
  }

  /** Returns the columns for which {@code statement} would violate the invariant. */
  Set<String> findShiftedNames(BoundStatement statement, BindContext context) {
    if (!originsByVariable.isEmpty()
        && !context.getConventions().timeZone().normalized().equals(ZoneOffset.UTC)) {
      collectShifts(statement);
    }
    if (!shiftedNames.isEmpty()) {
      instantOperands.observeCasts(
          instantCasts, new TextCodec(ZoneOffset.UTC, context.getConventions().dateOrder()));
    }
    return shiftedNames;
  }

  static WharfException createAmbiguityError() {
    return new WharfException(
        SqlState.DATATYPE_MISMATCH,
        "the session's time zone would move INT96 values of read_parquet: list the columns with their types, as in AS s (event_time timestamp, ...), or set TimeZone to UTC");
  }

  private void collectShifts(BoundStatement statement) {
    if (statement instanceof BoundStatement.Modify modify) {
      collectShifts(modify.modification().root());
    } else if (statement instanceof BoundStatement.ModifyingWith with) {
      with.parts().forEach(this::collectShifts);
    }
  }

  /** Also records the origins of the outputs of {@code node}. */
  private void collectShifts(PlanNode node) {
    List<PlanNode> inputs = PlanNodes.getChildren(node);
    inputs.forEach(this::collectShifts);
    List<Expression> expressions = PlanNodes.getRepresentativeExpressions(node);
    expressions.forEach(this::collectShifts);
    Set<Variable> inputColumns = new HashSet<>();
    inputs.forEach(input -> inputColumns.addAll(input.outputs()));
    Set<String> allOrigins = findOrigins(inputColumns);
    allOrigins.addAll(findOrigins(expressions));
    List<Variable> outputs = node.outputs();
    for (int index = 0; index < outputs.size(); index++) {
      Variable output = outputs.get(index);
      List<? extends Expression> sources = listSources(node, index);
      Set<String> origins = sources.isEmpty() ? allOrigins : findOrigins(sources);
      if (!origins.isEmpty()
          && !inputColumns.contains(output)
          && Coercions.isDateTime(output.type())) {
        originsByVariable.put(output, origins);
      }
      // Every set operation is planned as a union, whose inputs are cast separately.
      if (sources.stream().anyMatch(this::isMoved)) {
        shiftedNames.addAll(origins);
        movedVariables.add(output);
      }
    }
  }

  /** Returns the values that an output of {@code node} passes on, or none if it computes others. */
  static List<? extends Expression> listSources(PlanNode node, int outputIndex) {
    return switch (node) {
      case PlanNode.Project project -> List.of(project.assignments().get(outputIndex).expression());
      case PlanNode.UnionAll _, PlanNode.CteReference _ ->
          Lists.mapAll(PlanNodes.getChildren(node), input -> input.outputs().get(outputIndex));
      default -> List.of();
    };
  }

  private boolean isMoved(Expression expression) {
    return isZoneCastOfColumn(expression)
        || (expression instanceof Variable variable && movedVariables.contains(variable));
  }

  private void collectShifts(Expression expression) {
    if (expression instanceof Expression.Subquery subquery) {
      collectShifts(subquery.plan());
    }
    if (expression instanceof Expression.Cast cast
        && (cast.type().kind() == TypeKind.TIMESTAMPTZ
            || cast.type().kind() == TypeKind.TIMESTAMPTZ_ARRAY)) {
      instantCasts.add(cast);
    }
    List<Expression> operands = Expressions.getChildren(expression);
    operands.forEach(this::collectShifts);
    if ((expression instanceof Expression.Cast cast && changesZone(cast))
        || operands.stream().anyMatch(Int96Columns::isZoneCastOfColumn)) {
      shiftedNames.addAll(findOrigins(operands));
    }
  }

  /**
   * Returns the names of the columns from which the dates and times among {@code values} derive.
   */
  private Set<String> findOrigins(Collection<? extends Expression> values) {
    Set<String> origins = new HashSet<>();
    for (Expression value : values) {
      if (Coercions.isDateTime(value.type())) {
        origins.addAll(
            switch (value) {
              case Variable variable -> originsByVariable.getOrDefault(variable, Set.of());
              case Expression.Subquery subquery -> findOrigins(subquery.plan().outputs());
              default -> findOrigins(Expressions.getChildren(value));
            });
      }
    }
    return origins;
  }

  private static boolean isZoneCastOfColumn(Expression expression) {
    return expression instanceof Expression.Cast cast
        && !cast.explicit()
        && changesZone(cast)
        && !Expressions.collectVariables(cast).isEmpty();
  }

  private static boolean changesZone(Expression.Cast cast) {
    Type source = cast.operand().type();
    return Coercions.isDateTime(source)
        && Coercions.isDateTime(cast.type())
        && hasZone(source) != hasZone(cast.type());
  }

  private static boolean hasZone(Type type) {
    return type.kind() == TypeKind.TIMESTAMPTZ
        || type.getChildren().stream().anyMatch(child -> hasZone(child.type()));
  }
}
