package io.wharf.coordinator.maintenance;

import io.wharf.coordinator.maintenance.ReclusteringPolicy.Group;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of one round's rewrites. The backlog of a bulk change can take hours, so partitions
 * that fill with small files meanwhile get every other rewrite. Not thread-safe.
 *
 * <p>Invariant: no file is in two groups of a round, and the round ends with its backlog.
 */
final class CompactionRound {
  private final Queue<Group> backlog;
  private final Queue<Group> crowdedGroups = new ArrayDeque<>();
  private final Set<Long> plannedFileIds = new HashSet<>();
  private final Function<Predicate<FileVersion>, List<Group>> crowdedPlanner;
  private final LongSupplier clockMillis;
  private final long planningIntervalMillis;
  private long planningMillis;
  private boolean followsBacklogGroup;

  /** {@code crowdedPlanner} returns the current crowded groups of the files that it may use. */
  CompactionRound(
      List<Group> backlog,
      Function<Predicate<FileVersion>, List<Group>> crowdedPlanner,
      LongSupplier clockMillis,
      long planningIntervalMillis) {
    this.backlog = new ArrayDeque<>(backlog);
    this.crowdedPlanner = crowdedPlanner;
    this.clockMillis = clockMillis;
    this.planningIntervalMillis = planningIntervalMillis;
    recordPlan(backlog);
  }

  /** Each element is chosen only when the consumer takes it. */
  Stream<Group> streamGroups() {
    return Stream.generate(this::pollGroup).takeWhile(Objects::nonNull);
  }

  private @Nullable Group pollGroup() {
    if (backlog.isEmpty()) {
      return null;
    }
    if (crowdedGroups.isEmpty()
        && Math.abs(clockMillis.getAsLong() - planningMillis) >= planningIntervalMillis) {
      List<Group> groups =
          crowdedPlanner.apply(version -> !plannedFileIds.contains(version.file().id()));
      crowdedGroups.addAll(groups);
      recordPlan(groups);
    }
    followsBacklogGroup = !followsBacklogGroup || crowdedGroups.isEmpty();
    return followsBacklogGroup ? backlog.remove() : crowdedGroups.remove();
  }

  private void recordPlan(List<Group> groups) {
    for (Group group : groups) {
      group.inputs().forEach(version -> plannedFileIds.add(version.file().id()));
    }
    planningMillis = clockMillis.getAsLong();
  }
}
