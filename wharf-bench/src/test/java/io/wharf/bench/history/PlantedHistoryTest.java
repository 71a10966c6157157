package io.wharf.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.driver.Session.Endpoints;
import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.CauseChecker.TracedCall;
import io.wharf.bench.history.ListOperation.ListKey;
import io.wharf.bench.history.Violation.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check accepts a valid history, and reports one that differs from it by a planted fault. */
final class PlantedHistoryTest {
  private static final ListKey X = new ListKey(ListTable.INDEXED, 1);
  private static final ListKey Y = new ListKey(ListTable.ENTRIES, 1);
  private static final long SECOND = 1_000_000_000;

  @Test
  void concurrentWritesMayTakeEitherOrderAndUnknownOnesMayApplyLateOrNever() {
    assertLists(
            append(1, 0, 9, Outcome.SUCCEEDED, X),
            append(2, 1, 2, Outcome.SUCCEEDED, X),
            append(3, 0, 1, Outcome.UNKNOWN, X, Y),
            append(4, 0, 1, Outcome.UNKNOWN, X),
            append(5, 0, 1, Outcome.FAILED, Y),
            read(10, List.of(2, 1), List.of()),
            read(20, List.of(2, 1, 3), List.of(3)))
        .isEmpty();
  }

  /** Without a server, the first final read throws. The availability check needs none. */
  @Test
  void failedFinalStepDoesNotHideOtherVerdicts() throws InterruptedException {
    Recorder recorder = new Recorder(new Endpoints(List.of("jdbc:postgresql:/invalid"), Map.of()));
    IntStream.range(0, 10)
        .forEach(second -> recorder.calls.add(createSuccess("write", Category.WRITE, second)));
    List<Workload> workloads =
        List.of(
            new TransferWorkload(recorder),
            new AvailabilityWorkload(recorder, Duration.ofSeconds(5)));
    assertThat(HistoryRun.checkWorkloads(workloads, recorder))
        .map(Violation::promise)
        .startsWith(Promise.COMPLETE_CHECK, Promise.P7);
  }

  @Test
  void reportsMissingRefusedAndPartialBatches() {
    List<List<String>> rows = List.of(List.of("1", "1000", "500500"));
    assertThat(BatchWorkload.checkBatches(rows, Map.of("1", Outcome.UNKNOWN, "2", Outcome.UNKNOWN)))
        .isEmpty();
    assertThat(
            BatchWorkload.checkBatches(rows, Map.of("1", Outcome.FAILED, "2", Outcome.SUCCEEDED)))
        .map(Violation::promise)
        .containsExactly(Promise.P2, Promise.P1);
    assertThat(BatchWorkload.checkBatches(List.of(List.of("1", "999", "499500")), Map.of()))
        .map(Violation::promise)
        .containsExactly(Promise.P2);
  }

  @Test
  void reportsMissingRefusedAndRepeatedReceipts() {
    List<List<String>> rows = List.of(List.of("1"), List.of("2"), List.of("2"));
    assertPromises(
            ContentionWorkload.checkReceipts(
                rows, Map.of(1L, Outcome.SUCCEEDED, 3L, Outcome.UNKNOWN)))
        .isEmpty();
    assertPromises(
            ContentionWorkload.checkReceipts(
                rows, Map.of(1L, Outcome.FAILED, 2L, Outcome.UNKNOWN, 3L, Outcome.SUCCEEDED)))
        .containsExactlyInAnyOrder(Promise.P2, Promise.P2, Promise.P1);
  }

  @Test
  void reportsACounterThatALongUpdateSkippedOrChangedTwice() {
    List<String> group = List.of("5", "3", "3");
    assertThat(LongUpdateWorkload.checkCounters(List.of(group), 3)).isEmpty();
    assertThat(LongUpdateWorkload.checkCounters(List.of(group, List.of("4", "1", "1")), 3))
        .map(Violation::promise)
        .containsExactly(Promise.P4);
    assertThat(LongUpdateWorkload.checkCounters(List.of(List.of("5", "4", "3")), 3))
        .map(Violation::promise)
        .containsExactly(Promise.P3);
    assertThat(LongUpdateWorkload.checkCounters(List.of(group), 4))
        .map(Violation::promise)
        .containsExactly(Promise.P1);
  }

