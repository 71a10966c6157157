package io.wharf.coordinator.validation;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.FileFinder;
import io.wharf.coordinator.scheduler.MergedKeySet;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.exec.scan.KeySet;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.MessageCodec;
import io.wharf.rpc.MessageSchema;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.commit.PredicateEvaluator;
import io.wharf.table.model.ScanRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes read predicates, and has a {@link PredicateScanner} evaluate them. Thread-safe. */
public final class ReadPredicates implements PredicateEvaluator {
  private static final byte FORMAT_VERSION = 2;

  /** Records are encoded by position, so only a build with the same records can decode them. */
  private static final byte[] HEADER =
      ByteBuffer.allocate(1 + Integer.BYTES)
          .put(FORMAT_VERSION)
          .putInt(MessageSchema.computeHash(ReadPredicate.class))
          .array();

  /** The content of {@link ScanRead#predicate}, after {@link #HEADER}. */
  record ReadPredicate(
      PlanNode.Scan scan,
      EvaluationContext evaluation,
      Map<Integer, byte[]> inlineKeySets,
      Map<Integer, String> keySetObjectNames) {}

  private final ObjectStore store;
  private final PredicateScanner scanner;

  public ReadPredicates(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scanner = new PredicateScanner(scheduler);
  }

  /**
   * Returns the read set of one scan.
   *
   * @param execution the run that produced the scan's key sets; if null, the read set is not
   *     narrowed by them
   */
  public ScanRead describe(
      DistributedPlan.TableRead read,
      TableDefinition table,
      StatementContext context,
      @Nullable Execution execution) {
    PlanNode.Scan scan = removeSystemConjuncts(read.scan());
    if (execution != null && execution.skipsScan(scan.scanId())) {
      return ScanRead.ofNoRows(table);
    }
    List<PlanNode.DynamicFilter> dynamicFilters =
        execution == null || execution.dependsOnEmptyScan(scan.scanId())
            ? List.of()
            : scan.dynamicFilters().stream()
                .filter(filter -> execution.findKeySet(filter.filterId()).isPresent())
                .toList();
    Map<Integer, KeySet> keySets = new HashMap<>();
    Map<Integer, byte[]> inlineKeySets = new HashMap<>();
    Map<Integer, String> objectNames = new HashMap<>();
    List<String> allObjectNames = new ArrayList<>();
    for (PlanNode.DynamicFilter filter : dynamicFilters) {
      MergedKeySet keySet = requireNonNull(execution).findKeySet(filter.filterId()).orElseThrow();
      keySets.put(filter.filterId(), keySet.keys());
      keySet
          .storeIfLarge(store, table.id(), context.startSequence())
          .addTo(filter.filterId(), inlineKeySets, objectNames);
      allObjectNames.addAll(keySet.keys().listObjectNames());
    }
    allObjectNames.addAll(objectNames.values());
    byte[] predicate =
        dynamicFilters.isEmpty() && scan.filter().equals(Expression.TRUE)
            ? new byte[0]
            : encodePredicate(
                new ReadPredicate(
                    reduceToPredicate(scan, dynamicFilters),
                    context.evaluation(),
                    inlineKeySets,
                    objectNames));
    boolean covered =
        read.coveredByDeletes()
            && scan.filter().equals(read.scan().filter())
            && dynamicFilters.size() == scan.dynamicFilters().size();
    return new ScanRead(
        table.id(),
        table.schemaVersion(),
        FileFinder.extractDomains(scan, keySets),
        predicate,
        List.copyOf(allObjectNames),
        covered,
        Map.of(),
        null);
  }

  @Override
  public boolean matchesAnyRow(ScanRead read, List<FileVersion> files) {
    return matchesAnyRow(read, files, () -> {});
  }

  @Override
  public boolean matchesAnyRow(ScanRead read, List<FileVersion> files, Runnable cancellationCheck) {
    // Another release's predicate is taken to match every row, which can only add conflicts.
    ReadPredicate predicate = decodePredicate(read.predicate());
    if (predicate == null) {
      return files.stream().anyMatch(version -> version.getLiveRowCount() > 0);
    }

    return scanner.matchesAnyRow(predicate, read.schemaVersion(), files, cancellationCheck);
  }

  /** Returns null if {@code encoded} is empty, or is from a build whose records differ. */
  static @Nullable ReadPredicate decodePredicate(byte[] encoded) {
    return Arrays.mismatch(HEADER, encoded) == HEADER.length
        ? MessageCodec.decode(
            Arrays.copyOfRange(encoded, HEADER.length, encoded.length), ReadPredicate.class)
        : null;
  }

  static byte[] encodePredicate(ReadPredicate predicate) {
    byte[] message = MessageCodec.encode(predicate);
    return ByteBuffer.allocate(HEADER.length + message.length).put(HEADER).put(message).array();
  }

  /** Validation sees a row without its inherited row id, and at its address after compactions. */
  private static PlanNode.Scan removeSystemConjuncts(PlanNode.Scan scan) {
    List<Variable> systemVariables =
        scan.columns().stream()
            .filter(column -> column.field().isSystemField())
            .map(PlanNode.ScanColumn::variable)
            .toList();
    Predicate<Expression> isStable =
        expression ->
            Collections.disjoint(Expressions.collectVariables(expression), systemVariables);
    return isStable.test(scan.filter())
        ? scan
        : scan.withFilter(
            Expressions.combineConjuncts(
                Expressions.splitConjuncts(scan.filter()).stream().filter(isStable).toList()));
  }

  private static PlanNode.Scan reduceToPredicate(
      PlanNode.Scan scan, List<PlanNode.DynamicFilter> dynamicFilters) {
    Set<Variable> used = new HashSet<>(Expressions.collectVariables(scan.filter()));
    dynamicFilters.forEach(filter -> used.addAll(filter.keys()));
    List<PlanNode.ScanColumn> columns =
        scan.columns().stream().filter(column -> used.contains(column.variable())).toList();
    return new PlanNode.Scan(
        scan.scanId(),
        scan.tableId(),
        scan.tableName(),
        scan.version(),
        columns,
        scan.filter(),
        dynamicFilters,
        false,
        List.of(),
        /* buckets= */ null);
  }
}
