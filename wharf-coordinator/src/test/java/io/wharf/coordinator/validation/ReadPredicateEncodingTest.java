package io.wharf.coordinator.validation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.plan.EvaluationContext;
import io.wharf.text.DateOrder;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadPredicateEncodingTest {
  @Test
  void decodesOnlyPredicatesWithItsOwnVersionAndSchemaHash() {
    var predicate =
        new ReadPredicates.ReadPredicate(
            null,
            new EvaluationContext(ZoneOffset.UTC, DateOrder.MDY, 5),
            Map.of(),
            Map.of(1, "keys"));
    byte[] encoded = ReadPredicates.encodePredicate(predicate);

    assertThat(ReadPredicates.decodePredicate(encoded)).isEqualTo(predicate);
    for (int index = 0; index <= Integer.BYTES; index++) {
      byte[] other = encoded.clone();
      other[index]--;
      assertThat(ReadPredicates.decodePredicate(other)).isNull();
      assertThat(ReadPredicates.decodePredicate(Arrays.copyOf(encoded, index))).isNull();
    }
  }
}