  @Test
  void reportsARepeatedKeyAndAnErasedCustomer() {
    List<KeysWorkload.Row> rows = List.of(new KeysWorkload.Row(1, 7), new KeysWorkload.Row(2, 8));
    assertThat(KeysWorkload.checkRows(rows, Set.of(9L))).isEmpty();
    assertThat(KeysWorkload.checkRows(rows, Set.of(8L)))
        .map(Violation::promise)
        .containsExactly(Promise.ERASE);
    assertThat(
            KeysWorkload.checkRows(List.of(rows.getFirst(), new KeysWorkload.Row(1, 8)), Set.of()))
        .map(Violation::promise)
        .containsExactly(Promise.UNIQUE_KEY);
  }

  @Test
  void reportsAStateThatIsStaleRefusedOrWasNeverWritten() {
    StateSequence sequence = new StateSequence("stream", List.of("a"));
    sequence.beginWrite(List.of("b"));
    sequence.endWrite(Outcome.SUCCEEDED);
    sequence.beginWrite(List.of("c"));
    sequence.endWrite(Outcome.FAILED);
    sequence.beginWrite(List.of("d"));
    sequence.endWrite(Outcome.UNKNOWN);
    assertPromises(sequence.checkRead("q", 0, List.of("a"))).isEmpty();
    assertPromises(sequence.checkRead("q", sequence.getMinIndex(), List.of("a")))
        .containsExactly(Promise.P1);
    assertPromises(sequence.checkRead("q", sequence.getMinIndex(), List.of("b"))).isEmpty();
    assertPromises(sequence.checkRead("q", sequence.getMinIndex(), List.of("x")))
        .containsExactly(Promise.P3);
    assertPromises(sequence.checkRead("q", sequence.getMinIndex(), List.of("d"))).isEmpty();
    assertPromises(sequence.checkRead("q", sequence.getMinIndex(), List.of("b")))
        .containsExactly(Promise.P1);
    assertPromises(sequence.checkRefusedWrites()).isEmpty();
    sequence.checkRead("q", 1, List.of("c"));
    assertPromises(sequence.checkRefusedWrites()).containsExactly(Promise.P2);
  }

  @Test
  void reportsACustomerThatIsSplitBetweenBuckets() {
    assertPromises(BucketWorkload.checkCounts("q", List.of("120000", "120000"))).isEmpty();
    assertPromises(BucketWorkload.checkCounts("q", List.of("119999", "120001")))
        .containsExactly(Promise.P6);
  }

  @Test
  void reportsAnErasureThatMissesAMemberOrHitsAnotherCustomer() {
    Map<String, Set<Long>> valid =
        Map.of("orders", Set.of(1L), "tickets", Set.of(1L), "view", Set.of(1L));
    assertPromises(DomainWorkload.checkErased(valid, Set.of(2L))).isEmpty();
    assertPromises(DomainWorkload.checkErased(valid, Set.of(1L))).hasSize(3);
    assertPromises(DomainWorkload.checkMembersAgree(valid, Set.of(1L))).isEmpty();
    assertPromises(DomainWorkload.checkMembersAgree(valid, Set.of(2L)))
        .containsExactly(Promise.ERASE);
    assertPromises(DomainWorkload.checkDirectory(Set.of(1L, 3L), Set.of(2L))).isEmpty();
    assertPromises(DomainWorkload.checkDirectory(Set.of(1L, 3L), Set.of()))
        .containsExactly(Promise.ERASE);
    for (String source : List.of("orders", "tickets", "view", "copy")) {
      Map<String, Set<Long>> planted = new HashMap<>(valid);
      planted.put(source, Set.of(1L, 2L));
      assertPromises(DomainWorkload.checkMembersAgree(planted, Set.of())).contains(Promise.ERASE);
    }
  }

  @Test
  void reportsALostWrite() {
    assertLists(append(1, 0, 1, Outcome.SUCCEEDED, X), read(2, List.of(), List.of()))
        .containsExactly(Promise.P1);
  }

  @Test
  void reportsAStaleReadUnlessTheClientAskedForOne() {
    ListOperation write = append(1, 0, 1, Outcome.SUCCEEDED, X);
    ListOperation finalRead = read(9, List.of(1), List.of());
    assertLists(write, read(2, List.of(), List.of()), finalRead).contains(Promise.P1);
    assertLists(write, readVersion(7, List.of()), finalRead).isEmpty();
  }

