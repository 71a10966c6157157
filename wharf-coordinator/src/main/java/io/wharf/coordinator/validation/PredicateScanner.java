package io.wharf.coordinator.validation;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.validation.ReadPredicates.ReadPredicate;
import io.wharf.error.Completions;
import io.wharf.error.WharfException;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.morsel.Priority;
import io.wharf.protocol.task.StatementContext;
import io.wharf.schema.Field;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.storage.file.FileVersion;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.worker.LocalInputs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Evaluates read predicates on changed rows, with the executor's own scan. Concurrent predicates on
 * the same rows share a scan, and few large scans run at once, so that any number of writers after
 * a large commit cost about as much as one. Thread-safe.
 */
final class PredicateScanner {
  /** A batch of commits waits for these checks, so small ones do not depend on a worker. */
  private static final int MAX_LOCAL_ROW_COUNT = 50_000;

  private static final int MIN_LARGE_ROW_COUNT = 1_000_000;
  private static final int MAX_LARGE_SCAN_COUNT = 2;
  private static final Expression ONE_ROW = new Expression.Constant(Type.BIGINT, Value.of(1));
  private static final Expression NO_OFFSET = new Expression.Constant(Type.BIGINT, Value.NULL);

  /** What the predicates of one scan have in common. */
  private record Rows(
      int schemaVersion, EvaluationContext.Conventions conventions, List<FileVersion> files) {
    @Override
    public int hashCode() {
      return 31 * files.size() + Long.hashCode(files.getFirst().file().id());
    }
  }

  private record Question(ReadPredicate predicate, Runnable cancellationCheck) {}

  private final Scheduler scheduler;
  private final Semaphore largeScanPermits = new Semaphore(MAX_LARGE_SCAN_COUNT, true);
  private final SharedPasses<Rows, Question> passes =
      new SharedPasses<>(
          (rows, questions) -> answerQuestions(questions, rows.files()),
          Thread::startVirtualThread);

  PredicateScanner(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether any live row of {@code files}, of which there are some, matches. */
  boolean matchesAnyRow(
      ReadPredicate predicate,
      int schemaVersion,
      List<FileVersion> files,
      Runnable cancellationCheck) {
    Question question = new Question(predicate, cancellationCheck);
    return PlanKeys.isReproducible(predicate.scan())
        ? Completions.await(
            passes.ask(
                new Rows(schemaVersion, predicate.evaluation().getConventions(), files), question),
            cancellationCheck)
        : answerQuestions(List.of(question), files).get(0);
  }

  private BitSet answerQuestions(List<Question> questions, List<FileVersion> files) {
    Cancellation cancellation =
        new Cancellation(Duration.ZERO, () -> throwIfAllCanceled(questions));
    return findMatches(questions.stream().map(Question::predicate).toList(), files, cancellation);
  }

  private static void throwIfAllCanceled(List<Question> questions) {
    for (int index = 0; index < questions.size(); index++) {
      try {
        questions.get(index).cancellationCheck().run();
        return;
      } catch (WharfException e) {
        if (index == questions.size() - 1) {
          throw e;
        }
      }
    }
  }

  /**
   * A row on which a predicate fails would have changed its statement's outcome, so it was read. A
   * shared scan does not tell whose failure it is.
   */
  private BitSet findMatches(
      List<ReadPredicate> predicates, List<FileVersion> files, Cancellation cancellation) {
    try {
      return scanWithPermit(predicates, files, cancellation);
    } catch (WharfException e) {
      if (!e.getSqlState().isExpressionFailure()) {
        throw e;
      }
    }
    BitSet matches = new BitSet();
    for (int index = 0; index < predicates.size(); index++) {
      matches.set(
          index,
          predicates.size() == 1
              || findMatches(List.of(predicates.get(index)), files, cancellation).get(0));
    }
    return matches;
  }

  private BitSet scanWithPermit(
      List<ReadPredicate> predicates, List<FileVersion> files, Cancellation cancellation) {
    if (files.stream().mapToLong(FileVersion::getLiveRowCount).sum() < MIN_LARGE_ROW_COUNT) {
      return scan(predicates, files, cancellation);
    }
    Completions.acquirePermits(largeScanPermits, 1, cancellation::throwIfRequested);
    try {
      return scan(predicates, files, cancellation);
    } finally {
      largeScanPermits.release();
    }
  }

  private BitSet scan(
      List<ReadPredicate> predicates, List<FileVersion> files, Cancellation cancellation) {
    ReadPredicate first = predicates.getFirst();
    boolean isSmall =
        files.stream().mapToLong(version -> version.file().rowCount()).sum() <= MAX_LOCAL_ROW_COUNT;
    Fragment fragment =
        new Fragment(
            0,
            predicates.size() == 1
                ? new PlanNode.Limit(first.scan(), ONE_ROW, NO_OFFSET)
                : planSharedScan(predicates),
            isSmall ? Fragment.Distribution.SINGLE : Fragment.Distribution.SOURCE,
            new Fragment.ToClient());
    PlanInputs inputs =
        new PlanInputs(
            (_, _) -> files,
            LocalInputs.NONE,
            null,
            first.inlineKeySets(),
            first.keySetObjectNames(),
            Map.of());
    StatementContext context =
        scheduler.createContext(first.evaluation(), 0, Priority.INTERACTIVE, false);
    BitSet matches = new BitSet();
    try (Execution execution =
        scheduler.executeImmediately(List.of(fragment), inputs, context, cancellation)) {
      ResultCursor cursor = execution.openCursor();
      for (Batch batch = cursor.nextBatch(); batch != null; batch = cursor.nextBatch()) {
        for (int index = 0; index < predicates.size(); index++) {
          for (int row = 0; row < batch.rowCount(); row++) {
            if (predicates.size() == 1
                || batch.getColumn(index).getValue(row).equals(Value.of(true))) {
              matches.set(index);
            }
          }
        }
      }
    }
    return matches;
  }

  /** Returns the distinct rows that have the value of each predicate, where any is true. */
  private static PlanNode planSharedScan(List<ReadPredicate> predicates) {
    VariableAllocator allocator = new VariableAllocator(0);
    Map<Field, Variable> variables = new LinkedHashMap<>();
    List<Assignment> flags = new ArrayList<>();
    for (ReadPredicate predicate : predicates) {
      Map<Variable, Expression> renaming = new HashMap<>();
      for (PlanNode.ScanColumn column : predicate.scan().columns()) {
        renaming.put(
            column.variable(),
            variables.computeIfAbsent(
                column.field(),
                field -> allocator.allocate(field.name(), column.variable().type())));
      }
      flags.add(
          new Assignment(
              allocator.allocate("matches", Type.BOOLEAN),
              ExpressionAnalysis.substitute(predicate.scan().filter(), renaming)));
    }
    PlanNode.Scan first = predicates.getFirst().scan();
    PlanNode.Scan scan =
        new PlanNode.Scan(
            first.scanId(),
            first.tableId(),
            first.tableName(),
            first.version(),
            variables.entrySet().stream()
                .map(entry -> new PlanNode.ScanColumn(entry.getValue(), entry.getKey()))
                .toList(),
            new Expression.Or(flags.stream().map(Assignment::expression).toList()),
            List.of(),
            false,
            List.copyOf(variables.values()),
            /* buckets= */ null);
    PlanNode projection = new PlanNode.Project(scan, flags);
    return new PlanNode.Aggregate(
        projection, projection.outputs(), List.of(), PlanNode.Step.SINGLE);
  }
}
