package io.wharf.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Dataset.Action;
import io.wharf.bench.workload.Dataset.Corrections;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Shipment;
import io.wharf.bench.workload.StatementGenerator;
import io.wharf.bench.workload.Write;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs statements serially on DuckDB, and records them with invented times and planted faults. */
class OracleTest extends DuckDbFixture {
  @Test
  void rejectsStaleReadButAcceptsItDuringTheWrite() {
    Answer stale = fetchAnswer(LAST_WEEK);
    write(DELETE, 10, 20);
    history.add(new ReadEvent(LAST_WEEK, 15, 25, stale, Optional.empty()));
    read(LAST_WEEK, 15, 25);
    assertThat(countWrongAnswers()).isZero();

    history.add(new ReadEvent(LAST_WEEK, 21, 25, stale, Optional.empty()));
    assertThat(countWrongAnswers()).isOne();
  }

  @Test
  void rejectsReadOfWriteSentLater() {
    write(DELETE, 10, 20);
    read(LAST_WEEK, 1, 9);
    assertThat(countWrongAnswers()).isOne();
  }

  @Test
  void rejectsDoubledRowInEveryQueryKind() throws SQLException {
    long id =
        LongStream.iterate(ID, previous -> previous - 1)
            .filter(candidate -> fetchAnswer(lookUp(candidate)).text().contains("DELIVERED"))
            .findFirst()
            .orElseThrow();
    int day = DATASET.getDay(id);
    List<Query> queries =
        List.of(
            LAST_WEEK,
            new Query(Kind.D2, day, DATASET.getCountry(id)),
            new Query(Kind.D3, day, DATASET.getCarrier(id)),
            new Query(Kind.D4, day, DATASET.getCustomer(id)),
            lookUp(id),
            new Query(Kind.D6, day, DATASET.getOriginHub(id)),
            new Query(Kind.A1, day, 0),
            new Query(Kind.A2, day, 0),
            new Query(Kind.CHECKSUM, day, 0),
            new Query(Kind.ROW_COUNT, day, 0));
    queries.forEach(query -> read(query, 1, 2));
    assertThat(countWrongAnswers()).isZero();

    execute("INSERT INTO shipments SELECT * FROM shipments WHERE shipment_id = " + id);
    queries.forEach(query -> read(query, 3, 4));
    assertThat(countWrongAnswers()).isEqualTo(queries.size());
  }

  @Test
  void rejectsResurrectedCustomer() throws SQLException {
    execute("CREATE TABLE saved AS SELECT * FROM shipments WHERE shipment_id = " + ID);
    write(DELETE, 10, 20);
    execute("INSERT INTO shipments SELECT * FROM saved");
    read(new Query(Kind.D4, Dataset.LAST_DAY, DATASET.getCustomer(ID)), 30, 40);
    assertThat(countWrongAnswers()).isOne();
  }

  @Test
  void rejectsHalfAppliedMerge() throws SQLException {
    execute("BEGIN");
    execute("DELETE FROM corrections WHERE shipment_id % 2 = 0");
    execute(MERGE.getSql());
    read(LAST_WEEK, 12, 14);
    execute("ROLLBACK");
    read(LAST_WEEK, 12, 14);
    write(MERGE, 10, 20);
    read(LAST_WEEK, 12, 14);
    assertThat(countWrongAnswers()).isOne();
  }

  @Test
  void rejectsWrongRowCount() {
    history.add(
        new WriteEvent(
            DELETE, 10, 20, OptionalLong.of(executeWrite(DELETE) + 1), Optional.empty()));
    assertThat(countWrongAnswers()).isOne();
  }

  @Test
  void acceptsMergeInsertOfCustomerWhoseDeleteWasAcknowledgedLater() {
    long insertedId = findInsertedId();
    write(new Write.DeleteCustomer(DATASET.getCustomer(insertedId), false), 10, 30);
    write(MERGE, 5, 20);
    read(lookUp(insertedId), 40, 50);
    assertThat(countWrongAnswers()).isZero();
  }

