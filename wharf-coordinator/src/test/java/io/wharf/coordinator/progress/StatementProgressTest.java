package io.wharf.coordinator.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

final class StatementProgressTest {
  private final StatementProgress progress = new StatementProgress();

  @Test
  void formatsEachWritePhaseOnceAndInOrder() {
    boolean _ =
        progress.bindAndRun(
            () -> {
              StatementProgress.runInPhase(WritePhase.COMMIT, Thread::yield);
              StatementProgress.runInPhase(WritePhase.VIEW_DELTAS, Thread::yield);
              StatementProgress.runInPhase(WritePhase.COMMIT, Thread::yield);
              return true;
            });

    assertThat(progress.formatWritePhases()).matches("view_deltas=\\d+ commit=\\d+");
  }

  @Test
  void recordsWritePhaseThatFails() {
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                progress.bindAndRun(
                    () ->
                        StatementProgress.callInPhase(
                            WritePhase.EXECUTION,
                            () -> {
                              throw new IllegalStateException();
                            })));

    assertThat(progress.formatWritePhases()).matches("execution=\\d+");
  }

  @Test
  void ignoresWritePhaseOutsideStatement() {
    StatementProgress.runInPhase(WritePhase.COMMIT, Thread::yield);

    assertThat(progress.formatWritePhases()).isNull();
  }
}