  @Test
  void reportsAWriteThatIsRefusedRepeatedPartialOrNeverSent() {
    assertLists(append(1, 0, 1, Outcome.FAILED, X), read(2, List.of(1), List.of()))
        .containsExactly(Promise.P2);
    assertLists(append(1, 0, 1, Outcome.SUCCEEDED, X), read(2, List.of(1, 1), List.of()))
        .containsExactly(Promise.P2);
    assertLists(append(1, 0, 1, Outcome.UNKNOWN, X, Y), read(2, List.of(1), List.of()))
        .containsExactly(Promise.P2);
    assertLists(read(2, List.of(1), List.of())).containsExactly(Promise.P3);
  }

  @Test
  void reportsAReadOfHalfATransaction() {
    assertLists(
            append(1, 0, 9, Outcome.SUCCEEDED, X, Y),
            read(2, List.of(1), List.of()),
            read(10, List.of(1), List.of(1)))
        .containsExactly(Promise.P4);
  }

  @Test
  void reportsAnUnacknowledgedWriteThatDisappearsAfterItWasRead() {
    assertLists(
            append(1, 0, 1, Outcome.UNKNOWN, X),
            read(2, List.of(1), List.of()),
            read(4, List.of(), List.of()))
        .containsExactly(Promise.P4);
  }

  @Test
  void reportsTwoHistoriesOfOneList() {
    assertLists(
            append(1, 0, 9, Outcome.UNKNOWN, X),
            append(2, 0, 9, Outcome.UNKNOWN, X),
            read(2, List.of(1), List.of()),
            read(4, List.of(2), List.of()))
        .containsExactly(Promise.P4);
  }

  @Test
  void reportsAnOrderThatContradictsRealTime() {
    assertLists(
            append(1, 0, 1, Outcome.SUCCEEDED, X),
            append(2, 2, 3, Outcome.SUCCEEDED, X),
            read(4, List.of(2, 1), List.of()))
        .containsExactly(Promise.P4);
  }

  @Test
  void reportsWriteSkew() {
    Call call = createCall("write", Category.WRITE, 0, 1, Outcome.SUCCEEDED, "");
    assertLists(
            new ListOperation(call, Map.of(X, List.of()), 1, Set.of(Y), OptionalLong.empty()),
            new ListOperation(call, Map.of(Y, List.of()), 2, Set.of(X), OptionalLong.empty()),
            read(2, List.of(2), List.of(1)))
        .containsExactly(Promise.P4);
  }

  @Test
  void reportsAVersionThatChangesOrGoesBack() {
    ListOperation write = append(1, 0, 1, Outcome.SUCCEEDED, X);
    assertLists(write, readVersion(7, List.of()), readVersion(8, List.of(1))).isEmpty();
    assertLists(write, readVersion(7, List.of()), readVersion(7, List.of(1)))
        .containsExactly(Promise.P3);
    assertLists(write, readVersion(7, List.of(1)), readVersion(8, List.of()))
        .containsExactly(Promise.P3);
  }

  @Test
  void reportsRowsThatAreStaleDoubledMissingOrPhantoms() {
    assertRows(X, "INDEXED,1, 5,3,3,15,15").isEmpty();
    assertRows(X, "INDEXED,1, 5,3,3,10,5").containsExactly(Promise.P3);
    assertRows(X, "INDEXED,1, 5,4,3,15,15").containsExactly(Promise.P8);
    assertRows(X).containsExactly(Promise.P6);
    assertRows(Y, "ENTRIES,1,5 6,2,1,0,0").isEmpty();
    assertRows(Y, "ENTRIES,1,5 6,2,0,0,0").containsExactly(Promise.P4);
  }

  @Test
  void reportsAChangedTotal() {
    assertPromises(TransferWorkload.checkAudit(List.of("12", "66", "1200", "0"))).isEmpty();
    assertPromises(TransferWorkload.checkAudit(List.of("12", "66", "1201", "0")))
        .containsExactly(Promise.P4);
  }

