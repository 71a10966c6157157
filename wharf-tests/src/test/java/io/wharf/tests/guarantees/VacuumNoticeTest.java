package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.commit.ReservationLease;
import io.wharf.table.model.Reservation;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VacuumNoticeTest extends InProcessClusterTest {
  @Test
  void vacuumReportsReservationThatRetainsObjects() throws SQLException {
    assertThat(listVacuumNotices()).hasSize(1);
    long sequence = cluster.getCommits().getFreshSnapshot().getSequence();
    Reservation reservation =
        new Reservation(UUID.randomUUID(), sequence, List.of(1L), List.of(), false);

    try (ReservationLease _ =
        cluster.getCommits().reserve(reservation, Set.of(), Duration.ZERO, () -> {})) {
      assertThat(listVacuumNotices().getLast())
          .startsWith("a running transaction retains the objects since version " + sequence);
    }
  }

  private List<String> listVacuumNotices() throws SQLException {
    try (Statement statement = first.getConnection().createStatement()) {
      statement.execute("VACUUM RETAIN '0 seconds'");
      return Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
          .map(SQLWarning::getMessage)
          .toList();
    }
  }
}
