package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The operators of a fragment that is still being built.
 *
 * @param partitioning for each key of the hash exchanges that feed it, the columns that equal the
 *     key; empty if rows are not known to be partitioned
 * @param buckets null unless table buckets divide the rows by that key, instead of a hash exchange
 */
record Branch(
    PlanNode root,
    Distribution distribution,
    List<Set<Variable>> partitioning,
    BucketPlanner.@Nullable Buckets buckets) {
  static Branch ofUnpartitioned(PlanNode root, Distribution distribution) {
    return new Branch(root, distribution, List.of(), null);
  }

  boolean isSingle() {
    return distribution == Distribution.SINGLE;
  }

  /** Returns this branch with {@code operator}, which has one input, on top. */
  Branch append(PlanNode operator) {
    PlanNode newRoot = PlanNodes.mapChildren(operator, _ -> root);
    if (partitioning.isEmpty() || operator instanceof Expand) {
      return Branch.ofUnpartitioned(newRoot, distribution);
    }
    return new Branch(
        newRoot,
        distribution,
        operator instanceof Project project
            ? mapAll(partitioning, columns -> addAliases(columns, project))
            : partitioning,
        buckets);
  }

  /** Returns whether rows with equal {@code keys} are on one task. */
  boolean isGroupedBy(List<Variable> keys) {
    return isSingle() || !findPartitionKeyIndexes(keys).isEmpty();
  }

  /** Returns the index in {@code keys} of each partitioning key, or nothing if one is missing. */
  List<Integer> findPartitionKeyIndexes(List<Variable> keys) {
    List<Integer> indexes = new ArrayList<>();
    for (Set<Variable> columns : partitioning) {
      OptionalInt index =
          IntStream.range(0, keys.size())
              .filter(candidate -> columns.contains(keys.get(candidate)))
              .findFirst();
      if (index.isEmpty()) {
        return List.of();
      }
      indexes.add(index.getAsInt());
    }
    return indexes;
  }

  private static Set<Variable> addAliases(Set<Variable> columns, Project project) {
    Set<Variable> aliases = new HashSet<>(columns);
    for (Assignment assignment : project.assignments()) {
      if (assignment.expression() instanceof Variable source && columns.contains(source)) {
        aliases.add(assignment.variable());
      }
    }
    return aliases;
  }
}
