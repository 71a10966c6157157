package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.Priority;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.NodeAddress;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CpuAccountsTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private final CpuAccounts accounts = new CpuAccounts(_ -> _ -> {}, clockNanos::get);

  @Test
  void onlyLongStatementKeepsItsAccountBetweenDistantTasks() {
    StatementContext merge = createStatement(0);
    StatementContext lookup = createStatement(0);
    accounts.getAccount(merge).charge(Duration.ofSeconds(2).toNanos());
    accounts.getAccount(lookup).charge(Duration.ofMillis(1).toNanos());

    clockNanos.addAndGet(Duration.ofMinutes(1).toNanos());

    assertThat(accounts.getAccount(merge).isLong()).isTrue();
    assertThat(accounts.getAccount(lookup).getUsedNanos()).isZero();
  }

  @Test
  void olderStatementHasTheEarlierDeadlineEvenIfItArrivesLater() {
    CpuAccount newer = accounts.getAccount(createStatement(0));
    CpuAccount older = accounts.getAccount(createStatement(1900));

    assertThat(older.getDeadlineNanos() - newer.getDeadlineNanos()).isNegative();
  }

  @Test
  void lateClockGivesABoundedAdvantage() {
    CpuAccount current = accounts.getAccount(createStatement(0));
    CpuAccount late = accounts.getAccount(createStatement(Duration.ofDays(1).toMillis()));

    assertThat(Duration.ofNanos(current.getDeadlineNanos() - late.getDeadlineNanos()))
        .isLessThan(Duration.ofMinutes(1));
  }

  private static StatementContext createStatement(long ageMillis) {
    return new StatementContext(
        UUID.randomUUID(),
        new NodeAddress("localhost", 1),
        null,
        System.currentTimeMillis() - ageMillis,
        0,
        Priority.INTERACTIVE,
        false,
        false,
        false,
        "user",
        null,
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        0,
        null);
  }
}
