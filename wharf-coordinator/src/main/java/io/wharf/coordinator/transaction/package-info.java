/**
 * A session's transaction: its states, savepoints, reservations and idempotency key. Start at
 * {@link io.wharf.coordinator.transaction.TransactionController}.
 */
@NullMarked
package io.wharf.coordinator.transaction;

import org.jspecify.annotations.NullMarked;
