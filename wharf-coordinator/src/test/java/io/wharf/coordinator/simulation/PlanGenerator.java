package io.wharf.coordinator.simulation;

import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds plans whose fragments pass on every input row. A Limit at the root marks a fragment as
 * unrepeatable, and an exchange input of a scanning fragment is the build side of a join.
 */
final class PlanGenerator {
  /** {@code copyCount} is the number of times that the result holds each scanned row. */
  record Plan(List<Fragment> fragments, int copyCount) {}

  private final EventLoop loop;
  private final double unrepeatableProbability;
  private final List<Fragment> fragments = new ArrayList<>();
  private int nextId;

  private PlanGenerator(EventLoop loop, double unrepeatableProbability) {
    this.loop = loop;
    this.unrepeatableProbability = unrepeatableProbability;
  }

  /** Returns a scan whose output the coordinator gathers. */
  static Plan createGather(EventLoop loop) {
    PlanGenerator generator = new PlanGenerator(loop, 0);
    return generator.finishPlan(generator.createScan(), true, 1);
  }

  /** Returns a scan whose output passes through one hash exchange. */
  static Plan createShuffle(EventLoop loop) {
    PlanGenerator generator = new PlanGenerator(loop, 0);
    return generator.finishPlan(
        generator.addShuffle(generator.createScan(), 1).getFirst(), false, 1);
  }

  /** Returns a scan whose output is joined with rows that only the coordinator has. */
  static Plan createLocalJoin(EventLoop loop) {
    PlanGenerator generator = new PlanGenerator(loop, 0);
    PlanNode scanned =
        generator.addExchanges(generator.createScan(), Exchange.Kind.BROADCAST, 1).getFirst();
    PlanNode root =
        createUnion(
            List.of(scanned, new PlanNode.ExternalInput("local", List.of(), false, 0, List.of())));
    generator.fragments.add(
        new Fragment(
            generator.nextId, root, Fragment.Distribution.SINGLE, new Fragment.ToClient()));
    return new Plan(generator.fragments, 1);
  }

  /** Returns an unrepeatable scan whose rows go to the client, and to a stand-in for writers. */
  static Plan createReturningWrite(EventLoop loop) {
    PlanGenerator generator = new PlanGenerator(loop, 1);
    List<PlanNode> inputs =
        generator.addExchanges(generator.createScan(), Exchange.Kind.ARBITRARY, 2);
    generator.fragments.add(
        new Fragment(
            generator.nextId++,
            inputs.getFirst(),
            Fragment.Distribution.EXCHANGE,
            Fragment.ToExchanges.ROW_COUNT));
    return generator.finishPlan(inputs.getLast(), false, 1);
  }

  static Plan createRandom(EventLoop loop) {
    return new PlanGenerator(loop, loop.drawElement(List.of(0.0, 0.3, 0.8))).drawPlan();
  }

  private Plan drawPlan() {
    PlanNode node = createScan();
    if (loop.drawBoolean(0.3)) {
      PlanNode build =
          loop.drawBoolean(0.3) ? addShuffle(createScan(), 1).getFirst() : createScan();
      node = createUnion(List.of(node, addExchanges(build, Exchange.Kind.BROADCAST, 1).getFirst()));
    }
    int copyCount = 1;
    for (int remainingCount = loop.getRandom().nextInt(3); remainingCount > 0; remainingCount--) {
      if (loop.drawBoolean(0.3)) {
        node =
            createUnion(
                addShuffle(node, 2).stream()
                    .map(input -> addShuffle(input, 1).getFirst())
                    .toList());
        copyCount *= 2;
      } else {
        node = addShuffle(node, 1).getFirst();
      }
    }
    return finishPlan(node, loop.drawBoolean(0.7), copyCount);
  }

  private Plan finishPlan(PlanNode node, boolean gathers, int copyCount) {
    PlanNode root = gathers ? addExchanges(node, Exchange.Kind.BROADCAST, 1).getFirst() : node;
    fragments.add(
        new Fragment(
            nextId++,
            root,
            gathers ? Fragment.Distribution.SINGLE : getDistribution(root),
            new Fragment.ToClient()));
    return new Plan(fragments, copyCount);
  }

  private List<PlanNode> addShuffle(PlanNode node, int exchangeCount) {
    boolean isArbitrary = loop.drawBoolean(unrepeatableProbability / 2);
    PlanNode root =
        loop.drawBoolean(0.5)
            ? new PlanNode.Aggregate(node, List.of(), List.of(), PlanNode.Step.PARTIAL)
            : node;
    return addExchanges(
        root, isArbitrary ? Exchange.Kind.ARBITRARY : Exchange.Kind.HASH, exchangeCount);
  }

  /** Ends a fragment at {@code node}, and returns the readers of its exchanges. */
  private List<PlanNode> addExchanges(PlanNode node, Exchange.Kind kind, int exchangeCount) {
    List<Exchange> exchanges = new ArrayList<>();
    List<PlanNode> inputs = new ArrayList<>();
    while (exchanges.size() < exchangeCount) {
      inputs.add(new PlanNode.ExchangeInput(nextId, List.of()));
      exchanges.add(new Exchange(nextId++, kind, Expression.TRUE, List.of(), List.of(), List.of()));
    }
    PlanNode root =
        loop.drawBoolean(unrepeatableProbability)
            ? new PlanNode.Limit(node, Expression.TRUE, Expression.TRUE)
            : node;
    fragments.add(
        new Fragment(
            nextId++, root, getDistribution(root), new Fragment.ToExchanges(exchanges, List.of())));
    return inputs;
  }

  private PlanNode createScan() {
    return new PlanNode.Scan(
        nextId++,
        1,
        "t",
        PlanNode.Scan.CURRENT_VERSION,
        List.of(),
        Expression.TRUE,
        List.of(),
        false,
        List.of(),
        /* buckets= */ null);
  }

  private static PlanNode createUnion(List<PlanNode> inputs) {
    return new PlanNode.UnionAll(inputs, List.of());
  }

  private static Fragment.Distribution getDistribution(PlanNode root) {
    return PlanNodes.collect(root, PlanNode.Scan.class).isEmpty()
        ? Fragment.Distribution.EXCHANGE
        : Fragment.Distribution.SOURCE;
  }
}
