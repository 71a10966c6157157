package io.wharf.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
  @Test
  void refusesHeapThatLeavesTooLittleNativeMemory() {
    HeapSizer.requireNativeMemory(1434L << 20, 2048L << 20);
    assertThatThrownBy(() -> HeapSizer.requireNativeMemory(717L << 20, 1024L << 20))
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CONFIG_FILE_ERROR));
  }
}
