package io.wharf.table.commit;

import static java.util.Objects.requireNonNull;

import io.wharf.table.ResidualCopies;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Bounds the log entries that change residual copies, of which there is one for each file or
 * dropped table.
 */
public final class CopyRemovals {
  private static final int MAX_COPY_COUNT = 50_000;

  private CopyRemovals() {}

  /**
   * Returns the changes of consecutive commits, of which only the last has others than additions
   * and watermarks. Those are safe by themselves, and a purge has one for each dropped table.
   */
  public static List<List<Change>> splitAdditions(List<? extends Change> changes) {
    Map<Boolean, List<Change>> parts =
        changes.stream()
            .collect(
                Collectors.partitioningBy(
                    change ->
                        change instanceof Change.RaiseWatermark
                            || (change instanceof Change.AddResidualCopies added
                                && added.tableId() == ResidualCopies.DROPPED_TABLES_ID)));
    List<Change> additions = requireNonNull(parts.get(true));
    if (additions.size() <= MAX_COPY_COUNT) {
      return List.of(List.copyOf(changes));
    }
    return Stream.concat(
            additions.stream().gather(Gatherers.<Change>windowFixed(MAX_COPY_COUNT)),
            Stream.of(requireNonNull(parts.get(false))))
        .filter(commit -> !commit.isEmpty())
        .toList();
  }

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
