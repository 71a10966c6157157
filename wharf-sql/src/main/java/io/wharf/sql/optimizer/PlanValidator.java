package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Parameter;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Checks the result of an optimizer pass, so that a defect in the pass fails the statement instead
 * of changing its answer. It runs for every statement, and visits each node and expression once.
 */
final class PlanValidator {
  private final String passName;
  private final Set<Integer> scanIds = new HashSet<>();

  /** The ids of the variables that the node being checked can read. */
  private final BitSet availableIds = new BitSet();

  private final UnaryOperator<Expression> expressionChecker = this::checkExpression;

  private PlanValidator(String passName) {
    this.passName = passName;
  }

  /** Throws XX000, naming {@code passName}, if {@code root} is malformed. */
  static void validate(String passName, PlanNode root, List<Variable> expectedOutputs) {
    PlanValidator validator = new PlanValidator(passName);
    List<Variable> outputs = validator.checkNode(root);
    if (!outputs.equals(expectedOutputs)) {
      throw validator.createError("its outputs are " + outputs + " instead of " + expectedOutputs);
    }
  }

  /** Returns the outputs of {@code node}. */
  private List<Variable> checkNode(PlanNode node) {
    List<List<Variable>> inputs = mapAll(PlanNodes.getChildren(node), this::checkNode);
    List<Variable> outputs = node.outputs();
    availableIds.clear();
    switch (node) {
      case Scan scan -> checkScan(scan);
      case Join join -> checkJoin(join, inputs.getFirst(), inputs.getLast());
      case Project project -> {
        addAvailable(inputs.getFirst());
        for (Assignment assignment : project.assignments()) {
          checkRepresentation(checkExpression(assignment.expression()), assignment.variable());
        }
      }
      case Values values -> checkRows(values.getRepresentativeRows(), outputs);
      case Expand expand -> {
        addAvailable(inputs.getFirst());
        checkRows(expand.projections(), outputs);
      }
      case UnionAll _, CteReference _ -> inputs.forEach(input -> checkColumns(input, outputs));
      case PlanNode.Recursion recursion ->
          inputs.forEach(input -> checkColumns(input, recursion.listValueColumns()));
      case Filter _, Limit _ -> {
        addAvailable(inputs.getFirst());
        PlanNodes.getExpressions(node).forEach(this::checkExpression);
      }
      case Series _, Aggregate _, Sort _, Window _ -> {
        addAvailable(inputs.getFirst());
        PlanVariables.collectUsed(node).forEach(this::checkAvailable);
      }
      case TopKeys _ -> throw new IllegalArgumentException("not a node of a logical plan: " + node);
      case Barrier _, ExternalInput _, ExchangeInput _, PlanNode.WorkingTable _ -> {}
    }
    return outputs;
  }

  private void checkScan(Scan scan) {
    if (!scanIds.add(scan.scanId())) {
      throw createError("scan id " + scan.scanId() + " occurs twice");
    }
    if (isVolatile(scan.filter())) {
      throw createError("the filter of scan " + scan.scanId() + " is volatile");
    }
    scan.columns().forEach(column -> availableIds.set(column.variable().id()));
    checkExpression(scan.filter());
    scan.outputs().forEach(this::checkAvailable);
  }

  private void checkJoin(Join join, List<Variable> left, List<Variable> right) {
    addAvailable(left);
    join.keys().forEach(key -> checkAvailable(key.left()));
    for (Variable column : right) {
      if (availableIds.get(column.id())) {
        throw createError("both inputs of a join output " + column);
      }
    }
    addAvailable(right);
    for (JoinKey key : join.keys()) {
      if (!right.contains(key.right())) {
        throw createError("the right input of a join does not output its key " + key.right());
      }
      checkRepresentation(key.left(), key.right());
    }
    checkExpression(join.condition());

    List<Variable> hidden =
        switch (join.kind()) {
          case INNER, LEFT, RIGHT, FULL, SINGLE -> List.of();
          case SEMI, ANTI, MARK -> right;
          case RIGHT_SEMI, RIGHT_ANTI -> left;
        };
    hidden.forEach(column -> availableIds.clear(column.id()));
    Variable mark = join.mark();
    if ((mark != null) != (join.kind() == JoinKind.MARK)) {
      throw createError("a " + join.kind() + " join has the mark column " + mark);
    }
    if (mark != null) {
      availableIds.set(mark.id());
    }
    join.outputs().forEach(this::checkAvailable);
  }

  private void checkRows(List<List<Expression>> rows, List<Variable> outputs) {
    for (List<Expression> row : rows) {
      row.forEach(this::checkExpression);
      checkColumns(row, outputs);
    }
  }

  private void checkColumns(List<? extends Expression> values, List<Variable> outputs) {
    if (values.size() != outputs.size()) {
      throw createError(values.size() + " values are assigned to the columns " + outputs);
    }
    for (int index = 0; index < values.size(); index++) {
      checkRepresentation(values.get(index), outputs.get(index));
    }
  }

  /** Returns {@code expression}. */
  private Expression checkExpression(Expression expression) {
    if (expression instanceof Variable variable) {
      checkAvailable(variable);
    } else if (expression instanceof Subquery || expression instanceof Parameter) {
      throw createError("it still has a subquery or a parameter");
    } else if (!(expression instanceof Constant)) {
      if (expression instanceof Comparison comparison) {
        checkRepresentation(comparison.left(), comparison.right());
      }
      Expression _ = Expressions.mapChildren(expression, expressionChecker);
    }
    return expression;
  }

  private void checkRepresentation(Expression first, Expression second) {
    if (first.type().getPhysicalType() != second.type().getPhysicalType()
        || first.type().scale() != second.type().scale()) {
      throw createError(
          "type " + first.type() + " is used as type " + second.type() + " without a cast");
    }
  }

  private void checkAvailable(Variable variable) {
    if (!availableIds.get(variable.id())) {
      throw createError("no input provides " + variable);
    }
  }

  private void addAvailable(List<Variable> variables) {
    for (Variable variable : variables) {
      availableIds.set(variable.id());
    }
  }

  private WharfException createError(String violation) {
    return WharfException.format(
        SqlState.INTERNAL_ERROR,
        "optimizer pass %s produced an invalid plan: %s",
        passName,
        violation);
  }
}
