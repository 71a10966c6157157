package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgeBudgetTest {
  @ParameterizedTest
  @CsvSource({"false, 5", "true, 25"})
  void limitsHedgesByWhetherTheyWin(boolean hedgesWin, int expectedPercent) {
    HedgeBudget budget = new HedgeBudget();
    int hedgeCount = 0;
    for (int task = 0; task < 100_000; task++) {
      budget.recordTasks(1);
      if (budget.tryAcquire(true)) {
        hedgeCount++;
        if (hedgesWin) {
          budget.recordWin();
        }
      }
    }
    assertThat(hedgeCount / 1000).isEqualTo(expectedPercent);
  }
}
