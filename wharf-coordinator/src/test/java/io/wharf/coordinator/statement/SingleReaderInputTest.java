package io.wharf.coordinator.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class SingleReaderInputTest {
  private final SingleReaderInput input =
      new SingleReaderInput(new ByteArrayInputStream(new byte[] {1, 2, 3}));

  @Test
  void refusesRestartAfterFirstByte() throws IOException {
    assertThat(input.openStream().read()).isOne();

    assertThatThrownBy(input.openStream()::readAllBytes)
        .hasFieldOrPropertyWithValue("sqlState", SqlState.IO_ERROR);
  }

  @Test
  void restartBeforeFirstByteGetsAllBytes() throws IOException {
    InputStream abandoned = input.openStream();

    assertThat(input.openStream().readAllBytes()).containsExactly(1, 2, 3);
    assertThatThrownBy(abandoned::read).hasFieldOrPropertyWithValue("sqlState", SqlState.IO_ERROR);
  }
}