  @Test
  void reportsAnAcceptedDuplicateMergeAnInternalErrorAndAStatementThatNeverSucceeds() {
    Call refusedMerge =
        createCall(ListWorkload.DUPLICATE_MERGE, Category.OTHER, 0, 1, Outcome.FAILED, "21000");
    Call success = createSuccess("UPDATE", Category.WRITE, 1);
    Call conflict = createCall("UPDATE", Category.WRITE, 0, 1, Outcome.FAILED, "40001");
    assertPromises(CallChecker.checkOutcomes(List.of(refusedMerge, success, conflict))).isEmpty();
    assertPromises(
            CallChecker.checkOutcomes(
                List.of(
                    refusedMerge, createSuccess(ListWorkload.DUPLICATE_MERGE, Category.OTHER, 1))))
        .containsExactly(Promise.P5);
    assertPromises(
            CallChecker.checkOutcomes(
                List.of(
                    success, createCall("UPDATE", Category.WRITE, 0, 1, Outcome.FAILED, "XX000"))))
        .containsExactly(Promise.CLEAN_FAILURES);
    assertPromises(CallChecker.checkOutcomes(List.of(conflict)))
        .containsExactly(Promise.CLEAN_FAILURES);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          40001 | UPDATE history_a | UPDATE history_a | 100 | true
          40001 | UPDATE history_a | UPDATE history_a | 90 | false
          40001 | UPDATE history_a | UPDATE history_b | 100 | false
          40001 | UPDATE history_a | OPTIMIZE history_a | 100 | false
          40001 | TABLE history_a | UPDATE history_a | 100 | false
          40001 | TABLE history_a | DROP TABLE history_a | 100 | true
          72000 | UPDATE history_a | VACUUM | 100 | true
          72000 | UPDATE history_a | VACUUM | 90 | false
          72000 | UPDATE history_a | OPTIMIZE history_a PURGE | 90 | true
          72000 | TABLE history_a FOR VERSION AS OF 1 | VACUUM | 90 | true
          72000 | TABLE history_a FOR VERSION AS OF 1 | VACUUM | 110 | false
          58030 | TABLE history_a | a node is unreachable | 90 | true
          58030 | TABLE history_a | a node is unreachable | 50 | false
          53000 | TABLE history_a | all nodes reachable | 100 | false
          53200 | TABLE history_a | a node is unreachable | 100 | false
          """)
  void reportsAFailureWithoutACause(
      String sqlState, String sql, String otherSql, int otherSecond, boolean isCause) {
    assertPromises(
            CauseChecker.checkCauses(
                List.of(
                    traceCall(createCall(sql, Category.OTHER, 99, 101, Outcome.FAILED, sqlState)),
                    traceCall(createSuccess(otherSql, Category.OTHER, otherSecond)))))
        .hasSize(isCause ? 0 : 1);
  }

  @Test
  void reportsAConflictOfWritersOfDifferentRows() {
    TracedCall loser =
        traceCall(createCall("UPDATE history_a", Category.WRITE, 0, 2, Outcome.FAILED, "40001"));
    TracedCall other = traceCall(createSuccess("UPDATE history_a", Category.WRITE, 1));
    loser.footprint().addRow("history_a", 1, true);
    other.footprint().addRow("history_a", 2, true);
    other.footprint().addRow("history_a", 1, false);
    assertPromises(CauseChecker.checkCauses(List.of(loser, other)))
        .containsExactly(Promise.CLEAN_FAILURES);

    loser.footprint().addRow("history_a", 2, false);
    assertPromises(CauseChecker.checkCauses(List.of(loser, other))).isEmpty();
  }

  /** The kind of {@code call} is also its text. */
  private static TracedCall traceCall(Call call) {
    Footprint footprint = new Footprint();
    footprint.addStatement(call.kind());
    return new TracedCall(call, footprint);
  }

  @Test
  void reportsMissingReadsOnlyWhileTheCoordinatorShowsThatItCouldServeThem() {
    List<Call> witnesses =
        IntStream.range(0, 8)
            .mapToObj(
                second ->
                    createSuccess(AvailabilityWorkload.NODES_REACHABLE, Category.OTHER, second))
            .toList();
    Duration maxGap = Duration.ofSeconds(5);
    assertPromises(AvailabilityWorkload.checkCalls(witnesses, maxGap)).containsExactly(Promise.P7);
    assertPromises(
            AvailabilityWorkload.checkCalls(
                List.of(witnesses.getFirst(), witnesses.getLast()), maxGap))
        .isEmpty();
    Call read = createSuccess(AvailabilityWorkload.FRESH_PROBE, Category.FRESH_READ, 4);
    assertPromises(
            AvailabilityWorkload.checkCalls(
                Stream.concat(witnesses.stream(), Stream.of(read)).toList(), maxGap))
        .isEmpty();
  }

  @Test
  void measuresAGapThatLastsToTheEnd() {
    assertThat(
            CallChecker.computeMetrics(
                List.of(createSuccess("UPDATE", Category.WRITE, 2)), 0, 9 * SECOND))
        .containsEntry("longest_write_gap_seconds", 7.0);
  }

  @Test
  void reportsOrphansAndMissingFiles() {
    List<List<String>> files = List.of(List.of("data/1/2-a.parquet", "1"));
    Set<String> reachable =
        Set.of("data/1/2-a.parquet", "data/1/2-a.index", "data/1/3-b.puffin", "data/1/3-d.span");
    List<String> indexes = List.of("data/1/3-d.span");
    assertPromises(MaintenanceWorkload.compareListing(reachable, files, indexes)).isEmpty();
    assertPromises(MaintenanceWorkload.compareListing(Set.of(), files, indexes))
        .containsExactly(Promise.P1, Promise.P1);
    for (String suffix : List.of("parquet", "index", "puffin", "map", "span")) {
      Set<String> stored = new HashSet<>(reachable);
      stored.add("data/1/4-c." + suffix);
      assertPromises(MaintenanceWorkload.compareListing(stored, files, indexes))
          .containsExactly(Promise.P8);
    }
  }

  private static ListAssert<Promise> assertPromises(List<Violation> violations) {
    return assertThat(violations.stream().map(Violation::promise).toList());
  }

  private static ListAssert<Promise> assertLists(ListOperation... history) {
    return assertPromises(ListChecker.check(List.of(history)));
  }

  private static ListAssert<Promise> assertRows(ListKey key, String... rows) {
    List<Violation> violations = new ArrayList<>();
    ListReader.decodeLists(
        List.of(key),
        Arrays.stream(rows).map(row -> List.of(row.split(",", -1))).toList(),
        violations::add);
    return assertPromises(violations);
  }

  private static Call createCall(
      String kind,
      Category category,
      int sentSecond,
      int completedSecond,
      Outcome outcome,
      String sqlState) {
    return new Call(
        kind, category, 0, sentSecond * SECOND, completedSecond * SECOND, outcome, sqlState, "");
  }

  private static Call createSuccess(String kind, Category category, int second) {
    return createCall(kind, category, second, second, Outcome.SUCCEEDED, "");
  }

  private static ListOperation append(
      int writeId, int sentSecond, int completedSecond, Outcome outcome, ListKey... keys) {
    return new ListOperation(
        createCall("write", Category.WRITE, sentSecond, completedSecond, outcome, ""),
        Map.of(),
        writeId,
        Set.of(keys),
        OptionalLong.empty());
  }

  private static ListOperation read(int second, List<Integer> xIds, List<Integer> yIds) {
    return new ListOperation(
        createSuccess("read", Category.FRESH_READ, second),
        Map.of(X, xIds, Y, yIds),
        0,
        Set.of(),
        OptionalLong.empty());
  }

  private static ListOperation readVersion(long version, List<Integer> xIds) {
    return new ListOperation(
        createSuccess("read", Category.STALE_READ, 5),
        Map.of(X, xIds),
        0,
        Set.of(),
        OptionalLong.of(version));
  }

  @Test
  void findsViolationsBesideSchemaChanges() {
    List<String> audit = List.of("12000", "71994000", "0", "-24000", "12000", "1");
    assertThat(EvolutionWorkload.checkSnapshot(audit, 1, false)).isEmpty();
    assertThat(EvolutionWorkload.checkSnapshot(audit, 0, false)).hasSize(1);
    assertThat(EvolutionWorkload.checkSnapshot(audit, 1, true)).hasSize(1);
    assertThat(
            EvolutionWorkload.checkSnapshot(
                List.of("12000", "71994000", "0", "-4", "2", "1"), 1, false))
        .hasSize(1);
  }
}
