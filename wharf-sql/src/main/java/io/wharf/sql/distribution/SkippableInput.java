package io.wharf.sql.distribution;

import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNodes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An input of a join that cannot change the join's result if {@code probe}, of all or a part of the
 * other input, counts no row.
 *
 * @param emptiedIds the fragments that send the input's rows to the join's fragment
 * @param removedIds the fragments that only those depend on
 */
public record SkippableInput(
    EmptinessProbe probe, Set<Integer> emptiedIds, Set<Integer> removedIds) {
  public boolean skipsFragment(int fragmentId) {
    return emptiedIds.contains(fragmentId) || removedIds.contains(fragmentId);
  }

  /**
   * Returns the ids of the scans whose rows are skipped: those of skipped fragments, and those that
   * a skipped fragment's key set filters. Their rows reach only the join, so they cannot change the
   * result while the probe counts no row. Its own scans may be among them.
   */
  public Set<Integer> listSkippedScanIds(List<Fragment> fragments) {
    Set<Integer> filterIds = listSkippedFilterIds(fragments);
    Set<Integer> skippedIds = new HashSet<>();
    Set<Integer> executedIds = new HashSet<>();
    for (Fragment fragment : fragments) {
      for (Scan scan : PlanNodes.collect(fragment.root(), Scan.class)) {
        boolean isSkipped =
            skipsFragment(fragment.id())
                || scan.dynamicFilters().stream()
                    .anyMatch(filter -> filterIds.contains(filter.filterId()));
        (isSkipped ? skippedIds : executedIds).add(scan.scanId());
      }
    }
    skippedIds.removeAll(executedIds);
    return skippedIds;
  }

  /** Returns the ids of the key sets that the skipped fragments would have produced. */
  public Set<Integer> listSkippedFilterIds(List<Fragment> fragments) {
    Set<Integer> filterIds = new HashSet<>();
    for (Fragment fragment : fragments) {
      if (skipsFragment(fragment.id())
          && fragment.destination() instanceof Fragment.ToExchanges destination) {
        destination.dynamicFilterSources().forEach(source -> filterIds.add(source.filterId()));
      }
    }
    return filterIds;
  }

  /** Returns {@code fragments} without the work of this input. */
  public List<Fragment> pruneFragments(List<Fragment> fragments) {
    return fragments.stream()
        .filter(fragment -> !removedIds.contains(fragment.id()))
        .map(
            fragment ->
                emptiedIds.contains(fragment.id())
                    ? new Fragment(
                        fragment.id(),
                        new PlanNode.Values(List.of(), fragment.root().outputs()),
                        Fragment.Distribution.SINGLE,
                        fragment.destination())
                    : fragment)
        .toList();
  }
}
