package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.MemoryQuota;
import io.wharf.protocol.view.ViewShape;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.table.Snapshot;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import io.wharf.text.DateOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link View} for each incremental materialized view of the catalog. Thread-safe.
 *
 * <p>Invariant: no view is planned under this object's lock. Each owner's views are planned in
 * rounds on a thread of their own, so a slow one delays only views of the same role.
 */
final class DeclaredViews {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeclaredViews.class);

  /** Which table of a join is the largest can change without a change of the catalog. */
  private static final Duration REPLANNING_INTERVAL = Duration.ofSeconds(30);

  private static final Duration PLANNING_TIMEOUT = Duration.ofMinutes(1);

  /** Of the roles that declare the same view, the greatest has the most generous limits. */
  private static final Comparator<Role> LIMIT_ORDER =
      Comparator.comparing((Role role) -> RoleLimits.getMaxRunTime(role).isZero())
          .thenComparing(RoleLimits::getMaxRunTime)
          .thenComparing(
              RoleLimits::findMemoryQuota,
              Comparator.nullsLast(Comparator.comparingLong(MemoryQuota::limitBytes)))
          .thenComparing(Role::name);

  /** {@code view} is null if the declaration is not maintained, for {@code failure}. */
  record Resolution(@Nullable View view, @Nullable String failure, Role owner) {}

  /** {@code shapes} is empty after a {@code failure}. */
  private record Plan(List<ViewShape> shapes, @Nullable WharfException failure, Role owner) {}

  private final ViewRegistry registry;
  private final ViewRuntime runtime;
  private volatile Map<ViewDefinition, Resolution> resolutions = Map.of();
  private volatile boolean isOutdated = true;

  @GuardedBy("this")
  private long planningNanos;

  /** The rounds that are requested and have not begun, by the owner's name. */
  @GuardedBy("this")
  private final Map<String, CompletableFuture<Void>> pendingRounds = new HashMap<>();

  @GuardedBy("this")
  private final Set<String> busyOwnerNames = new HashSet<>();

  DeclaredViews(ViewRegistry registry, ViewRuntime runtime) {
    this.registry = registry;
    this.runtime = runtime;
  }

  /** Call it after the registry has recorded {@code entry}. */
  void recordEntry(AppliedEntry entry) {
    if (entry.bytes().length == 0
        || entry.commits().stream()
            .flatMap(commit -> commit.changes().stream())
            .anyMatch(DeclaredViews::changesCatalog)) {
      isOutdated = true;
    }
  }

  @Nullable Resolution findResolution(ViewDefinition definition) {
    return resolutions.get(definition);
  }

  /** Starts to plan all views if that is due, and returns when it has ended. */
  synchronized CompletableFuture<Void> resolveViews(ViewPlanner planner) {
    long nowNanos = runtime.clock().getNanos();
    if (!isOutdated && nowNanos - planningNanos < REPLANNING_INTERVAL.toNanos()) {
      return CompletableFuture.completedFuture(null);
    }
    isOutdated = false;
    planningNanos = nowNanos;
    Set<String> ownerNames = new TreeSet<>(mapOwnerNames(registry.getSnapshot()).values());
    resolutions.values().forEach(resolution -> ownerNames.add(resolution.owner.name()));
    return CompletableFuture.allOf(
        ownerNames.stream()
            .map(name -> requestRound(name, planner))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Starts to plan the views of the owner of {@code definition}, and returns when that has ended.
   */
  CompletableFuture<Void> resolveOwnerViews(ViewDefinition definition, ViewPlanner planner) {
    String ownerName = mapOwnerNames(registry.getSnapshot()).get(definition);
    return ownerName == null
        ? CompletableFuture.completedFuture(null)
        : requestRound(ownerName, planner);
  }

  private synchronized CompletableFuture<Void> requestRound(String ownerName, ViewPlanner planner) {
    CompletableFuture<Void> round =
        pendingRounds.computeIfAbsent(ownerName, _ -> new CompletableFuture<>());
    if (busyOwnerNames.add(ownerName)) {
      runtime.executor().execute(() -> runRounds(ownerName, planner));
    }
    return round;
  }

  /** Returns null after ending the caller's turn. */
  private synchronized @Nullable CompletableFuture<Void> takeRound(String ownerName) {
    CompletableFuture<Void> round = pendingRounds.remove(ownerName);
    if (round == null) {
      busyOwnerNames.remove(ownerName);
    }
    return round;
  }

  private void runRounds(String ownerName, ViewPlanner planner) {
    for (CompletableFuture<Void> round = takeRound(ownerName);
        round != null;
        round = takeRound(ownerName)) {
      try {
        Snapshot snapshot = registry.getSnapshot();
        Map<ViewDefinition, String> ownerNames = mapOwnerNames(snapshot);
        Map<ViewDefinition, Plan> plans = new LinkedHashMap<>();
        ownerNames.forEach(
            (definition, name) -> {
              if (name.equals(ownerName)) {
                plans.put(
                    definition,
                    planView(definition, snapshot.getAccess().getRole(name), snapshot, planner));
              }
            });
        publishPlans(ownerName, ownerNames.keySet(), plans);
      } catch (RuntimeException e) {
        LOGGER.warn("could not plan the materialized views of role {}", ownerName, e);
      } finally {
        round.complete(null);
      }
    }
  }

  private static Map<ViewDefinition, String> mapOwnerNames(Snapshot snapshot) {
    Map<ViewDefinition, String> ownerNames = new LinkedHashMap<>();
    for (ViewDefinition definition : snapshot.getViews()) {
      if (definition.isMaterialized()) {
        ownerNames.put(
            definition, snapshot.getAccess().getList(Securable.ofView(definition)).ownerName());
      }
    }
    return ownerNames;
  }

  private Plan planView(
      ViewDefinition definition, Role owner, Snapshot snapshot, ViewPlanner planner) {
    Cancellation cancellation =
        new Cancellation(
                PLANNING_TIMEOUT,
                () -> {
                  if (!definition.equals(
                      registry
                          .getSnapshot()
                          .findView(definition.schemaName(), definition.name()))) {
                    throw new WharfException(
                        SqlState.QUERY_CANCELED, "the view was changed or dropped");
                  }
                })
            .limitRunTime(RoleLimits.getMaxRunTime(owner));
    try {
      EvaluationContext.Conventions conventions =
          new EvaluationContext.Conventions(
              requireNonNull(definition.materializedTimeZone()), DateOrder.UNSPECIFIED);
      return new Plan(
          planner.planView(definition, snapshot, cancellation::throwIfRequested).stream()
              .flatMap(
                  fragment -> Stream.ofNullable(ShapeExtractor.findShape(fragment, conventions)))
              .toList(),
          null,
          owner);
    } catch (RuntimeException | StackOverflowError e) {
      return new Plan(List.of(), WharfException.from(e), owner);
    }
  }

  /**
   * A declaration that has disappeared is removed by the round that has also planned its successor,
   * so a renamed view keeps its segments. So does one whose planning timed out.
   *
   * @param declared the declarations of all roles in the snapshot of {@code plans}
   */
  private synchronized void publishPlans(
      String ownerName, Set<ViewDefinition> declared, Map<ViewDefinition, Plan> plans) {
    Map<ViewDefinition, String> ownerNames = mapOwnerNames(registry.getSnapshot());
    Map<ViewDefinition, Resolution> next = new HashMap<>(resolutions);
    next.entrySet()
        .removeIf(
            entry ->
                entry.getValue().owner.name().equals(ownerName)
                    && !declared.contains(entry.getKey())
                    && !ownerNames.containsKey(entry.getKey()));
    plans.forEach(
        (definition, plan) -> {
          boolean isCanceled =
              plan.failure != null && plan.failure.getSqlState() == SqlState.QUERY_CANCELED;
          if (ownerName.equals(ownerNames.get(definition))
              && !(isCanceled && next.containsKey(definition))) {
            next.put(definition, resolveView(definition, plan));
          }
        });
    Map<View, List<ViewDefinition>> definitionsByView = new HashMap<>();
    next.forEach(
        (definition, resolution) -> {
          if (resolution.view != null) {
            definitionsByView
                .computeIfAbsent(resolution.view, _ -> new ArrayList<>())
                .add(definition);
          }
        });
    definitionsByView.forEach(
        (view, definitions) -> {
          view.names = definitions.stream().map(DeclaredViews::formatName).sorted().toList();
          view.owner =
              Collections.max(
                  Lists.mapAll(
                      definitions, definition -> requireNonNull(next.get(definition)).owner),
                  LIMIT_ORDER);
        });
    registry.listViews().stream()
        .filter(view -> view.isDeclared() && !definitionsByView.containsKey(view))
        .forEach(registry::removeView);
    resolutions = next;
  }

  private static String formatName(ViewDefinition definition) {
    return definition.schemaName() + "." + definition.name();
  }

  private Resolution resolveView(ViewDefinition definition, Plan plan) {
    if (plan.failure != null) {
      return new Resolution(null, plan.failure.getMessage(), plan.owner);
    }
    List<ViewShape> shapes = plan.shapes;
    TrackedTable table =
        shapes.size() == 1 ? registry.trackTable(shapes.getFirst().table().id()) : null;
    View view =
        table == null
            ? null
            : registry.addView(
                ShapeExtractor.toView(
                    shapes.getFirst(), shapes.getFirst().conjuncts(), List.of(), table),
                List.of(formatName(definition)));
    return new Resolution(
        view,
        view != null
            ? null
            : shapes.size() == 1
                ? "the table has unverified files"
                : "its plan is not one aggregation of its largest table, joined with tables of up to %d rows"
                    .formatted(CanonicalStatistics.MAX_JOINED_ROW_COUNT),
        plan.owner);
  }

  private static boolean changesCatalog(Change change) {
    return change instanceof Change.CreateView
        || change instanceof Change.ReplaceView
        || change instanceof Change.DropView
        || change instanceof Change.CreateTable
        || change instanceof Change.AlterTable
        || change instanceof Change.DropTable
        || change instanceof Change.AccessChange;
  }
}
