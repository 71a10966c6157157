package io.wharf.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.StatementGenerator;
import io.wharf.bench.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Histories with reported positions, each with one planted defect. */
class ReportedOrderTest extends DuckDbFixture {
  private static final Query ROW_COUNT = new Query(Kind.ROW_COUNT, 0, 0);
  private static final Write UPDATE = new Write.UpdateStatus(ID, 1);

  @Test
  void acceptsHundredsOfOverlappingWritesInSavedRecord(@TempDir Path directory) throws IOException {
    StatementGenerator generator = new StatementGenerator(DATASET);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 400; index++) {
      Write write =
          switch (index % 200) {
            case 5 -> generator.drawIngest();
            case 2, 80, 140 -> new Write.UpdateCharges(Dataset.LAST_DAY, 1);
            case 1 -> index > 200 ? MERGE : UPDATE;
            default ->
                index % 10 == 0
                    ? generator.drawDelete()
                    : new Write.UpdateStatus(ID - random.nextInt(20), random.nextInt(8));
          };
      history.add(
          new WriteEvent(
              write,
              random.nextInt(100),
              random.nextInt(100, 200),
              OptionalLong.of(executeWrite(write)),
              Optional.of(new LogPosition(index / 4, index % 4))));
      if (index % 4 == 3) {
        read(
            generator.drawQuery(Kind.MEASURED.get(index % Kind.MEASURED.size())),
            random.nextInt(100),
            random.nextInt(100, 200),
            index / 4);
      }
    }
    HistoryFile saved = HistoryFile.read(new HistoryFile(DATASET, history).writeInto(directory));

