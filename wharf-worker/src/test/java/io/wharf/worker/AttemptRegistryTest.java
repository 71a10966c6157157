package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.spill.SpillFile;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FindEndedStatements;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Polling;
import io.wharf.rpc.RpcNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttemptRegistryTest {
  private static final NodeAddress ADDRESS = new NodeAddress("127.0.0.1", 0);
  private static final AttemptId ENDED_ID = new AttemptId(new UUID(0, 1), 0);
  private static final AttemptId LIVE_ID = new AttemptId(new UUID(0, 2), 0);

  /** The node is its own coordinator, so its calls use no socket. */
  private final RpcNode rpc = new RpcNode(ADDRESS, RpcNode.ANY_WAREHOUSE, "", null);

  private final AttemptRegistry registry = new AttemptRegistry(rpc, Duration.ofMillis(10));
  private @TempDir Path directory;

  @AfterEach
  void closeNode() {
    registry.close();
    rpc.close();
  }

  @Test
  void releasesAttemptsOfEndedStatementsOnly() throws InterruptedException {
    rpc.register(FindEndedStatements.class, _ -> List.of(ENDED_ID.statementId()));
    Attempt live = addAttempt(LIVE_ID);

    assertIsReleased(addAttempt(ENDED_ID));

    assertThat(registry.listAttempts()).containsExactly(live);
  }

  @Test
  void releasesAttemptsOfCoordinatorThatDoesNotAnswer() throws InterruptedException {
    assertIsReleased(addAttempt(LIVE_ID));
  }

  @Test
  void cancellationPreventsTheRestartOfAttempt() {
    rpc.register(FindEndedStatements.class, _ -> List.of());
    addAttempt(LIVE_ID).allowPreemption(() -> true);

    registry.cancel(LIVE_ID);

    assertThat(registry.isCanceledBeforeStart(LIVE_ID)).isTrue();
  }

  @Test
  void attemptWithoutMemoryRestartsOnlyUntilItsOutputLeavesTheNode() {
    rpc.register(FindEndedStatements.class, _ -> List.of());
    WharfException failure = new WharfException(SqlState.OUT_OF_MEMORY, "out of memory");
    Attempt running = addAttempt(LIVE_ID);
    running.allowPreemption(() -> true);
    Attempt streaming = addAttempt(ENDED_ID);
    streaming.allowPreemption(() -> true);
    assertThat(streaming.tryForbidPreemption()).isTrue();

    assertThatThrownBy(() -> running.throwIfRestartable(failure))
        .isInstanceOf(TaskOutOfMemoryException.class);
    assertThatCode(() -> streaming.throwIfRestartable(failure)).doesNotThrowAnyException();
  }

  @Test
  void releasesAttemptThatWasCanceledBeforeItStarted() {
    rpc.register(FindEndedStatements.class, _ -> List.of());
    registry.cancel(ENDED_ID);

    addAttempt(ENDED_ID);

    assertThat(registry.listAttempts()).isEmpty();
  }

  private void assertIsReleased(Attempt attempt) throws InterruptedException {
    Polling.waitUntil(Duration.ofSeconds(20), () -> !registry.listAttempts().contains(attempt));
    assertThat(registry.listAttempts()).doesNotContain(attempt);
    assertThatThrownBy(() -> attempt.getResults().readNextPages(0))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.QUERY_CANCELED);
  }

  private Attempt addAttempt(AttemptId id) {
    StatementContext statement =
        new StatementContext(
            id.statementId(),
            ADDRESS,
            null,
            0,
            0,
            Priority.INTERACTIVE,
            false,
            false,
            false,
            "user",
            null,
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            0,
            null);
    MemoryPool memory = new MemoryPool("test", 0);
    SpillQuotas quotas = new SpillQuotas(directory);
    PageSpiller pages =
        new PageSpiller(memory, new SpillFile(() -> directory, () -> quotas.getQuota(statement)));
    Attempt attempt = new Attempt(statement, 0, 1, memory, directory, quotas, pages, null);
    registry.add(id, attempt);
    return attempt;
  }
}
