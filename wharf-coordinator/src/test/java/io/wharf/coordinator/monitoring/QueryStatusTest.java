package io.wharf.coordinator.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.rpc.NodeAddress;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class QueryStatusTest {
  private static final long OWNER_ID = 7;
  private static final long OTHER_ID = 8;

  @Test
  void otherUserSeesOnlyTheWinnerOfConflict() {
    UUID winnerId = new UUID(1, 2);
    String message =
        "conflicts with committed statement " + winnerId + ", which used key payroll-7";
    QueryStatus status =
        new QueryStatus(
            1,
            new NodeAddress("127.0.0.1", 1),
            1,
            "owner",
            OWNER_ID,
            CommandKind.DELETE,
            new UUID(3, 4),
            0,
            0,
            0,
            QueryStatus.Phase.ENDED,
            null,
            null,
            new QueryStatus.Failure(SqlState.SERIALIZATION_FAILURE, message, message),
            false,
            List.of(),
            false,
            "DELETE FROM payroll");

    assertThat(status.restrictTo(OWNER_ID)).isEqualTo(status);
    assertThat(status.restrictTo(OTHER_ID).toString()).doesNotContain("payroll");
    assertThat(status.restrictTo(OTHER_ID).findWinnerId()).isEqualTo(winnerId.toString());
  }
}
