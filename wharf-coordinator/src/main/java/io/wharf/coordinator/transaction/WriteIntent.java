package io.wharf.coordinator.transaction;

import io.wharf.table.model.StoredWrites;
import java.util.Set;

/**
 * What a bound statement is about to write.
 *
 * @param targetIds the permanent tables that it changes or creates
 * @param hasTemporaryTarget whether it changes a temporary relation, even beside permanent ones
 */
public record WriteIntent(
    StoredWrites.Effect effect, Set<Long> targetIds, boolean hasTemporaryTarget) {
  /** Returns the effect that an idempotency key stores. */
  public StoredWrites.Effect getStoredEffect() {
    return effect == StoredWrites.Effect.PERMANENT && hasTemporaryTarget
        ? StoredWrites.Effect.MIXED
        : effect;
  }
}
