package io.wharf.coordinator.transaction;

import io.wharf.table.model.StoredWrites;
import java.util.Set;

/**
 * What a bound statement is about to write.
 *
 * @param targetIds the permanent tables that it changes or creates
 */
public record WriteIntent(StoredWrites.Effect effect, Set<Long> targetIds) {}
