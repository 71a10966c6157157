package io.wharf.exec.join;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.scan.TableScan;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the planner's choice of a join's build side, from the sizes of the inputs that one task
 * has. Each task decides for itself.
 *
 * <p>Invariant: the swapped join has the same rows for any inputs, however they are distributed.
 */
final class JoinSides {
  private static final int MIN_SIZE_RATIO = 3;

  /** A sample can miss clustered rows, so it is trusted only for a scan of limited size. */
  private static final int MAX_SAMPLED_SIZE_RATIO = 32;

  private static final int BUILD_BYTES_PER_SAMPLE = 1 << 20;
  private static final int MAX_SAMPLE_COUNT = 8;

  private JoinSides() {}

  /** Completes with true if the left input of {@code join} is much smaller than its right one. */
  static CompletableFuture<Boolean> shouldSwap(TaskRuntime runtime, PlanNode.Join join) {
    // The planner has chosen the side whose rows a range condition can search.
    if (findSwappedKind(join.kind()) == null
        || join.keys().isEmpty()
        || !join.condition().equals(Expression.TRUE)
        || !(skipProjections(join.right()) instanceof PlanNode.ExchangeInput build)) {
      return CompletableFuture.completedFuture(false);
    }
    long buildBytes = runtime.openExchange(build).estimateByteCount();
    if (buildBytes == Long.MAX_VALUE || !FastPath.SWAPPED_JOIN.admits(buildBytes)) {
      return CompletableFuture.completedFuture(false);
    }
    long maxBytes = buildBytes / Math.max(1, FastPath.SWAPPED_JOIN.scaleLimit(MIN_SIZE_RATIO));
    BatchSource probe = findSource(runtime, join.left());
    long probeBytes = probe == null ? Long.MAX_VALUE : probe.estimateByteCount();
    if (probeBytes > maxBytes
        && probeBytes / MAX_SAMPLED_SIZE_RATIO <= buildBytes
        && probe instanceof TableScan scan
        && scan.hasFilter()) {
      return sampleOutputBytes(runtime, scan, buildBytes).thenApply(bytes -> bytes <= maxBytes);
    }
    return CompletableFuture.completedFuture(probeBytes <= maxBytes);
  }

  /** Returns the join with its inputs swapped, after {@link #shouldSwap}. */
  static PlanNode.Join swapInputs(PlanNode.Join join) {
    FastPath.SWAPPED_JOIN.recordUse();
    return new PlanNode.Join(
        requireNonNull(findSwappedKind(join.kind())),
        join.right(),
        join.left(),
        join.keys().stream()
            .map(key -> new JoinKey(key.right(), key.left(), key.nullsEqual()))
            .toList(),
        join.condition(),
        null,
        join.outputs(),
        List.of());
  }

  /** Extrapolates from evenly spaced morsels, whose cost is small beside that of the build side. */
  private static CompletableFuture<Long> sampleOutputBytes(
      TaskRuntime runtime, TableScan scan, long buildBytes) {
    int morselCount = scan.getMorselCount();
    int sampleCount =
        Math.clamp(buildBytes / BUILD_BYTES_PER_SAMPLE, 1, Math.min(morselCount, MAX_SAMPLE_COUNT));
    LongAdder byteCount = new LongAdder();
    return runtime
        .runForEach(
            sampleCount,
            index ->
                byteCount.add(
                    scan.measureOutputBytes(
                        (int) ((2L * index + 1) * morselCount / (2L * sampleCount)))))
        .thenApply(_ -> byteCount.sum() * morselCount / sampleCount);
  }

  private static @Nullable JoinKind findSwappedKind(JoinKind kind) {
    return switch (kind) {
      case INNER, FULL -> kind;
      case LEFT -> JoinKind.RIGHT;
      case RIGHT -> JoinKind.LEFT;
      case SEMI -> JoinKind.RIGHT_SEMI;
      case RIGHT_SEMI -> JoinKind.SEMI;
      case ANTI -> JoinKind.RIGHT_ANTI;
      case RIGHT_ANTI -> JoinKind.ANTI;
      case SINGLE, MARK -> null;
    };
  }

  private static PlanNode skipProjections(PlanNode node) {
    return node instanceof PlanNode.Project project ? skipProjections(project.input()) : node;
  }

  /** Returns a source with at least the rows of {@code node}, or null if none is known. */
  private static @Nullable BatchSource findSource(TaskRuntime runtime, PlanNode node) {
    if (node instanceof PlanNode.Project || node instanceof PlanNode.Filter) {
      return findSource(runtime, PlanNodes.getChildren(node).getFirst());
    }
    return node instanceof PlanNode.ExchangeInput input
        ? runtime.openExchange(input)
        : node instanceof PlanNode.Scan scan ? runtime.openScan(scan) : null;
  }
}
