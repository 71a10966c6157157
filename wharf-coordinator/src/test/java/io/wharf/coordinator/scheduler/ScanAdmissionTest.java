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
        Stream.generate(() -> admission.createTicket(true)).limit(4).toList();
    tickets.forEach(ticket -> ticket.admitStage(10 * MAX_FILE_COUNT, cancellation));
    return tickets;
  }

  @Test
  void refusesAfterTheTimeoutAndLeaksNoShare() {
    ScanAdmission admission = new ScanAdmission(MAX_FILE_COUNT, Duration.ZERO);
    List<ScanAdmission.Ticket> running = exhaustLimit(admission);
    try (ScanAdmission.Ticket refused = admission.createTicket(true)) {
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
            () -> admission.createTicket(true).admitStage(2000, cancellation));
    assertThat(waiting).isNotDone();
    running.getFirst().close();
    waiting.join();
  }

  @Test
  void neverDelaysSmallScansLaterStagesOrValidation() {
    ScanAdmission admission = new ScanAdmission(MAX_FILE_COUNT, Duration.ZERO);
    List<ScanAdmission.Ticket> running = exhaustLimit(admission);
    admission.createTicket(true).admitStage(ScanAdmission.MAX_EXEMPT_FILE_COUNT, cancellation);
    running.getFirst().admitStage(MAX_FILE_COUNT, cancellation);
    admission.createTicket(false).admitStage(MAX_FILE_COUNT, cancellation);
  }
}
