package io.wharf.bench.oracle;

import io.wharf.bench.oracle.AnswerChecker.Observation;
import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Dataset.Action;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Write;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks every answer and row count of a history against one serial order: the {@link
 * ReportedOrder} if the engine gave one, and otherwise the result of an {@link OrderSearch}.
 */
public final class Oracle {
  private static final int MAX_DESCRIPTION_COUNT = 5;

  /**
   * The result of a check, with descriptions of the first faults.
   *
   * @param wrongCount the wrong answers and row counts, plus the violations of a reported order
   */
  public record Verdict(int checkedCount, int wrongCount, List<String> descriptions) {}

  private Oracle() {}

  /** Checks a history that starts from freshly loaded tables and has at most one MERGE. */
  public static Verdict check(Dataset dataset, History history) {
    ReportedOrder order = new ReportedOrder(history);
    if (order.isEmpty()) {
      AnswerChecker checker = new AnswerChecker(dataset, history);
      return createVerdict(
          checker, List.of(), new OrderSearch(checker).findUnexplainedObservations());
    }
    AnswerChecker checker = new AnswerChecker(dataset, order.toSerialHistory());
    return createVerdict(
        checker, order.findViolations(), checker.findWrongObservations(checker.reads));
  }

  private static Verdict createVerdict(
      AnswerChecker checker, List<String> orderViolations, List<Observation> wrong) {
    return new Verdict(
        checker.getObservationCount(),
        orderViolations.size() + wrong.size(),
        Stream.concat(
                orderViolations.stream().limit(MAX_DESCRIPTION_COUNT),
                wrong.stream().limit(MAX_DESCRIPTION_COUNT).map(checker::describe))
            .toList());
  }

  /**
   * Returns the queries that verify the final table. Where row counts leave the order or the
   * outcome of a write open, one of its rows is also read singly, which tells the search.
   */
  public static List<Query> getFinalQueries(Dataset dataset, History history) {
    Set<Query> queries = new LinkedHashSet<>();
    LongConsumer lookUp = id -> queries.add(new Query(Kind.D5, dataset.getDay(id), id));
    Set<Long> updatedIds = new HashSet<>();
    List<WriteEvent> writes = history.getWrites();
    Optional<WriteEvent> merge =
        writes.stream().filter(event -> event.write() instanceof Write.Merge).findFirst();
    for (WriteEvent event : writes) {
      boolean isUnknown = event.rowCount().isEmpty();
      Optional<Write.Merge> overlappingMerge =
          merge.filter(other -> other.overlaps(event)).map(other -> (Write.Merge) other.write());
      switch (event.write()) {
        case Write.UpdateStatus(long id, _) -> {
          if (!updatedIds.add(id) || isUnknown || overlappingMerge.isPresent()) {
            lookUp.accept(id);
          }
        }
        case Write.UpdateCharges(int day, int hub) -> {
          if (isUnknown) {
            findHubIds(dataset, day, hub).limit(3).forEach(lookUp);
          }
          overlappingMerge.ifPresent(
              statement ->
                  findHubIds(dataset, day, hub)
                      .filter(id -> dataset.getAction(id, statement.corrections()) == Action.UPDATE)
                      .limit(3)
                      .forEach(lookUp));
        }
        case Write.Ingest(_, long batch) when isUnknown ->
            lookUp.accept(dataset.getFirstIngestedId(batch));
        case Write.DeleteCustomer(long customer, _) when isUnknown ->
            IntStream.iterate(Dataset.LAST_DAY, day -> day >= 0, day -> day - 90)
                .forEach(day -> queries.add(new Query(Kind.D4, day, customer)));
        case Write.Ingest _, Write.DeleteCustomer _, Write.Merge _ -> {}
      }
    }
    IntStream.range(0, Dataset.DAY_COUNT)
        .forEach(day -> queries.add(new Query(Kind.CHECKSUM, day, 0)));
    queries.add(new Query(Kind.ROW_COUNT, 0, 0));
    return List.copyOf(queries);
  }

  private static LongStream findHubIds(Dataset dataset, int day, int hub) {
    return LongStream.range(dataset.getFirstId(day), dataset.getFirstId(day + 1))
        .filter(id -> dataset.getOriginHub(id) == hub);
  }
}
