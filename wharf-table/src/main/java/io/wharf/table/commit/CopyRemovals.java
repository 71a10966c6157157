package io.wharf.table.commit;

import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.List;

/** Bounds the log entries that remove residual copies, of which a table has one for each file. */
public final class CopyRemovals {
  private static final int MAX_COPY_COUNT = 50_000;

  private CopyRemovals() {}

  /**
   * Returns the changes of consecutive commits. Only removals are postponed, so that no batch
   * counts as purged before all {@code changes} have committed, unless it does afterward.
   */
  public static List<List<Change>> splitIntoCommits(List<Change> changes) {
    List<List<Change>> commits = new ArrayList<>(List.of(new ArrayList<>()));
    int copyCount = 0;
    for (Change change : changes) {
      if (!(change instanceof Change.RemoveResidualCopies removal) || removal.copies().isEmpty()) {
        commits.getFirst().add(change);
        continue;
      }
      for (int start = 0; start < removal.copies().size(); ) {
        if (copyCount == MAX_COPY_COUNT) {
          commits.add(new ArrayList<>());
          copyCount = 0;
        }
        int end = Math.min(removal.copies().size(), start + MAX_COPY_COUNT - copyCount);
        commits
            .getLast()
            .add(
                new Change.RemoveResidualCopies(
                    removal.tableId(), removal.sequence(), removal.copies().subList(start, end)));
        copyCount += end - start;
        start = end;
      }
    }
    return commits;
  }
}
