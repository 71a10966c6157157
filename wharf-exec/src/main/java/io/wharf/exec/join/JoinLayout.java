package io.wharf.exec.join;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * The column indexes of one join. Probe rows keep the left input's columns. Build rows keep only
 * the keys, which come first, and the columns that the condition and the outputs use.
 */
final class JoinLayout {
  final PlanNode.JoinKind kind;
  final Expression condition;
  final List<Variable> probeColumns;
  final List<Variable> buildColumns = new ArrayList<>();
  final List<Variable> outputs;
  final List<Variable> unmatchedOnlyOutputs;
  final List<Variable> conditionInputs;
  final List<Type> keyTypes;
  final int[] probeKeyIndexes;
  final int[] buildKeyIndexes;
  final int[] buildInputIndexes;
  private final boolean[] nullsEqual;

  JoinLayout(PlanNode.Join node) {
    kind = node.kind();
    condition = node.condition();
    probeColumns = node.left().outputs();
    outputs = node.outputs();
    unmatchedOnlyOutputs = node.unmatchedOnlyOutputs();
    conditionInputs = List.copyOf(Expressions.collectVariables(condition));
    List<PlanNode.JoinKey> keys = node.keys();
    keys.forEach(key -> buildColumns.add(key.right()));
    keyTypes = Expressions.getTypes(buildColumns);
    List<Variable> buildInputs = node.right().outputs();
    for (Variable variable : buildInputs) {
      if (isUsed(variable) && !buildColumns.contains(variable)) {
        buildColumns.add(variable);
      }
    }
    probeKeyIndexes =
        Batches.findIndexes(keys.stream().map(PlanNode.JoinKey::left).toList(), probeColumns);
    buildKeyIndexes = Buffers.createRange(0, keys.size());
    buildInputIndexes = Batches.findIndexes(buildColumns, buildInputs);
    nullsEqual = new boolean[keys.size()];
    for (int i = 0; i < nullsEqual.length; i++) {
      nullsEqual[i] = keys.get(i).nullsEqual();
    }
  }

  boolean isUsed(Variable variable) {
    return outputs.contains(variable) || conditionInputs.contains(variable);
  }

  boolean hasCondition() {
    return !condition.equals(Expression.TRUE);
  }

  boolean areNullsEqual(int keyIndex) {
    return nullsEqual[keyIndex];
  }

  /** Returns whether a NULL in the row of {@code keys} prevents any match. */
  boolean isUnmatchable(Batch keys, int row) {
    for (int i = 0; i < nullsEqual.length; i++) {
      if (!nullsEqual[i] && keys.getColumn(i).isNull(row)) {
        return true;
      }
    }
    return false;
  }

  boolean emitsPairs() {
    return switch (kind) {
      case INNER, LEFT, RIGHT, FULL, SINGLE -> true;
      case SEMI, ANTI, MARK, RIGHT_SEMI, RIGHT_ANTI -> false;
    };
  }

  boolean emitsUnmatchedProbeRows() {
    return switch (kind) {
      case LEFT, FULL, SINGLE, ANTI, MARK -> true;
      case INNER, RIGHT, SEMI, RIGHT_SEMI, RIGHT_ANTI -> false;
    };
  }

  /** Returns whether probe rows are emitted depending on whether they have any match. */
  boolean tracksProbeMatches() {
    return emitsUnmatchedProbeRows() || kind == PlanNode.JoinKind.SEMI;
  }

  /** Returns whether build rows are emitted after the probe, depending on whether they matched. */
  boolean tracksBuildMatches() {
    return kind.tracksBuildMatches();
  }
}
