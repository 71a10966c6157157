package io.wharf.coordinator.view;

import io.wharf.schema.ViewDefinition;
import io.wharf.sql.plan.Fragment;
import io.wharf.table.Snapshot;
import java.util.List;

/** Plans the queries of declared views, without a session. */
public interface ViewPlanner {
  /**
   * Returns the fragments of {@code view} under {@link CanonicalStatistics}, or throws if it does
   * not bind. {@code cancellationCheck} throws to end the planning.
   */
  List<Fragment> planView(ViewDefinition view, Snapshot snapshot, Runnable cancellationCheck);
}
