package io.wharf.sql.optimizer;

import io.wharf.sql.optimizer.JoinGraph.Tree;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reorders inner joins by estimated cost: greedily until few relations remain, then exhaustively. A
 * cross product is used only where no predicate connects the relations.
 */
final class JoinOrderer {
  private static final int MAX_EXHAUSTIVE_RELATION_COUNT = 9;
  private static final Comparator<Tree> GREEDY_ORDER =
      Comparator.comparing((Tree tree) -> !tree.connected())
          .thenComparingDouble(Tree::rowCount)
          .thenComparingDouble(Tree::cost);

  private JoinOrderer() {}

  static PlanNode rewrite(PlanNode node, OptimizerContext context) {
    if (!(node instanceof Join join) || join.kind() != JoinKind.INNER) {
      return PlanNodes.mapChildren(node, child -> rewrite(child, context));
    }
    JoinGraph graph = new JoinGraph(join, relation -> rewrite(relation, context), context);
    List<Tree> trees = new ArrayList<>();
    List<Tree> pairs = new ArrayList<>();
    graph.createLeaves().forEach(leaf -> addTree(graph, leaf, trees, pairs));
    while (true) {
      Tree best =
          trees.size() <= MAX_EXHAUSTIVE_RELATION_COUNT ? searchExhaustively(graph, trees) : null;
      if (best != null) {
        return graph.createPlan(best);
      }
      addTree(graph, Collections.min(pairs, GREEDY_ORDER), trees, pairs);
    }
  }

  /**
   * Replaces the parts of {@code added} in {@code trees}. {@code pairs} stays the joins of any two
   * trees.
   */
  private static void addTree(JoinGraph graph, Tree added, List<Tree> trees, List<Tree> pairs) {
    if (trees.removeIf(tree -> tree.relations().intersects(added.relations()))) {
      pairs.removeIf(pair -> pair.relations().intersects(added.relations()));
    }
    trees.forEach(tree -> pairs.add(graph.combine(tree, added)));
    trees.add(added);
  }

  /**
   * Dynamic programming over subsets of {@code trees}. Returns null if they need a cross product.
   */
  private static @Nullable Tree searchExhaustively(JoinGraph graph, List<Tree> trees) {
    @Nullable Tree[] bestBySubset = new Tree[1 << trees.size()];
    for (int index = 0; index < trees.size(); index++) {
      bestBySubset[1 << index] = trees.get(index);
    }
    for (int subset = 1; subset < bestBySubset.length; subset++) {
      for (int part = (subset - 1) & subset; part > (subset ^ part); part = (part - 1) & subset) {
        Tree left = bestBySubset[subset ^ part];
        Tree right = bestBySubset[part];
        Tree best = bestBySubset[subset];
        if (left != null
            && right != null
            && (best == null || left.cost() + right.cost() < best.cost())) {
          Tree candidate = graph.combine(left, right);
          if (candidate.connected() && (best == null || candidate.cost() < best.cost())) {
            bestBySubset[subset] = candidate;
          }
        }
      }
    }
    return bestBySubset[bestBySubset.length - 1];
  }
}
