package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.statistics.Domain;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ReservationTest {
  private static final long TABLE_ID = 7;
  private static final List<String> STORED_KEYS = List.of("keys");

  @Test
  void queuesStoredKeySetBehindPredicateOnOtherColumn() {
    Reservation older = reserveRange(2, 1, 10, List.of());

    assertThat(reserveRange(1, 50, 60, STORED_KEYS).shouldQueueBehind(older)).isTrue();
    assertThat(reserveRange(1, 50, 60, List.of()).shouldQueueBehind(older)).isFalse();
  }

  @Test
  void doesNotQueueBehindDisjointRangeOfSameColumn() {
    Reservation older = reserveRange(1, 1, 10, STORED_KEYS);

    assertThat(reserveRange(1, 50, 60, STORED_KEYS).shouldQueueBehind(older)).isFalse();
    assertThat(reserveRange(1, 10, 60, STORED_KEYS).shouldQueueBehind(older)).isTrue();
  }

  private static Reservation reserveRange(
      int fieldId, long low, long high, List<String> objectNames) {
    Domain domain =
        new Domain(
            Type.BIGINT, List.of(Domain.Range.between(Value.of(low), Value.of(high))), false);
    ScanRead read =
        new ScanRead(
            TABLE_ID, 0, Map.of(fieldId, domain), new byte[0], objectNames, false, Map.of(), null);
    return new Reservation(UUID.randomUUID(), 0, List.of(TABLE_ID), List.of(read), false);
  }
}
