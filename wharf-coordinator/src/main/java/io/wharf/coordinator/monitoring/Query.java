package io.wharf.coordinator.monitoring;

import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.StageStatus;
import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A statement that has started on this coordinator. Its session writes it, and any thread reads.
 */
public final class Query {
  final long id;
  final int processId;
  final String user;
  final long userId;
  final UUID statementId;
  final CommandKind command;
  final String text;

  /** Whether nothing was redacted from the text. */
  final boolean hasOriginalText;

  /** Whether the text can name nothing but a role or a transaction mode. */
  final boolean isFreeOfValues;

  final long startMillis = System.currentTimeMillis();
  final long startNanos = System.nanoTime();
  final StatementProgress progress = new StatementProgress();

  volatile boolean committing;

  /** Accepts the tables that no purge since the start concerns. Null if there was no purge. */
  volatile @Nullable LongPredicate isUnaffectedTable;

  /** The stages when they were last shown, which count the rows of unfinished tasks. */
  volatile List<StageStatus> shownStages = List.of();

  Query(
      long id,
      int processId,
      String user,
      long userId,
      UUID statementId,
      CommandKind command,
      String text,
      boolean hasOriginalText,
      boolean isFreeOfValues) {
    this.hasOriginalText = hasOriginalText;
    this.isFreeOfValues = isFreeOfValues;
    this.statementId = statementId;
    this.id = id;
    this.processId = processId;
    this.user = user;
    this.userId = userId;
    this.command = command;
    this.text = text;
  }

  public StatementProgress getProgress() {
    return progress;
  }

  public CommandKind getCommand() {
    return command;
  }

  public long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  public void markCommitting() {
    committing = true;
  }
}
