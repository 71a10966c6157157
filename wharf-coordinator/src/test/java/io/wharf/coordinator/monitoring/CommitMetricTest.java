package io.wharf.coordinator.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.model.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitMetricTest {
  @Test
  void countsErasureButNotIndexMaintenance() {
    assertThat(Monitoring.isClientChange(Change.Erase.of(1, 1))).isTrue();
    assertThat(Monitoring.isClientChange(new Change.ReplaceIndexes(1, List.of(2L), null)))
        .isFalse();
  }
}
