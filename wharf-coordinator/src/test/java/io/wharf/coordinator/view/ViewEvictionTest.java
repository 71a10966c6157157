package io.wharf.coordinator.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.result.GroupStates;
import io.wharf.memory.FullHeap;
import io.wharf.memory.HeapShare;
import io.wharf.protocol.view.ViewShape;
import io.wharf.rpc.SystemClock;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The segments only claim their bytes, which are fractions of this JVM's shares. */
class ViewEvictionTest {
  private static final int RETAINED_SEGMENT_COUNT = 10;
  private static final long SEGMENT_BYTES =
      HeapShare.RETAINED_VIEW_SEGMENTS.getBytes() / RETAINED_SEGMENT_COUNT;

  private final ViewRegistry registry = new ViewRegistry(SystemClock.INSTANCE, null);
  private final ViewBuilder builder =
      new ViewBuilder(null, registry, null, HeapShare.VIEW_SEGMENTS.getBytes());

  @BeforeEach
  void createTables() {
    registry.start(
        () ->
            Snapshot.createEmpty(new UUID(1, 1))
                .overlay(
                    List.of(
                        new Change.CreateSchema("public"),
                        new Change.CreateTable(SimulatedTables.EVENTS),
                        new Change.CreateTable(SimulatedTables.KINDS))));
  }

  @Test
  void fullHeapShrinksTheLargestViewAlthoughItIsDeclared() {
    View declared = addView("sums", List.of("public.sums"), 30);
    View automatic = addView("maximums", List.of(), 3);

    FullHeap.emptyCaches();

    assertThat(automatic.segments).hasSize(3);
    assertThat(declared.segments).hasSize(RETAINED_SEGMENT_COUNT - 3);
    assertThat(builder.getRetainedBytes()).isEqualTo(RETAINED_SEGMENT_COUNT * SEGMENT_BYTES);
  }

  @Test
  void fullHeapKeepsViewsWithinTheRetainedShare() {
    addView("sums", List.of("public.sums"), RETAINED_SEGMENT_COUNT);

    FullHeap.emptyCaches();

    assertThat(builder.getRetainedBytes()).isEqualTo(RETAINED_SEGMENT_COUNT * SEGMENT_BYTES);
  }

  @Test
  void limitOfTheViewsEvictsAutomaticOnesFirst() {
    int maxSegmentCount = (int) (HeapShare.VIEW_SEGMENTS.getBytes() / SEGMENT_BYTES);
    View declared = addView("sums", List.of("public.sums"), maxSegmentCount - 1);
    View automatic = addView("maximums", List.of(), 3);

    builder.evictExcessSegments();

    assertThat(automatic.segments).hasSize(1);
    assertThat(declared.segments).hasSize(maxSegmentCount - 1);
  }

  private View addView(String queryName, List<String> declaredNames, int segmentCount) {
    ViewShape shape =
        ShapeExtractor.findShape(
            SimulatedAggregation.parseView(queryName).planFragment(),
            SimulatedRunner.EVALUATION.getConventions());
    View view = registry.addView(shape, declaredNames);
    for (long day = 0; day < segmentCount; day++) {
      view.segments.put(
          List.of(Value.of(day)),
          Segment.of(0, new GroupStates(List.of(), 1, 1, SEGMENT_BYTES), List.of()));
    }
    return view;
  }
}
