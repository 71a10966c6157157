package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.Destination;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.Fragment.DynamicFilterSource;
import io.wharf.sql.plan.Fragment.ToExchanges;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The finished fragments of a statement, and the exchanges and key sets between them. */
final class FragmentGraph {
  private final Map<Integer, Producer> producersByExchangeId = new HashMap<>();
  private final Map<Integer, Producer> producersByFilterId = new HashMap<>();
  private final List<Fragment> fragments = new ArrayList<>();

  /**
   * A fragment that writes exchanges. Consumers may be added until a sink that depends on it is.
   */
  final class Producer {
    private final Branch branch;
    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<DynamicFilterSource> dynamicFilterSources = new ArrayList<>();
    private boolean emitted;

    private Producer(Branch branch) {
      this.branch = branch;
    }

    boolean isSingle() {
      return branch.isSingle();
    }

    /** Returns the leaf that reads the new exchange, with {@code columns} as its outputs. */
    ExchangeInput addExchange(
        Exchange.Kind kind, Expression filter, List<Variable> columns, List<Variable> keys) {
      int id = producersByExchangeId.size();
      producersByExchangeId.put(id, this);
      exchanges.add(new Exchange(id, kind, filter, columns, keys, List.of()));
      return new ExchangeInput(id, columns);
    }

    ExchangeInput addExchange(Exchange.Kind kind, List<Variable> keys) {
      return addExchange(kind, Expression.TRUE, branch.root().outputs(), keys);
    }

    void addDynamicFilterSource(DynamicFilterSource source) {
      producersByFilterId.put(source.filterId(), this);
      dynamicFilterSources.add(source);
    }
  }

  Producer addProducer(Branch branch) {
    return new Producer(branch);
  }

  /** Returns the rows of {@code branches} on one task. */
  Branch gather(List<Branch> branches) {
    return branches.size() == 1 && branches.getFirst().isSingle()
        ? branches.getFirst()
        : Branch.ofUnpartitioned(
            exchange(branches, Exchange.Kind.BROADCAST, List.of()), Distribution.SINGLE);
  }

  Branch repartition(List<Branch> branches, List<Variable> keys) {
    return new Branch(
        exchange(branches, Exchange.Kind.HASH, keys),
        Distribution.EXCHANGE,
        mapAll(keys, Set::of),
        null);
  }

  /** Returns the rows of {@code branches} in one fragment, divided in any way. */
  Branch merge(List<Branch> branches) {
    return branches.size() == 1
        ? branches.getFirst()
        : Branch.ofUnpartitioned(
            exchange(branches, Exchange.Kind.ARBITRARY, List.of()), Distribution.EXCHANGE);
  }

  /**
   * Finishes {@code branches}, which have equal outputs, and returns the node that reads them all.
   */
  PlanNode exchange(List<Branch> branches, Exchange.Kind kind, List<Variable> keys) {
    List<PlanNode> inputs = mapAll(branches, branch -> addProducer(branch).addExchange(kind, keys));
    return inputs.size() == 1
        ? inputs.getFirst()
        : new UnionAll(inputs, inputs.getFirst().outputs());
  }

  /** Adds a fragment after every producer that it depends on. */
  void emit(Branch branch, Destination destination) {
    PlanNodes.visitAll(
        branch.root(),
        node -> {
          if (node instanceof ExchangeInput input) {
            emitProducer(requireNonNull(producersByExchangeId.get(input.exchangeId())));
          } else if (node instanceof Scan scan) {
            scan.dynamicFilters()
                .forEach(
                    filter ->
                        emitProducer(requireNonNull(producersByFilterId.get(filter.filterId()))));
          }
        });
    fragments.add(
        new Fragment(fragments.size(), branch.root(), branch.distribution(), destination));
  }

  List<Fragment> getFragments() {
    return List.copyOf(fragments);
  }

  private void emitProducer(Producer producer) {
    if (!producer.emitted) {
      producer.emitted = true;
      emit(
          producer.branch,
          new ToExchanges(
              List.copyOf(producer.exchanges), List.copyOf(producer.dynamicFilterSources)));
    }
  }
}
