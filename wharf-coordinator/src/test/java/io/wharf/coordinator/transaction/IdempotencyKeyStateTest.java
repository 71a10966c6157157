package io.wharf.coordinator.transaction;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKeys;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IdempotencyKeyStateTest {
  private IdempotencyKeys committed = IdempotencyKeys.EMPTY;

  @Test
  void skipsOnlyTheSoleWriteOfTheFirstUse() {
    commit(addWrite(IdempotencyKeyState.EMPTY, "a", "job"));
    IdempotencyKeyState repeated = addWrite(IdempotencyKeyState.EMPTY, "a", "job");
    assertThat(repeated.repeated()).isNotNull();
    assertRefused(repeated, "a", "job");
    assertRefused(IdempotencyKeyState.EMPTY, "b", "job");
  }

  @Test
  void runsPrefixOfLongerTransaction() {
    commit(addWrite(addWrite(IdempotencyKeyState.EMPTY, "a", "job"), "b", "job"));
    assertThat(addWrite(IdempotencyKeyState.EMPTY, "a", "job").repeated()).isNull();
  }

  @Test
  void keepsTheKeyOfItsFirstWrite() {
    IdempotencyKeyState state = addWrite(IdempotencyKeyState.EMPTY, "a", "job");
    assertThat(requireNonNull(state.findCommitKey("")).name()).isEqualTo("job");
    assertRefused(state, "b", "other");
  }

  @Test
  void equalWritesUnderTwoKeysHaveDifferentDigests() {
    IdempotencyKeyState state = addWrite(IdempotencyKeyState.EMPTY, "a", "");
    assertThat(requireNonNull(state.findCommitKey("one")).digest())
        .isNotEqualTo(requireNonNull(state.findCommitKey("two")).digest());
  }

  private IdempotencyKeyState addWrite(IdempotencyKeyState state, String text, String keyName) {
    return state.addWrite(
        new WriteIntent(
            text, "", "", Set.of(), Set.of(), Set.of(), WriteIntent.Effect.DURABLE, false, false),
        keyName,
        committed,
        false);
  }

  private void commit(IdempotencyKeyState state) {
    committed =
        committed.addEntry(
            new IdempotencyKeys.Entry(
                requireNonNull(state.findCommitKey("")),
                new CommitOutcome.Committed(1, 0, "INSERT 0 1", 1),
                0));
  }

  private void assertRefused(IdempotencyKeyState state, String text, String keyName) {
    assertThatThrownBy(() -> addWrite(state, text, keyName))
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE));
  }
}