  @Test
  void expectsMergeToSkipErasedCustomerButNotDeletedOne() {
    long insertedId = findInsertedId();
    for (boolean erases : List.of(false, true)) {
      Shipment row = new Shipment(DATASET).reset(insertedId);
      new Write.DeleteCustomer(DATASET.getCustomer(insertedId), erases).apply(row);
      assertThat(MERGE.apply(row)).isNotEqualTo(erases);
      assertThat(row.exists).isNotEqualTo(erases);
    }
  }

  private static long findInsertedId() {
    return LongStream.rangeClosed(ID + 1, 2 * ID)
        .filter(id -> DATASET.getAction(id, Corrections.RECENT) == Action.INSERT)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void requiresOneOrderToExplainAllAnswers() {
    Write first = new Write.UpdateStatus(ID, 1);
    write(first, 10, 30);
    write(new Write.UpdateStatus(ID, 2), 10, 20);
    Answer answer = fetchAnswer(lookUp(ID));
    history.add(new ReadEvent(lookUp(ID), 40, 50, answer, Optional.empty()));
    assertThat(countWrongAnswers()).isZero();

    history.add(
        new ReadEvent(
            lookUp(ID),
            60,
            70,
            new Answer(answer.text().replace(Dataset.STATUSES.get(2), Dataset.STATUSES.get(1))),
            Optional.empty()));
    assertThat(countWrongAnswers()).isOne();
  }

  @Test
  void acceptsUnknownWriteThatFailedOrCommittedLateButNotBoth() {
    history.add(new WriteEvent(DELETE, 10, 20, OptionalLong.empty(), Optional.empty()));
    Answer before = fetchAnswer(LAST_WEEK);
    read(LAST_WEEK, 30, 40);
    assertThat(countWrongAnswers()).isZero();

    executeWrite(DELETE);
    read(LAST_WEEK, 50, 60);
    assertThat(countWrongAnswers()).isZero();

    history.add(new ReadEvent(LAST_WEEK, 70, 80, before, Optional.empty()));
    assertThat(countWrongAnswers()).isPositive();
  }

  /**
   * A row count shows that some of the deletes committed, but not which. The later ones exhaust the
   * moves for the final reads.
   */
  @Test
  void retractsWrongGuessThatUnknownDeleteCommitted() {
    StatementGenerator generator = new StatementGenerator(DATASET);
    SplittableRandom random = new SplittableRandom(0);
    write(generator.drawIngest(), 1, 2);
    for (int index = 0; index < 24; index++) {
      Write delete = generator.drawDelete();
      history.add(
          new WriteEvent(delete, 10 + index, 30 + index, OptionalLong.empty(), Optional.empty()));
      if (index < 12 && random.nextInt(2) == 0) {
        executeWrite(delete);
      }
    }
    write(new Write.UpdateCharges(Dataset.LAST_DAY, 1), 100, 110);
    for (int index = 0; index < 34; index++) {
      history.add(
          new WriteEvent(
              generator.drawDelete(),
              200 + index,
              300 + index,
              OptionalLong.empty(),
              Optional.empty()));
    }
    long nanos = 1000;
    for (Query query : Oracle.getFinalQueries(DATASET, history)) {
      read(query, nanos, nanos + 5);
      nanos += 10;
    }
    assertThat(Oracle.check(DATASET, history).descriptions()).isEmpty();
  }

  @Test
  void acceptsHotWritesAcknowledgedOutOfOrder() {
    StatementGenerator generator = new StatementGenerator(DATASET);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 300; index++) {
      long commitNanos = 1000L * index;
      Write write =
          index == 20
              ? MERGE
              : index % 10 == 9
                  ? generator.drawHotWrite()
                  : new Write.UpdateStatus(ID - random.nextInt(20), random.nextInt(8));
      write(write, commitNanos - random.nextInt(20_000), commitNanos + random.nextInt(20_000));
    }
    Oracle.getFinalQueries(DATASET, history).forEach(query -> read(query, 1_000_000, 1_000_001));
    assertThat(Oracle.check(DATASET, history).descriptions()).isEmpty();
  }

