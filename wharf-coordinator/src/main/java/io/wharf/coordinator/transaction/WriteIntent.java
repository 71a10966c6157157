package io.wharf.coordinator.transaction;

import java.util.Set;

/**
 * A statement that is about to write, as an idempotency key sees it.
 *
 * @param textDigest of its tokens
 * @param argumentDigest of its parameters and its target
 * @param contextDigest of what its text means in this session: the role, names and settings
 * @param existingTargetIds the permanent tables that it changes
 * @param createdTargetIds the permanent tables that it creates
 * @param readTableIds the tables that it may read
 * @param readsClientRows whether it is COPY FROM STDIN, whose rows are not yet known
 * @param returnsRows whether it has a RETURNING clause
 */
public record WriteIntent(
    String textDigest,
    String argumentDigest,
    String contextDigest,
    Set<Long> existingTargetIds,
    Set<Long> createdTargetIds,
    Set<Long> readTableIds,
    Effect effect,
    boolean readsClientRows,
    boolean returnsRows) {
  /** What a statement changes. */
  public enum Effect {
    DURABLE,
    /** Only temporary tables and views. */
    TEMPORARY,
    /** It is DDL that found nothing to do. */
    NONE
  }

  boolean isDurable() {
    return effect == Effect.DURABLE;
  }
}
