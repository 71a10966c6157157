package io.wharf.table.model;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the log records about a statement besides its changes.
 *
 * @param id random; the same in every submission of the statement
 * @param idempotencyKey the client's key, or null if it set none
 */
public record StatementSummary(
    UUID id, String commandTag, long rowCount, @Nullable IdempotencyKey idempotencyKey) {
  /** The tag of the commits that may use the space that a directory store reserves. */
  public static final String VACUUM_TAG = "VACUUM";
}
