package io.wharf.sql.optimizer;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The variables that a conjunction of {@code a = b} predicates makes equal, in order of appearance.
 */
final class EquivalenceClasses {
  private final List<Set<Variable>> classes = new ArrayList<>();

  /** Records {@code conjunct} and returns true if it equates two different variables. */
  boolean addIfEquality(Expression conjunct) {
    if (!(conjunct instanceof Comparison(var operator, Variable left, Variable right))
        || operator != ComparisonOperator.EQUAL
        || left.equals(right)) {
      return false;
    }
    Set<Variable> merged = new LinkedHashSet<>();
    for (Iterator<Set<Variable>> iterator = classes.iterator(); iterator.hasNext(); ) {
      Set<Variable> members = iterator.next();
      if (members.contains(left) || members.contains(right)) {
        merged.addAll(members);
        iterator.remove();
      }
    }
    merged.add(left);
    merged.add(right);
    classes.add(merged);
    return true;
  }

  List<Set<Variable>> getClasses() {
    return classes;
  }
}
