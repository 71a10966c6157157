package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.protocol.view.ViewShape;
import io.wharf.rpc.Clock;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.table.Snapshot;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.text.DateOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link View} for each incremental materialized view of the catalog. Thread-safe. */
final class DeclaredViews {
  /** Which table of a join is the largest can change without a change of the catalog. */
  private static final Duration REPLANNING_INTERVAL = Duration.ofSeconds(30);

  /** {@code view} is null if the declaration is not maintained, for {@code failure}. */
  record Resolution(@Nullable View view, @Nullable String failure) {}

  private final ViewRegistry registry;
  private final Clock clock;
  private volatile Map<ViewDefinition, Resolution> resolutions = Map.of();
  private volatile boolean isOutdated = true;

  @GuardedBy("this")
  private long planningNanos;

  DeclaredViews(ViewRegistry registry, Clock clock) {
    this.registry = registry;
    this.clock = clock;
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

  synchronized void resolveViews(ViewPlanner planner, boolean isForced) {
    if (!isForced
        && !isOutdated
        && clock.getNanos() - planningNanos < REPLANNING_INTERVAL.toNanos()) {
      return;
    }
    isOutdated = false;
    planningNanos = clock.getNanos();
    Snapshot snapshot = registry.getSnapshot();
    Map<ViewDefinition, Resolution> next = new HashMap<>();
    Map<View, List<String>> namesByView = new HashMap<>();
    for (ViewDefinition definition : snapshot.getViews()) {
      if (definition.isMaterialized()) {
        String name = definition.schemaName() + "." + definition.name();
        Resolution resolution = resolveView(definition, name, snapshot, planner);
        next.put(definition, resolution);
        if (resolution.view != null) {
          namesByView.computeIfAbsent(resolution.view, _ -> new ArrayList<>()).add(name);
        }
      }
    }
    namesByView.forEach((view, names) -> view.names = List.copyOf(names));
    registry.listViews().stream()
        .filter(view -> view.isDeclared() && !namesByView.containsKey(view))
        .forEach(registry::removeView);
    resolutions = next;
  }

  private Resolution resolveView(
      ViewDefinition definition, String name, Snapshot snapshot, ViewPlanner planner) {
    List<ViewShape> shapes;
    try {
      EvaluationContext.Conventions conventions =
          new EvaluationContext.Conventions(
              requireNonNull(definition.materializedTimeZone()), DateOrder.MDY);
      shapes =
          planner.planView(definition, snapshot).stream()
              .flatMap(
                  fragment -> Stream.ofNullable(ShapeExtractor.findShape(fragment, conventions)))
              .toList();
    } catch (RuntimeException e) {
      return new Resolution(null, WharfException.from(e).getMessage());
    }
    TrackedTable table =
        shapes.size() == 1 ? registry.trackTable(shapes.getFirst().table().id()) : null;
    View view =
        table == null
            ? null
            : registry.addView(
                ShapeExtractor.toView(
                    shapes.getFirst(), shapes.getFirst().conjuncts(), List.of(), table),
                List.of(name));
    return new Resolution(
        view,
        view != null
            ? null
            : shapes.size() == 1
                ? "the table has unverified files"
                : "its plan is not one aggregation of its largest table, joined with tables of up to %d rows"
                    .formatted(CanonicalStatistics.MAX_JOINED_ROW_COUNT));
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
