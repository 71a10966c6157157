/**
 * Writes {@code system.query_history} and {@code system.audit_log}, which are ordinary stored
 * tables. The audit record of a change is an inline file of the change's own commit. All other rows
 * wait in memory until {@link io.wharf.coordinator.history.HistoryWriter} appends them.
 */
@NullMarked
package io.wharf.coordinator.history;

import org.jspecify.annotations.NullMarked;
