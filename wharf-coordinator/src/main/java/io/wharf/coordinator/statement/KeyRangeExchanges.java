package io.wharf.coordinator.statement;

import io.wharf.exec.scan.KeySet;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.format.PackedStatistics;
import io.wharf.tuning.FastPath;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Divides a change's join by ranges of its key instead of by hashes, if the target's files are
 * clustered by that key. A join task then reads the rows of a few files, and its output belongs to
 * few files and partitions. So only the source is sent from every worker to every other.
 *
 * <p>Invariant: all hashed inputs of a fragment get the same bounds, or none does. Any bounds give
 * the same result, so they may come from a key set that is out of date.
 */
final class KeyRangeExchanges {
  /** The number of tasks is chosen later, and each gets about equally many ranges. */
  private static final int RANGES_PER_WORKER = 8;

  /** A clustered file overlaps at most one in this many of the ranges, or two workers' share. */
  private static final int CLUSTERED_RANGE_RATIO = 8;

  private final Map<Integer, KeySet> keySetsByFilterId;
  private final Function<PlanNode.Scan, List<FileVersion>> fileLister;
  private final int workerCount;

  KeyRangeExchanges(
      Map<Integer, KeySet> keySetsByFilterId,
      Function<PlanNode.Scan, List<FileVersion>> fileLister,
      int workerCount) {
    this.keySetsByFilterId = keySetsByFilterId;
    this.fileLister = fileLister;
    this.workerCount = workerCount;
  }

  /** Returns {@code fragments} with RANGE exchanges wherever they pay. */
  List<Fragment> rewriteFragments(List<Fragment> fragments) {
    if (!FastPath.KEY_RANGE_EXCHANGE.admits(workerCount)) {
      return fragments;
    }
    Map<Integer, Exchange> hashExchanges = new HashMap<>();
    Map<Integer, List<Long>> proposedBounds = new HashMap<>();
    for (Fragment fragment : fragments) {
      for (Exchange exchange : listExchanges(fragment)) {
        if (exchange.kind() == Exchange.Kind.HASH) {
          hashExchanges.put(exchange.id(), exchange);
          proposedBounds.put(exchange.id(), proposeBounds(fragment, exchange));
        }
      }
    }
    Map<Integer, List<Long>> chosenBounds = new HashMap<>();
    for (Fragment consumer : fragments) {
      List<Exchange> inputs =
          PlanNodes.collect(consumer.root(), PlanNode.ExchangeInput.class).stream()
              .map(PlanNode.ExchangeInput::exchangeId)
              .filter(hashExchanges::containsKey)
              .map(hashExchanges::get)
              .toList();
      inputs.stream()
          .map(input -> proposedBounds.getOrDefault(input.id(), List.of()))
          .filter(bounds -> !bounds.isEmpty())
          .findFirst()
          .filter(_ -> inputs.stream().allMatch(KeyRangeExchanges::hasOneLongKey))
          .ifPresent(bounds -> inputs.forEach(input -> chosenBounds.put(input.id(), bounds)));
    }
    return FastPath.KEY_RANGE_EXCHANGE.recordUseIf(!chosenBounds.isEmpty())
        ? Lists.mapAll(fragments, fragment -> applyBounds(fragment, chosenBounds))
        : fragments;
  }

  private static List<Exchange> listExchanges(Fragment fragment) {
    return fragment.destination() instanceof Fragment.ToExchanges destination
        ? destination.exchanges()
        : List.of();
  }

  private static boolean hasOneLongKey(Exchange exchange) {
    return exchange.keys().size() == 1
        && exchange.keys().getFirst().type().getPhysicalType() == PhysicalType.LONG;
  }

  /** Returns no bounds unless a key set filters a clustered scan by the key of {@code exchange}. */
  private List<Long> proposeBounds(Fragment producer, Exchange exchange) {
    for (PlanNode.Scan scan : PlanNodes.collect(producer.root(), PlanNode.Scan.class)) {
      for (PlanNode.DynamicFilter filter : scan.dynamicFilters()) {
        KeySet keys = keySetsByFilterId.get(filter.filterId());
        if (keys != null && filter.keys().equals(exchange.keys()) && hasOneLongKey(exchange)) {
          List<Long> bounds = keys.listQuantiles(workerCount * RANGES_PER_WORKER);
          return !bounds.isEmpty() && isClustered(scan, filter, bounds) ? bounds : List.of();
        }
      }
    }
    return List.of();
  }

  /** Returns whether most rows of {@code scan} are in files that overlap few ranges. */
  private boolean isClustered(
      PlanNode.Scan scan, PlanNode.DynamicFilter filter, List<Long> bounds) {
    PlanNode.ScanColumn key =
        scan.columns().stream()
            .filter(column -> filter.keys().contains(column.variable()))
            .findFirst()
            .orElseThrow();
    if (!key.field().hasFileStatistics()) {
      return false;
    }
    int maxRangeCount = RANGES_PER_WORKER * Math.max(2, workerCount / CLUSTERED_RANGE_RATIO);
    long clusteredRowCount = 0;
    long rowCount = 0;
    for (FileVersion version : fileLister.apply(scan)) {
      ColumnStatistics statistics = PackedStatistics.find(version.file(), key.field());
      if (statistics != null
          && statistics.minimum() instanceof Value.LongValue(long low)
          && statistics.maximum() instanceof Value.LongValue(long high)
          && findRange(bounds, high) - findRange(bounds, low) < maxRangeCount) {
        clusteredRowCount += version.getLiveRowCount();
      }
      rowCount += version.getLiveRowCount();
    }
    return clusteredRowCount > rowCount / 2;
  }

  private static int findRange(List<Long> bounds, long key) {
    int index = Collections.binarySearch(bounds, key);
    return index < 0 ? ~index : index + 1;
  }

  private static Fragment applyBounds(Fragment fragment, Map<Integer, List<Long>> boundsById) {
    if (!(fragment.destination() instanceof Fragment.ToExchanges destination)) {
      return fragment;
    }
    List<Exchange> exchanges =
        Lists.mapAll(
            destination.exchanges(),
            exchange -> {
              List<Long> bounds = boundsById.get(exchange.id());
              return bounds == null ? exchange : exchange.withRanges(bounds);
            });
    return new Fragment(
        fragment.id(),
        fragment.root(),
        fragment.distribution(),
        new Fragment.ToExchanges(exchanges, destination.dynamicFilterSources()));
  }
}
