package io.wharf.coordinator.history;

import io.wharf.error.SqlState;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A row of the audit log.
 *
 * @param action a command tag, or what else was done
 * @param statementId null outside a statement, like {@code text}
 * @param failure null unless the outcome is {@link Outcome#FAILED}
 */
public record AuditEvent(
    long timeMillis,
    Actor actor,
    Category category,
    String action,
    Outcome outcome,
    @Nullable UUID statementId,
    @Nullable RecordedText text,
    @Nullable SqlState failure) {
  /** What an event concerns. */
  public enum Category {
    LOGIN,
    DDL,
    ACCESS,
    ERASURE,
    EXPORT,
    OVERRIDE,
    DENIAL
  }

  /** How an action ended. */
  public enum Outcome {
    /** The record is a part of the change's commit. */
    COMMITTED,

    /** The record was made ahead of the action, which may have failed. */
    STARTED,
    SUCCEEDED,
    FAILED
  }

  /** Returns an event outside any statement. {@code failure} is null if it succeeded. */
  public static AuditEvent ofClient(
      Actor actor, Category category, String action, @Nullable SqlState failure) {
    return new AuditEvent(
        System.currentTimeMillis(),
        actor,
        category,
        action,
        failure == null ? Outcome.SUCCEEDED : Outcome.FAILED,
        null,
        null,
        failure);
  }

  public long estimateHeapBytes() {
    return 256 + (text == null ? 0 : 2L * text.text().length());
  }
}
