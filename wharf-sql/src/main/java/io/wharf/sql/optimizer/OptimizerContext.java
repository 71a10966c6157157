package io.wharf.sql.optimizer;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** The state that the passes over one statement share. Not thread-safe. */
public final class OptimizerContext {
  private static final int MAX_COPIED_NODE_COUNT = 32;
  private static final int MAX_DUPLICATED_VARIABLE_COUNT = 200_000;

  private final VariableAllocator variables;
  private final ExpressionSimplifier simplifier;
  private final List<PlanNode> sharedPlans = new ArrayList<>();
  private final Map<Integer, OrderedPlan> sharedOrders = new HashMap<>();
  private final Statistics statistics;
  private final CardinalityEstimator estimator;
  private final KeptJoinTables keptJoinTables;
  private final OptionalInt targetScanId;
  private final Runnable cancellationCheck;
  private int nextScanId;
  private int duplicatedVariableCount;

  public OptimizerContext(
      LogicalStatement statement,
      List<Value> parameters,
      ConstantEvaluator evaluator,
      Statistics statistics,
      Runnable cancellationCheck) {
    this.cancellationCheck = cancellationCheck;
    this.variables = new VariableAllocator(statement.nextVariableId());
    this.targetScanId = Optimizer.findTargetScanId(statement);
    this.simplifier = new ExpressionSimplifier(parameters, evaluator);
    this.statistics = statistics;
    this.estimator = new CardinalityEstimator(statistics, sharedPlans);
    this.keptJoinTables = new KeptJoinTables(statistics, estimator);
  }

  /** Throws 57014 if the statement is canceled or has timed out. */
  public void checkCancellation() {
    cancellationCheck.run();
  }

  public Variable allocate(String name, Type type) {
    return variables.allocate(name, type);
  }

  Variable duplicate(Variable variable) {
    if (++duplicatedVariableCount > MAX_DUPLICATED_VARIABLE_COUNT) {
      throw WharfException.format(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement's subqueries and WITH queries expand to more than %d columns",
          MAX_DUPLICATED_VARIABLE_COUNT);
    }
    return allocate(variable.name(), variable.type());
  }

  /**
   * Returns {@code expression} if it is a variable, else a new one that it assigns in {@code
   * assignments}.
   */
  Variable toVariable(Expression expression, List<Assignment> assignments) {
    if (expression instanceof Variable variable) {
      return variable;
    }
    Variable variable = allocate("key", expression.type());
    assignments.add(new Assignment(variable, expression));
    return variable;
  }

  /** Returns a copy of {@code plan} with its own variables and scans, and no unused column. */
  public PlanNode copyPlan(PlanNode plan) {
    return new PlanCopier(new ColumnPruner().prune(plan, plan.outputs()), this).getCopy();
  }

  void reserveScanId(int scanId) {
    nextScanId = Math.max(nextScanId, scanId + 1);
  }

  int allocateScanId() {
    return nextScanId++;
  }

  OrderKeys.Context getOrderContext() {
    return new OrderKeys.Context(variables, sharedOrders);
  }

  public ExpressionSimplifier getSimplifier() {
    return simplifier;
  }

  public Statistics getStatistics() {
    return statistics;
  }

  public KeptJoinTables getKeptJoinTables() {
    return keptJoinTables;
  }

  public CardinalityEstimator getEstimator() {
    return estimator;
  }

  /**
   * Returns the plans that are evaluated once for several consumers, producers first. After CTE
   * resolution, the {@code cteId} of a CteReference is an index into this list, and its {@code
   * plan} is only a leaf that names the columns that it reads.
   */
  public List<PlanNode> getSharedPlans() {
    return sharedPlans;
  }

  /**
   * Registers {@code plan}, which has no subquery or free variable, and returns a reference with
   * the same outputs.
   */
  public CteReference share(PlanNode plan) {
    int index = sharedPlans.size();
    sharedPlans.add(plan);
    return new CteReference(index, new ExchangeInput(index, plan.outputs()), plan.outputs());
  }

  /**
   * Shares {@code plan} if it is volatile and uncorrelated, so that a correlated subquery around it
   * does not evaluate it again for each outer row.
   */
  PlanNode shareIfVolatile(PlanNode plan) {
    return Plans.containsVolatileCall(plan) && PlanVariables.collectFree(plan).isEmpty()
        ? share(plan)
        : plan;
  }

  /** Returns whether {@link #makeRepeatable} accepts {@code plan}. */
  static boolean canMakeRepeatable(PlanNode plan) {
    return PlanVariables.collectFree(plan).isEmpty() || TieBreaker.isApplicable(plan);
  }

  /**
   * Returns a plan with the outputs of {@code plan} whose copies all produce the same rows. A large
   * plan is shared too, because copies of copies would grow exponentially.
   */
  public PlanNode makeRepeatable(PlanNode plan) {
    if (isCopyable(plan)) {
      return plan;
    }
    if (PlanVariables.collectFree(plan).isEmpty()) {
      return share(plan);
    }
    return TieBreaker.rewriteInOrder(plan, getOrderContext());
  }

  /**
   * A copy of a joined target would get no dynamic filter, and put the whole table in the read set.
   */
  public boolean isCopyable(PlanNode plan) {
    boolean joinsTarget =
        targetScanId.isPresent()
            && Plans.containsScan(plan, targetScanId.getAsInt())
            && PlanNodes.containsMatch(plan, Join.class::isInstance);
    return !joinsTarget
        && Plans.isRepeatable(plan)
        && PlanNodes.collect(plan, PlanNode.class).size() <= MAX_COPIED_NODE_COUNT;
  }
}
