package io.wharf.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class EarlierWritesMemoryTest {
  @Test
  void otherSessionWaitsButNestedCallDoesNot() {
    String results =
        callWithAllMemory(
            () ->
                callWithAllMemory(() -> "nested")
                    + CompletableFuture.supplyAsync(
                            () -> callWithAllMemory(() -> ", concurrent"),
                            Thread::startVirtualThread)
                        .exceptionally(
                            failure -> ", " + WharfException.from(failure).getSqlState().getCode())
                        .join());

    assertThat(results).isEqualTo("nested, 57014");
  }

  /** A call that has to wait is canceled. */
  private static String callWithAllMemory(Supplier<String> action) {
    return PlanMemory.callWithEarlierWrites(
        "wharf",
        Long.MAX_VALUE,
        () -> {
          throw new WharfException(SqlState.QUERY_CANCELED, "statement was canceled");
        },
        action);
  }
}
