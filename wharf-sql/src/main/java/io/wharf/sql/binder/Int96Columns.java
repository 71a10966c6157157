package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The inferred INT96 columns of one statement. INT96 does not say whether it is an instant, so COPY
 * loads it into {@code timestamptz} and into {@code timestamp} without the session's time zone.
 *
 * <p>Invariant: no cast of a data change moves such a value by that zone, or compares it with a
 * column that it has moved. {@link Binder} tries {@code timestamptz}, then {@code timestamp}, and
 * otherwise refuses the statement.
 */
final class Int96Columns {
  /** The columns, and the dates and times that are computed from them. */
  private final Set<Variable> variables = new HashSet<>();

  /** The columns of other sources that an implicit cast has moved by the session's time zone. */
  private final Set<Variable> movedVariables = new HashSet<>();

  private boolean omitsZone;

  /** Gives the top-level columns of later sources the type {@code timestamp}. */
  void omitZone() {
    omitsZone = true;
  }

  /** Returns the values of the {@code columns} of a source, whose INT96 has {@code int96Names}. */
  List<Expression> bindColumns(List<Variable> columns, Set<String> int96Names) {
    List<Expression> values = new ArrayList<>();
    for (Variable column : columns) {
      boolean isInt96 = int96Names.contains(column.name());
      if (isInt96) {
        variables.add(column);
      }
      values.add(
          isInt96 && omitsZone && column.type().equals(Type.TIMESTAMPTZ)
              ? FunctionCatalog.resolveFunction(
                  "timezone", List.of(PlanBuilders.createText("UTC"), column))
              : column);
    }
    return values;
  }

  /** Returns whether {@code statement} would violate the invariant in {@code context}. */
  boolean isShiftedBy(BoundStatement statement, BindContext context) {
    if (variables.isEmpty()) {
      return false;
    }
    ZoneId zone = context.getConventions().timeZone();
    if (zone.normalized().equals(ZoneOffset.UTC)) {
      return false;
    }
    return switch (statement) {
      case BoundStatement.Modify modify -> containsShift(modify.modification().root());
      case BoundStatement.ModifyingWith with ->
          with.parts().stream().anyMatch(part -> isShiftedBy(part, context));
      default -> false;
    };
  }

  static WharfException createAmbiguityError() {
    return new WharfException(
        SqlState.DATATYPE_MISMATCH,
        "the session's time zone would move INT96 values of read_parquet: list the columns with their types, as in AS s (event_time timestamp, ...), or set TimeZone to UTC");
  }

  /** Also adds the outputs of {@code node} that are computed from {@link #variables}. */
  private boolean containsShift(PlanNode node) {
    List<PlanNode> inputs = PlanNodes.getChildren(node);
    if (inputs.stream().anyMatch(this::containsShift)
        || PlanNodes.getRepresentativeExpressions(node).stream().anyMatch(this::containsShift)) {
      return true;
    }
    if (node instanceof PlanNode.UnionAll union && mixesMovedColumn(union)) {
      return true;
    }
    Set<Variable> inputColumns = new HashSet<>();
    inputs.forEach(input -> inputColumns.addAll(input.outputs()));
    if (node instanceof PlanNode.Project project) {
      project.assignments().stream()
          .filter(assignment -> isDerived(assignment.expression()))
          .forEach(assignment -> variables.add(assignment.variable()));
      project.assignments().stream()
          .filter(assignment -> isMoved(assignment.expression()))
          .forEach(assignment -> movedVariables.add(assignment.variable()));
    } else if (inputColumns.stream().anyMatch(variables::contains)
        || PlanNodes.getRepresentativeExpressions(node).stream().anyMatch(this::isDerived)) {
      node.outputs().stream()
          .filter(output -> !inputColumns.contains(output) && Coercions.isDateTime(output.type()))
          .forEach(variables::add);
    }
    return false;
  }

  /** Every set operation is planned as a union, whose inputs are cast separately. */
  private boolean mixesMovedColumn(PlanNode.UnionAll union) {
    for (int index = 0; index < union.outputs().size(); index++) {
      List<Variable> columns = new ArrayList<>();
      for (PlanNode input : union.inputs()) {
        columns.add(input.outputs().get(index));
      }
      if (columns.stream().anyMatch(movedVariables::contains)) {
        if (columns.stream().anyMatch(variables::contains)) {
          return true;
        }
        movedVariables.add(union.outputs().get(index));
      }
    }
    return false;
  }

  private boolean isMoved(Expression expression) {
    return isZoneCastOfColumn(expression)
        || (expression instanceof Variable variable && movedVariables.contains(variable));
  }

  private boolean containsShift(Expression expression) {
    List<Expression> operands = Expressions.getChildren(expression);
    if ((expression instanceof Expression.Subquery subquery && containsShift(subquery.plan()))
        || operands.stream().anyMatch(this::containsShift)) {
      return true;
    }
    return ((expression instanceof Expression.Cast cast && changesZone(cast))
            || operands.stream().anyMatch(Int96Columns::isZoneCastOfColumn))
        && operands.stream().anyMatch(this::isDerived);
  }

  private boolean isDerived(Expression expression) {
    return Coercions.isDateTime(expression.type())
        && switch (expression) {
          case Variable variable -> variables.contains(variable);
          case Expression.Subquery subquery ->
              subquery.plan().outputs().stream().anyMatch(variables::contains);
          default -> Expressions.getChildren(expression).stream().anyMatch(this::isDerived);
        };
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
