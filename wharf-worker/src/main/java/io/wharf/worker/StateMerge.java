package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import io.wharf.protocol.task.TaskOutput;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSource;
import java.io.Reader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The partial states of {@code node} in the replies of several attempts, as one source. */
record StateMerge(PlanNode node, List<byte[]> pages) implements BatchSource {
  /** Larger outputs have many groups, which seldom repeat within a few attempts. */
  private static final int MAX_BYTES = 2 << 20;

  /** Returns null unless all that {@code fragment} outputs is the states of an aggregation. */
  static @Nullable StateMerge tryCreate(Fragment fragment, List<TaskOutput.Exchanged> outputs) {
    PlanNode root = fragment.root();
    boolean isPartial =
        (root instanceof PlanNode.Aggregate aggregate
                && (aggregate.step() == PlanNode.Step.PARTIAL
                    || aggregate.step() == PlanNode.Step.INTERMEDIATE))
            || (root instanceof PlanNode.TopKeys top && top.step() == PlanNode.Step.PARTIAL);
    if (!(isPartial
        && fragment.destination() instanceof Fragment.ToExchanges destination
        && destination.exchanges().size() == 1
        && destination.dynamicFilterSources().isEmpty())) {
      return null;
    }
    Exchange exchange = destination.exchanges().getFirst();
    List<byte[]> pages =
        outputs.stream()
            .flatMap(
                output ->
                    requireNonNull(output.exchanges().get(exchange.id())).inlinePages().stream())
            .toList();
    return exchange.filter().equals(Expression.TRUE)
            && exchange.columns().equals(root.outputs())
            && pages.stream().mapToLong(page -> page.length).sum() <= MAX_BYTES
        ? new StateMerge(root, pages)
        : null;
  }

  @Override
  public int getMorselCount() {
    return pages.size();
  }

  @Override
  public Reader openReader() {
    BatchCodec codec = new BatchCodec();
    return (index, sink) -> sink.accept(codec.decodeTransient(pages.get(index)));
  }
}
