package io.wharf.coordinator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.workload.AdmissionQueue.Ticket;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final Role ANALYST = Role.BUILT_IN;
  private static final Role DASHBOARD = Role.MONITOR;

  private final AtomicLong clockNanos = new AtomicLong();
  private final AtomicInteger commitCount = new AtomicInteger();
  private AdmissionQueue queue =
      new AdmissionQueue(
          new AdmissionLimits(2, 2, Duration.ofMillis(1)), () -> 0, System::nanoTime);

  @Test
  void freeSlotGoesToTheUserWithFewestRunningStatements() {
    Ticket running = enter(ANALYST);
    enter(ANALYST);
    Ticket older = enter(ANALYST);
    Ticket newer = enter(ANALYST);
    Ticket dashboard = enter(DASHBOARD);

    running.close();
    running.close();
    assertThat(dashboard.hasSlot()).isTrue();
    assertThat(older.hasSlot()).isFalse();

    dashboard.close();
    assertThat(older.hasSlot()).isTrue();
    assertThat(newer.hasSlot()).isFalse();
  }

  @Test
  void refusesWhenTheQueueIsFullOrTheWaitTimesOut() {
    enter(ANALYST);
    enter(ANALYST);
    enter(ANALYST);
    try (Ticket waiting = enter(ANALYST)) {
      assertRefused(() -> enterAndWait(ANALYST), SqlState.INSUFFICIENT_RESOURCES);
      assertThatThrownBy(() -> enterAndWait(ANALYST))
          .hasMessageContaining("--max-queued-statements");
      assertRefused(waiting::awaitSlot, SqlState.INSUFFICIENT_RESOURCES);
    }
    assertThatThrownBy(() -> enterAndWait(ANALYST)).hasMessageContaining("--queue-timeout");
    SessionAdmission reserving =
        new SessionAdmission(queue, () -> new LoadShedder("analyst", clockNanos::get), () -> true);
    Ticket exempt = reserving.createTicket(ANALYST, false, new Cancellation(Duration.ZERO));
    assertThat(reserving.acquireSlot(exempt, () -> false)).isFalse();
    assertThat(exempt.hasSlot()).isTrue();
  }

  @Test
  void limitOfOneUserDelaysNoOther() {
    Role limited =
        ANALYST.withGroupsAndSettings(Set.of(), Map.of(RoleLimits.MAX_RUNNING_STATEMENTS, "1"));
    Ticket running = enter(limited);
    Ticket waiting = enter(limited);
    enter(limited);
    assertRefused(() -> enterAndWait(limited), SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    assertThat(enter(DASHBOARD).hasSlot()).isTrue();
    assertThat(waiting.hasSlot()).isFalse();

    running.close();
    assertThat(waiting.hasSlot()).isTrue();
  }

  @Test
  void writesOfOneUserLeaveGeneralSlotsToOthersAndHalfOfTheShortSlotsToQueries() {
    createQueue(64);
    List<Ticket> writes = Stream.generate(() -> enter(ANALYST)).limit(100).toList();
    clockNanos.addAndGet(AdmissionQueue.SHORT_RUN_TIME.toNanos());
    writes.getLast().requestSlot();

    assertThat(writes).filteredOn(Ticket::hasSlot).hasSize(39 + 8);
    assertThat(Stream.generate(this::enterQuery).limit(100).filter(Ticket::hasSlot)).hasSize(8);
    assertThat(enter(DASHBOARD).hasSlot()).isTrue();
  }

  @Test
  void writePreemptsHeavyQueryOfTheSameUserAndIsNeverPreempted() {
    createQueue(8);
    IntStream.range(0, 20).forEach(_ -> enterQuery());
    clockNanos.addAndGet(AdmissionQueue.SHORT_RUN_TIME.toNanos());

    Ticket write = enter(ANALYST);
    assertThat(write.hasSlot()).isTrue();

    clockNanos.addAndGet(100 * AdmissionQueue.SHORT_RUN_TIME.toNanos());
    assertThat(enterQuery().hasSlot()).isTrue();
    assertThat(write.hasSlot()).isTrue();
    assertThat(write.clearPreemption()).isFalse();
  }

  @Test
  void commitsInFlightDelayWritesButNoQuery() {
    createQueue(256);
    commitCount.set(AdmissionQueue.MAX_WRITES_IN_FLIGHT - 1);
    List<Ticket> tickets = List.of(enter(ANALYST), enter(ANALYST), enter(ANALYST), enterQuery());
    assertThat(tickets).map(Ticket::hasSlot).containsExactly(true, false, false, true);

    commitCount.decrementAndGet();
    tickets.get(2).requestSlot();
    assertThat(tickets).map(Ticket::hasSlot).containsExactly(true, true, false, true);
  }

  @Test
  void newestQueryPreemptsHeavyQueryOfTheSameUser() {
    createQueue(4);
    for (int index = 0; index < 3; index++) {
      enter(ANALYST);
    }
    Ticket heavy = enterQuery();
    Ticket backlog = enterQuery();
    Ticket quick = enterQuery();
    assertThat(List.of(heavy, backlog, quick))
        .map(Ticket::hasSlot)
        .containsExactly(true, false, false);

    clockNanos.addAndGet(AdmissionQueue.SHORT_RUN_TIME.toNanos());
    quick.requestSlot();
    assertThat(List.of(heavy, backlog, quick))
        .map(Ticket::hasSlot)
        .containsExactly(false, false, true);
    assertThat(heavy.clearPreemption()).isTrue();

    quick.close();
    assertThat(List.of(heavy, backlog)).map(Ticket::hasSlot).containsExactly(false, true);

    clockNanos.addAndGet(3 * AdmissionQueue.SHORT_RUN_TIME.toNanos());
    heavy.requestSlot();
    assertThat(heavy.hasSlot()).isFalse();
    clockNanos.addAndGet(AdmissionQueue.SHORT_RUN_TIME.toNanos());
    heavy.requestSlot();
    assertThat(List.of(heavy, backlog)).map(Ticket::hasSlot).containsExactly(true, false);
  }

  @Test
  void queryThatHasSentRowsIsPausedInsteadOfRestarted() {
    createQueue(4);
    for (int index = 0; index < 3; index++) {
      enter(ANALYST);
    }
    Ticket streaming = enterQuery();
    streaming.beginResult(1 << 20);
    clockNanos.addAndGet(AdmissionQueue.SHORT_RUN_TIME.toNanos());

    assertThat(enterQuery().hasSlot()).isTrue();
    assertThat(streaming.hasSlot()).isFalse();
    assertThat(streaming.clearPreemption()).isFalse();
  }

  @Test
  void idleCursorsReleaseSlotsWithinTheirMemory() {
    createQueue(4);
    List<Ticket> cursors = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      cursors.add(enterQuery());
      cursors.getLast().beginResult(5 << 20);
      cursors.getLast().releaseSlot();
    }
    assertThat(cursors).map(Ticket::hasSlot).containsExactly(false, false, true);

    cursors.getFirst().close();
    cursors.getLast().releaseSlot();
    assertThat(cursors.getLast().hasSlot()).isFalse();
  }

  @Test
  void idleCursorBeyondItsMemoryKeepsNoShortSlotAndNoSlotAboveLimit() {
    createQueue(4);
    IntStream.range(0, 3).forEach(_ -> enter(ANALYST));
    Ticket inShortSlot = enterQuery();
    Ticket aboveLimit = enterQuery();
    aboveLimit.takeSlotAboveLimit();

    for (Ticket cursor : List.of(inShortSlot, aboveLimit)) {
      cursor.beginResult(100 << 20);
      assertRefused(cursor::releaseSlot, SqlState.OUT_OF_MEMORY);
    }
  }

  @Test
  void stalledReaderBeyondItsMemoryLosesItsShortSlotToAnotherUser() {
    createQueue(4);
    IntStream.range(0, 3).forEach(_ -> enter(ANALYST));
    Cancellation cancellation = new Cancellation(Duration.ZERO);
    Ticket stalled = queue.createTicket(ANALYST, true, cancellation);
    stalled.requestSlot();
    stalled.beginResult(100 << 20);
    clockNanos.addAndGet(AdmissionQueue.SHORT_RUN_TIME.toNanos());

    assertThat(enterQuery().hasSlot()).isFalse();
    assertThat(requestSlot(DASHBOARD, true).hasSlot()).isTrue();
    assertRefused(cancellation::throwIfRequested, SqlState.OUT_OF_MEMORY);
  }

  private void createQueue(int slotCount) {
    queue =
        new AdmissionQueue(
            new AdmissionLimits(slotCount, 100, Duration.ofSeconds(30)),
            commitCount::get,
            clockNanos::get);
  }

  private Ticket enterQuery() {
    return requestSlot(ANALYST, true);
  }

  private Ticket enter(Role role) {
    return requestSlot(role, false);
  }

  private void enterAndWait(Role role) {
    try (Ticket ticket = enter(role)) {
      ticket.awaitSlot();
    }
  }

  private Ticket requestSlot(Role role, boolean isQuery) {
    Ticket ticket = queue.createTicket(role, isQuery, new Cancellation(Duration.ZERO));
    ticket.requestSlot();
    return ticket;
  }

  private static void assertRefused(ThrowingCallable action, SqlState expected) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            WharfException.class, e -> assertThat(e.getSqlState()).isEqualTo(expected));
  }
}
