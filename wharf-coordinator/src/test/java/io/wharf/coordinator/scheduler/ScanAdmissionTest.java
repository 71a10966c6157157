package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanAdmissionTest {
  private static final long MAX_FILE_COUNT = 40_000;

  private final Cancellation cancellation = new Cancellation(Duration.ZERO);

  private List<ScanAdmission.Ticket> exhaustLimit(ScanAdmission admission) {
    List<ScanAdmission.Ticket> tickets =
        Stream.generate(() -> admission.createTicket("analyst", true)).limit(4).toList();
    tickets.forEach(ticket -> ticket.admitStage(10 * MAX_FILE_COUNT, cancellation));
    return tickets;
  }

  @Test
  void refusesAfterTheTimeoutAndLeaksNoShare() {
    ScanAdmission admission = new ScanAdmission(MAX_FILE_COUNT, Duration.ZERO);
    List<ScanAdmission.Ticket> running = exhaustLimit(admission);
    try (ScanAdmission.Ticket refused = admission.createTicket("analyst", true)) {
      assertThatThrownBy(() -> refused.admitStage(2000, cancellation))
          .isInstanceOfSatisfying(
              WharfException.class,
              e -> assertThat(e.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
    }
    running.forEach(ScanAdmission.Ticket::close);
    assertThat(exhaustLimit(admission)).hasSize(4);
  }

  @Test
  void startsAWaitingExecutionWhenAnotherEnds() {
    ScanAdmission admission = new ScanAdmission(MAX_FILE_COUNT, Duration.ofMinutes(1));
    List<ScanAdmission.Ticket> running = exhaustLimit(admission);
    CompletableFuture<Void> waiting =
        CompletableFuture.runAsync(
            () -> admission.createTicket("analyst", true).admitStage(2000, cancellation));
    assertThat(waiting).isNotDone();
    running.getFirst().close();
    waiting.join();
  }

  @Test
  void otherUsersPassTheBacklogOfOne() {
    ScanAdmission admission = new ScanAdmission(MAX_FILE_COUNT, Duration.ZERO);
    exhaustLimit(admission);
    ScanAdmission.Ticket deletion = admission.createTicket("privacy", true);
    deletion.admitStage(MAX_FILE_COUNT, cancellation);
    admission.createTicket("dashboard", true).admitStage(2000, cancellation);

    try (ScanAdmission.Ticket refused = admission.createTicket("export", true)) {
      assertThatThrownBy(() -> refused.admitStage(MAX_FILE_COUNT, cancellation))
          .hasMessageContaining("coordinator is overloaded");
    }
    deletion.close();
    admission.createTicket("export", true).admitStage(5000, cancellation);
  }

  @Test
  void neverDelaysSmallScansLaterStagesOrValidation() {
    ScanAdmission admission = new ScanAdmission(MAX_FILE_COUNT, Duration.ZERO);
    List<ScanAdmission.Ticket> running = exhaustLimit(admission);
    admission
        .createTicket("analyst", true)
        .admitStage(ScanAdmission.MAX_EXEMPT_FILE_COUNT, cancellation);
    running.getFirst().admitStage(MAX_FILE_COUNT, cancellation);
    admission.createTicket("analyst", false).admitStage(MAX_FILE_COUNT, cancellation);
  }
}
