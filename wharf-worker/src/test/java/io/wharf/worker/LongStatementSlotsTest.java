package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.Priority;
import io.wharf.worker.LongStatementSlots.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongStatementSlotsTest {
  private final LongStatementSlots slots = new LongStatementSlots(1);

  @Test
  void statementWaitsOnlyForItsOwnUserAndLevel() {
    List<Ticket> tickets =
        List.of(
            addTask("analyst", 1, 3),
            addTask("analyst", 2, 3),
            addTask("analyst", 3, 1),
            addTask("analyst", 4, 0),
            addTask("analyst", 5, 0),
            addTask("dashboard", 6, 3));

    assertThat(tickets)
        .map(LongStatementSlotsTest::hasSlot)
        .containsExactly(true, false, true, true, true, true);
  }

  @Test
  void statementThatReachesFullLevelFreesItsSlotAndResumesAfterTheLastTaskOfTheHolder() {
    Ticket firstTask = addTask("analyst", 1, 2);
    Ticket secondTask = addTask("analyst", 1, 2);
    CpuAccount account = createAccount("analyst", 1);
    Ticket growing = slots.addTask("analyst", new UUID(0, 2), account);
    Ticket waiting = addTask("analyst", 3, 1);
    assertThat(List.of(secondTask, growing, waiting))
        .map(LongStatementSlotsTest::hasSlot)
        .containsExactly(true, true, false);

    account.charge(1_000_000_000);
    assertThat(List.of(growing, waiting))
        .map(LongStatementSlotsTest::hasSlot)
        .containsExactly(false, true);

    firstTask.close();
    assertThat(hasSlot(growing)).isFalse();
    secondTask.close();
    assertThat(hasSlot(growing)).isTrue();
  }

  @Test
  void demotedStatementsAloneAreNoBacklog() {
    for (int number = 0; number < 5; number++) {
      CpuAccount account = createAccount("analyst", 0);
      account.demote();
      assertThat(hasSlot(slots.addTask("analyst", new UUID(1, number), account)))
          .isEqualTo(number == 0);
    }
    assertThat(slots.hasBacklog("analyst")).isFalse();

    assertThat(List.of(addTask("analyst", 1, 2), addTask("analyst", 2, 3)))
        .allMatch(LongStatementSlotsTest::hasSlot);

    assertThat(slots.hasBacklog("analyst")).isTrue();
    assertThat(slots.hasBacklog("dashboard")).isFalse();
  }

  @Test
  void freeSlotsAlternateBetweenTheOldestAndTheNewestWaiter() {
    List<Ticket> tickets =
        IntStream.range(0, 5).mapToObj(number -> addTask("analyst", number, 1)).toList();

    List<Ticket> openTickets = new ArrayList<>(tickets);
    for (int expectedIndex : List.of(0, 4, 1, 3, 2)) {
      assertThat(openTickets)
          .filteredOn(LongStatementSlotsTest::hasSlot)
          .containsExactly(tickets.get(expectedIndex));
      tickets.get(expectedIndex).close();
      openTickets.remove(tickets.get(expectedIndex));
    }
  }

  @Test
  void statementKeepsItsOldSlotUntilAnotherNeedsIt() {
    assertThat(hasSlot(addTask("analyst", 1, 3))).isTrue();
    CpuAccount account = createAccount("analyst", 2);
    Ticket growing = slots.addTask("analyst", new UUID(0, 2), account);
    assertThat(hasSlot(growing)).isTrue();

    account.charge(3_000_000_000L);
    assertThat(hasSlot(growing)).isTrue();

    assertThat(hasSlot(addTask("analyst", 3, 2))).isTrue();
    assertThat(hasSlot(growing)).isFalse();
  }

  @Test
  void waitEndsWhileEndlessStatementsStillRun() {
    CpuAccount account = createAccount("analyst", 3);
    Ticket endless = slots.addTask("analyst", new UUID(0, 1), account);
    Ticket waiting = addTask("analyst", 2, 3);
    assertThat(List.of(endless, waiting))
        .map(LongStatementSlotsTest::hasSlot)
        .containsExactly(true, false);

    account.charge(30_000_000_000L);

    assertThat(List.of(endless, waiting)).allMatch(LongStatementSlotsTest::hasSlot);
  }

  private Ticket addTask(String userName, int statementNumber, int level) {
    return slots.addTask(userName, new UUID(0, statementNumber), createAccount(userName, level));
  }

  private static CpuAccount createAccount(String userName, int level) {
    CpuAccount account = new CpuAccount(userName, Priority.INTERACTIVE);
    while (account.getLevel() < level) {
      account.charge(100_000_000);
    }
    return account;
  }

  private static boolean hasSlot(Ticket ticket) {
    return ticket.requestSlot().isDone();
  }
}