  @Test
  void acceptsEveryQueryKindAmongOverlappingWritesButNoStaleAnswer() {
    StatementGenerator generator = new StatementGenerator(DATASET);
    SplittableRandom random = new SplittableRandom(2);
    List<Query> queries = new ArrayList<>();
    for (Kind kind : Kind.MEASURED) {
      queries.add(generator.drawQuery(kind));
    }
    queries.add(new Query(Kind.D6, Dataset.LAST_DAY, 1));
    queries.add(new Query(Kind.D7, Dataset.LAST_DAY, 25_000));
    queries.add(new Query(Kind.D7, Dataset.LAST_DAY, 49_900));
    List<Answer> initialAnswers = queries.stream().map(this::fetchAnswer).toList();
    for (int index = 0; index < 40; index++) {
      Write write =
          switch (index % 20) {
            case 5 -> generator.drawIngest();
            case 2, 8, 14 -> new Write.UpdateCharges(Dataset.LAST_DAY, 1);
            case 3, 12 -> new Write.UpdateStatus(ID - random.nextInt(20), random.nextInt(8));
            default -> index == 20 ? MERGE : generator.drawDelete();
          };
      long nanos = 1000L * index;
      write(write, nanos - random.nextInt(2000), nanos + random.nextInt(2000));
      for (Query query : List.of(generator.drawDashboardQuery(), generator.drawDashboardQuery())) {
        read(query, nanos - random.nextInt(2000), nanos + 1 + random.nextInt(2000));
      }
      if (index % 3 == 0) {
        queries.forEach(query -> read(query, nanos, nanos + 1));
      }
    }
    assertThat(Oracle.check(DATASET, history).descriptions()).isEmpty();

    int staleCount = 0;
    for (int index = 0; index < queries.size(); index++) {
      Answer initial = initialAnswers.get(index);
      staleCount += getLines(initial).equals(getLines(fetchAnswer(queries.get(index)))) ? 0 : 1;
      history.add(new ReadEvent(queries.get(index), 50_000, 50_001, initial, Optional.empty()));
    }
    assertThat(staleCount).isGreaterThan(Kind.MEASURED.size() - 2);
    assertThat(countWrongAnswers()).isEqualTo(staleCount);
  }

  @Test
  void findsSubsetOfManyStalledWritesButNoneThatContradictsRealTime() {
    Query query = new Query(Kind.A1, Dataset.LAST_DAY, 0);
    StatementGenerator generator = new StatementGenerator(DATASET);
    SplittableRandom random = new SplittableRandom(3);
    Answer halfway = null;
    for (int index = 0; index < 30; index++) {
      write(generator.drawDelete(), 10, 100 + random.nextInt(100));
      halfway = index == 15 ? fetchAnswer(query) : halfway;
    }
    history.add(new ReadEvent(query, 20, 300, halfway, Optional.empty()));
    assertThat(countWrongAnswers()).isZero();

    // This write is acknowledged before the others are sent, yet the answer has only those.
    write(generator.drawDelete(), 1, 5);
    history.add(new ReadEvent(query, 2, 300, halfway, Optional.empty()));
    assertThat(countWrongAnswers()).isEqualTo(2);
  }

  private static Set<String> getLines(Answer answer) {
    return Set.copyOf(answer.text().lines().toList());
  }

  private void read(Query query, long sentNanos, long completedNanos) {
    history.add(
        new ReadEvent(query, sentNanos, completedNanos, fetchAnswer(query), Optional.empty()));
  }

  private void write(Write write, long sentNanos, long completedNanos) {
    history.add(
        new WriteEvent(
            write,
            sentNanos,
            completedNanos,
            OptionalLong.of(executeWrite(write)),
            Optional.empty()));
  }
}