    assertThat(saved.history().getEvents()).isEqualTo(history.getEvents());
    Oracle.Verdict verdict = Oracle.check(saved.dataset(), saved.history());
    assertThat(verdict.descriptions()).isEmpty();
    assertThat(verdict.checkedCount()).isEqualTo(500);
  }

  @Test
  void rejectsWrongAnswer() {
    addRead(ROW_COUNT, 1, 2, 0, new Answer("20001\n"));
    assertOnlyFault("ROW_COUNT [] at snapshot 0", "[20000]", "[20001]");
  }

  @Test
  void rejectsStaleReadThatReportsItsSnapshot() {
    read(LAST_WEEK, 15, 40, 0);
    read(LAST_WEEK, 30, 40, 0);
    write(DELETE, 10, 20, 1);
    assertOnlyFault("at commit 1 position 0 completed 10 ns before", "at snapshot 0 was sent");
  }

  @Test
  void rejectsStaleReadThatReportsFreshSnapshot() {
    read(LAST_WEEK, 30, 40, 1);
    write(DELETE, 10, 20, 1);
    assertOnlyFault("D1", "at snapshot 1", "expected");
  }

  @Test
  void rejectsWritesOrderedAgainstRealTime() {
    write(UPDATE, 30, 40, 1);
    write(new Write.UpdateStatus(1, 1), 0, 50, 2);
    write(new Write.UpdateStatus(2, 1), 10, 20, 3);
    assertOnlyFault("at commit 3 position 0 completed", "at commit 1 position 0 was sent");
  }

  @Test
  void rejectsReadOfWriteSentLater() {
    write(DELETE, 10, 20, 1);
    read(LAST_WEEK, 1, 9, 1);
    assertOnlyFault("at snapshot 1 completed", "at commit 1 position 0 was sent");
  }

  @Test
  void rejectsSnapshotOlderThanThatOfEarlierRead() {
    read(LAST_WEEK, 40, 50, 0);
    write(DELETE, 10, 100, 1);
    read(LAST_WEEK, 20, 30, 1);
    assertOnlyFault("at snapshot 1 completed", "at snapshot 0 was sent");
  }

  @Test
  void rejectsFalseCommitSequence() {
    write(MERGE, 10, 100, 6);
    read(LAST_WEEK, 20, 30, 5);
    assertOnlyFault("D1", "at snapshot 5", "expected");
  }

  @Test
  void rejectsTwoCommitsAtOnePosition() {
    write(UPDATE, 10, 20, 1);
    write(new Write.UpdateStatus(1, 1), 10, 20, 1);
    assertOnlyFault("has the position of");
  }

  @Test
  void rejectsUnresolvedWrite() {
    read(LAST_WEEK, 1, 2, 0);
    history.add(new WriteEvent(DELETE, 10, 20, OptionalLong.empty(), Optional.empty()));
    assertOnlyFault("has no reported position");
  }

  @Test
  void rejectsRowCountThatOnlyAnotherOrderExplains() {
    write(UPDATE, 10, 20, 2);
    write(DELETE, 10, 20, 1);
    assertOnlyFault("expected row count 0, actual 1");
  }

  @Test
  void rejectsWrongRowCountOfMerge() {
    long rowCount = executeWrite(MERGE);
    addWrite(MERGE, 10, 20, 1, rowCount + 1);
    assertOnlyFault("expected row count %d, actual %d".formatted(rowCount, rowCount + 1));
  }

  /** Each read sees one of two concurrent deletes. Every possible claim is tried. */
  @Test
  void rejectsTwoReadsThatNoSingleOrderExplains() {
    Write otherDelete = new Write.DeleteCustomer(DATASET.getCustomer(ID) % 100 + 1, false);
    Write[] deletes = {DELETE, otherDelete};
    long[] rowCounts = {executeWrite(DELETE), executeWrite(otherDelete)};
    assertThat(rowCounts).doesNotHaveDuplicates().doesNotContain(0);
    for (int claim = 0; claim < 2 * 3 * 3; claim++) {
      int[] commits = {1 + claim % 2, 2 - claim % 2};
      int[] snapshots = {claim / 2 % 3, claim / 6};
      History forked = new History();
      for (int index = 0; index < 2; index++) {
        forked.add(
            new WriteEvent(
                deletes[index],
                0,
                100,
                OptionalLong.of(rowCounts[index]),
                Optional.of(new LogPosition(commits[index], 0))));
        forked.add(
            new ReadEvent(
                ROW_COUNT,
                0,
                100,
                new Answer((DATASET.rowCount() - rowCounts[index]) + "\n"),
                Optional.of(LogPosition.ofSnapshot(snapshots[index]))));
      }
      assertThat(Oracle.check(DATASET, forked).wrongCount()).isBetween(1, 2);
    }
  }

  @Test
  void rejectsLostWrite() {
    addWrite(UPDATE, 10, 20, 1, 1);
    readFinalTable();
    assertOnlyFault("CHECKSUM [2026-12-31]");
  }

  @Test
  void rejectsDoubledWrite() {
    write(UPDATE, 10, 20, 1);
    executeWrite(UPDATE);
    readFinalTable();
    assertOnlyFault("CHECKSUM [2026-12-31]");
  }

  @Test
  void rejectsRefusedWriteThatWasApplied() {
    executeWrite(UPDATE);
    readFinalTable();
    assertOnlyFault("CHECKSUM [2026-12-31]");
  }

  private void assertOnlyFault(String... fragments) {
    Oracle.Verdict verdict = Oracle.check(DATASET, history);
    assertThat(verdict.descriptions()).singleElement().asString().contains(fragments);
    assertThat(verdict.wrongCount()).isOne();
  }

  private void readFinalTable() {
    Oracle.getFinalQueries(DATASET, history).forEach(query -> read(query, 1000, 1001, 1000));
  }

  private void read(Query query, long sentNanos, long completedNanos, long snapshot) {
    addRead(query, sentNanos, completedNanos, snapshot, fetchAnswer(query));
  }

  private void addRead(
      Query query, long sentNanos, long completedNanos, long snapshot, Answer answer) {
    history.add(
        new ReadEvent(
            query,
            sentNanos,
            completedNanos,
            answer,
            Optional.of(LogPosition.ofSnapshot(snapshot))));
  }

  private void write(Write write, long sentNanos, long completedNanos, long sequence) {
    addWrite(write, sentNanos, completedNanos, sequence, executeWrite(write));
  }

  private void addWrite(
      Write write, long sentNanos, long completedNanos, long sequence, long rowCount) {
    history.add(
        new WriteEvent(
            write,
            sentNanos,
            completedNanos,
            OptionalLong.of(rowCount),
            Optional.of(new LogPosition(sequence, 0))));
  }
}
